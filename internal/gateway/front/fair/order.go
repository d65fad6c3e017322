package fair

import (
	"cmp"
	"slices"
	"time"
)

// Some of a client's work is of no use until its other work is done, as a sender's later nonces are. To refuse the oldest
// would then waste all the rest. So tasks that have an Order are served from the lowest, and refused from the highest.

// maxOrderedWait is longer than MaxWait, since each of these refusals holds up the work that follows.
const maxOrderedWait = 2 * MaxWait

// Hopeless reports whether a task of this order would only wait to be refused: its client has been backlogged for long, and has
// plenty that goes before it.
func (q *Queue) Hopeless(client Client, order uint64) bool {
	if order == 0 || !q.busy.Load() {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	f := q.flows[client]
	if f == nil || !f.floods() || time.Since(f.since) < maxOrderedWait+q.leeway {
		return false
	}
	before := 0
	for _, t := range f.deferred[:min(len(f.deferred), 8*shortQueue)] { // a heap has most of its lowest there
		if t.item.Order < order {
			before++
		}
	}
	return before >= shortQueue
}

// AcquireToFinish is AcquireInOrder for long work that has begun, and has so many steps left. Of a client's such work, that which is
// nearest its end goes first. Taken in turn, all of it would end together, which in an overload is after the client has given up.
func (s *Slot) AcquireToFinish(left int, cancel <-chan struct{}) bool {
	return s.acquire(Task{Order: uint64(max(left, 1)), isBegun: true}, false, cancel)
}

func (t *Task) takesTurns() bool { return t.Refuse != nil || t.isBegun }

// deferredGoesFirst has tasks that may be refused, or have begun, take their turn by age with those that have no order. Otherwise a crowd
// at the same address could starve them. The flow has some of the latter.
func (f *flow) deferredGoesFirst() bool {
	return len(f.deferred) > 0 && f.deferred.first().takesTurns() && f.deferred.first().added.Before(f.tasks.Front().Value.(*Task).added)
}

// overdue returns the deferred tasks that have waited too long, and are not among the next few to be served.
func (f *flow) overdue(leeway time.Duration) []*Task {
	tasks := make([]*Task, len(f.deferred))
	for i, t := range f.deferred {
		tasks[i] = t.item
	}
	slices.SortFunc(tasks, func(a, b *Task) int { return cmp.Compare(a.Order, b.Order) })
	return slices.DeleteFunc(tasks[min(len(tasks), shortQueue):], func(t *Task) bool {
		return t.Refuse == nil || time.Since(t.added) < maxOrderedWait+leeway
	})
}
