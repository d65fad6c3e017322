package relay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// patience is how long a chunk may be known to be missing before it is asked for, and how much
	// longer than a round trip the first answer may take. It grows by half with each ask that fails,
	// up to maxPatience, so that a network that is only slow is not made slower.
	patience    = 15 * time.Millisecond
	maxPatience = time.Second

	// nearEnough is how much farther than the nearest a peer may be, and be asked as often.
	nearEnough = 5 * time.Millisecond

	followerRepairBytesPerSecond = 32 << 20
)

// A search is the hunt for the chunks that a stream lacked when it began. One ask is out at a time.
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
			if s.search = (search{}); len(s.missing(s.known)) == 0 {
				continue
			}
			s.search = search{below: s.known, due: now.Add(patience)}
		} else if !now.Before(s.search.due) {
			r.ask(s, missing, now)
		}
		wait = min(wait, s.search.due.Sub(now))
	}
	return wait
}

func (r *Relay) ask(s *stream, missing []index, now time.Time) {
	hunt := &s.search
	if hunt.asks > 0 && missing[0] == hunt.first {
		delete(r.helpers, hunt.asked)
	} else {
		hunt.asks = 0
	}
	hunt.first, hunt.asked = missing[0], r.whomToAsk(hunt.asks)
	r.send(hunt.asked, codec.Encode(&ask{stream: s.id, indexes: missing}))
	r.metrics.asked.Add(float64(len(missing)))

	wait := patience
	for i := 0; i < hunt.asks && wait < maxPatience; i++ {
		wait += wait / 2
	}
	hunt.due = now.Add(min(r.config.Network.RoundTrip(hunt.asked)+wait, maxPatience))
	hunt.asks++
}

// whomToAsk tries near signers that have been helpful, and in between the producer and any signer
// at all, in case the whole region went without.
func (r *Relay) whomToAsk(failures int) ledger.Key {
	signers := slices.DeleteFunc(r.audience(r.view.signers), func(l listener) bool { return l.signer == follower })
	helpers := slices.DeleteFunc(slices.Clone(signers), func(l listener) bool { return !r.helpers[l.key] })
	switch step := failures % 5; {
	case step == 2 || len(signers) == 0:
		return r.view.producer
	case step == 4:
		return signers[rand.N(len(signers))].key
	case len(helpers) > 0 && helpers[0].roundTrip <= signers[0].roundTrip+nearEnough:
		return oneOfNearest(helpers)
	}
	return oneOfNearest(signers)
}

func oneOfNearest(listeners []listener) ledger.Key {
	near := 1
	for near < len(listeners) && listeners[near].roundTrip <= listeners[0].roundTrip+nearEnough {
		near++
	}
	return listeners[rand.N(near)].key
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
			s.repairedBytes += len(h.frame) - chunkOverheadBytes
			r.send(to, h.frame)
		}
	}
}

// affords keeps asks from being a way to use up a node's bandwidth. A signer gets each chunk once,
// followers share a rate, and the producer spends on repairs no more than one copy of the stream.
func (r *Relay) affords(s *stream, h *held, to ledger.Key) bool {
	if r.view.producer == r.self && s.repairedBytes+len(h.frame)-chunkOverheadBytes > s.payloadBytes {
		return false
	}
	signer, ok := r.view.signers.Index(to)
	if !ok {
		return r.followers.AllowN(time.Now(), len(h.frame))
	}
	if h.repaired == nil {
		h.repaired = ledger.NewBitmap(ledger.MaxSigners)
	}
	again := h.repaired.Has(signer)
	h.repaired.Set(signer)
	return !again
}
