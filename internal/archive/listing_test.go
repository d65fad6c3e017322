package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
)

func TestNoNumberOfUnfinishedSnapshotsHidesAWholeOne(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(3, 1), newBucket()
		_, n := s.live(t, in, SegmentBlocks)
		n.behind.Store(true)
		for i := range 2 * maxUnfinished {
			for _, height := range []int{1, SegmentBlocks + 1} {
				require.NoError(t, in.Bucket.Put(t.Context(), fmt.Sprintf("%s/%012d-%032x/%s", snapshotsFolder, height, i, pieceName(0)), nil))
			}
		}
		require.EqualValues(t, SegmentBlocks, s.restored(t, in).Snapshots()[0].Height)

		n.behind.Store(false)
		n.growTo(2*SegmentBlocks, time.Second)
		time.Sleep(2 * time.Minute)
		require.Len(t, in.list(t, snapshotsFolder), 2)
	})
}

func TestAnUploadThatFailsLeavesNothingBehind(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		in.onPut = func(name string) (bool, error) {
			if strings.HasSuffix(name, pieceName(1)) {
				return false, errors.New("the disk is full")
			}
			return false, nil
		}
		_, n := s.live(t, in, 0)
		n.growTo(4*SegmentBlocks, 500*time.Millisecond)
		n.behind.Store(true)
		time.Sleep(time.Second)
		require.Empty(t, in.list(t, snapshotsFolder))
	})
}

func TestAnObjectThatTheServerCannotReadCostsOnlyItself(t *testing.T) {
	for _, prefix := range []string{genesisObject, balancesObject, snapshotsFolder + "/000000000064", tailFolder, sparesFolder, span{1, 1}.folder() + "/manifest", endObject, nameObject} {
		t.Run(prefix, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(5, 1), newBucket()
				_, n := s.live(t, in, SegmentBlocks)
				n.growTo(2*SegmentBlocks+5, time.Second)
				time.Sleep(2 * relistInterval)
				n.stop()
				time.Sleep(time.Minute)

				names := slices.DeleteFunc(in.named(prefix), func(name string) bool { return strings.Contains(name, "piece") })
				bad, began := names[len(names)-1], time.Now()
				in.onPut = func(name string) (bool, error) {
					if name == bad && (name != nameObject || time.Since(began) > time.Minute/2) { // a start writes the name
						bad = ""
					}
					return false, nil
				}
				in.onRead = func(name string, data []byte) ([]byte, error) {
					if name == bad {
						return nil, bucket.ErrUnreadable
					}
					return data, nil
				}
				x, n := s.live(t, in, 2*SegmentBlocks+5)
				require.True(t, x.Identity().IsRead)
				require.Equal(t, prefix != tailFolder, x.Backup().IsListed(), "only the newest block's object may delay a restore")
				n.growTo(4*SegmentBlocks+5, time.Second)
				time.Sleep(time.Minute)
				b := s.restored(t, in)
				require.EqualValues(t, 4*SegmentBlocks+5, b.Top())
				require.EqualValues(t, 4*SegmentBlocks, b.Snapshots()[0].Height)
				require.Empty(t, x.config.Alarms.List())
			})
		})
	}
}

// A versionedBucket takes long to list a folder from its start, once it has aged.
type versionedBucket struct {
	*testBucket
	isAged *atomic.Bool
}

func (b versionedBucket) stepOverMarkers(ctx context.Context, folder string) error {
	if b.isAged.Load() && folder == tailFolder && bucket.StartOf(ctx) == "" && !wait.For(ctx, 4*time.Minute) {
		return ctx.Err()
	}
	return nil
}

func (b versionedBucket) List(ctx context.Context, folder string) ([]string, error) {
	if err := b.stepOverMarkers(ctx, folder); err != nil {
		return nil, err
	}
	return b.testBucket.List(ctx, folder)
}

func (b versionedBucket) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	if err := b.stepOverMarkers(ctx, folder); err != nil {
		return nil, err
	}
	return b.testBucket.Sizes(ctx, folder)
}

func TestTheMarkersOfDeletedObjectsHoldUpNeitherTheTailNorAStart(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1), versionedBucket{newBucket(), new(atomic.Bool)}
		x, n := s.live(t, in, 0)
		n.growTo(6*SegmentBlocks, 100*time.Millisecond)
		in.isAged.Store(true)
		for height := uint64(6*SegmentBlocks + 1); height <= 7*SegmentBlocks; height++ {
			n.growTo(height, 2*time.Second)
			require.GreaterOrEqual(t, x.Backup().lastBlock()+1, height)
		}
		time.Sleep(2 * time.Second)
		n.stop()

		hash := s.blocks[2].Hash()
		left := fmt.Sprintf("%s/%012d-%012d-%x", tailFolder, 1, 2, hash[:16])
		require.NoError(t, in.Put(t.Context(), left, nil))
		x, _ = s.live(t, in, 7*SegmentBlocks)
		time.Sleep(15 * time.Second)
		newest, _ := x.Backup().Newest()
		require.EqualValues(t, 7*SegmentBlocks, newest.Height)
		time.Sleep(5 * time.Minute)
		require.NotContains(t, in.list(t, tailFolder), strings.TrimPrefix(left, tailFolder+"/"), "the old part is listed in the background")
	})
}

func TestATailStopsOnlyWhileTooManyObjectsWaitForASegmentAndThenHidesNoSegment(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(6, 1), newBucket()
		var refusesSegments atomic.Bool
		refusesSegments.Store(true)
		in.onPut = func(name string) (bool, error) {
			if refusesSegments.Load() && strings.HasPrefix(name, "segments/") {
				return false, errors.New("refused")
			}
			return false, nil
		}
		x, n := s.live(t, in, 1)
		n.growTo(200, 50*time.Millisecond)
		for i := range uint64(maxTailObjects) {
			last := s.blocks[100+i/100].Hash()
			o := tailObject{chain.Span{First: 1 + i%100, Last: 100 + i/100}, [16]byte(last[:16])}
			require.NoError(t, in.Bucket.Put(t.Context(), o.name(), nil))
		}
		time.Sleep(relistInterval + time.Second)
		n.growTo(4*SegmentBlocks+5, 10*time.Millisecond)
		time.Sleep(3 * time.Second)
		require.True(t, x.Backup().TailHasStopped())
		require.EqualValues(t, 200, x.Backup().lastBlock())

		n.behind.Store(true)
		refusesSegments.Store(false)
		time.Sleep(3 * lastRetry)
		require.EqualValues(t, 4*SegmentBlocks-1, NewBackup(in, s.genesis).refreshed(t).lastBlock())
		require.False(t, x.Backup().TailHasStopped())
	})
}
