package tenure

import "time"

// Timing holds the protocol's waits. They affect how soon blocks flow, never which are signed.
type Timing struct {
	Tick      time.Duration // between looks at the clock
	Heartbeat time.Duration // between a producer's signs of life
	Repeat    time.Duration // between repeats of a ready
	Resend    time.Duration // before a proposal or vote that led to nothing is sent again
	Fresh     time.Duration // for which a ready counts after it was last repeated

	Silent  time.Duration // that a producer may send nothing
	Late    time.Duration // that it may be late with a proposal
	Stuck   time.Duration // at least, that it has to get a proposal signed
	Attempt time.Duration // that it has to publish a mandate, before the next is asked too
	Gather  time.Duration // that it collects locks and transfers after a hand-off

	Drift    time.Duration // that a new block's time may be ahead of a signer's clock
	Wary     time.Duration // that a signer whose record ends early waits to be exposed
	Distrust time.Duration // that a peer is ignored after its first forgery
	Grace    time.Duration // that a quorum waits for other votes before it checks those of past forgers
}

// DefaultTiming suits signers on several continents.
var DefaultTiming = Timing{
	Tick:      50 * time.Millisecond,
	Heartbeat: 250 * time.Millisecond,
	Repeat:    500 * time.Millisecond,
	Resend:    time.Second,
	Fresh:     2 * time.Second,

	Silent:  time.Second,
	Late:    750 * time.Millisecond,
	Stuck:   2 * time.Second,
	Attempt: time.Second,
	Gather:  300 * time.Millisecond,

	Drift:    5 * time.Second,
	Wary:     5 * time.Second,
	Distrust: 4 * time.Second,
	Grace:    500 * time.Millisecond,
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
