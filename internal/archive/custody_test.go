package archive

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// vouches returns the height up to which a gateway claims custody, once a signer has asked it for a few minutes.
func (x *site) vouches(from uint64) (through uint64) {
	for range 300 {
		_, through, _ = x.Custody(from, 8)
		time.Sleep(time.Second)
	}
	return through
}

func (x *site) bucketName() ledger.Hash {
	name, _, _ := x.Custody(1, 8)
	return name
}

func TestCustodyIsClaimedOnlyOfWhatHasBeenReadFromTheBucket(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 1), newBucket()
		written := s.open(t, in, "a").settle()
		require.Equal(t, s.last(), written.emptied().run(noPeers{}).vouches(70))

		for _, name := range in.named(span{6, 1}.folder()) {
			if !strings.HasSuffix(name, "manifest") {
				require.NoError(t, in.DeleteAll(t.Context(), name))
			}
		}
		x := written.emptied().settle()
		for range 4 {
			require.NoError(t, x.drain(x.namer.step))
			time.Sleep(nameInterval)
		}
		name, through, _ := x.Custody(6*SegmentBlocks, 8)
		require.NotZero(t, name)
		require.Zero(t, through, "it has seen only manifests")

		x.run(noPeers{}).vouches(70)
		_, through, holes := x.Custody(70, 8)
		require.Equal(t, s.last(), through)
		require.Len(t, holes, 1)
		require.Equal(t, []uint64{384, 447}, []uint64{holes[0].First, holes[0].Last})
		_, through, holes = x.Custody(70, 0)
		require.EqualValues(t, 383, through, "it ends before a hole that it has no room to name")
		require.Empty(t, holes)
	})
}

func TestCustodyEndsAtASegmentThatAReadFoundWrong(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(4, 1).open(t, newBucket(), "a")
		require.NoError(t, x.drain(x.namer.step))
		x.settle()
		for range 4 {
			require.NoError(t, x.drain(x.namer.step))
			time.Sleep(nameInterval)
		}
		_ = x.suspect(ErrDamaged, segmentItem(2))
		_, through, _ := x.Custody(1, 8)
		require.EqualValues(t, 2*SegmentBlocks-1, through)
	})
}

func TestAPeerThatAsksAboutAllHistoryBarelySpeedsUpTheScrub(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(16, 1).open(t, newBucket(), "a").settle().emptied().run(noPeers{})
		x.Custody(1, 8)
		time.Sleep(50 * time.Second)
		_, through, _ := x.Custody(14*SegmentBlocks, 8)
		require.Equal(t, x.disk.last(), through, "the newest come first")
		_, through, _ = x.Custody(8*SegmentBlocks, 8)
		require.Zero(t, through)
	})
}

func TestGatewaysNameOneBucketAlikeAndItsCopyOtherwise(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in, copied := tell(1, 1), newBucket(), newBucket()
		first := s.open(t, in, "a").run(noPeers{})
		time.Sleep(10*time.Second + 100*time.Millisecond)
		second := first.emptied().run(noPeers{})
		for range 1000 {
			a, b := first.bucketName(), second.bucketName()
			require.True(t, a == b || a == ledger.Hash{} || b == ledger.Hash{}, "they would pass for two copies")
			time.Sleep(10 * time.Millisecond)
		}
		require.NotZero(t, first.bucketName())
		require.Equal(t, first.bucketName(), second.bucketName())

		name := first.bucketName()
		require.NoError(t, copied.Put(t.Context(), nameObject, name[:]))
		third := s.open(t, copied, "a").run(noPeers{})
		time.Sleep(10 * time.Second)
		require.NotContains(t, []ledger.Hash{name, {}}, third.bucketName())
	})
}

func TestABucketThatFailsOrIsEmptiedEndsItsCustody(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		x := s.open(t, in, "a").settle().emptied().run(noPeers{})
		require.Equal(t, s.last(), x.vouches(1))
		in.hooksMu.Lock()
		in.onRead = func(string, []byte) ([]byte, error) { return nil, errors.New("no route") }
		in.hooksMu.Unlock()
		require.Zero(t, x.vouches(1))
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))

		in.hooksMu.Lock()
		in.onRead = nil
		in.hooksMu.Unlock()
		require.Equal(t, s.last(), x.vouches(1))
		require.NoError(t, in.DeleteAll(t.Context(), ""))
		time.Sleep(10 * time.Second)
		name, through, _ := x.Custody(1, 8)
		require.NotZero(t, name)
		require.Zero(t, through)
	})
}

