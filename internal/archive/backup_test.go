package archive

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A liveNode is a gateway whose chain grows when a test says so. It has a snapshot at each segment's start, of two pieces or more.
type liveNode struct {
	*disk
	stop    func()
	behind  atomic.Bool
	final   atomic.Uint64
	more    atomic.Uint32 // pieces
	changed atomic.Pointer[chan struct{}]
}

func (n *liveNode) CaughtUp() bool           { return !n.behind.Load() }
func (n *liveNode) Changed() <-chan struct{} { return *n.changed.Load() }
func (n *liveNode) Final() uint64            { return n.final.Load() }

func (*liveNode) LinkBatch(uint64) ([]byte, uint64) { return nil, 0 }

func (n *liveNode) Snapshots() []chain.Snapshot {
	return []chain.Snapshot{{Height: n.Tip().Height / SegmentBlocks * SegmentBlocks, Pieces: 2 + n.more.Load()}}
}

func pieceOf(height uint64, index int) []byte {
	return bytes.Repeat([]byte{byte(index)}, int(height)+9)
}

func (n *liveNode) ReadSnapshot(height uint64, take func([]byte) error) (err error) {
	if height == 0 {
		return take(pieceOf(0, 0))
	}
	for index := range 2 + int(n.more.Load()) {
		err = errors.Join(err, take(pieceOf(height, index)))
	}
	return err
}

func (n *liveNode) growTo(height uint64, interval time.Duration) {
	for n.Tip().Height < height {
		time.Sleep(interval)
		n.unsigned.Add(^uint64(0))
		close(*n.changed.Swap(new(make(chan struct{}))))
	}
}

// live runs a keeper whose chain has got to a height.
func (s *story) live(t *testing.T, in bucket.Bucket, height uint64) (*site, *liveNode) {
	n := new(liveNode)
	n.changed.Store(new(make(chan struct{})))
	x := s.open(t, in, "a", func(c *Config) { c.Node, c.NoParquet = n, true })
	n.disk = x.disk
	x.disk.unsigned.Store(uint64(len(s.blocks)) - 1 - height)
	n.stop = x.start(noPeers{})
	time.Sleep(3 * time.Second)
	return x, n
}

func (b *testBucket) list(t *testing.T, folder string) []string {
	names, err := b.Bucket.List(t.Context(), folder)
	require.NoError(t, err)
	return names
}

// restored reads a bucket as a node with no chain does, and requires every block up to the bucket's top.
func (s *story) restored(t *testing.T, in *testBucket) *Backup {
	b := NewBackup(in, s.genesis).refreshed(t)
	for i, head := range b.Heads(t.Context(), chain.Span{First: 1, Last: b.Top()}) {
		want := s.blocks[i+1]
		require.NotNil(t, head, "block %d", want.Height)
		require.Equal(t, want.Hash(), head.Hash())
		if want.Count > 0 {
			_, transfers, err := b.TransferRun(t.Context(), want.Height, want.Hash(), 0)
			require.NoError(t, err)
			require.Equal(t, want.Transfers, transfers)
		}
	}
	return b
}

func TestEveryBlockIsInTheBucketWithinTwoSecondsAndQuickOnesShareObjects(t *testing.T) {
	for _, interval := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(4, 1), newBucket()
				x, n := s.live(t, in, 0)
				for height := uint64(1); height <= 230; height++ {
					n.growTo(height, interval)
					newest, _ := x.Backup().Newest()
					require.Less(t, time.Duration(height-newest.Height)*interval, 1500*time.Millisecond+interval)
				}
				time.Sleep(10 * time.Second)
				require.EqualValues(t, 230, s.restored(t, in).Top())
				require.LessOrEqual(t, len(in.named(tailFolder)), int(230*interval/time.Second)+2)
				for _, name := range in.list(t, tailFolder) {
					o, _ := parseTailObject(name)
					require.Greater(t, o.Last, x.Through(), "its segment has it")
				}
				require.Empty(t, x.config.Alarms.List())
			})
		})
	}
}

