package relay

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A narrow stripe has up to nine times the pieces that rebuild it, for when liars are mute. Those spare frames are much of a
// node's work, so it hushes the owners whose parcels come after it has had enough, with some to spare. If a proposed block is
// then late, it wakes them all, and hushes nobody for a while. That costs up to a round trip, most of which passes while the
// block is pledged. A wide stripe would gain less and lose more, and is never hushed. See journal/fewer-frames.md.
const (
	// A hush lasts between half of longestHush and all of it, so that few end together.
	longestHush = 8 * time.Second
	// One part in spareParts of the needed pieces is spare, and at least leastSpare.
	spareParts = 4
	leastSpare = 4
	// leastTimed of a producer's blocks come first, to show how long they take.
	leastTimed = 2

	// A block is late once it has taken lateAfter more than any of the last few did. The node then looks again after
	// secondLook, since it may only have been paused.
	lateAfter  = 40 * time.Millisecond
	secondLook = 10 * time.Millisecond
	lagMemory  = 32 // blocks

	// Each waking doubles the rest that follows it, so that liars can seldom cost a node that round trip. After the longest
	// rest and as long again with no waking, it starts afresh.
	firstRest   = 2 * time.Second
	longestRest = 10 * time.Minute
)

// A hush asks an owner to withhold its parcels in one code, for as long as the stream's producer leads. One that lasts no time
// wakes the owner in every code, and asks for what it has withheld from that stream's height on.
type hush struct {
	stream Stream
	rung   uint8
	millis uint32
}

func (h *hush) Code(c *codec.Codec) {
	codeKind(c, kindHush)
	h.stream.Code(c)
	c.U8(&h.rung)
	c.U32(&h.millis)
	if h.rung > mostNeeded || (h.rung == 0) != (h.millis == 0) {
		c.Fail("code %d cannot be hushed for %d ms", h.rung, h.millis)
	}
}

// hushes has who is hushed, and until when, for one producer and set of signers. The Relay's lock guards it.
type hushes struct {
	sent [1 + mostNeeded][]time.Time // by rung, and then by owner
	by   map[ledger.Key]*listener

	timed     int
	lag       time.Duration // from a proposal to the last of its chunks, at most, of late
	rest      time.Duration
	restUntil time.Time
}

// A listener is a member that has hushed this signer.
type listener struct {
	until  [1 + mostNeeded]time.Time // by rung
	wokeAt time.Time
}

func (h *hushes) forget() {
	h.sent, h.timed = [1 + mostNeeded][]time.Time{}, 0
	h.by = map[ledger.Key]*listener{}
}

func (h *hushes) isBy(member ledger.Key, code *Code, now time.Time) bool {
	l := h.by[member]
	return l != nil && now.Before(l.until[code.rung])
}

func (h *hushes) end(member ledger.Key) {
	if l := h.by[member]; l != nil {
		clear(l.until[:])
	}
}

// hushIfSpare is told of an owner's parcel for a closed slot. Only owners that are not hushed count towards enough, so enough
// are always left. The parcel is not checked: a liar could as well send a true one now, and none later. The caller holds r.mu.
func (r *Relay) hushIfSpare(id Stream, at *slot, owner int) {
	h, code, now := &r.hushes, at.code, time.Now()
	if code == nil || code.rung == 0 || code.of(owner) == 0 || id.Turn != r.view.turn || code.set.Hash() != r.view.signers.Hash() {
		return
	} else if h.timed < leastTimed || now.Before(h.restUntil) {
		return
	}
	if h.sent[code.rung] == nil {
		h.sent[code.rung] = make([]time.Time, len(code.set.Signers))
	}
	until, pieces := h.sent[code.rung], 0
	if now.Before(until[owner]) {
		return
	}
	for other := range until {
		if at.heard.Has(other) && !now.Before(until[other]) {
			pieces++
		}
	}
	if at.heard.Set(owner); pieces >= code.needed+max(code.needed/spareParts, leastSpare) {
		lasts := longestHush - rand.N(longestHush/2)
		until[owner] = now.Add(lasts)
		r.send(code.set.Signers[owner].Key, codec.Encode(&hush{id, code.rung, uint32(lasts.Milliseconds())}))
	}
}

// hear takes a member's hush. Whoever lies costs only itself its parcels.
func (r *Relay) hear(from ledger.Key, said *hush) {
	if !r.config.IsMember(from) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h, now := &r.hushes, time.Now()
	switch l := h.by[from]; {
	case said.millis == 0:
		if h.end(from); l != nil && now.Sub(l.wokeAt) >= firstRest/2 { // which bounds the search
			l.wokeAt = now
			r.sendWithheld(from, said.stream.Height)
		}
	case said.stream.Turn == r.view.turn:
		if l == nil {
			l = new(listener)
			h.by[from] = l
		}
		l.until[said.rung] = now.Add(min(time.Duration(said.millis)*time.Millisecond, longestHush))
	}
}

// sendWithheld sends only first copies. The caller holds r.mu.
func (r *Relay) sendWithheld(to ledger.Key, fromHeight uint64) {
	for id, ofStream := range r.sent {
		for _, sent := range ofStream {
			if p, own := sent.(*ownParcel); own && id.Height >= fromHeight && p.owes(to) {
				r.send(to, p.resend(to))
			}
		}
	}
}

// wakeIfLate times the proposed streams, and returns the time until it should be called again.
func (r *Relay) wakeIfLate(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	h, wait := &r.hushes, EarlyLimit
	for _, s := range r.streams {
		took := now.Sub(s.proposedAt)
		switch left := h.lag + lateAfter - took; {
		case s.proposedAt.IsZero():
		case len(s.missing()) == 0:
			h.timed++
			s.proposedAt, h.lag = time.Time{}, max(h.lag-h.lag/lagMemory, min(took, overdueAfter/2))
		case left > 0:
			wait = min(wait, left)
		case s.wakeAt.IsZero():
			s.wakeAt, wait = now.Add(secondLook), min(wait, secondLook)
		case now.Before(s.wakeAt):
			wait = min(wait, s.wakeAt.Sub(now))
		default:
			r.wakeAll(now)
		}
	}
	return wait
}

// wakeAll does nothing if nobody is hushed. The caller holds r.mu.
func (r *Relay) wakeAll(now time.Time) {
	h, hushed := &r.hushes, map[int]bool{}
	for rung, until := range h.sent {
		for owner := range until {
			if until[owner].Add(overdueAfter).After(now) { // the owner's count began later
				hushed[owner] = true
			}
		}
		h.sent[rung] = nil
	}
	if len(hushed) == 0 {
		return
	}
	lowest := Stream{r.view.turn, math.MaxUint64}
	for id, s := range r.streams {
		if len(s.missing()) > 0 {
			lowest.Height = min(lowest.Height, id.Height)
		}
	}
	for owner := range hushed {
		r.send(r.view.signers.Signers[owner].Key, codec.Encode(&hush{stream: lowest}))
	}
	if now.Sub(h.restUntil) > longestRest {
		h.rest = 0
	}
	h.rest = min(max(2*h.rest, firstRest), longestRest)
	h.restUntil = now.Add(h.rest)
	r.metrics.woken.Inc()
}
