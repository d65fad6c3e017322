package pool

import "time"

// HeldUp is how many of the executable transfers an outage accounts for, at the promised rate.
func (o *Outbox) HeldUp() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return min(o.admission.outage+o.promised(o.stalled()), o.pending.executables.length)
}

// stalled is how long overdue the next block is.
func (o *Outbox) stalled() time.Duration {
	return max(o.pending.now().time-o.admission.blockAt-o.limits().interval, 0)
}
