package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// storySegments leave indexes of three sizes.
const storySegments = 16 + 4 + 2

func TestAnEmptyGatewayFindsAndProvesEveryTransferFromTheBucketAlone(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(storySegments, 1)
		x := s.open(t, newBucket(), "a").settle().emptied().settle()
		require.Equal(t, s.last(), x.Through())
		require.Len(t, x.catalog.Load().runs, 4)
		require.Empty(t, x.lost())
		found, err := x.find(ledger.Hash{1})
		require.NoError(t, err)
		require.Nil(t, found)

		for _, b := range s.blocks[:s.last()+1] {
			block, err := x.Block(t.Context(), b.Height)
			require.NoError(t, err)
			require.True(t, block.Hash() == b.Hash() && block.MatchesRoot())
			for position := 0; position < len(b.Transfers); position += 1 + position/3 {
				page, err := x.Page(t.Context(), chain.At(b.Height, position))
				require.NoError(t, err)
				require.Equal(t, ledger.MerklePath(ledger.TransferLeaves(b.Transfers), position), page.Path(position))
			}
			hash, later := b.Hash(), s.blocks[min(b.Height+1+b.Height%300, s.last()+1)]
			path, err := x.ProveHistory(t.Context(), b.Height, later.Height)
			require.NoError(t, err)
			require.NoError(t, ledger.CheckMerklePath(later.History, ledger.LeafHash(hash[:]), b.Height, later.Height, path))

			low, high := x.Bracket(b.TimeMillis)
			require.True(t, low <= b.Height && (high == 0 || b.Height <= high) && b.Height-low <= SegmentBlocks)
		}
		tenures, err := x.Tenures(t.Context(), chain.Span{First: 1000, Last: 1041}, nil, true, 4)
		require.NoError(t, err)
		require.Equal(t, []uint64{1041, 1031, 1021, 1011}, tenures)
		tenures, err = x.Tenures(t.Context(), chain.Span{First: 1000, Last: 1071}, new(account(1)), false, 4)
		require.NoError(t, err)
		require.Equal(t, []uint64{1001, 1031, 1061}, tenures)
	})
}

func TestALookUpReadsTheBucketTwiceForEachIndex(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(storySegments, 1), newBucket()
		written := s.open(t, in, "a").settle()
		readsFor := func(id ledger.Hash) int64 {
			x := written.emptied().settle()
			before := in.reads.Load()
			_, err := x.find(id)
			require.NoError(t, err)
			return in.reads.Load() - before
		}
		require.EqualValues(t, 4, readsFor(s.id(s.places(nil)[100])), "a directory, a page of the index, a manifest and a page of transfers")
		require.EqualValues(t, 2*4, readsFor(ledger.Hash{0x80}))
	})
}

func TestHistoryPagesMissNothingInEitherOrder(t *testing.T) {
	far(t, func(t *testing.T) {
		s, random := tell(storySegments, 2), rand.New(rand.NewPCG(2, 0))
		x := s.open(t, newBucket(), "a").settle()
		for round := range 60 {
			q := chain.Query{Account: account(round % 3), Backward: round%2 == 0, Limit: 1 + random.IntN(400), Memo: []byte("ab")[:round%5/4]}
			q.Low = chain.At(random.Uint64N(s.last()/2), random.IntN(3))
			q.High = q.Low + chain.At(random.Uint64N(s.last()/2), 0)
			want := slices.DeleteFunc(s.places(q.Matches), func(p chain.Place) bool { return p < q.Low || p >= q.High })
			var got []chain.Place
			for rest := &q; rest != nil; {
				var found []*Found
				var err error
				found, rest, err = x.History(t.Context(), *rest)
				require.NoError(t, err)
				require.LessOrEqual(t, len(found), q.Limit)
				for _, f := range found {
					got = append(got, f.Place)
				}
			}
			if q.Backward {
				slices.Reverse(got)
			}
			require.True(t, slices.Equal(want, got), "%+v", q)
		}
	})
}