func TestTheTailKeepsBlocksUntilTheirSegmentIsWhole(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(3, 1), newBucket()
		x, n := s.live(t, in, 0)
		n.growTo(60, 100*time.Millisecond)
		time.Sleep(2 * time.Second)
		x.disk.first.Store(61) // so the segment is sealed without them
		n.growTo(150, 100*time.Millisecond)
		time.Sleep(time.Minute)
		require.Empty(t, x.Sought(), "the repairer finds them in the tail")
		s.restored(t, in)
	})
}

func TestATailThatTheBucketLosesOrDamagesIsWrittenAgain(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 1), newBucket()
		_, n := s.live(t, in, 70)
		n.growTo(80, time.Second)
		time.Sleep(2 * time.Second)
		names := in.named(tailFolder)
		require.NoError(t, in.Delete(t.Context(), names[3]))
		require.NoError(t, in.Bucket.Put(t.Context(), names[len(names)-1], []byte("cut short")))
		time.Sleep(relistInterval + 2*time.Second)
		require.EqualValues(t, 80, s.restored(t, in).Top())
	})
}

func TestATailThatIsTenSecondsBehindRaisesAnAlarmUntilItHasCaughtUp(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		var down atomic.Bool
		in.onPut = func(name string) (bool, error) {
			if down.Load() && strings.HasPrefix(name, tailFolder) {
				return false, errors.New("refused")
			}
			return false, nil
		}
		x, n := s.live(t, in, 1)
		down.Store(true)
		n.growTo(16, time.Second)
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))
		down.Store(false)
		n.growTo(26, time.Second)
		time.Sleep(time.Second)
		require.Empty(t, x.config.Alarms.List())
		require.EqualValues(t, 26, s.restored(t, in).Top())
	})
}

func TestAKeeperThatIsBehindLeavesTheBackupAloneAndNamesItsNewestBlock(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 1), newBucket()
		_, ahead := s.live(t, in, 100)
		ahead.behind.Store(true)
		x, _ := s.live(t, in, 10)
		time.Sleep(time.Minute)
		newest, found := x.Backup().Newest()
		require.True(t, found)
		require.Equal(t, s.blocks[100].Hash(), newest.Hash)
		require.EqualValues(t, SegmentBlocks, s.restored(t, in).Snapshots()[0].Height)
	})
}

func TestAKeeperLeavesAnotherNetworksBackupAlone(t *testing.T) {
	far(t, func(t *testing.T) {
		s, other, in := tell(1, 1), tell(1, 2), newBucket()
		_, first := s.live(t, in, 10)
		first.behind.Store(true)
		other.genesis = ledgertest.NewSigners(0, 2).Genesis()
		x, _ := other.live(t, in, 20)
		time.Sleep(time.Minute)
		require.Contains(t, x.config.Alarms.List()[0].Detail, "a prefix of its own")
		require.EqualValues(t, 10, s.restored(t, in).Top())
	})
}

func TestARivalChainsBlocksAreReplacedAndSetAside(t *testing.T) {
	far(t, func(t *testing.T) {
		lost, won, in := tell(5, 1), tell(6, 2), newBucket()
		lost.open(t, in, "a").settle()
		_, loser := lost.live(t, in, 5*SegmentBlocks)
		loser.stop()
		rival := in.named(tailFolder)[0]

		x, n := won.live(t, in, 10)
		n.growTo(6*SegmentBlocks, 100*time.Millisecond)
		time.Sleep(3 * time.Minute)
		require.Equal(t, won.last(), x.Through())
		require.Empty(t, x.lost())
		require.Len(t, in.named(span{2, 1}.folder()+"/rival-"), 1)
		require.Equal(t, []string{strings.TrimPrefix(rival, "tail/")}, in.list(t, "rivals"))
	})
}

