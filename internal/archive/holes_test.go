package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// holed returns a gateway of 12 segments that has lost its disk up to block 350, and whose bucket has come back
// with only the first 4. So nobody has blocks 256 to 349.
func holed(t *testing.T) (*story, *testBucket, *site) {
	s, in := tell(12, 20), newBucket()
	written := s.open(t, in, "a").settle()
	in.lose(t, 4, 5, 6, 7, 8, 9, 10, 11)
	return s, in, written.restarted(350).settle()
}

func holeIn(t *testing.T, err error) chain.Missing {
	t.Helper()
	hole := chain.HoleIn(err)
	require.NotNil(t, hole, "%v", err)
	return *hole
}

func TestAHoleCostsOnlyItsOwnTransfers(t *testing.T) {
	far(t, func(t *testing.T) {
		s, _, x := holed(t)
		require.NoError(t, x.drain(x.scrubber.step))
		require.EqualValues(t, 12*SegmentBlocks, x.disk.released.Load(), "pruning goes on")

		x = x.emptied().settle() // a second loss, with no heads to be had
		require.Equal(t, s.last(), x.Through())
		require.Equal(t, []uint64{4, 5}, x.lost())
		require.Len(t, x.catalog.Load().runs, 6, "the indexes on both sides are merged")
		for _, b := range s.blocks[:s.last()] {
			signed, err := x.Signed(t.Context(), b.Height)
			require.NoError(t, err)
			require.Equal(t, b.Hash(), signed.Hash())
			_, err = x.Block(t.Context(), b.Height)
			if b.Count > 0 && 256 <= b.Height && b.Height < 350 {
				require.Equal(t, x.Sought()[0], holeIn(t, err).Span)
			} else {
				require.NoError(t, err)
			}
		}
		hash, later := s.blocks[9].Hash(), s.blocks[700]
		path, err := x.ProveHistory(t.Context(), 9, later.Height)
		require.NoError(t, err)
		require.NoError(t, ledger.CheckMerklePath(later.History, ledger.LeafHash(hash[:]), 9, later.Height, path))
		tenures, err := x.Tenures(t.Context(), chain.Span{First: 250, Last: 275}, nil, false, 9)
		require.NoError(t, err)
		require.Equal(t, []uint64{251, 261, 271}, tenures)
	})
}

func TestAGatewayWhoseBucketWasRestoredWithItsDiskArchivesWhatEitherHas(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(8, 24), newBucket()
		backup := (&story{s.genesis, s.blocks[:2*SegmentBlocks+1]}).open(t, in, "a").settle()
		backup.disk.story = s
		x := backup.restarted(0)
		for height := uint64(3 * SegmentBlocks); height < 5*SegmentBlocks; height++ { // which a snapshot took it past
			x.disk.lost.Store(height, true)
		}
		require.Equal(t, []uint64{3, 4}, x.settle().emptied().settle().lost())
	})
}

func TestNoTransferIsDeniedAcrossAHole(t *testing.T) {
	far(t, func(t *testing.T) {
		s, _, x := holed(t)
		_, err := x.find(ledger.Hash{1})
		hole := holeIn(t, err)
		require.Equal(t, uint64(256), hole.First)
		require.InDelta(t, 350, hole.Last, 2)
		for _, around := range [][2]uint64{{0, hole.First - 1}, {hole.Last, s.last()}} {
			found, err := x.Find(t.Context(), ledger.Hash{1}, around[0], around[1])
			require.NoError(t, err)
			require.Nil(t, found)
		}
	})
}

// pageThrough returns the places of a history up to its end, or its first failure.
func (x *site) pageThrough(q chain.Query) (places []chain.Place, err error) {
	for rest := &q; rest != nil && err == nil; {
		var found []*Found
		found, rest, err = x.History(x.t.Context(), *rest)
		for _, f := range found {
			places = append(places, f.Place)
		}
	}
	if q.Backward {
		slices.Reverse(places)
	}
	return places, err
}

