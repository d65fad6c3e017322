package fair

import (
	"context"
	"net/netip"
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
	for range 20 {
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(t, q.Do(t.Context(), party, func() time.Duration { return time.Millisecond }))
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
