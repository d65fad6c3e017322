package choice

import (
	"context"
	"math/rand/v2"
	"time"
)

// While there is no quorum, no gateway does better than another, and requests pile up. Whatever each of them asks again, the
// gateways must answer for all of them, in the time that payments need once blocks come.

// ManyFailures in a row give the longest Backoff, at any interval.
const ManyFailures = 10

const (
	// heldRefusal is how long a gateway waits for what a token has seen. A refusal that late is no sign of a stall, and was a rest itself.
	heldRefusal = time.Second
	// A stall will probably last as long again. So a late payment asks after it again only then, or else after longestStallPause.
	longestStallPause = 4 * time.Second
)

// Backoff is the pause after a round of the gateways. It begins at half a block interval, or less. It is longer after each failure
// in a row, up to half of the wallet's patience, so that the clients of a gateway that comes back do not all arrive together.
func Backoff(failures int, patience, interval time.Duration) time.Duration {
	return jitter(min(min(patience/32, interval/2)<<min(failures, ManyFailures), patience/2))
}

func jitter(longest time.Duration) time.Duration { return longest/2 + rand.N(longest/2+1) }

// An Outage is what one read has seen of gateways that no quorum vouches for.
type Outage struct {
	// IsEverywhere says that a whole round has found no other kind.
	IsEverywhere bool

	stalled, rests int
}

// A Refusal is one from such a gateway.
type Refusal struct {
	Took     time.Duration
	IsCutOff bool
}

// Rest returns how long to wait after a refusal, before the next gateway is asked. One that is cut off says nothing of the others,
// but two that are not have both found the chain at a halt. A read that no payment waits for rests longest.
func (o *Outage) Rest(r Refusal, isForPayment bool, patience time.Duration) time.Duration {
	if r.Took >= heldRefusal {
		return 0
	}
	if !r.IsCutOff {
		o.stalled++
	}
	if o.stalled < 2 && !o.IsEverywhere {
		return 0
	}
	if o.rests++; isForPayment {
		return jitter(patience / 8 << min(o.rests-1, 2))
	}
	return jitter(patience/2) + patience/4*time.Duration(min(o.rests-1, 1))
}

// HasRested reports whether the read has sat out an outage. The gateway that then answers is no better than the wallet's own.
func (o *Outage) HasRested() bool { return o.rests > 0 }

// Senders that kept moving would leave a copy of the whole backlog at each gateway, which then has no room for new payments. So a
// sender stays at a gateway that says that nobody vouches for it, for as long as the others say the same, at one height. They are
// asked in turn, one after each wait, so a gateway that lies keeps a sender about as long as one that withholds in silence.

// A Stall is what other gateways have said during a sender's stay at one.
type Stall struct {
	AskedAt, ConfirmedAt time.Time

	asked  int    // how many
	height uint64 // once it is confirmed
}

// StallAt is the Stall that another gateway has just shown, at a height.
func StallAt(height uint64) Stall {
	return Stall{AskedAt: time.Now(), ConfirmedAt: time.Now(), asked: 1, height: height}
}

// Lasts asks the next of a sender's other gateways that answers, and reports whether that is stalled as the last was.
func (c *Choice) Lasts(ctx context.Context, s Stall, own int, ask Asker) (_ Stall, lasts bool) {
	others := len(c.gateways) - 1
	for range others {
		other, ok := ask(ctx, (own+1+s.asked%others)%len(c.gateways), Vouched)
		if s.asked++; !ok {
			continue
		}
		if !other.IsStale || !s.ConfirmedAt.IsZero() && other.Height != s.height {
			break
		}
		s.AskedAt, s.ConfirmedAt, s.height = time.Now(), time.Now(), other.Height
		return s, true
	}
	return s, false
}