func TestTheBucketKeepsTheNewestSnapshotsAndTheNewestThatAreFinal(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(10, 1), newBucket()
		_, n := s.live(t, in, 0)
		n.final.Store(3*SegmentBlocks + 5)
		n.growTo(9*SegmentBlocks, 500*time.Millisecond)
		time.Sleep(time.Minute)
		b := s.restored(t, in)
		var heights []uint64
		for _, snapshot := range b.Snapshots() {
			heights = append(heights, snapshot.Height/SegmentBlocks)
			piece, err := b.SnapshotPiece(t.Context(), snapshot.Height, 0)
			require.True(t, snapshot.Pieces == 0 || err == nil && bytes.Equal(pieceOf(snapshot.Height, 0), piece), "snapshot %d: %v", snapshot.Height, err)
		}
		require.Equal(t, []uint64{9, 8, 4, 3, 2, 0}, heights)
		data, err := in.Get(t.Context(), genesisObject, 0, maxGenesisBytes)
		require.NoError(t, err)
		genesis, err := ledger.ParseGenesis(data)
		require.NoError(t, err)
		require.Equal(t, s.genesis.ChainID(), genesis.ChainID())
	})
}

// A restore replays every block since the bucket's newest snapshot.
func TestSmallPiecesDoNotMakeABucketsSnapshotsRare(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		_, n := s.live(t, in, 0)
		n.more.Store(100)
		n.growTo(3*SegmentBlocks, 500*time.Millisecond)
		time.Sleep(time.Minute)
		require.EqualValues(t, 3*SegmentBlocks, s.restored(t, in).Snapshots()[0].Height)
	})
}

func TestASnapshotThatLacksAPieceIsNotOfferedAndIsWrittenAgain(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		_, n := s.live(t, in, SegmentBlocks)
		n.behind.Store(true)
		require.NoError(t, in.Bucket.Put(t.Context(), in.named(snapshotsFolder)[2], []byte("cut")))
		require.Len(t, s.restored(t, in).Snapshots(), 1)
		n.behind.Store(false)
		time.Sleep(2 * relistInterval)
		require.Len(t, s.restored(t, in).Snapshots(), 2)
	})
}

// A narrowBucket refuses large objects.
type narrowBucket struct{ *testBucket }

func (b narrowBucket) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 4<<10 && strings.HasPrefix(name, tailFolder) {
		return bucket.ErrTooLarge
	}
	return b.testBucket.Put(ctx, name, data)
}

func TestABlockThatTheBucketRefusesForItsSizeKeepsNoOtherOutOfTheTail(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		x, n := s.live(t, narrowBucket{in}, 0)
		n.growTo(60, 50*time.Millisecond)
		time.Sleep(2 * failureGrace)
		for i, head := range x.Backup().Heads(t.Context(), chain.Span{First: 1, Last: 60}) {
			require.Equal(t, s.blocks[i+1].Count > PageTransfers, head == nil, "block %d", i+1)
		}
		require.Contains(t, x.config.Alarms.List()[0].Detail, "6 MB")
	})
}

// A lockedBucket has the credentials that an earlier release needed.
type lockedBucket struct {
	*testBucket
	unlocked *atomic.Bool
}

func (b lockedBucket) Delete(ctx context.Context, name string) error {
	if time.Sleep(100 * time.Millisecond); !b.unlocked.Load() {
		return errors.New("access denied")
	}
	return b.testBucket.Delete(ctx, name)
}

func (b lockedBucket) DeleteAll(ctx context.Context, folder string) error {
	if !b.unlocked.Load() && !strings.HasPrefix(folder, "indexes/") {
		return errors.New("access denied")
	}
	return b.testBucket.DeleteAll(ctx, folder)
}

func TestABucketThatRefusesDeletesStaysAWholeBackupAndIsTrimmedOnceItAllowsThem(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(12, 1), lockedBucket{newBucket(), new(atomic.Bool)}
		x, n := s.live(t, in, 1)
		n.final.Store(chain.MaxHeight)
		n.growTo(10*SegmentBlocks, 500*time.Millisecond)
		require.Len(t, in.list(t, snapshotsFolder), 3*keptSnapshots+1)
		require.Contains(t, x.config.Alarms.List()[0].Detail, "access denied")

		for i := range uint64(maxTailObjects) { // as after three hours
			last := s.blocks[100+i/100].Hash()
			o := tailObject{chain.Span{First: 1 + i%100, Last: 100 + i/100}, [16]byte(last[:16])}
			require.NoError(t, in.Bucket.Put(t.Context(), o.name(), nil))
		}
		time.Sleep(2 * relistInterval)
		n.stop()
		x, n = s.live(t, in, 10*SegmentBlocks)
		require.False(t, x.Backup().TailHasStopped())
		n.growTo(11*SegmentBlocks+5, 50*time.Millisecond)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 11*SegmentBlocks+5, s.restored(t, in.testBucket).lastBlock())
		require.Less(t, len(x.Backup().tail.Load().objects), maxTailObjects/2, "memory must not grow with what cannot be deleted")

		in.unlocked.Store(true)
		time.Sleep(time.Minute)
		require.Less(t, len(in.list(t, tailFolder)), maxTailObjects-100, "what it had forgotten is listed again")
	})
}