func TestAHistoryGivesAllThatComesBeforeAHoleAndThenReportsIt(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(12, 20), newBucket()
		written := s.open(t, in, "a").settle()
		require.NoError(t, in.DeleteAll(t.Context(), in.named(span{5, 1}.folder() + "/blocks")[0]))
		damaged := written.emptied().settle() // whose index is whole
		require.Equal(t, []uint64{5}, damaged.lost())
		damaged.repair(noPeers{})

		twice := s.open(t, newBucket(), "a")
		twice.disk.lost.Store(uint64(207), true)
		twice.disk.lost.Store(uint64(607), true)
		twice.settle()

		for x, holes := range map[*site][2]uint64{damaged: {320, 383}, twice: {207, 607}} {
			for _, backward := range []bool{false, true} {
				q := chain.Query{Account: account(0), High: chain.At(s.last()+1, 0), Limit: 100, Backward: backward}
				got, err := x.pageThrough(q)
				want := slices.DeleteFunc(s.places(q.Matches), func(p chain.Place) bool {
					return !backward && p.Height() >= holes[0] || backward && p.Height() <= holes[1]
				})
				require.Equal(t, want, got)
				hole := holeIn(t, err)
				require.True(t, !backward && hole.First <= holes[0] || backward && hole.Last >= holes[1], hole)
			}
		}
	})
}

func TestADeclarationOnlyEndsTheAlarmAndTellsClients(t *testing.T) {
	far(t, func(t *testing.T) {
		s, _, x := holed(t)
		x.config.Lost = []chain.Span{{First: 256, Last: 300}}
		require.NotEmpty(t, x.Sought(), "segment 5 is not declared")
		require.Equal(t, chain.Sought, x.MissingBelow(1).Cause, "so clients must still wait for the hole")
		x.config.Lost = append(x.config.Lost, chain.Span{First: 340, Last: 700})
		x = x.emptied().settle()
		require.Empty(t, x.Sought())
		_, err := x.find(ledger.Hash{1})
		require.True(t, holeIn(t, err).Cause == chain.GivenUp)
		x.repair(noPeers{})
		require.Equal(t, []uint64{4, 5}, x.lost(), "what it has is still served")

		x.repair(s)
		require.Empty(t, x.settle().lost(), "a copy has turned up")
		require.Len(t, x.catalog.Load().runs, 3)
		found, err := x.emptied().settle().find(ledger.Hash{1})
		require.NoError(t, err)
		require.Nil(t, found)
	})
}

func TestDamageThatIsDeclaredLostRaisesNoAlarm(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 21), newBucket()
		x := s.open(t, in, "a").settle().emptied().settle()
		require.NoError(t, in.DeleteAll(t.Context(), span{2, 1}.folder()))
		require.Equal(t, []uint64{2}, x.lost())
		x.repair(noPeers{})
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))
		x.config.Lost = []chain.Span{{First: 128, Last: 191}}
		x.repair(noPeers{})
		require.Empty(t, x.config.Alarms.List())
		_, err := x.Block(t.Context(), 130)
		require.Equal(t, chain.Missing{Span: x.config.Lost[0], Cause: chain.GivenUp}, holeIn(t, err), "though not even its heads are left")
		x.repair(s)
		require.Empty(t, x.lost())
	})
}

func TestAPartialSegmentNeverReplacesOneThatHasMore(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 22), newBucket()
		written := s.open(t, in, "a").settle()
		in.onRead = func(name string, data []byte) ([]byte, error) {
			if strings.HasSuffix(name, "/manifest") {
				return nil, nil
			}
			return data, nil
		}
		x := written.restarted(s.last() + 1).settle()
		require.Equal(t, []uint64{0, 1}, x.lost())
		in.onRead = nil
		x.repair(noPeers{})
		require.Empty(t, x.lost())
	})
}

func TestGatewaysThatShareABucketPoolWhatEachHasOfASegment(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 23), newBucket()
		late := s.open(t, in, "a")
		late.disk.first.Store(30)
		late.settle()
		early := late.restarted(0)
		for height := uint64(30); height < SegmentBlocks; height++ {
			early.disk.lost.Store(height, true)
		}
		early.settle().repair(noPeers{})
		require.Empty(t, early.emptied().settle().lost())
	})
}

