package peer

import (
	"context"
	"slices"
	"sync"
)

// turns lets maxRetries members be dialled at a time.
//
// A hostile member can stall its handshake, and so hold a turn until its time is up. So the next turn goes to
// whoever has gone longest without one. Among those that have had none, it goes to the last to come, since a
// node that has just thawed would otherwise wait for the first turn of every one that stalls.
type turns struct {
	mu      sync.Mutex
	held    int
	waiting []*turnWait // oldest first; empty unless all turns are held
}

type turnWait struct {
	lastAt  int64
	granted chan struct{}
}

// take waits for a turn, which the caller must pass on. It returns false if ctx ends first. There is one spare turn, for a
// member that has just come back, since finding that out may have taken as long as a turn.
func (t *turns) take(ctx context.Context, lastAt int64, cameBack bool) bool {
	t.mu.Lock()
	if t.held < maxRetries || cameBack && t.held == maxRetries {
		t.held++
		t.mu.Unlock()
		return true
	}
	w := &turnWait{lastAt, make(chan struct{})}
	t.waiting = append(t.waiting, w)
	t.mu.Unlock()
	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.waiting, w)
	if i >= 0 {
		t.waiting = slices.Delete(t.waiting, i, i+1)
	}
	return i < 0 // it was granted meanwhile
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 || t.held > maxRetries {
		t.held--
		return
	}
	next := 0
	for i, w := range t.waiting {
		if w.lastAt <= t.waiting[next].lastAt {
			next = i
		}
	}
	close(t.waiting[next].granted)
	t.waiting = slices.Delete(t.waiting, next, next+1)
}
