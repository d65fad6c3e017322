// Package watchdog measures how long work has been held up, while it still is. A hang gives no error and no sample, so
// nothing else can show one. It decides nothing.
package watchdog

import (
	"sync"
	"time"
)

// memory is how long a slow task is remembered after it has ended: between one and two of these.
const memory = 10 * time.Second

// A Timer times tasks, which may overlap. The zero value is ready.
type Timer struct {
	mu      sync.Mutex
	tasks   uint64
	running map[uint64]time.Time

	periodBegan     time.Time
	slowest, before time.Duration // in this period, and in the last
}

// Begin starts to time a task.
func (t *Timer) Begin() (task uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running == nil {
		t.running = map[uint64]time.Time{}
	}
	t.tasks++
	t.running[t.tasks] = time.Now()
	return t.tasks
}

// End takes what Begin returned.
func (t *Timer) End(task uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age()
	t.slowest = max(t.slowest, time.Since(t.running[task]))
	delete(t.running, task)
}

func (t *Timer) age() {
	switch since := time.Since(t.periodBegan); {
	case since >= 2*memory:
		t.periodBegan, t.slowest, t.before = time.Now(), 0, 0
	case since >= memory:
		t.periodBegan, t.slowest, t.before = t.periodBegan.Add(memory), 0, t.slowest
	}
}

// Waiting is the age of the oldest task that has not ended, or 0.
func (t *Timer) Waiting() (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, began := range t.running {
		longest = max(longest, time.Since(began))
	}
	return longest
}

// Slowest is the time of the slowest task that has lately ended, or 0.
func (t *Timer) Slowest() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age()
	return max(t.slowest, t.before)
}