func TestAGatewayStartsFromThePartialSegmentThatLacksLeast(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 23), newBucket()
		x := s.open(t, in, "a")
		for _, first := range []uint64{10, 40} {
			x.disk.first.Store(first)
			_, err := x.sealFromDisk(t.Context(), 0)
			require.NoError(t, err)
		}
		require.Less(t, x.emptied().settle().Sought()[0].Last, uint64(20))
		require.Empty(t, in.named("transfers/"), "its rows would be there twice once the segment is whole")
	})
}

func TestAHoleThatIsFilledByCopyingSegmentsIsFilledForSQLToo(t *testing.T) {
	far(t, func(t *testing.T) {
		s, other, in := tell(3, 1), newBucket(), newBucket()
		s.open(t, other, "a").settle()
		x := s.open(t, in, "a").restarted(100).settle()
		x.repair(noPeers{})
		contents := func(b *testBucket, prefix string) map[string][]byte {
			objects := map[string][]byte{}
			for _, name := range b.named(prefix) {
				data, err := b.Bucket.Get(t.Context(), name, 0, 1<<30)
				require.NoError(t, err)
				objects[name] = data
			}
			return objects
		}
		for name, data := range contents(other, "segments/") {
			require.NoError(t, in.Bucket.Put(t.Context(), name, data))
		}
		x.repair(noPeers{})
		require.Empty(t, x.Sought())
		require.Equal(t, other.named("transfers/"), in.named("transfers/"))
		require.Equal(t, contents(other, "transfers/"), contents(in, "transfers/"))
	})
}

func TestACopyOnTheDiskStaysThereUntilItHasFilledItsHole(t *testing.T) {
	far(t, func(t *testing.T) {
		_, _, x := holed(t)
		x.config.Lost = []chain.Span{{First: 256, Last: 383}}
		x.repair(noPeers{})
		x.disk.first.Store(330) // an old disk is put back
		require.ErrorIs(t, x.drain(x.scrubber.step), ErrDamaged)
		require.Zero(t, x.disk.released.Load())
		x.repair(noPeers{})
		require.NoError(t, x.drain(x.scrubber.step))
		require.EqualValues(t, 12*SegmentBlocks, x.disk.released.Load())
		for height := uint64(330); height < 350; height++ {
			_, err := x.emptied().settle().Block(t.Context(), height)
			require.NoError(t, err)
		}
	})
}

// A gateway whose bucket has been down seals blocks that are already beyond its window.
func TestADiskThatIsAwayForAMomentIsNotReleasedOfBlocksThatTheBucketLacks(t *testing.T) {
	for failure, outage := range map[error]time.Duration{
		syscall.EMFILE: 5 * time.Second, chain.ErrDamaged: 5 * time.Second,
		errors.Join(chain.ErrDamaged, chain.ErrUnread): 5 * time.Minute, errors.Join(chain.ErrPruned, chain.ErrUnread): 5 * time.Second,
	} {
		t.Run(failure.Error(), func(t *testing.T) {
			far(t, func(t *testing.T) {
				x := tell(2, 1).open(t, newBucket(), "a")
				x.disk.away.Store(&failure)
				x.run(noPeers{})
				time.Sleep(outage)
				x.disk.first.Store(x.disk.released.Load())
				x.disk.away.Store(nil)
				time.Sleep(2 * time.Minute)
				require.Empty(t, x.emptied().settle().lost())
				require.EqualValues(t, 2*SegmentBlocks, x.disk.released.Load())
			})
		})
	}
}

// The gateway keeps the block's file, in case it reads rightly again.
func TestABlockThatStaysUnreadOnAGatewaysDiskDoesNotFillTheSigners(t *testing.T) {
	far(t, func(t *testing.T) {
		x, unread := tell(3, 1).open(t, newBucket(), "a"), errors.Join(chain.ErrDamaged, chain.ErrUnread)
		x.disk.unsigned.Store(2 * SegmentBlocks)
		x.disk.away.Store(&unread)
		x.settle()
		x.disk.unsigned.Store(0)
		x.disk.away.Store(nil)
		x = x.settle().restarted(0)
		x.disk.away.Store(&unread)
		x.run(noPeers{})
		require.Equal(t, x.disk.last(), x.vouches(1))
		require.Zero(t, x.disk.released.Load())
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))

		x.disk.first.Store(SegmentBlocks) // the operator moves the file away
		time.Sleep(time.Minute)
		require.False(t, x.config.Alarms.Raised(alarm.ArchiveFailing))
		require.EqualValues(t, 3*SegmentBlocks, x.disk.released.Load())
	})
}

