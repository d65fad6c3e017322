package postgres

import (
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
)

// leastWindow is few enough orders for a slow key to sign long before stallAfter.
const leastWindow = 32

// A window gives the wallet only about as many new orders as it has lately signed or refused. A wallet saves nothing until it has
// signed all of a call, so with a slow key a larger call could outlast every term.
type window struct {
	mu       sync.Mutex
	unsigned map[string]bool // by ref
	passed   [2]int          // in the second from since, and in the one before
	since    time.Time
}

// admit returns how many of the first payments there is room for.
func (w *window) admit(payments []client.Payment) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if age := time.Since(w.since); age > time.Second {
		w.passed, w.since = [2]int{0, w.passed[0] / int(age/time.Second)}, time.Now()
	}
	count := max(0, min(len(payments), leastWindow+w.passed[0]+w.passed[1]-len(w.unsigned)))
	for _, p := range payments[:count] {
		w.unsigned[p.Ref] = true
	}
	return count
}

// pass is told of each ref that is saved or decided.
func (w *window) pass(ref string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unsigned[ref] {
		delete(w.unsigned, ref)
		w.passed[0]++
	}
}
