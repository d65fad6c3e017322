package h2

import (
	"sync"
	"time"
)

// A rota calls functions in order, each at least creditUnusedAfter after it was added, and only so many a second. In an
// overload every connection's credit is watched. With a timer each, thousands of goroutines would be ready to run at once,
// and the node's own work would wait behind them all. The zero rota is empty.
type rota struct {
	mu    sync.Mutex
	calls []turn // a timer is due, or running, unless this is empty
}

type turn struct {
	due time.Time
	do  func()
}

const callsAtOnce, callsEvery = 32, 8 * time.Millisecond

func (r *rota) add(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls = append(r.calls, turn{time.Now().Add(creditUnusedAfter), do}); len(r.calls) == 1 {
		time.AfterFunc(creditUnusedAfter, r.run)
	}
}

func (r *rota) run() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for made := 0; len(r.calls) > 0; made++ {
		next := r.calls[0]
		if left := time.Until(next.due); left > 0 || made == callsAtOnce {
			time.AfterFunc(max(left, callsEvery), r.run)
			return
		}
		r.mu.Unlock()
		next.do()
		r.mu.Lock()
		r.calls[0], r.calls = turn{}, r.calls[1:]
	}
}
