package fair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// An orderedRun has one slot, in which each task takes 10 ms.
type orderedRun struct {
	*Queue
	tasks           sync.WaitGroup
	mu              sync.Mutex
	served, refused []uint64
}

func (r *orderedRun) offer(client Client, order uint64) *Task {
	note := func(list *[]uint64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		*list = append(*list, order)
		r.tasks.Done()
	}
	t := &Task{Client: client, Order: order, Refuse: func() { note(&r.refused) }, Run: func(*Slot) {
		time.Sleep(10 * time.Millisecond)
		note(&r.served)
	}}
	r.tasks.Add(1)
	r.Add(t)
	return t
}

func TestTheLowestOrdersAreServedAndTheHighestRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &orderedRun{Queue: NewQueue(1, time.Hour)}
		for i := range uint64(1000) {
			r.offer(hog, 1+i*7%1000)
		}
		require.True(t, r.Remove(r.offer(hog, 5)), "a client that leaves takes its task with it")
		r.tasks.Done()
		r.Dispatch()
		r.tasks.Wait()
		require.True(t, slices.IsSorted(r.served))
		require.Greater(t, len(r.refused), 800)
		require.Less(t, slices.Max(r.served), slices.Min(r.refused))
	})
}

func TestOnlyWorkBehindALongBacklogOfItsOwnClientIsHopeless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &orderedRun{Queue: NewQueue(1, time.Hour)}
		for began := time.Now(); time.Since(began) <= 2*maxOrderedWait; time.Sleep(5 * time.Millisecond) {
			if time.Since(began) < maxOrderedWait {
				require.False(t, r.Hopeless(hog, 200), "a pause is no flood")
			}
			r.offer(hog, 100)
			r.Dispatch()
		}
		require.True(t, r.Hopeless(hog, 200))
		require.False(t, r.Hopeless(hog, 50))
		require.False(t, r.Hopeless(wallet, 200))
		r.tasks.Wait()
	})
}

func TestACrowdAtItsAddressDoesNotStarveOrderedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &orderedRun{Queue: NewQueue(1, time.Hour)}
		for i := range 1000 {
			if r.offer(hog, 0); i == 20 {
				r.offer(hog, 7)
			}
			r.Dispatch()
			time.Sleep(5 * time.Millisecond)
		}
		r.tasks.Wait()
		require.Contains(t, r.served[:30], uint64(7))
	})
}

// finishedInTime has one client begin 400 jobs of 100 ms, at twice the rate that there is time for, and give each up after 2 s.
// Meanwhile a crowd at its address asks for so many tasks of 10 ms a second.
func finishedInTime(t *testing.T, crowd int) int64 {
	t.Helper()
	const steps, step, patience = 20, 5 * time.Millisecond, 2 * time.Second
	r := &orderedRun{Queue: NewQueue(1, time.Hour)}
	var finished atomic.Int64
	for range 400 {
		r.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			slot := r.Slot(hog)
			held := slot.AcquireInOrder(0, ctx.Done())
			for left := steps - 1; held; left-- {
				time.Sleep(step)
				if slot.Release(); left == 0 {
					finished.Add(1)
					return
				}
				held = slot.AcquireToFinish(left, ctx.Done())
			}
		})
		for range crowd / 20 {
			r.offer(hog, 0)
		}
		r.Dispatch()
		time.Sleep(steps * step / 2)
	}
	r.tasks.Wait()
	require.Empty(t, r.refused, "long work must not hold the crowd up")
	return finished.Load()
}

func TestLongWorkThatThereIsTimeForIsFinishedBeforeItsClientGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Greater(t, finishedInTime(t, 0), int64(150), "there is time for about 200")
		require.Greater(t, finishedInTime(t, 40), int64(75), "beside the crowd there is time for about 120")
	})
}
