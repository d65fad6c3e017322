package pool

import "github.com/tallyport/quillway/ledger"

// A network that has fallen behind is sent its backlog again and again, in no order. If an outbox queued whatever came first,
// it would fill with nonces that blocks will not want for a minute, and would check and then evict the ones that they want next.
// So once the room for queued entries has run out, what comes free goes to the nonces that are nearest to their senders' runs.
//
// For example, with room for 20,000 free again, a transfer may be up to 20,000 nonces ahead of its sender's run.

// leastReach is what one call brings of a sender's next nonces, which are judged before any of them has joined the run.
const leastReach = pieceSteps

// A shortage lasts from when the room for queued entries runs out until nothing has been out of reach for queuedBlocks.
type shortage struct {
	until   uint64 // a height
	refused int
}

// outOfReach reports whether a transfer is too far ahead for the room that is left. The caller holds the lock.
func (o *Outbox) outOfReach(t ledger.Transfer, accountNonce uint64, client Client) bool {
	set, short := o.pending, &o.admission.shortage
	free := set.capacity/2 - set.queued.length
	if set.height >= short.until {
		if free > 0 {
			return false
		}
		*short = shortage{until: set.height + queuedBlocks}
	}
	reach, end := max(free, leastReach), accountNonce
	if reach >= MaxNonceAhead || client == (Client{}) {
		return false
	}
	if s := set.senders.get(t.From()); s != nil {
		end = max(end, s.end)
	}
	// What makeRoom would evict is room too, or a stranger's junk would shorten everybody's reach.
	if most, own := set.greediest, o.holderOf(client); most != nil {
		reach = max(reach, most.queued.length*own.weight/most.weight-own.queued.length)
	}
	if t.Nonce() < end+uint64(reach) || o.stale(set.now()) != nil {
		return false
	}
	// Each transfer is answered until the refusals come to a whole outbox. By then clients are sending them again and again.
	if short.until, short.refused = set.height+queuedBlocks, short.refused+t.Weight(); short.refused > set.capacity {
		o.admission.shedding.Store(true)
	}
	o.metrics.shed.Inc()
	return true
}

// stale returns the entry that has been queued longest, if that is so long that it makes way for any other.
func (o *Outbox) stale(now moment) *entry {
	if oldest := o.pending.queued.front(); oldest != nil && now.after(oldest.since, queuedBlocks, queuedWait) {
		return oldest
	}
	return nil
}
