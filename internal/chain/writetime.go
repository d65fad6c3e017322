package chain

import (
	"sync"
	"time"
)

// A writeTimer measures how long the disk has kept the next block waiting. Writes side by side count once.
type writeTimer struct {
	mu      sync.Mutex
	height  uint64
	writers int
	since   time.Time // of the writes that are under way
	spent   time.Duration
}

// begin starts to time a write of a block's body or head.
func (w *writeTimer) begin(height uint64) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if height > w.height {
		w.height, w.spent, w.since = height, 0, time.Now()
	} else if w.writers == 0 {
		w.since = time.Now()
	}
	w.writers++
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.writers--; w.writers == 0 {
			w.spent += time.Since(w.since)
		}
	}
}

// WriteTime returns how long the newest block has waited for the disk so far, if it is above a height.
func (c *Chain) WriteTime(above uint64) time.Duration {
	w := &c.writeTimer
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.height <= above:
		return 0
	case w.writers > 0:
		return w.spent + time.Since(w.since)
	}
	return w.spent
}
