package fair

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var wallet, hog, partner = Client{1, 1}, Client{2, 1}, Client{3, 4}

// holdings counts what each client has of a limit, in holdings of size 1.
type holdings struct {
	*Limit
	of [4]atomic.Int64
}

func (h *holdings) take(client Client, count int) {
	for range count {
		if h.Set(&Holding{Evict: func() { h.of[client.ID].Add(-1) }}, client, 1, 0) {
			h.of[client.ID].Add(1)
		}
	}
	synctest.Wait()
}

func TestAClientMayFillALimitUntilOthersNeedTheirShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &holdings{Limit: NewLimit(110)}
		h.take(hog, 1000)
		require.EqualValues(t, 110, h.of[hog.ID].Load())
		h.take(wallet, 10)
		h.take(partner, 1000)
		h.take(hog, 1000)
		require.EqualValues(t, 10, h.of[wallet.ID].Load())
		require.InDelta(t, 20, h.of[hog.ID].Load(), 1)
		require.InDelta(t, 80, h.of[partner.ID].Load(), 1)
		require.Equal(t, 110, h.Used())
	})
}

func TestALargeNewcomerGivesWayBeforeItsClientsOtherHoldings(t *testing.T) {
	l := NewLimit(100)
	var small, large, larger Holding // none has an Evict to call
	require.True(t, l.Set(&small, hog, 1, 0))
	require.True(t, l.Set(&large, hog, 60, 2))
	require.False(t, l.Set(&larger, hog, 60, 2))
	l.Release(&small)
	l.Release(&large)
	l.Release(&larger)
	require.Zero(t, l.Used())
	require.Empty(t, l.active.holders)
}

// keepBusy has a client's tasks of one cost always waiting, and returns the time that they have had.
func keepBusy(q *Queue, client Client, cost time.Duration, until time.Time) *atomic.Int64 {
	had := new(atomic.Int64)
	for range 8 {
		task := &Task{Client: client}
		task.Run = func(*Slot) {
			time.Sleep(cost)
			had.Add(int64(cost))
			if time.Now().Before(until) {
				q.Add(task)
				q.Dispatch()
			}
		}
		q.Add(task)
		q.Dispatch()
	}
	return had
}

func TestTimeIsSharedByWeightWhateverTasksCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, until := NewQueue(2, time.Hour), time.Now().Add(30*time.Second)
		cheap, dear, heavy := keepBusy(q, wallet, time.Millisecond, until), keepBusy(q, hog, 100*time.Millisecond, until), keepBusy(q, partner, 10*time.Millisecond, until)
		time.Sleep(time.Until(until))
		require.InEpsilon(t, int64(10*time.Second), cheap.Load(), 0.05)
		require.InEpsilon(t, int64(10*time.Second), dear.Load(), 0.05)
		require.InEpsilon(t, int64(40*time.Second), heavy.Load(), 0.05)
		time.Sleep(time.Minute)
	})
}

func TestTimeThatNobodyElseWantedIsNotHeldAgainstAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, until := NewQueue(2, time.Hour), time.Now().Add(20*time.Second)
		early := keepBusy(q, wallet, time.Millisecond, until)
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, int64(20*time.Second), early.Swap(0), 0.01, "alone, it has every slot")
		keepBusy(q, hog, time.Millisecond, until)
		time.Sleep(time.Until(until))
		require.InEpsilon(t, int64(10*time.Second), early.Load(), 0.05)
		time.Sleep(time.Minute)
	})
}

func TestEndlessNewAddressesDoNotStarveAnOldClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, until := NewQueue(1, time.Hour), time.Now().Add(10*time.Second)
		var ids atomic.Uint64
		var arrive func(*Slot)
		arrive = func(*Slot) {
			time.Sleep(time.Millisecond)
			if time.Now().Before(until) {
				q.Add(&Task{Client: Client{100 + ids.Add(1), 1}, Run: arrive})
			}
		}
		for range 9 {
			arrive(nil)
		}
		had := keepBusy(q, wallet, time.Millisecond, until)
		time.Sleep(time.Until(until))
		require.Greater(t, had.Load(), int64(500*time.Millisecond))
		time.Sleep(time.Minute)
		q.mu.Lock()
		defer q.mu.Unlock()
		require.Less(t, len(q.flows), 4000, "they are forgotten")
	})
}

func TestOnlyTheClientThatFloodsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1, time.Hour)
		var refused [4]atomic.Int64
		var tasks sync.WaitGroup
		for client, count := range map[Client]int{hog: 1000, wallet: shortQueue} {
			for range count {
				tasks.Add(1)
				q.Add(&Task{
					Client: client,
					Run:    func(*Slot) { time.Sleep(100 * time.Millisecond); tasks.Done() },
					Refuse: func() { refused[client.ID].Add(1); tasks.Done() },
				})
			}
		}
		q.Dispatch()
		tasks.Wait()
		require.Greater(t, refused[hog.ID].Load(), int64(900))
		require.Zero(t, refused[wallet.ID].Load())
	})
}

func TestLargeAndSmallTasksAreRefusedOnlyForTheirOwnKind(t *testing.T) {
	for _, counts := range [][sizes]int{{1000, shortQueue}, {shortQueue, 1000}, {1000, 1000}} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(1, time.Hour)
			var refused [sizes]atomic.Int64
			var tasks sync.WaitGroup
			for i := range 1000 {
				for size := range sizes {
					if i >= counts[size] {
						continue
					}
					tasks.Add(1)
					q.Add(&Task{
						Client: hog, Size: size,
						Run:    func(*Slot) { time.Sleep(MaxWait * 2); tasks.Done() },
						Refuse: func() { refused[size].Add(1); tasks.Done() },
					})
				}
			}
			q.Dispatch()
			tasks.Wait()
			for size, count := range counts {
				require.InDelta(t, count-shortQueue, refused[size].Load(), float64(min(1, count-shortQueue)), "one may have been running")
			}
		})
	}
}

func TestOnlyThoseWhoHoldSlotsAreReadyToRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const readers = 200
	q, runnable := NewQueue(2, time.Hour), []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var most uint64
	var mu sync.Mutex
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			slot := q.Slot(hog)
			for round := range 10 {
				slot.Acquire()
				slot.since = slot.since.Add(-yieldEvery)
				mu.Lock()
				metrics.Read(runnable)
				if round > 2 {
					most = max(most, runnable[0].Value.Uint64())
				}
				mu.Unlock()
				slot.Release()
			}
		})
	}
	reading.Wait()
	require.Less(t, most, uint64(readers/2))
}

func TestParkedHoldingsGiveWayDownToHalfButNotToAHog(t *testing.T) {
	const most = 800
	l, ignore := NewLimit(most), func() {}
	for id := range uint64(most) {
		require.True(t, l.Set(&Holding{Evict: ignore, Parked: true}, Client{100 + id, 1}, 1, 0))
	}
	require.False(t, l.Set(&Holding{}, hog, most/8+1, 0))
	for id := range uint64(4) {
		require.True(t, l.Set(&Holding{Evict: ignore}, Client{id, 1}, most/8, 0))
	}
	require.True(t, l.Set(&Holding{}, Client{5, 1}, 10, 0))
	require.Equal(t, most/2, l.parked.used)
}
