package gateway

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
)

const (
	maxWait = 10 * time.Minute
	// promptBlocks is how many blocks may pass a waiter over before it is woken after all the others.
	promptBlocks = 3

	// What a wait keeps in memory.
	waiterBytes = 320
	trackBytes  = 448
)

// A waiter is a call that waits for its transfers. It is data and not a goroutine, because the
// collector walks every goroutine's stack, and reads stall while it walks ten thousand.
//
// Nobody lists what is waited for: after each new state a waiter looks for its own transfers, and
// nearly all are in the next block.
type waiter struct {
	*call
	goal      goal
	waiting   []*track
	began     uint64 // the height at which it did
	keptBytes int
	answer    func() (any, error)
}

// await replies with an answer once every track has met the goal, or time is up.
func (c *call) await(g goal, tracks []*track, answer func() (any, error)) front.Result {
	if g.status == "" {
		return c.reply(answer())
	}
	w := &waiter{
		call: c, goal: c.whileCutOff(g, tracks), waiting: slices.Clone(tracks), began: c.now().tip.Height,
		keptBytes: waiterBytes + trackBytes*len(tracks), answer: answer,
	}
	return w.resume()
}

func (w *waiter) resume() front.Result {
	s := w.now()
	if w.over(s) {
		return w.reply(w.answer())
	}
	pending := front.Pending{Resume: w.resume, Class: front.Background, Event: s.forPatient, Deadline: w.goal.deadline, KeptBytes: w.keptBytes}
	if s.tip.Height < w.began+promptBlocks && slices.ContainsFunc(w.waiting, (*track).open) {
		pending.Class, pending.Event = front.Replies, s.forPrompt
	}
	return front.Result{Pending: pending}
}

// over reports whether the wait has ended, in a state or since.
func (w *waiter) over(s *state) bool {
	w.renew()
	defer w.renew()
	w.waiting = slices.DeleteFunc(w.waiting, func(t *track) bool {
		w.advance(t)
		return w.goal.met(s, t)
	})
	return len(w.waiting) == 0 || s.view.Halted || !s.caughtUp || w.cutShort() || w.newlyCutOff(s)
}

// cutShort reports whether the time, the room or the gateway has gone.
func (w *waiter) cutShort() bool {
	return w.hasStopped() || w.request.CutShort() || !time.Now().Before(w.goal.deadline)
}
