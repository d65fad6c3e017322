package beat

import (
	"sync"
	"sync/atomic"
	"time"
)

// A signal wakes one goroutine when it should try again, or its deadline has passed. It may wake it for nothing.
type signal struct {
	woken   chan struct{} // holds one, so that a wake which comes before the wait is kept
	expired atomic.Bool

	mu       sync.Mutex
	deadline time.Time
	timer    *time.Timer
}

func (s *signal) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *signal) setDeadline(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = at
	switch {
	case s.noteExpiry() || at.IsZero():
		if s.timer != nil {
			s.timer.Stop()
		}
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(at), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.noteExpiry() // the deadline may have moved since the timer fired
		})
	default:
		s.timer.Reset(time.Until(at))
	}
}

func (s *signal) noteExpiry() bool {
	expired := !s.deadline.IsZero() && time.Until(s.deadline) <= 0
	s.expired.Store(expired)
	if expired {
		s.wake()
	}
	return expired
}
