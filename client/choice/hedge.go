package choice

import (
	"context"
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
	Backlog time.Duration // how long its oldest transfer has waited
}

// An Asker gets a gateway's Status, or reports within about a second that it has not.
type Asker func(ctx context.Context, gateway int) (Status, bool)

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
	// IsHeldBack, if set, is the wallet's own reason to send no hedge just now. It is given the wait that counts as late.
	IsHeldBack func(late time.Duration) bool
	// OnStall, if set, is told once that another gateway has no quorum, and of its height.
	OnStall func(height uint64)
}

// IsLarge reports whether the posting is dear to send twice.
func (p Posting) IsLarge() bool { return p.Transfers > maxHedged }

// MayHedge reports whether a posting can get a second gateway at all.
func (c *Choice) MayHedge(p Posting) bool {
	return len(c.gateways) > 1 && (!p.IsLarge() || p.Interval < quickInterval)
}

// FirstLook is how long after a posting was sent Second should be called.
func (c *Choice) FirstLook(p Posting) time.Duration {
	if p.IsLarge() {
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
			if isRationed = !p.IsLarge() && c.spend(); isRationed || c.findsLost(ctx, p.Gateway, p.Ask) {
				break
			}
		}
		if !sleep(ctx, time.Since(p.SentAt)) {
			return 0, false
		}
	}
	for s := (Status{}); ; {
		if ok && !s.IsStale {
			s, ok = p.Ask(ctx, gateway)
		} else {
			gateway, s, ok = c.seek(ctx, p)
		}
		pause := time.Since(p.SentAt)
		switch {
		case !ok:
		case s.IsStale:
			c.NoteLost(gateway) // it may be alone in that
			if isRationed = false; p.OnStall != nil {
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

// seek races for a second gateway's status. It asks a neighbour of the first too, which wins only by showing that it is well.
// So the loss of one gateway costs no trip to another region.
func (c *Choice) seek(ctx context.Context, p Posting) (int, Status, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	well := make(chan Status, 1)
	near, ok := c.neighbour(p.Gateway)
	if ok && near != c.best([]int{p.Gateway}, true) {
		go func() {
			if s, ok := p.Ask(ctx, near); ok && !s.IsStale && s.Backlog <= expectedWait(p.Interval) {
				well <- s
				cancel()
			}
		}()
	}
	gateway, s, ok := Race(ctx, c, p.Gateway, silentAfter, p.Ask)
	if len(well) > 0 {
		return near, <-well, true
	}
	return gateway, s, ok
}

// MayHedgeRead reports whether a read that is late at a gateway may go to others. Only a balance is cheap enough to be read twice
// while that gateway is well.
func (c *Choice) MayHedgeRead(ctx context.Context, gateway int, isBalance bool, ask Asker) bool {
	return isBalance && c.spend() || c.findsLost(ctx, gateway, ask)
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
			if s, ok := ask(ctx, gateway); ok && s.IsStale {
				c.NoteLost(gateway)
			} else if ok {
				c.NoteAnswer(gateway)
			}
		}()
	}
	return sleep(ctx, time.Until(due)) && c.IsLost(gateway)
}

// Race asks the gateway that is least likely to share the fate of one that is late. If that fails, or is silent for its round trip
// and so much more, it asks another too. The first answer wins.
func Race[T any](ctx context.Context, c *Choice, late int, more time.Duration, ask func(context.Context, int) (T, bool)) (gateway int, reply T, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		gateway int
		reply   T
		ok      bool
	}
	lap, answers := []int{late}, make(chan answer, maxAsked)
	for open := 0; ctx.Err() == nil; {
		var overdue <-chan time.Time
		if len(lap) < min(1+maxAsked, len(c.gateways)) {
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
