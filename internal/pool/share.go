package pool

// A holder is whom entries are charged to: one client of an Outbox, or one source of a Pool.
type holder struct {
	weight int
	count  int
	queued list[entry] // longest queued first

	client  uint64 // in an Outbox
	*source        // in a Pool
}

// hasMoreQueued compares by weight. A nil holder has nothing.
func (h *holder) hasMoreQueued(other *holder) bool {
	return h != nil && (other == nil || h.queued.length*other.weight > other.queued.length*h.weight)
}

// crowded reports whether only the last eighth of something is left. That is kept for those who hold
// less than their share, so that whoever came first and took most shuts nobody out.
func crowded(used, capacity int) bool { return used >= capacity-capacity/8 }