// The newest segment is there again, as when another gateway has just written it, so only the name shows the loss.
func TestCustodyEndsWithTheBucketsName(t *testing.T) {
	for name, shared := range map[string]bool{"own": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				in := newBucket()
				x := tell(2, 1).open(t, in, "a").settle()
				finder := x
				if shared {
					finder = x.emptied()
				}
				vouched := func() (through uint64) {
					for range 5 {
						_ = finder.drain(finder.namer.step) // it fails once, when it finds no name
						require.NoError(t, errors.Join(finder.drain(finder.namer.step), x.drain(x.namer.step)))
						time.Sleep(nameInterval)
					}
					_, through, _ = x.Custody(1, 8)
					return through
				}
				vouched()
				require.NoError(t, x.verify(t.Context(), segmentItem(0)))
				require.NotZero(t, vouched())
				in.lose(t, 0)
				require.NoError(t, in.Put(t.Context(), nameObject, nil))
				require.Zero(t, vouched())
			})
		})
	}
}

func TestAPartialSegmentIsTheRepairersFromTheStart(t *testing.T) {
	far(t, func(t *testing.T) {
		_, _, x := holed(t)
		fresh := x.emptied()
		require.NoError(t, fresh.discover(t.Context()))
		_, due := fresh.table.next()
		require.True(t, due)
	})
}

// Nobody reads the lost segments, and the scrub would take a minute for each.
func TestARunningGatewayRefillsABucketThatWasEmptiedOrRestoredAndSaysSoUntilItHas(t *testing.T) {
	for _, lost := range [][]uint64{{0, 1, 2, 3, 4, 5}, {3, 4, 5}} {
		synctest.Test(t, func(t *testing.T) {
			s, in := tell(6, 1), newBucket()
			peers := heldPeers{s, make(chan struct{})}
			x := s.open(t, in, "a").settle().emptied().run(peers)
			time.Sleep(5 * time.Second)
			require.False(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))
			in.lose(t, lost...)
			time.Sleep(3 * time.Second)
			require.True(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))
			close(peers.released)
			for began := time.Now(); x.config.Alarms.Raised(alarm.ArchiveDamaged); time.Sleep(time.Millisecond) {
				require.Less(t, time.Since(began), 20*time.Second)
			}
			for _, segment := range lost {
				_, err := x.verifySegment(t.Context(), segment, 0)
				require.NoError(t, err, "segment %d", segment)
			}
		})
	}
}

func TestALossIsNoticedThoughManySegmentsWereWrittenAfterIt(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4+readsAtOnce, 1), newBucket()
		x := s.open(t, in, "a").settle()
		in.lose(t, 1)
		k := &checker{Archive: x.Archive, watchedEnd: 2, toured: time.Now()} // its last look was before a long outage
		require.NoError(t, x.drain(k.step))
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))
	})
}

func TestAManifestThatIsRefusedRaisesAnAlarmAndHidesNoLoss(t *testing.T) {
	for _, lost := range []uint64{1, 2} { // the one that was refused, and a later one
		synctest.Test(t, func(t *testing.T) {
			s, in := tell(3, 1), newBucket()
			x := s.open(t, in, "a")
			x.disk.unsigned.Store(SegmentBlocks)
			x.run(noPeers{})
			time.Sleep(5 * time.Second)
			in.hooksMu.Lock()
			in.onRead = func(name string, data []byte) ([]byte, error) {
				if name == segmentItem(1).manifestName(0) {
					return nil, errors.New("403 Forbidden")
				}
				return data, nil
			}
			in.hooksMu.Unlock()
			time.Sleep(5 * time.Second)
			x.disk.unsigned.Store(0)
			time.Sleep(20 * time.Second) // the scrub begins after a minute
			require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))
			x.disk.first.Store(x.disk.last() + 1)
			in.lose(t, lost)
			time.Sleep(3 * time.Second)
			require.NotZero(t, x.table.get(segmentItem(lost)), "segment %d", lost)
			time.Sleep(time.Second)
			require.True(t, lost == 1 || x.bucketName() != ledger.Hash{}, "it still vouches for the rest")
		})
	}
}

