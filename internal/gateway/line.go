package gateway

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	cohortWaiters = 16 // woken together
	// replyBudget is the time on one core that a line allows for each waiter that it wakes: more
	// than its reply costs, which leaves the rest for reads.
	replyBudget = 120 * time.Microsecond
	// While reads queue at the door it allows this much, and no more, so that no flood can stop it.
	yieldingReplyBudget = 3 * replyBudget
)

// A line wakes waiters after each new state, in the order they came, a few at a time. A block ends
// ten thousand waits, and waking them at once would put every read behind them all. Since the
// longest waits end first, the pace adds nothing to the worst of them.
type line struct {
	mu    sync.Mutex
	bells []*bell
}

// A bell wakes one waiter once, whoever rings it first, and then keeps nothing of it.
type bell struct{ wake atomic.Pointer[func()] }

func newBell(wake func()) *bell {
	b := new(bell)
	b.wake.Store(&wake)
	return b
}

func (b *bell) ring() {
	if wake := b.wake.Swap(nil); wake != nil {
		(*wake)()
	}
}

func (b *bell) rung() bool { return b.wake.Load() == nil }

func (l *line) join(b *bell) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.bells) == cap(l.bells) { // so that a long stall keeps nothing of those who gave up
		l.bells = slices.DeleteFunc(l.bells, (*bell).rung)
		l.bells = slices.Grow(l.bells, len(l.bells))
	}
	l.bells = append(l.bells, b)
}

// wake wakes all who are in the line now, and allows each of them some time.
func (l *line) wake(each func() time.Duration) {
	l.mu.Lock()
	bells := l.bells
	l.bells = nil
	l.mu.Unlock()
	due := time.Now()
	for cohort := range slices.Chunk(slices.DeleteFunc(bells, (*bell).rung), cohortWaiters) {
		time.Sleep(time.Until(due))
		due = due.Add(each() * cohortWaiters)
		for _, b := range cohort {
			b.ring()
		}
	}
}

func atOnce() time.Duration { return 0 }

func (g *Gateway) replyPace() time.Duration {
	budget := replyBudget
	if g.lanes.reads.Len() > cohortWaiters {
		budget = yieldingReplyBudget
	}
	return budget / time.Duration(runtime.GOMAXPROCS(0))
}

func (g *Gateway) keepWaking(l *line) {
	for {
		s := g.now()
		l.wake(g.replyPace)
		select {
		case <-s.replaced:
		case <-g.stopped:
			l.wake(atOnce)
			return
		}
	}
}
