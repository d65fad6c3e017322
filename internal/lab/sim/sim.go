// Package sim runs the rules of packages tenure and standing, many nodes in one goroutine, in a world drawn from a
// seed: who signs and with what weight, who lies and how, and what goes wrong when. It checks the
// promises at every step, from outside the rules, and ends each run with a calm in which blocks must
// flow and wallets be served within a bound. A seed replays exactly.
//
// The same worlds hold an adversary that searches for the attack with the longest wait; see Search.
//
// The rules, the wire format, the checks of a head and the sortition are the real ones. Signatures,
// the guard, the disk, the network, the base chain's judge and all that package node does around the
// rules are models; the drills test the real ones.
package sim

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Violation is a broken promise.
type Violation struct {
	Promise string // P1 to P5, or "liveness", "justice" or "panic"
	What    string
	At      time.Duration // of simulated time
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s broken at %.3fs: %s", v.Promise, v.At.Seconds(), v.What)
}

// Result is what came of one seed.
type Result struct {
	Seed      uint64
	Violation *Violation     // nil if every promise was kept
	Recovery  time.Duration  // from the end of the faults until every honest node had a new block with all the transfers from before
	Bound     time.Duration  // on that
	Counts    map[string]int // of what took place, by name
}

// Run plays one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, trace io.Writer) Result {
	dice := newDice(seed)
	storm, draw := (*world).storm, drawCast
	if seed >= FirstMishap {
		kinds := withMishaps(dice)
		storm = func(w *world) { w.stormOf(kinds, (*node).pause) }
	}
	if seed >= FirstWindow {
		kinds := slices.Concat(pick(dice, faults, withMishaps(dice), nil), windowFaults)
		draw, storm = drawWindowCast, func(w *world) { w.stormOf(kinds, (*node).pause) }
	} else if seed >= FirstPaced {
		draw = drawPacedCast
	} else if seed >= FirstCrowd {
		draw = drawCrowd
	}
	w := newWorld(dice, draw(dice), trace)
	if seed >= FirstWindow && dice.chance(50) {
		w.giveBuckets()
	}
	result := Result{Seed: seed, Counts: w.counts}
	w.play(func() {
		if len(w.listed) > 0 {
			w.wallets = newWallets(w.listed[0].nodes[0], 0)
		}
		w.readers = newReaders(w, seed)
		w.startAll()
		storm(w)
		result.Recovery, result.Bound = w.calm(), w.recoveryBound()
		w.readers.awaitCurrent()
	})
	w.counts["steps"], w.counts["blocks"] = w.steps, len(w.oracle.chain)-1
	result.Violation = w.violation
	return result
}

// play makes a panic in the rules one more finding with a seed.
func (w *world) play(script func()) {
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic", "%v\n%s", cause, debug.Stack())
		}
	}()
	script()
}

// Sweep runs count seeds from the first on, and reports their results one at a time in no fixed
// order. If ctx ends first, the seeds reported are still an unbroken run from the first.
func Sweep(ctx context.Context, first, count uint64, workers int, report func(Result)) {
	var (
		taken     atomic.Uint64
		reporting sync.Mutex
		group     sync.WaitGroup
	)
	for range workers {
		group.Go(func() {
			for ctx.Err() == nil {
				i := taken.Add(1) - 1
				if i >= count {
					return
				}
				result := Run(first+i, nil)
				reporting.Lock()
				report(result)
				reporting.Unlock()
			}
		})
	}
	group.Wait()
}
