// Package growth tests how processor time grows with the size of a job, which simulated time cannot see.
package growth

import (
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// RequireLinear fails if each item of a job of the largest size takes several times as long as in one of a
// sixteenth of that size. Prepare returns the job, and only that is timed.
//
// It counts the whole process's processor time, so the test must not be parallel. A busy machine changes that little.
func RequireLinear(t *testing.T, largest int, prepare func(size int) (job func())) {
	t.Helper()
	const factor, allowance, tries = 16, 6, 3 // the allowance is for caches and heaps; a quadratic job takes 16
	perItem := func(size int) time.Duration {
		job := prepare(size)
		defer debug.SetGCPercent(debug.SetGCPercent(-1)) // which waits for a collection that has begun
		before := processorTime(t)
		job()
		return (processorTime(t) - before) / time.Duration(size)
	}
	small, large := time.Hour, time.Hour
	for try := 0; try == 0 || try < tries && large > allowance*small; try++ { // noise only ever adds time
		small, large = min(small, perItem(largest/factor)), min(large, perItem(largest))
	}
	t.Logf("each takes %v among %d, and %v among %d", small, largest/factor, large, largest)
	require.LessOrEqual(t, large, allowance*small)
}

func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
