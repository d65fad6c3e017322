package pool

// HeldUp is how many of the executable transfers an outage accounts for, at the promised rate.
func (o *Outbox) HeldUp() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	stalled := max(o.pending.now().time-o.admission.blockAt-o.limits().interval, 0)
	return min(o.admission.outage+o.promised(stalled), o.pending.executables.length)
}
