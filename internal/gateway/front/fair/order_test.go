package fair

import (
	"slices"
	"sync"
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