func (b *Backup) refreshed(t *testing.T) *Backup {
	require.NoError(t, b.Refresh(t.Context()))
	return b
}

func TestAKeeperMendsTheOpeningBalancesAndTheSpareManifests(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(3, 1), newBucket()
		_, first := s.live(t, in, 3*SegmentBlocks)
		time.Sleep(time.Minute)
		first.stop()
		for _, name := range []string{balancesObject, span{1, 1}.spareName()} {
			for _, harm := range []harm{gone, halved, func(b []byte) []byte { b[len(b)-1] ^= 1; return b }} {
				sound := in.harm(t, name, harm)
				_, n := s.live(t, in, 3*SegmentBlocks)
				time.Sleep(2 * relistInterval)
				n.stop()
				found, err := in.Get(t.Context(), name, 0, int64(len(sound))+1)
				require.NoError(t, err)
				require.Equal(t, sound, found, name)
			}
		}
	})
}

func TestAGatewayKnowsThatItsBucketWentFurtherThoughTheNewestObjectsAreGone(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		_, n := s.live(t, in, 10)
		n.growTo(30, time.Second)
		time.Sleep(2 * relistInterval)
		n.stop()
		for _, name := range in.named(tailFolder)[1:] {
			require.NoError(t, in.Delete(t.Context(), name))
		}
		x, _ := s.live(t, in, 10)
		time.Sleep(2 * relistInterval)
		require.EqualValues(t, 10, x.Backup().Top())
		require.EqualValues(t, 30, x.Backup().Reached())
		require.EqualValues(t, 30, NewBackup(in, s.genesis).refreshed(t).Reached(), "the note must not be lowered")
	})
}

func TestTheNoteOfABucketsEndIsLoweredOnlyOnceTheNetworkGoesOnBelowIt(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		require.NoError(t, in.Put(t.Context(), endObject, endNote(30)))
		x, n := s.live(t, in, 10)
		requireReached := func(height uint64, why string) {
			time.Sleep(2 * relistInterval)
			require.Equal(t, height, x.Backup().Reached(), why)
			require.Equal(t, height, NewBackup(in, s.genesis).refreshed(t).Reached(), why)
		}
		n.behind.Store(true)
		n.growTo(15, time.Second)
		n.behind.Store(false)
		requireReached(30, "blocks that it caught up on may be the old ones")
		n.growTo(16, time.Second)
		requireReached(16, "a new block has taken a lost one's place")
		n.growTo(20, time.Second)
		requireReached(20, "the note follows the new chain")
	})
}

func TestDamagedObjectsAtTheTopOfTheTailAreSetAsideOnlyOnceTheNetworkGoesOnBelowThem(t *testing.T) {
	far(t, func(t *testing.T) {
		for _, mayDelete := range []bool{true, false} {
			s, in, cut := tell(1, 1), newBucket(), tailObject{Span: chain.Span{First: 29, Last: 30}}
			require.NoError(t, in.Put(t.Context(), cut.name(), []byte("cut")))
			if !mayDelete {
				in.Bucket = undeleting{in.Bucket}
			}
			x, n := s.live(t, in, 10)
			requireReached := func(height uint64) {
				time.Sleep(2 * relistInterval)
				require.Equal(t, height, x.Backup().Reached())
				require.Equal(t, height, NewBackup(in, s.genesis).refreshed(t).Reached())
			}
			requireReached(30)
			n.growTo(11, time.Second)
			requireReached(11)
			require.Len(t, in.named(rivalsFolder), 1)
		}
	})
}

type undeleting struct{ bucket.Bucket }

func (undeleting) Delete(context.Context, string) error { return errors.New("access denied") }
