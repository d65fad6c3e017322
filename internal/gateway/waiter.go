package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// promptBlocks is how many blocks may pass a waiter over before it joins the patient line.
const promptBlocks = 3

// A waiter is a call that waits for its transfers. It is data and not a goroutine, because the
// collector walks every goroutine's stack, and reads stall while it walks ten thousand.
//
// Nobody lists what is waited for: after each new state a waiter looks for its own transfers, and
// nearly all are in the next block.
type waiter struct {
	*call
	goal    goal
	waiting []*track
	began   uint64 // the height at which it did
	looked  *state // at last
	reply   func() (any, error)

	bell      atomic.Pointer[bell] // of its present sleep
	timer     *time.Timer
	stopWatch func() bool // on its client
}

// await returns what reply does, if there is nothing to wait for. If there is, it returns nothing,
// and the call's exchange sends the reply once every track has met the goal or time is up.
func await[Out any](c *call, g goal, tracks []*track, reply func() (Out, error)) (out Out, err error) {
	if g.status == "" {
		return reply()
	}
	// Only the wait is refused. After an outage those who wait are waiting for nonces that others
	// are trying to hand in, and most who ask again can be told at once that they are confirmed.
	if !c.limits.waiters.take(1) {
		for _, t := range tracks {
			if c.advance(t); t.open() {
				t.refusal = errOverloaded
			}
		}
		return reply()
	}
	g = c.whileCutOff(g, tracks)
	w := &waiter{call: c, goal: g, waiting: slices.Clone(tracks), began: c.now().tip.Height}
	w.reply = func() (any, error) { return reply() }
	w.timer, w.stopWatch = time.AfterFunc(time.Until(g.deadline), w.ring), context.AfterFunc(c.ctx, w.ring)
	exchangeOf(c.ctx).waiter = w
	return out, nil
}

// over looks at the newest state, and reports whether the wait has ended.
func (w *waiter) over() bool {
	w.renew()
	defer w.renew()
	s := w.now()
	w.looked = s
	w.waiting = slices.DeleteFunc(w.waiting, func(t *track) bool {
		w.advance(t)
		return w.goal.met(s, t)
	})
	return len(w.waiting) == 0 || s.view.Halted || !s.caughtUp || w.cutShort() || w.newlyCutOff(s)
}

// cutShort reports whether the time, the client or the gateway has gone.
func (w *waiter) cutShort() bool {
	select {
	case <-w.stopped:
		return true
	default:
		return w.ctx.Err() != nil || !time.Now().Before(w.goal.deadline)
	}
}

// sleep returns at once, and has wake called when over is worth asking again.
func (w *waiter) sleep(wake func()) {
	s, l := w.looked, &w.patient
	if s.tip.Height < w.began+promptBlocks && slices.ContainsFunc(w.waiting, (*track).open) {
		l = &w.prompt
	}
	w.looked = nil // a long wait must not keep old blocks in memory

	b := newBell(wake)
	w.bell.Store(b) // from here on it may be awake
	l.join(b)
	if w.now() != s || w.cutShort() {
		b.ring()
	}
}

func (w *waiter) ring() {
	if b := w.bell.Load(); b != nil {
		b.ring()
	}
}

func (w *waiter) leave() {
	w.timer.Stop()
	w.stopWatch()
	w.limits.waiters.give(1)
}
