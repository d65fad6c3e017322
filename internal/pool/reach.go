package pool

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A network that has fallen behind is sent its backlog again and again, in no order, at one gateway after another. Each gateway
// then holds a few pieces of a sender's nonces, and a producer can use none that come after a piece which no gateway has. So all of them must
// spend their room for queued entries on the same nonces: the nearest.
//
// When that room runs out, a client's farthest entry makes way for a nearer one. How far ahead it was becomes the client's reach, and
// whatever is farther is refused before its signature is checked. The reach outlasts the block that frees some room, or that room would
// go to whichever nonces came first.
//
// For example, a client with 32 senders and room for 64,000 is sent all their nonces. Its reach settles somewhat under 2,000.

// leastReach lets a sender whose nonces are only a little out of order have any room that comes free, and keep it from its client's others.
const leastReach = pieceSteps

// betweenPieces is how long a busy gateway may take from one piece of a batch to the next.
const betweenPieces = 250 * time.Millisecond

// A tail stands for a sender whose last entry is queued, among the tails of that entry's holder.
type tail struct {
	sender *sender
	holder *holder
	ahead  uint64 // of the sender's run
	at     int
}

// tails is a container/heap, farthest first.
type tails []*tail

func (h tails) Len() int           { return len(h) }
func (h tails) Less(i, j int) bool { return h[i].ahead > h[j].ahead }

func (h tails) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].at, h[j].at = i, j
}

func (h *tails) Push(x any) {
	t := x.(*tail)
	t.at, *h = len(*h), append(*h, t)
}

func (h *tails) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}

// changed brings a sender's tail up to date.
func (o *Outbox) changed(s *sender) {
	last := s.last()
	queued := last != nil && !last.executable
	if t := s.tail; t != nil && (!queued || t.holder != last.holder) {
		heap.Remove(&t.holder.tails, t.at)
		s.tail = nil
	}
	switch {
	case !queued:
	case s.tail == nil:
		s.tail = &tail{sender: s, holder: last.holder, ahead: s.ahead(last.nonce)}
		heap.Push(&last.holder.tails, s.tail)
	default:
		s.tail.ahead = s.ahead(last.nonce)
		heap.Fix(&last.holder.tails, s.tail.at)
	}
}

// ahead is how far a nonce is past the sender's run.
func (s *sender) ahead(nonce uint64) uint64 { return nonce - min(nonce, s.end) }

// farthest returns the queued entry of a client's that is farthest ahead, of those that are their senders' last. It may return nil.
func (o *Outbox) farthest(h *holder) *entry {
	for len(h.tails) > 0 {
		t := h.tails[0]
		if o.changed(t.sender); len(h.tails) > 0 && h.tails[0] == t { // entries may have left it since
			return t.sender.last()
		}
	}
	return nil
}

// victim returns the queued entry that should make way for a new one of a sender's, or nil.
func (o *Outbox) victim(s *sender, e *entry, now moment) *entry {
	if most := o.pending.greediest; most.hasMoreQueued(e.holder) {
		far := cmp.Or(o.farthest(most), most.queued.front())
		most.shortenReach(far.sender.ahead(far.nonce))
		return far
	}
	if stale := o.stale(now); stale != nil {
		return stale
	}
	if far := o.farthest(e.holder); far != nil && far.sender.ahead(far.nonce) > max(s.ahead(e.nonce), leastReach) {
		e.holder.shortenReach(far.sender.ahead(far.nonce))
		return far
	}
	e.holder.shortenReach(s.ahead(e.nonce))
	return nil
}

func (h *holder) shortenReach(to uint64) {
	h.reach, h.roomSeen, h.ranLow = min(cmp.Or(h.reach, MaxNonceAhead), max(to, leastReach)), h.queued.length, true
}

// adjustReach follows a block. Unless the room ran low since the one before, the reach grows, until it is no limit.
func (h *holder) adjustReach() {
	if h.ranLow {
		h.reach = max(h.reach/8*7, leastReach)
	} else if h.reach += h.reach / 4; h.reach >= MaxNonceAhead {
		h.reach = 0
	}
	h.ranLow = false
}

// reachOf tapers a client's reach over the last third of its room, so that the room seldom runs out. An eviction leaves
// a hole, of which the client hears only when its wait times out.
func (o *Outbox) reachOf(h *holder) uint64 {
	used := min(float64(h.queued.length)/float64(h.roomSeen+1), float64(o.pending.queued.length)/float64(o.pending.capacity/2+1), 1)
	if used <= 2.0/3 {
		return h.reach
	}
	h.ranLow = true
	return max(uint64(3*(1-used)*float64(h.reach)), leastReach)
}

// outOfReach reports whether a transfer is farther ahead than its client has had room for.
//
// Only the first of some consecutive nonces is judged. A client hears that the end of a batch was refused only when the beginning has
// been confirmed, so each batch that was cut short would cost its sender a block.
func (g *gate) outOfReach(t ledger.Transfer, accountNonce uint64, client Client) bool {
	if t.SignedNonce() < accountNonce+leastReach || g.last != nil && t.SignedNonce() == g.last.SignedNonce()+1 && t.From() == g.last.From() {
		return false
	}
	h, ahead := g.holders[client.ID], t.SignedNonce()-accountNonce
	if h == nil || h.reach == 0 || client == (Client{}) {
		return false
	}
	now := g.pending.now()
	if s := g.pending.senders.get(t.From()); s != nil {
		if before := s.at(t.SignedNonce() - 1); len(before) > 0 && now.time-before[0].takenAt < betweenPieces {
			return false
		}
		ahead = min(ahead, s.ahead(t.SignedNonce()))
	}
	return ahead >= g.reachOf(h) && g.stale(now) == nil
}

// A shortage lasts until nothing has been refused for lack of memory for queuedBlocks.
type shortage struct {
	until   uint64 // a height
	refused int
}

// lacksRoom reports whether a transfer should be refused for lack of memory, which saves checking its signature.
func (g *gate) lacksRoom(t ledger.Transfer, accountNonce uint64, client Client) bool {
	set, short := g.pending, &g.admission.shortage
	full := set.count >= set.capacity && set.queued.length == 0
	if !full && !g.overShare(client, t) && !set.tooDeep(t, accountNonce) && !g.outOfReach(t, accountNonce, client) {
		g.last = t
		return false
	}
	g.keepLimit(g.holders[client.ID])
	if set.height >= short.until {
		short.refused = 0
	}
	// Each transfer is answered until the refusals come to a whole outbox. By then clients are sending them again and again.
	if short.until, short.refused = set.height+g.limits().blocks(queuedBlocks), short.refused+t.Weight(); short.refused > set.capacity {
		g.admission.shedding.Store(true)
	}
	g.metrics.shed.Inc()
	return true
}

// stale returns the entry that has been queued longest, if that is so long that it makes way for any other. One whose sender
// blocks are still serving is no junk, but the front of a deep backlog, so its clock starts again.
func (o *Outbox) stale(now moment) *entry {
	for range pieceSteps {
		oldest := o.pending.queued.front()
		if oldest == nil || !now.after(oldest.since, queuedBlocks, queuedWait) {
			break
		}
		if oldest.sender.servedAt <= oldest.since.height {
			return oldest
		}
		o.pending.enqueue(oldest, now)
	}
	return nil
}
