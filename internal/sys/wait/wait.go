// Package wait sleeps in a way that a stopping node can cut short. It keeps no state.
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

// AtMost runs a task that nothing can interrupt, such as a system call, and reports whether it ended within a period. If not,
// the task is left behind, and the caller must not read what the task writes.
func AtMost(period time.Duration, task func()) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		task()
	}()
	return !Unless(context.Background(), period, done)
}