func TestALyingBucketNeverGetsAWrongAnswerOrADenial(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in, random := tell(5, 3), newBucket(), rand.New(rand.NewPCG(3, 0))
		x := s.open(t, in, "a").settle().emptied().settle()
		var earlier []byte
		in.onRead = func(name string, data []byte) ([]byte, error) {
			defer func(now []byte) { earlier = now }(slices.Clone(data))
			switch random.IntN(12) {
			case 0:
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			case 1:
				return data[:random.IntN(len(data))], nil
			case 2:
				return earlier, nil
			case 3:
				return nil, bucket.ErrMissing
			}
			return data, nil
		}
		require.NotEmpty(t, x.lost())

		in.onRead = nil
		x.repair(noPeers{})
		require.Empty(t, x.config.Alarms.List(), "a second look found nothing wrong")
		require.Empty(t, x.lost())
	})
}

func TestABucketThatShowsAnOldStateCannotDenyATransfer(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(6, 4), newBucket()
		written := s.open(t, in, "a").settle()
		require.NoError(t, in.DeleteAll(t.Context(), span{5, 1}.folder()))
		x := written.emptied()
		x.disk.first.Store(5 * SegmentBlocks)
		x.disk.firstHead.Store(5 * SegmentBlocks)
		in.onPut = func(string) (bool, error) { return true, nil }
		require.ErrorIs(t, x.drain(x.sealer.step), errNotKept)
		require.EqualValues(t, 5*SegmentBlocks-1, x.Through())
		_, err := x.find(ledger.Hash{1})
		require.ErrorIs(t, err, chain.NotRead)
	})
}

func TestOnlyTrustedManifestsOfThisChainCount(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(2, 5), newBucket()
		s.open(t, in, "a").settle()
		in.onPut = func(name string) (bool, error) { return false, errors.New("it overwrote " + name) }

		untrusting := s.open(t, in, "b")
		require.ErrorContains(t, untrusting.drain(untrusting.sealer.step), "archive.trust")
		require.Zero(t, untrusting.Through())
		friend := s.open(t, in, "b", func(c *Config) { c.Trust = []ledger.Key{ledger.KeyOf(ledgertest.Key("a"))} })
		require.Empty(t, friend.settle().lost())

		elsewhere := tell(2, 5)
		elsewhere.genesis = ledgertest.NewSigners(0, 2).Genesis()
		other := elsewhere.open(t, in, "a")
		require.ErrorContains(t, other.drain(other.sealer.step), "a prefix of its own")

		forked := tell(2, 6).open(t, in, "a")
		require.Error(t, forked.drain(forked.sealer.step))
		require.Zero(t, forked.Through())
		next, _ := forked.Next()
		require.Zero(t, next, "it must not count on them")

		forked = forked.emptied() // with no heads, it has only the history root to go by
		require.ErrorIs(t, forked.drain(forked.sealer.step), errOtherHistory)
		require.Zero(t, forked.Through())
		next, _ = forked.Next()
		require.Zero(t, next)
	})
}

func TestDamageCostsOneSegmentUntilAnotherArchiveReplacesIt(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(storySegments, 7)
		for _, object := range []string{"blocks", "manifest"} {
			in := newBucket()
			written := s.open(t, in, "a").settle()
			in.spoil(t, in.named(span{3, 1}.folder() + "/" + object)[0])
			x := written.emptied().settle()
			require.Equal(t, []uint64{3}, x.lost(), object)
			x.repair(noPeers{})
			require.True(t, x.config.Alarms.Raised(alarm.ArchiveDamaged))
			x.repair(s)
			require.Empty(t, x.config.Alarms.List())
			require.Empty(t, x.lost())
		}
	})
}

func TestDamagedIndexesAreMadeAgainFromTheBucketItself(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(storySegments, 8), newBucket()
		written := s.open(t, in, "a").settle()
		top := written.catalog.Load().runs[0]
		in.spoil(t, top.index().Object(top.parts[1]))
		in.spoil(t, in.named(span{2, 1}.folder() + "/index")[0])
		in.spoil(t, in.named(span{21, 1}.folder() + "/index")[0])
		x := written.emptied().settle()
		require.NotEmpty(t, x.lost())
		x.repair(noPeers{})
		require.Empty(t, x.lost())

		require.NoError(t, in.DeleteAll(t.Context(), indexesFolder))
		x = written.emptied().settle()
		require.Len(t, x.catalog.Load().runs, 4)
		require.Empty(t, x.lost())
	})
}

