package choice

import (
	"context"
	"slices"
	"time"
)

// A gateway can die, or lose its producer, while a payment waits there. So a payment that is late goes to a second gateway too,
// and the first proof wins. Under overload every payment is late, so such hedges are rationed, and the second gateway is asked first.

const (
	// A posting of over maxHedged transfers is dear to send twice, and may be late only for its size. So it is hedged only where
	// blocks are quicker than quickInterval, and only if its gateway is lost.
	maxHedged, quickInterval = 16, 500 * time.Millisecond
	// silentAfter is how long a gateway that is well may take to give its status, beyond the round trip.
	silentAfter = 250 * time.Millisecond
	// A client may hedge so many requests in a row, and after that one for each answersPerHedge that are on time.
	hedgeBurst, answersPerHedge = 8, 10
	// maxAsked bounds the other gateways that a late request turns to, while each is silent.
	maxAsked = 3
	// worldwideVotes is how long after its block is sealed a payment may be unconfirmed, in calm, with signers in five regions.
	worldwideVotes = 650 * time.Millisecond
	// maxLead bounds how long before a payment is late the second gateway is asked about it.
	maxLead = 100 * time.Millisecond

	// LateOldRead is when a read of a balance is late, if an old one will do. A gateway gives that at once.
	LateOldRead = 350 * time.Millisecond
	// LateRead is when any other is, which takes a round of questions to the signers.
	LateRead = worldwideVotes
)

// A Status is what a gateway says of itself.
type Status struct {
	IsStale bool          // no quorum vouches for it
	Height  uint64        // if it is stale
	Age     time.Duration // for how long it has been
	Backlog time.Duration // how long its oldest transfer has waited
}

// A Question is one of two ways to ask for a Status.
type Question uint8

const (
	// Vouched has the gateway ask the signers first, so it shows a stall from its beginning. Across the world that takes
	// about silentAfter.
	Vouched Question = iota
	// AtOnce carries api.LeastToken, so a gateway that is well answers with no wait.
	AtOnce
)

// An Asker gets a gateway's Status, or reports within about a second that it has not.
type Asker func(ctx context.Context, gateway int, q Question) (Status, bool)

// NoteConfirmed takes how long a payment waited at its first gateway.
func (c *Choice) NoteConfirmed(took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.debt = max(c.debt-1, 0); c.usual == 0 {
		c.usual = took
	}
	c.usual += (took - c.usual) / 8
}

// NoteOnTime is told of a read that needed no hedge.
func (c *Choice) NoteOnTime() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.debt = max(c.debt-1, 0)
}

func (c *Choice) spend() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.debt+answersPerHedge > hedgeBurst*answersPerHedge {
		return false
	}
	c.debt += answersPerHedge
	return true
}

func expectedWait(interval time.Duration) time.Duration {
	return interval + interval/4 + worldwideVotes
}

// lateAfter is a third more than the usual wait. A gateway can stretch that, so it stays near what the interval implies.
func (c *Choice) lateAfter(interval time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	expected := expectedWait(interval)
	if c.usual == 0 {
		return expected
	}
	return min(max(c.usual+c.usual/3, expected-worldwideVotes/2), 2*expected)
}

// A Posting is some transfers in their first wait.
type Posting struct {
	Gateway   int
	Transfers int
	Interval  time.Duration // between blocks
	SentAt    time.Time
	Ask       Asker
	// Refused has the gateways that would not take it as a hedge. It goes to another only if its first is lost.
	Refused []int
	// IsHeldBack, if set, is the wallet's own reason to send no hedge just now. It is given the wait that counts as late.
	IsHeldBack func(late time.Duration) bool
	// OnStall, if set, is told once that another gateway has no quorum, and of its height.
	OnStall func(height uint64)
}

// IsLarge reports whether the posting is dear to send twice.
func (p Posting) IsLarge() bool { return p.Transfers > maxHedged }