// In a large bucket the tour may not come by for days.
func TestTheNewestManifestRaisesAnAlarmSoonAfterItIsRefused(t *testing.T) {
	far(t, func(t *testing.T) {
		in, refusedFrom := newBucket(), time.Now().Add(time.Minute)
		in.onRead = func(name string, data []byte) ([]byte, error) {
			if name == segmentItem(1).manifestName(0) && time.Now().After(refusedFrom) {
				return nil, errors.New("403 Forbidden")
			}
			return data, nil
		}
		x := tell(2, 1).open(t, in, "a").settle()
		k := &checker{Archive: x.Archive, toured: time.Now().Add(time.Hour)}
		go x.repeat(t.Context(), checking, k.step)
		t.Cleanup(func() { time.Sleep(time.Minute) })
		time.Sleep(time.Until(refusedFrom) + failureGrace/2)
		require.Empty(t, x.config.Alarms.List())
		time.Sleep(failureGrace)
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))
	})
}

// A slowBucket takes over half of a name's life for each read.
type slowBucket struct{ *testBucket }

func (b slowBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(nameLife * 6 / 10)
	return b.testBucket.Get(ctx, name, offset, length)
}

func TestAGatewayVouchesForASlowBucket(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		s.open(t, in, "a").settle()
		x := s.open(t, slowBucket{in}, "a").settle()
		for range 5 {
			require.NoError(t, x.drain(x.namer.step))
		}
		name, _, _ := x.Custody(1, 8)
		require.NotZero(t, name)
	})
}

// heldPeers give no block until they are released.
type heldPeers struct {
	Peers
	released chan struct{}
}

func (p heldPeers) FetchBody(ctx context.Context, head *ledger.Head) (*ledger.Block, error) {
	select {
	case <-p.released:
	case <-ctx.Done():
	}
	return p.Peers.FetchBody(ctx, head)
}

func TestNoGatewayVouchesForASharedBucketThatAnotherFoundEmptied(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 1), newBucket()
		x := s.open(t, in, "a").settle()
		other := x.emptied()
		readNames := func() {
			for range 5 {
				_ = other.drain(other.namer.step) // it fails once, when it finds no name
				require.NoError(t, other.drain(other.namer.step))
				require.NoError(t, x.drain(x.namer.step))
				time.Sleep(nameInterval)
			}
		}
		readNames()
		require.NoError(t, x.verify(t.Context(), segmentItem(0)))
		_, through, _ := x.Custody(1, 8)
		require.NotZero(t, through)
		require.NoError(t, in.DeleteAll(t.Context(), ""))
		readNames()
		name, through, _ := x.Custody(1, 8)
		require.NotZero(t, name)
		require.Zero(t, through)
	})
}

func TestASignerThatWasLongAwayDoesNotWaitForAllThatWasArchivedSince(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(16, 1).open(t, newBucket(), "a").settle().emptied().run(noPeers{})
		var through uint64
		for range 60 {
			_, through, _ = x.Custody(SegmentBlocks, 8)
			time.Sleep(time.Second)
		}
		require.NotZero(t, through)
	})
}

func TestABucketThatIsEmptiedInTheMiddleOfASegmentIsNotVouchedFor(t *testing.T) {
	for _, c := range []struct{ named, sealed bool }{{true, false}, {false, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			in := &emptyingBucket{Bucket: newBucket()}
			x := tell(1, 1).open(t, in, "a")
			x.indexes.Sizes = indexSizes // so that the index has one part
			readNames := func() {
				for range 5 {
					_ = x.drain(x.namer.step) // it fails once, when it finds no name
					time.Sleep(nameInterval)
				}
			}
			if c.named {
				readNames()
			}
			if c.sealed {
				x.settle()
			}
			in.afterIndex = func() {
				require.NoError(t, in.DeleteAll(t.Context(), ""))
				readNames()
			}
			if c.sealed {
				in.skipped = 1 // a check reads the index's directory first
				require.NoError(t, x.verify(t.Context(), segmentItem(0)))
			}
			x.settle()
			readNames()
			name, through, _ := x.Custody(1, 8)
			require.NotZero(t, name)
			require.Zero(t, through, "%+v", c)
		})
	}
}

// An emptyingBucket calls afterIndex once, when an index has been read. That ends both the writing and the checking of a segment.
type emptyingBucket struct {
	bucket.Bucket
	afterIndex func()
	skipped    int // reads of an index before that
}