func TestBlocksThatStayDamagedOnTheDiskDoNotStopPruning(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(2, 1).open(t, newBucket(), "a")
		x.disk.away.Store(&chain.ErrDamaged)
		x.run(noPeers{})
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 2*SegmentBlocks, x.disk.released.Load())
	})
}

// farPeers take long to say that none of them has a block, as 200 do that are 70 ms away.
type farPeers struct {
	noPeers
	asked chan struct{}
}

func (p farPeers) FetchBody(context.Context, *ledger.Head) (*ledger.Block, error) {
	p.asked <- struct{}{}
	time.Sleep(3700 * time.Millisecond)
	return nil, errNobodyHasIt
}

func TestDamageThatNobodyCanMendStopsNeitherPruningNorMerging(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(16, 1), newBucket()
		x := s.open(t, in, "a")
		require.NoError(t, x.drain(x.sealer.step))
		x = x.restarted(12 * SegmentBlocks)
		for segment := range uint64(8) {
			in.spoil(t, in.named(span{segment, 1}.folder() + "/blocks")[0])
			in.spoil(t, in.named(span{segment, 1}.folder() + "/index")[0])
		}
		peers := farPeers{asked: make(chan struct{}, 1e4)}
		x.run(peers)
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 16*SegmentBlocks, x.disk.released.Load())
		require.Equal(t, 8+2, x.Indexes())

		time.Sleep(20 * time.Minute)
		// The scrub starts at random, and a segment's first repair rightly asks for all its blocks. Only later tries are counted.
		for segment, givesUp := uint64(0), time.Now().Add(time.Hour); segment < 8; {
			if f := x.table.get(segmentItem(segment)); f.retry > 0 && !f.suspected {
				segment++
				continue
			}
			require.True(t, time.Now().Before(givesUp), "segment %d never had its first repair", segment)
			time.Sleep(time.Second)
		}
		before := len(peers.asked)
		time.Sleep(time.Minute)
		require.Less(t, len(peers.asked)-before, 20, "each try asks for one block")
	})
}

// The bucket has been lost, and with it the first 260 segments: nine hours of 2 s blocks. The operator has
// declared them lost, and the gateway has archived 12 segments since.
func TestALongHoleHidesNoOtherTransfer(t *testing.T) {
	far(t, func(t *testing.T) {
		const lost, kept = 260, 12
		s := tell(lost+kept, 31)
		x := s.open(t, newBucket(), "a", func(c *Config) { c.Lost = []chain.Span{{First: 1, Last: lost*SegmentBlocks - 1}} })
		x.disk.first.Store(lost * SegmentBlocks)
		x.settle()
		require.Equal(t, s.last(), x.Through())
		require.True(t, x.Settled(), "no merge is left to wait for")
		require.Empty(t, x.Sought(), "so the gateway is ready")

		for _, place := range s.places(nil) {
			if place.Height() < lost*SegmentBlocks {
				continue
			}
			found, err := x.find(s.id(place))
			require.NoError(t, err, "a transfer of block %d, which is whole in the bucket", place.Height())
			require.NotNil(t, found)
			require.Equal(t, place, found.Place)
		}
		_, err := x.find(ledger.Hash{1})
		require.True(t, holeIn(t, err).Cause == chain.GivenUp, "an unknown id names the hole")

		// Tenures are listed, and statements made, from the same indexes.
		producer := account(1)
		var want []uint64
		for _, b := range s.blocks[:s.last()+1] {
			if b.Mandate != nil && b.Producer == producer {
				want = append(want, b.Height)
			}
		}
		got, err := x.Tenures(t.Context(), chain.Span{First: 1, Last: s.last()}, &producer, true, 5)
		require.NoError(t, err)
		require.Len(t, got, 5)
		require.Equal(t, want[len(want)-1], got[0])
	})
}

