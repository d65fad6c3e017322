package archive

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A paceCounter counts the requests for pages and indexes.
type paceCounter struct {
	*testBucket
	paced, unpaced atomic.Int64
}

func (b *paceCounter) count(ctx context.Context, name string) {
	switch {
	case !strings.Contains(name, "/blocks-") && !strings.Contains(name, "/index-"):
	case bucket.IsPaced(ctx):
		b.paced.Add(1)
	default:
		b.unpaced.Add(1)
	}
}

func (b *paceCounter) Put(ctx context.Context, name string, data []byte) error {
	b.count(ctx, name)
	return b.testBucket.Put(ctx, name, data)
}

func (b *paceCounter) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.count(ctx, name)
	return b.testBucket.Get(ctx, name, offset, length)
}

func TestRoutineWorkOnTheBucketIsPacedAndAWalletsReadIsNot(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(fanOut, 1), &paceCounter{testBucket: newBucket()}
		x := s.open(t, in, "a").settle()
		require.Equal(t, 1, x.Indexes())
		require.NoError(t, x.drain(x.scrubber.step))
		require.Positive(t, x.disk.released.Load())
		require.NoError(t, x.scrubber.scrub(t.Context(), x.catalog.Load()))
		require.Zero(t, in.unpaced.Load())

		in.paced.Store(0)
		_, err := x.find(s.id(chain.At(7, 0)))
		require.NoError(t, err)
		require.Zero(t, in.paced.Load())
		require.Positive(t, in.unpaced.Load())
	})
}

func TestThePaceKeepsUpWithTheChainAndLeavesMostOfTheLink(t *testing.T) {
	const linkBytesPerSecond, archivedBytesPerSecond = 125e6, 650e9 / (24 * 3600)
	busy, tip := make([]ledger.Signed, SegmentBlocks), *tell(0, 1).genesis.Tip()
	for i := range busy {
		busy[i].Count = uint32(30_000 * tip.BlockInterval().Seconds())
	}
	usual := paceFor(busy, &tip, 0)
	require.Greater(t, usual, 2*archivedBytesPerSecond)
	require.Less(t, 3*usual, linkBytesPerSecond/2, "three tasks may read at once")
	require.Greater(t, paceFor(busy, &tip, tip.BlocksIn(6*hurryAfter, 0)/SegmentBlocks), linkBytesPerSecond, "an hour's backlog may fill the link")
	tip.Count = busy[0].Count
	require.InDelta(t, usual, paceFor(nil, &tip, 0), 1)
}

func TestASpreadSegmentIsSealedLongBeforeTheNextIsDue(t *testing.T) {
	tip := *tell(0, 1).genesis.Tip()
	for _, intervalMs := range []uint32{50, 100, 2000} {
		tip.Settings = new(*tip.Settings)
		tip.Settings.SetPace(ledger.Pace{IntervalMillis: intervalMs})
		spreadAt := func(rate float64) time.Duration {
			heads := make([]ledger.Signed, SegmentBlocks)
			for i := range heads {
				heads[i].Count = uint32(rate * tip.BlockInterval().Seconds())
			}
			return spreadFor(heads, &tip)
		}
		require.Zero(t, spreadAt(100))
		require.Greater(t, spreadAt(30_000), time.Second)
		require.LessOrEqual(t, spreadAt(1e6), SegmentBlocks*tip.BlockInterval()/2)
	}
}
