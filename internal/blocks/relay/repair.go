package relay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// repairTimeout is how long a chunk may be known to be missing before it is asked for, and how much
	// longer than a round trip the first answer may take. It grows by a quarter with each ask that fails,
	// up to maxRepairTimeout, so that a network that is only slow is not made slower.
	repairTimeout    = 15 * time.Millisecond
	maxRepairTimeout = time.Second
	// busyTimeout is the first wait in a large stream. Its chunks follow each other so closely that
	// many overtake, and a gap is seldom a loss.
	busyTimeout = 75 * time.Millisecond

	// nearEnough is how much farther than the nearest a peer may be, and be asked as often.
	nearEnough = 5 * time.Millisecond

	followerRepairBytesPerSecond = 32 << 20
	// assuredRepairBytes is how much of a stream each member can always get from its producer.
	assuredRepairBytes = 100 << 10
)

// A search asks for the chunks that a stream lacked when the search began, from one peer at a time.
type search struct {
	below uint32 // 0 if there is no search
	due   time.Time
	asks  int // in a row that brought nothing
	first index
	asked ledger.Key
}

// repair sends the asks that are due, and returns the time until it should be called again.
func (r *Relay) repair(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	wait := earlyLimit
	for _, s := range r.streams {
		missing := s.missing(s.search.below)
		if len(missing) == 0 {
			s.search = search{}
			if len(s.missing(s.known)) == 0 {
				continue
			}
			s.search = search{below: s.known, due: now.Add(repairTimeout)}
			if s.payloadBytes > busyBytes {
				s.search.due = now.Add(busyTimeout)
			}
		} else if !now.Before(s.search.due) {
			r.ask(s, missing, now)
		}
		wait = min(wait, s.search.due.Sub(now))
	}
	return wait
}

func (r *Relay) ask(s *stream, missing []index, now time.Time) {
	current := &s.search
	if current.asks > 0 && missing[0] == current.first {
		delete(r.helpers, current.asked)
	} else {
		current.asks = 0
	}
	signers := slices.DeleteFunc(r.audience(r.view.signers), func(l listener) bool { return l.signer == follower })
	current.first, current.asked = missing[0], r.whomToAsk(signers, current.asks)
	r.send(current.asked, codec.Encode(&ask{stream: s.id, indexes: missing}))
	r.metrics.asked.Add(float64(len(missing)))

	// The next ask does not wait for a far answer: a neighbour may get the chunk first.
	wait := repairTimeout
	for i := 0; i < current.asks && wait < maxRepairTimeout; i++ {
		wait += wait / 4
	}
	if len(signers) > 0 {
		wait += signers[0].roundTrip
	}
	current.due = now.Add(min(wait, maxRepairTimeout))
	current.asks++
}

// whomToAsk mostly tries neighbours, helpful ones if there are any. In between it looks ever farther,
// in case the whole region went without. Signers are nearest first.
func (r *Relay) whomToAsk(signers []listener, failures int) ledger.Key {
	step := failures % 9
	if len(signers) == 0 || step == 5 {
		return r.view.producer
	}
	near, far := splitNearest(signers)
	if step == 8 {
		near = signers
	} else if step == 2 && len(far) > 0 {
		near, _ = splitNearest(far)
	} else if helpful := slices.DeleteFunc(slices.Clone(near), func(l listener) bool { return !r.helpers[l.key] }); len(helpful) > 0 {
		near = helpful
	}
	return near[rand.N(len(near))].key
}

func splitNearest(listeners []listener) (near, far []listener) {
	n := 1
	for n < len(listeners) && listeners[n].roundTrip <= listeners[0].roundTrip+nearEnough {
		n++
	}
	return listeners[:n], listeners[n:]
}

func (r *Relay) answer(to ledger.Key, a ask) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.streams[a.stream.Height]
	if s == nil || s.id != a.stream {
		return
	}
	for _, i := range a.indexes {
		if h := s.chunks[uint32(i)]; h != nil && r.affords(s, h, to) {
			s.repairedBytes += len(h.frame)
			r.send(to, h.frame)
		}
	}
}

// affords reports whether to answer an ask for a chunk, and if so charges the asker. It keeps asks from using
// up a node's bandwidth, or another peer's share of it. A member gets each chunk once, and non-members share
// one rate limit. The producer repairs only for members: one copy of the stream in all, and then a few chunks
// for each, since one liar can ask for that whole copy.
func (r *Relay) affords(s *stream, h *held, to ledger.Key) bool {
	producing := r.view.producer == r.self
	if !r.view.isSigner(to) && !r.config.IsMember(to) {
		return !producing && r.followers.AllowN(time.Now(), len(h.frame))
	}
	spent := producing && s.repairedBytes+len(h.frame) > s.frameBytes()
	if h.repaired[to] || spent && s.repairedBytesFor[to]+len(h.frame) > assuredRepairBytes {
		return false
	}
	if h.repaired == nil {
		h.repaired = map[ledger.Key]bool{}
	}
	h.repaired[to] = true
	s.repairedBytesFor[to] += len(h.frame)
	return true
}
