// Package wait holds the ways in which a node's goroutines wait: for a time, for a change, for work, and
// before they try again.
package wait

import (
	"context"
	"time"
)

// For sleeps for a period, or until ctx ends. It reports whether ctx is still alive.
func For(ctx context.Context, period time.Duration) bool {
	if period > 0 {
		Unless(ctx, period, nil)
	}
	return ctx.Err() == nil
}

// Unless sleeps for a period unless ctx ends or news comes, and reports whether all of it passed.
func Unless(ctx context.Context, period time.Duration, news <-chan struct{}) bool {
	select {
	case <-time.After(period):
		return true
	case <-news:
	case <-ctx.Done():
	}
	return false
}

// A Backoff says how long to pause between attempts at something that keeps failing.
type Backoff struct{ First, Last time.Duration }

// After is the pause after so many failures in a row: First after one, and then twice as long each time, up to Last.
func (b Backoff) After(failures int) time.Duration {
	pause := b.First
	for ; failures > 1 && pause < b.Last; failures-- {
		pause *= 2
	}
	return min(pause, b.Last)
}