// IsServedMeanwhile reports whether a posting is late for its sender's own reasons. The sender has so many transfers open, and one
// that it ordered at orderedAt was confirmed at servedAt. Only a long backlog explains a wait behind an earlier one.
func (p Posting) IsServedMeanwhile(open int, orderedAt, servedAt time.Time, late time.Duration) bool {
	return (open > maxHedged || orderedAt.After(p.SentAt)) && servedAt.After(p.SentAt) && time.Since(servedAt) < late
}

// MayHedge reports whether a posting can get a further gateway at all.
func (c *Choice) MayHedge(p Posting) bool {
	return 1+len(p.Refused) < c.longestLap(1) && (!p.IsLarge() || p.Interval < quickInterval)
}

// longestLap bounds the gateways that a late request has been to, if it had tried so many before.
func (c *Choice) longestLap(tried int) int { return min(tried+maxAsked, len(c.gateways)) }

// FirstLook is how long after a posting was sent Second should be called.
func (c *Choice) FirstLook(p Posting) time.Duration {
	if len(p.Refused) > 0 {
		return 0
	} else if p.IsLarge() {
		return c.lateAfter(p.Interval) - silentAfter
	}
	return c.lateAfter(p.Interval) - min(c.trip(c.best([]int{p.Gateway}, true)), maxLead)
}

// Second waits until a posting should go to another gateway too, and returns that one. It reports false if ctx ends first.
//
// In a surge a hedge would double the load, and in a stall it would only add to a backlog. So a gateway with no quorum gets none.
// Nor does one whose own payments are late, unless the first gateway is lost, and the posting has waited longer than any of those.
func (c *Choice) Second(ctx context.Context, p Posting) (gateway int, ok bool) {
	late := c.lateAfter(p.Interval)
	var isRationed bool
	for {
		if p.IsHeldBack == nil || !p.IsHeldBack(late) {
			if isRationed = len(p.Refused) == 0 && !p.IsLarge() && c.spend(); isRationed || c.findsLost(ctx, p.Gateway, p.Ask) {
				break
			}
		}
		if !sleep(ctx, time.Since(p.SentAt)) {
			return 0, false
		}
	}
	for s := (Status{}); ; {
		if ok && !s.IsStale {
			s, ok = p.Ask(ctx, gateway, Vouched)
		} else {
			gateway, s, ok = c.seek(ctx, p, !s.IsStale)
		}
		pause := time.Since(p.SentAt)
		switch {
		case !ok:
		case s.IsStale:
			c.NoteLost(gateway) // it may be alone in that
			if isRationed, pause = false, max(pause, min(s.Age, longestStallPause)); p.OnStall != nil {
				p.OnStall(s.Height)
				p.OnStall = nil
			}
		case s.Backlog <= expectedWait(p.Interval) && (isRationed || c.IsLost(p.Gateway)):
			return gateway, sleep(ctx, late-pause)
		case s.Backlog > pause+silentAfter:
			pause = min(s.Backlog-pause, 2*pause)
		case c.findsLost(ctx, p.Gateway, p.Ask):
			return gateway, sleep(ctx, s.Backlog-time.Since(p.SentAt))
		default:
			pause = time.Since(p.SentAt)
		}
		if !sleep(ctx, pause) {
			return 0, false
		}
	}
}

// seek races for a second gateway's status. It may ask a neighbour of the first too, which wins only by showing that it is well.
// So the loss of one gateway costs no trip to another region.
func (c *Choice) seek(ctx context.Context, p Posting, withNeighbour bool) (int, Status, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	well := make(chan Status, 1)
	lap := append(slices.Clone(p.Refused), p.Gateway)
	ask := func(ctx context.Context, gateway int) (Status, bool) { return p.Ask(ctx, gateway, Vouched) }
	near, ok := c.neighbour(p.Gateway)
	if ok && withNeighbour && !slices.Contains(lap, near) && near != c.best(lap, true) {
		go func() {
			if s, ok := ask(ctx, near); ok && !s.IsStale && s.Backlog <= expectedWait(p.Interval) {
				well <- s
				cancel()
			}
		}()
	}
	gateway, s, ok := race(ctx, c, lap, silentAfter, ask)
	if len(well) > 0 {
		return near, <-well, true
	}
	return gateway, s, ok
}

