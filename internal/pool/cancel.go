package pool

import "github.com/tallyport/quillway/ledger"

// A close cancels a payment only if a producer has it before it seals the payment into a block. While blocks flow, that is
// a fair race. In an outage the close may come minutes before the next block, so it must not lose for being at the back of a
// backlog. A producer's part in this is takeCloseOf and Cancels.

// cancels reports whether a transfer is the first close for a ref whose payment is executable here. Such a close is never
// refused for its client's share: it takes the payment's place in a block, and adds nothing to the backlog.
func (o *Outbox) cancels(t ledger.Transfer) bool {
	if !t.IsClose() {
		return false
	}
	ring := o.pending.rivalsOf(t)
	for e := range ring.ring() {
		if e.isClose() {
			return false
		}
	}
	return countedIn(ring) != nil
}

// hurry has a close that came in a stall sent ahead of the backlog, on every link. At other times closes wait their turn, or a
// flood of them could keep spare transfers from a producer that answers for those.
func (o *Outbox) hurry(e *entry) {
	if e.isClose() && !e.gone() && o.stalled() > o.limits().interval && (e.executable || e.hasCountedRival()) {
		o.promises.urgent.pushBack(&e.ref.line, e)
	}
}