func TestTheScrubFindsDamageThatNobodyAskedFor(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 9), newBucket()
		x := s.open(t, in, "a").settle().emptied().settle()
		in.spoil(t, in.named(span{1, 1}.folder() + "/blocks")[0])
		for range 8 {
			_ = x.scrubber.scrub(t.Context(), x.catalog.Load()) // it notes what it finds
		}
		x.repair(s)
		require.Empty(t, x.lost())
	})
}

func TestNothingLeavesTheDiskUntilTheBucketHasGivenItBack(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 10), newBucket()
		x := s.open(t, in, "a")
		in.onPut = func(name string) (bool, error) { return strings.HasPrefix(name, span{3, 1}.folder()+"/blocks"), nil }
		require.ErrorIs(t, x.drain(x.sealer.step), errNotKept)
		require.NoError(t, x.check())
		in.spoil(t, in.named(span{1, 1}.folder() + "/blocks")[0])
		require.ErrorIs(t, x.drain(x.scrubber.step), ErrDamaged)
		require.EqualValues(t, SegmentBlocks, x.disk.released.Load())

		x.repair(noPeers{})
		require.NoError(t, x.drain(x.scrubber.step))
		require.EqualValues(t, 3*SegmentBlocks, x.disk.released.Load())
	})
}

func TestACrashAtAnyWriteCostsOnlyTime(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(5, 11), newBucket()
		for puts, done := 1, false; !done; puts++ {
			left := puts
			in.onPut = func(string) (bool, error) {
				left--
				if left < 0 {
					return false, errors.New("the power is off")
				}
				return false, nil
			}
			x := s.open(t, in, "a")
			done = x.drain(x.sealer.step) == nil && x.drain(x.merger.step) == nil
		}
		require.Empty(t, s.open(t, in, "a").emptied().settle().lost())
	})
}

func TestGatewaysThatShareABucketSurviveEachOthersMerging(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(16, 12), newBucket()
		short := &story{s.genesis, s.blocks[:12*SegmentBlocks+1]}
		slow := short.open(t, in, "a").settle()
		quick := s.open(t, in, "a").settle()
		for range 2 {
			quick.merger.swept = time.Time{}
			quick.settle()
		}
		names, err := in.List(t.Context(), indexesFolder)
		require.NoError(t, err)
		require.Equal(t, []string{"000000000000-000000001023"}, names)

		slow.disk.story = s
		require.NotEmpty(t, slow.lost())
		slow.repair(noPeers{})
		require.Empty(t, slow.settle().lost())
		require.Empty(t, slow.config.Alarms.List())
	})
}

func TestAScrubWithNoTimeToUnpackStillFindsDamagedPages(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 9), newBucket()
		x := s.open(t, in, "a").settle().emptied().settle()
		x.scrubber.unpackAt = time.Now().Add(time.Hour)
		require.NoError(t, x.scrubber.scrubSegment(t.Context(), segmentItem(1)))
		in.spoil(t, in.named(span{1, 1}.folder() + "/blocks")[0])
		require.ErrorIs(t, x.scrubber.scrubSegment(t.Context(), segmentItem(1)), ErrDamaged)
	})
}

func TestPagesThatWereKeptAreThoseThatWouldBeMadeAndGoOnceSealed(t *testing.T) {
	var packed packedBlocks
	block := tellWith(1, 9, 2*PageTransfers).blocks[1]
	want, sizes := appendPages(nil, block.Transfers)
	require.NotEmpty(t, want)
	packed.keep(&block.Header, want, sizes)
	got, gotSizes := packed.appendPages([]byte{7}, block)
	require.Equal(t, append([]byte{7}, want...), got)
	require.Equal(t, sizes, gotSizes)

	got, _ = packed.appendPages(nil, &ledger.Block{Head: block.Head})
	require.Empty(t, got, "a block that the disk lacks has no pages")
	packed.forgetUpTo(block.Height)
	require.Zero(t, packed.bytes)
}