// The bucket fails over to a replica that ends at segment 11, while the gateway runs. Its disk has 14 and 15, so
// only 12 and 13 are lost.
func TestAHoleThatOpensUnderARunningGatewayCostsOnlyItsOwnTransfers(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(16, 1), newBucket()
		written := s.open(t, in, "a").settle()
		use := func(x *site) *site {
			for range 20 {
				_, _ = x.find(ledger.Hash{1})
				time.Sleep(time.Minute)
			}
			x.lost()
			time.Sleep(10 * time.Minute)
			return x
		}
		x := written.restarted(14 * SegmentBlocks).run(noPeers{})
		time.Sleep(10 * time.Second)
		in.lose(t, 12, 13, 14, 15)
		if lost := use(x).lost(); len(lost) > 2 {
			t.Errorf("half an hour later, the transfers of segments %v cannot be found; only 12 and 13 are lost", lost)
		}

		// The operator does as the alarm says.
		x = written.restarted(14 * SegmentBlocks)
		x.config.Lost = []chain.Span{{First: 12 * SegmentBlocks, Last: 14*SegmentBlocks - 1}}
		if lost := use(x.run(noPeers{})).lost(); len(lost) > 2 {
			t.Errorf("after a declaration and a restart, those of %v cannot", lost)
		}
		if x.config.Alarms.Raised(alarm.ArchiveDamaged) {
			t.Error("the declaration does not end the alarm")
		}
		_, err := x.pageThrough(chain.Query{Account: account(0), High: chain.At(s.last()+1, 0), Limit: 100})
		if chain.HoleIn(err) == nil {
			t.Errorf("a history does not name the hole, so clients wait for good: %v", err)
		}
	})
}

func TestALongHoleHoldsUpNeitherAStartNorAnotherRepair(t *testing.T) {
	far(t, func(t *testing.T) {
		const lost = 100
		s, in := tell(lost+1, 31), newBucket()
		written := s.open(t, in, "a")
		written.disk.first.Store(lost * SegmentBlocks)
		x, began := written.settle().restarted(lost*SegmentBlocks), time.Now()
		require.Equal(t, s.last(), x.settle().Through())
		assert.Less(t, time.Since(began), lost*bucketDelay, "it read the hole's manifests one after another")

		t.Log("A segment is damaged, and the first try to mend it fails.")
		x.repair(noPeers{})
		time.Sleep(lastRepairRetry)
		require.NoError(t, in.DeleteAll(t.Context(), span{lost, 1}.folder()))
		_ = x.suspect(ErrDamaged, segmentItem(lost))
		in.onPut = func(string) (bool, error) { return false, errors.New("down") }
		_, err := x.repairer.step(t.Context())
		require.Error(t, err)
		in.onPut = nil
		time.Sleep(firstRepairRetry)
		_, err = x.repairer.step(t.Context())
		require.NoError(t, err)
		require.Zero(t, x.table.get(segmentItem(lost)), "the second try waits for the whole hole")
	})
}

func TestSegmentsThatAreCopiedWhileTheGatewayIsStoppedGetTheirFilesForSQL(t *testing.T) {
	far(t, func(t *testing.T) {
		s, other, in := tell(fanOut+1, 1), newBucket(), newBucket()
		s.open(t, other, "a").settle()
		x := s.open(t, in, "a").restarted(200).settle()
		require.NotEqual(t, other.named("transfers/"), in.named("transfers/"))
		for _, name := range other.named("segments/") {
			data, err := other.Bucket.Get(t.Context(), name, 0, 1<<30)
			require.NoError(t, err)
			require.NoError(t, in.Bucket.Put(t.Context(), name, data))
		}
		require.Empty(t, x.restarted(200).settle().Sought())
		require.Equal(t, other.named("transfers/"), in.named("transfers/"))

		in.onPut = func(name string) (bool, error) { return false, errors.New("the next start writes " + name) }
		x.restarted(200).settle()
	})
}
