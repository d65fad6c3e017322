package fair

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const dear = 100 * time.Millisecond

var here, elsewhere = netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")

// hog keeps fifty dear jobs waiting until the test ends, and counts those that are done.
func hog(t *testing.T, q *Queue, party func() Party) *atomic.Int64 {
	done := new(atomic.Int64)
	for range 50 {
		go func() {
			for t.Context().Err() == nil {
				_ = q.Do(t.Context(), party(), func() time.Duration { done.Add(1); return dear })
			}
		}()
	}
	return done
}

func longestWait(t *testing.T, q *Queue, party Party) (longest time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for range 20 {
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(t, q.Do(ctx, party, func() time.Duration { return time.Millisecond }))
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestAGreedyKeyKeepsAnotherWaitingForOneJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		hog(t, q, func() Party { return Party{here, ledger.Key{1}} })
		require.LessOrEqual(t, longestWait(t, q, Party{here, ledger.Key{2}}), dear)
	})
}

func TestANewKeyForEveryJobWinsNothingFromAnotherOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		var keys atomic.Uint32
		hog(t, q, func() Party { n := keys.Add(1); return Party{here, ledger.Key{1, byte(n), byte(n >> 8)}} })
		require.LessOrEqual(t, longestWait(t, q, Party{elsewhere, ledger.Key{2}}), dear)
	})
}

func TestJobsCostNoMoreThanASecondInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots = 2
		done := hog(t, NewQueue(slots), func() Party { return Party{Key: ledger.Key{1}} })
		time.Sleep(time.Minute)
		require.InDelta(t, int64(time.Minute/dear), done.Load(), float64(burst/dear+slots+1))
	})
}

func TestAJobThatIsGivenUpKeepsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, party := NewQueue(1), Party{Key: ledger.Key{1}}
		require.NoError(t, q.Do(t.Context(), party, func() time.Duration { return time.Minute }))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, q.Do(ctx, party, nil), context.DeadlineExceeded)
		require.NoError(t, q.Do(t.Context(), party, func() time.Duration { return 0 }))
	})
}

const tiny = 100 * time.Microsecond

func numbered(n uint32) Party {
	return Party{netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 32), ledger.Key{1}}
}

// crowd has each of so many attackers ask for one job after another until the test ends.
func crowd(t *testing.T, attackers uint32, ask func(attacker uint32)) {
	for attacker := range attackers {
		go func() {
			for t.Context().Err() == nil {
				ask(attacker)
			}
		}()
	}
}

func costing(cost time.Duration) func() time.Duration { return func() time.Duration { return cost } }

// waitsForTen returns how long ten jobs in a row took, each time that they were asked for, shortest first.
func waitsForTen(t *testing.T, q *Queue, cost time.Duration, times int) (waits []time.Duration) {
	for range times {
		time.Sleep(time.Second)
		began := time.Now()
		for range 10 {
			require.NoError(t, q.Do(t.Context(), Party{elsewhere, ledger.Key{1}}, costing(cost)))
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	return waits
}

func TestGreedyOriginsAreNotForgivenBetweenTheirTurns(t *testing.T) {
	const origins = 250
	for _, cost := range []time.Duration{dear, 20 * dear} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(1)
			crowd(t, origins, func(n uint32) { _ = q.Do(t.Context(), numbered(n), costing(cost)) })
			time.Sleep(origins * cost) // until each has shown what it costs
			require.LessOrEqual(t, slices.Max(waitsForTen(t, q, tiny, 60)), cost+10*tiny)
		})
	}
}

func TestEndlessNewOriginsKeepAnOldOneWaitingForARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attackers = 20
		q := NewQueue(1)
		var origins atomic.Uint32
		crowd(t, attackers, func(uint32) { _ = q.Do(t.Context(), numbered(origins.Add(1)), costing(dear)) })
		require.LessOrEqual(t, longestWait(t, q, Party{elsewhere, ledger.Key{1}}), (attackers+1)*dear)
	})
}

func TestTimeThatNobodyElseWantedIsNotHeldAgainstAParty(t *testing.T) {
	for _, parties := range [][2]Party{
		{{here, ledger.Key{1}}, {elsewhere, ledger.Key{1}}}, {{Key: ledger.Key{1}}, {Key: ledger.Key{2}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(1)
			for range 600 {
				require.NoError(t, q.Do(t.Context(), parties[0], costing(dear)))
			}
			hog(t, q, func() Party { return parties[1] })
			require.LessOrEqual(t, longestWait(t, q, parties[0]), dear)
		})
	}
}
