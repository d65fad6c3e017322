package node

import (
	"context"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// A host may keep processor time from a node in spells that are too short to count as pauses. The share of naps from which the node
// wakes late shows how much. Their length is drawn by chance, so that they cannot keep step with the host's own slices.
const (
	meanNap  = 20 * time.Millisecond
	lateWake = 3 * time.Millisecond
)

// measureStarvation returns after about so long, with how much of that time the host has kept.
func measureStarvation(ctx context.Context, span time.Duration) time.Duration {
	began, used := time.Now(), processorTime()
	var late time.Duration
	for at := began; at.Sub(began) < span; at = time.Now() {
		nap := meanNap/2 + rand.N(meanNap) //nolint:gosec // no secret
		if !wait.For(ctx, nap) {
			return 0
		}
		if took := time.Since(at); took > nap+lateWake {
			late += took
		}
	}
	return hostsPart(late, time.Since(began), processorTime()-used, runtime.GOMAXPROCS(0))
}

// hostsPart is nothing at a node that has had half of its cores. That one may only be busy, which a producer can bring about.
func hostsPart(late, elapsed, used time.Duration, cores int) time.Duration {
	if 2*used >= elapsed*time.Duration(cores) {
		return 0
	}
	return late
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