func (b *emptyingBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, offset, length)
	if then := b.afterIndex; then != nil && strings.Contains(name, "/index-") {
		if b.skipped--; b.skipped < 0 {
			b.afterIndex = nil
			then()
		}
	}
	return data, err
}

// A gateway that was killed, or whose write failed, can leave files that it reads back and that the disk has not saved.
func TestWhatIsVouchedForSurvivesAPowerLossWhicheverWriteFailed(t *testing.T) {
	s := tell(1, 1)
	for failing, failed := int64(1), true; failed; failing++ {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			var writes atomic.Int64
			in := bucket.Folder{Dir: "mount/bucket", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == failing {
					return errorfs.ErrInjected
				}
				return nil
			}))}
			x := s.open(t, in, "a", func(c *Config) { c.NoParquet = true })
			for range 5 {
				for _, step := range []func(context.Context) (bool, error){x.namer.step, x.sealer.step, x.scrubber.step} {
					x.Custody(1, 8)
					_ = x.drain(step) // the next round tries again
				}
				time.Sleep(16 * time.Second)
			}
			require.NoError(t, x.drain(x.namer.step))
			_, through, _ := x.Custody(1, 8)
			require.Equal(t, s.last(), through)
			failed = writes.Load() >= failing

			in.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			after := s.open(t, in, "a")
			require.NoError(t, after.discover(t.Context()))
			next, _ := after.Next()
			require.Greater(t, next, through, "write %d failed, and the power loss took a segment", failing)
			_, err := after.verifySegment(t.Context(), 0, 0)
			require.NoError(t, err, "write %d failed", failing)
		})
	}
}

// A slowName takes too long over each read of the bucket's name, until some time.
type slowName struct {
	*testBucket
	until time.Time
}

func (b slowName) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == nameObject && time.Now().Before(b.until) {
		time.Sleep(nameLife)
	}
	return b.testBucket.Get(ctx, name, offset, length)
}

func TestABucketTooSlowToVouchForRaisesAnAlarm(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(1, 1).open(t, slowName{newBucket(), time.Now().Add(time.Minute)}, "a").run(noPeers{})
		time.Sleep(failureGrace)
		require.Empty(t, x.config.Alarms.List())
		time.Sleep(2 * failureGrace)
		require.Len(t, x.config.Alarms.List(), 1)
		require.Contains(t, x.config.Alarms.List()[0].Detail, "signers drop no block")
		time.Sleep(time.Minute)
		require.Empty(t, x.config.Alarms.List())
	})
}

func TestAGatewayVouchesSoonAfterEachHangOfItsBucketsName(t *testing.T) {
	far(t, func(t *testing.T) {
		in := &hangingFile{testBucket: newBucket(), end: t.Context().Done()}
		x := tell(2, 1).open(t, in, "a").run(noPeers{})
		for _, lasts := range []time.Duration{3 * time.Second, 2 * time.Minute, 3 * time.Second} {
			time.Sleep(10 * time.Minute)
			in.names.Store(nameObject, true)
			time.Sleep(lasts)
			in.names.Delete(nameObject)
			time.Sleep(40 * time.Second)
			name, _, _ := x.Custody(1, 8)
			require.NotZero(t, name, "after a hang of %v", lasts)
			require.Nil(t, x.MissingBelow(SegmentBlocks))
			require.Empty(t, x.config.Alarms.List())
		}
	})
}

func TestABucketThatNeitherGivesItsNameNorTakesANewOneIsDown(t *testing.T) {
	far(t, func(t *testing.T) {
		in, began := newBucket(), time.Now()
		isDead := func() bool { return time.Since(began)/time.Minute == 1 }
		in.onRead = func(_ string, data []byte) ([]byte, error) {
			if isDead() {
				return nil, nil // as a folder's read ends where its disk fails
			}
			return data, nil
		}
		in.onPut = func(string) (bool, error) {
			if isDead() {
				return false, errorfs.ErrInjected
			}
			return false, nil
		}
		x := tell(2, 1).open(t, in, "a").run(noPeers{})
		time.Sleep(time.Minute + 2*failureGrace)
		require.NotNil(t, x.MissingBelow(SegmentBlocks))
		time.Sleep(time.Minute)
		require.Nil(t, x.MissingBelow(SegmentBlocks))
	})
}
