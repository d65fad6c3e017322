package pool

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Limits that go by the promised rate are too loose for quick blocks. A network that cannot carry its promises has no full block, and
// one that can still queues for longer than a client waits. The client then sends it all again through another gateway, which
// doubles the work just when there is no time for it. So once a client's transfers are late, it may hold only as many as blocks have lately
// taken in budget.QueueTime: either of its own, or an equal part of everyone's.
//
// That evades no complaint, since whoever is refused has a longer wait than a gateway complains of. Nor can a stranger have a client
// refused for nothing: while its own transfers are confirmed sooner than that, its limit grows with every beat.
//
// The wait that an outage leaves comes on top, while it shrinks. Whoever was refused behind such a backlog would lose its place to later
// payments, and pause before each try while blocks ran empty.

const (
	// drainKept is how much of a rate is kept for a beat that shows less, as one with a change of turn does.
	drainKept = 0.8
	// batchOverrun lets the rest of a batch follow its first transfer, since its client hears of a refusal only when that is confirmed.
	batchOverrun = 8192
	// excuseParts: an outage's wait must shrink by one part in so many of the time that passes.
	excuseParts = 4
)

// A meter measures how fast blocks take transfers.
type meter struct {
	taken     int // in this beat
	perSecond float64
}

func (m *meter) endBeat(length time.Duration) {
	m.perSecond, m.taken = max(m.perSecond*drainKept, float64(m.taken)/length.Seconds()), 0
}

// drain is an Outbox's measure of what quick blocks take.
type drain struct {
	meter
	blocks, carried int // of this beat, from every gateway
	beganAt         time.Duration
	excused         time.Duration // of a wait, for the last stall
	wasFull         bool          // the last beat carried all the gateways' promises
	limiting        bool          // some client has a limit
}

// noteBlock must come before resize. It reports whether the last beat was full: the sizes of single quick blocks say little.
func (o *Outbox) noteBlock(carried int) (full bool) {
	d, limits := &o.admission.drain, o.limits()
	if stalled := o.stalled(); stalled > limits.QueueTime()/2 {
		d.excused = max(d.excused, stalled+stalled/excuseParts) // this beat spans the stall, and takes that part off again
	}
	if d.blocks, d.carried = d.blocks+1, d.carried+carried; uint64(d.blocks) >= limits.blocks(1) {
		d.wasFull, d.blocks, d.carried = d.carried >= d.blocks*o.config.budget().FullBlock(), 0, 0
	}
	return d.wasFull
}

// limitClients follows each block, and sets the limits anew once in a beat. It may let go of the lock.
func (o *Outbox) limitClients() {
	d, now, limits := &o.admission.drain, o.pending.now().time, o.limits()
	beat := now - d.beganAt
	if limits.interval >= leastBeat && !d.limiting || beat < leastBeat {
		return
	}
	d.endBeat(beat)
	d.beganAt, d.limiting = now, false
	d.excused = min(max(d.excused-beat/excuseParts, 0), o.backlog())
	allowed := o.slowVotes() + d.excused
	isLate := func(e *entry) bool { return e != nil && now-e.since.time > limits.QueueTime()/2+allowed }
	allLate, rivals := isLate(o.pending.executables.front()), 0
	for _, h := range o.holders {
		if h.count >= walletEntries {
			rivals += h.weight
		}
		o.pending.yield()
	}
	for _, h := range o.holders {
		h.drain.endBeat(beat)
		stranded := h.queued.front()
		late := allLate || now < h.limitedUntil || isLate(stranded) && o.isInBacklog(stranded)
		if late && (h.count >= walletEntries || h.limit > 0) && h.client != 0 && limits.interval < leastBeat {
			perSecond := max(h.drain.perSecond, d.perSecond*float64(h.weight)/float64(max(rivals, h.weight)))
			h.setLimit(max(int(perSecond*(limits.QueueTime()+allowed).Seconds()), walletEntries))
			d.limiting = true
		} else if h.limit > 0 {
			h.limit, h.reach = 0, 0
		}
		o.pending.yield()
	}
	if d.limiting {
		o.admission.shedding.Store(true)
	}
}

// isInBacklog reports whether a queued entry is one of many that wait only for nonces which blocks are now working through. Any
// other may stay for ever, however idle the network, and so says nothing of its client's load.
func (o *Outbox) isInBacklog(e *entry) bool {
	s, limits := e.sender, o.limits()
	isServed := s.servedAt > e.since.height && s.servedAt+uint64(limits.QueueTime()/limits.interval) >= o.pending.height
	wait, _ := o.waitOf(e)
	return isServed && s.weight >= walletEntries && (wait == WaitNonce || wait == WaitClaim)
}

// slowVotes is how much longer than usual the last block took, from its date until now. Transfers that are being voted on are in no
// queue. If they counted against a limit, a slow quorum would lower the rate that blocks take, and so the limit, again and again.
// It is bounded, since a producer chooses the date.
func (o *Outbox) slowVotes() time.Duration {
	queueTime := o.limits().QueueTime()
	return min(max(time.Since(o.config.Ledger.Tip().Time())-queueTime/4, 0), 2*queueTime)
}

// setLimit also shares the room for queued entries between the client's senders, so that it goes to their nearest nonces: see reach.go.
func (h *holder) setLimit(limit int) {
	h.limit, h.roomSeen = limit, max(limit, leastReach)
	h.reach = min(max(uint64(limit/max(len(h.tails), 1)), leastReach), MaxNonceAhead-1)
}

// keepLimit follows a refusal. The client's queue may have drained before it tries again, and its whole backlog would then get in.
func (o *Outbox) keepLimit(h *holder) {
	if h != nil && h.limit > 0 {
		h.limitedUntil = o.pending.now().time + 2*o.limits().QueueTime()
	}
}

// queuesTooLong reports whether a transfer's client is at its limit. One that fills a hole has twice the room. An outage lifts the limit.
func (g *gate) queuesTooLong(t ledger.Transfer, client Client) bool {
	if !g.admission.drain.limiting {
		return false
	}
	h := g.holders[client.ID]
	if h == nil || h.limit == 0 || h.count < h.limit || h.executables() < h.limit/2 || g.stalled() > g.limits().QueueTime() {
		return false
	}
	limit := h.limit
	if g.calls > 0 {
		limit += min(limit, batchOverrun)
	}
	if s := g.pending.senders.get(t.From()); s != nil && !WaitsByRef(t) && s.holdsAfter(t.SignedNonce()) {
		limit *= 2
	}
	g.keepLimit(h)
	return h.count >= limit
}
