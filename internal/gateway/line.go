package gateway

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	cohortWaiters = 16
	// replyBudget is the time on one core that a line allows for each waiter that it wakes: more
	// than its reply costs, which leaves the rest for reads.
	replyBudget = 120 * time.Microsecond
)

// A line wakes waiters after each new state, in the order they came, a few at a time. A block ends
// ten thousand waits, and waking them at once would put every read behind them all. Since the
// longest waits end first, the pace adds nothing to the worst of them.
type line struct {
	mu      sync.Mutex
	cohorts []*cohort
}

type cohort struct {
	woken   chan struct{}
	joined  int // under the line's lock
	present atomic.Int32
}

// join takes a place in the line. The caller must call leave.
func (l *line) join() *cohort {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.cohorts); n == 0 || l.cohorts[n-1].joined == cohortWaiters {
		if n == cap(l.cohorts) { // so that a long stall keeps nothing of those who gave up
			l.cohorts = slices.DeleteFunc(l.cohorts, func(c *cohort) bool { return c.present.Load() == 0 })
		}
		l.cohorts = append(l.cohorts, &cohort{woken: make(chan struct{})})
	}
	c := l.cohorts[len(l.cohorts)-1]
	c.joined++
	c.present.Add(1)
	return c
}

func (c *cohort) leave() { c.present.Add(-1) }

// wake wakes all who are in the line now.
func (l *line) wake() {
	l.mu.Lock()
	cohorts := l.cohorts
	l.cohorts = nil
	l.mu.Unlock()
	due, each := time.Now(), replyBudget/time.Duration(runtime.GOMAXPROCS(0))
	for _, c := range cohorts {
		time.Sleep(time.Until(due))
		due = due.Add(each * time.Duration(c.present.Load()))
		close(c.woken)
	}
}

func (g *Gateway) keepWaking(ctx context.Context, l *line) error {
	for {
		s := g.now()
		l.wake()
		select {
		case <-s.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}