// A Read is one that has become late at a gateway.
type Read[T any] struct {
	Tried []int         // the last is that one
	Late  time.Duration // after which it did
	// IsBalance says that it is cheap enough to be read twice while that gateway is well.
	IsBalance bool
	Ask       Asker
	// Try makes the read at another gateway, and reports whether that has answered at all.
	Try func(ctx context.Context, gateway int) (T, bool)
	// IsPutOff reports whether an answer is stale, or a refusal that may pass.
	IsPutOff func(T) bool
}

// Elsewhere returns another gateway's answer to a late read, unless ctx ends first. If that one puts it off, others are asked only
// while the late one is lost: a few in a row, and again after pauses that are no shorter than a Retry-After.
func Elsewhere[T any](ctx context.Context, c *Choice, r Read[T]) (gateway int, reply T, ok bool) {
	const leastPause = time.Second
	if len(r.Tried) == len(c.gateways) {
		return 0, reply, false
	}
	late, isRationed := r.Tried[len(r.Tried)-1], r.IsBalance && c.spend()
	if !isRationed && !c.findsLost(ctx, late, r.Ask) {
		return 0, reply, false
	}
	for lap, pause := slices.Clone(r.Tried), leastPause; ; isRationed = false {
		if gateway, reply, ok = race(ctx, c, lap, r.Late, r.Try); !ok || !r.IsPutOff(reply) {
			return gateway, reply, ok
		}
		if isRationed && !c.findsLost(ctx, late, r.Ask) {
			return 0, reply, false
		}
		if lap = append(lap, gateway); len(lap) == c.longestLap(len(r.Tried)) {
			sleep(ctx, pause)
			lap, pause = lap[:len(r.Tried)], 2*pause
		}
		if !c.IsLost(late) {
			return 0, reply, false
		}
	}
}

// findsLost reports whether a gateway fails to show soon that it is well. Requests that are late together share one question.
func (c *Choice) findsLost(ctx context.Context, gateway int, ask Asker) bool {
	limit := silentAfter + c.trip(gateway)
	c.mu.Lock()
	g := &c.gateways[gateway]
	isFirst := time.Since(g.probedAt) >= limit
	if isFirst {
		g.probedAt = time.Now()
	}
	due := g.probedAt.Add(limit)
	c.mu.Unlock()
	if isFirst {
		c.NoteLost(gateway)
		go func() { // it outlasts the limit, so that a gateway which is only slow is not lost for long
			if s, ok := ask(ctx, gateway, AtOnce); ok && s.IsStale {
				c.NoteLost(gateway)
			} else if ok {
				c.NoteAnswer(gateway)
			}
		}()
	}
	return sleep(ctx, time.Until(due)) && c.IsLost(gateway)
}

// race asks the gateway that is least likely to share the fate of those of a lap. If that fails, or is silent for its round trip
// and so much more, it asks another too. The first answer wins.
func race[T any](ctx context.Context, c *Choice, lap []int, more time.Duration, ask func(context.Context, int) (T, bool)) (gateway int, reply T, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		gateway int
		reply   T
		ok      bool
	}
	lap, most, answers := slices.Clone(lap), c.longestLap(len(lap)), make(chan answer, maxAsked)
	for open := 0; ctx.Err() == nil; {
		var overdue <-chan time.Time
		if len(lap) < most {
			next := c.best(lap, true)
			lap, open, overdue = append(lap, next), open+1, time.After(c.trip(next)+more)
			go func() {
				reply, ok := ask(ctx, next)
				answers <- answer{next, reply, ok}
			}()
		} else if open == 0 {
			break
		}
		select {
		case a := <-answers:
			if open--; a.ok {
				return a.gateway, a.reply, true
			}
		case <-overdue:
			c.NoteLost(lap[len(lap)-1])
		case <-ctx.Done():
		}
	}
	return 0, reply, false
}

// sleep reports false if ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
