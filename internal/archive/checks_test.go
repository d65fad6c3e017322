package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// sign returns a manifest's object, with a preface that may be changed before it is signed.
func (x *site) sign(m *manifest, edit func(*preface)) []byte {
	body := codec.Encode(m)
	p := preface{chainID: x.chainID, bodyBytes: uint64(len(body)), body: sha256.Sum256(body), key: ledger.KeyOf(x.config.Key)}
	if edit != nil {
		edit(&p)
	}
	p.signature = ledger.Sign(x.config.Key, p.statement())
	return append(codec.Encode(&p), body...)
}

func TestAManifestThatDisagreesWithItselfIsRefusedThoughItIsSigned(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle()
		segment, merged := span{0, 1}, span{0, 4}
		for name, c := range map[string]struct {
			span
			edit func(*manifest)
		}{
			"nothing":               {segment, func(*manifest) {}},
			"another span":          {merged, func(m *manifest) { m.first = 4 }},
			"a hole it should lack": {merged, func(m *manifest) { m.missing = 1 }},
			"too few marks":         {merged, func(m *manifest) { m.marks = m.marks[1:] }},
			"blocks in an index":    {merged, func(m *manifest) { m.blocks = []blockRecord{{}} }},
			"too few pages":         {segment, func(m *manifest) { m.blocks[7].pageBytes = m.blocks[7].pageBytes[1:] }},
			"a huge page":           {segment, func(m *manifest) { m.blocks[7].pageBytes[0] = 1 << 31 }},
			"a mandate left out":    {segment, func(m *manifest) { m.blocks[11].Mandate = nil }},
			"another head":          {segment, func(m *manifest) { m.blocks[7].TimeMillis++ }},
			"too few blocks":        {segment, func(m *manifest) { m.blocks = m.blocks[:63]; m.marks[0] = markOf(m.heads()) }},
		} {
			m, err := x.readManifest(t.Context(), c.span, 0)
			require.NoError(t, err)
			honest := x.sign(m, nil)
			c.edit(m)
			require.NoError(t, in.Put(t.Context(), c.manifestName(0), x.sign(m, nil)))
			_, err = x.readManifest(t.Context(), c.span, 0)
			require.Equal(t, name != "nothing", errors.Is(err, ErrDamaged), name)
			require.NoError(t, in.Put(t.Context(), c.manifestName(0), honest))
		}
	})
}

func TestOnlyATrustedSignatureCanMakeAGatewayReadALargeManifest(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		x, stranger, whole := s.open(t, in, "a"), s.open(t, in, "b"), span{0, maxSpan}
		junk := make([]byte, 4*firstReadBytes)
		long := func(p *preface) { p.bodyBytes = 2 * firstReadBytes }
		forged := x.sign(new(manifest), long)
		forged[prefaceBytes-1] ^= 1
		for name, object := range map[string][]byte{
			"junk": nil, "a forged signature": forged, "a stranger's": stranger.sign(new(manifest), long),
			"longer than the chain needs": x.sign(new(manifest), func(p *preface) { p.bodyBytes = 2 * maxManifestBytes }),
		} {
			require.NoError(t, in.Put(t.Context(), whole.manifestName(0), slices.Concat(object, junk)))
			in.reads.Store(0)
			_, err := x.readManifest(t.Context(), whole, 0)
			require.Error(t, err, name)
			require.Equal(t, []int64{1, firstReadBytes}, []int64{in.reads.Load(), in.largest.Load()}, name)
		}

		large := &manifest{span: span{0, 1 << 14}, marks: make([]mark, 1<<14)}
		require.NoError(t, x.writeManifest(t.Context(), large))
		read, err := x.readManifest(t.Context(), large.span, 0)
		require.NoError(t, err)
		require.Equal(t, large.marks, read.marks)

		object := x.sign(large, nil)
		object[len(object)/2] ^= 1
		require.NoError(t, in.Put(t.Context(), large.name(), object))
		_, err = x.readManifest(t.Context(), large.span, 0)
		require.ErrorIs(t, err, ErrDamaged, "a body that its preface does not name")
	})
}

func TestASegmentIsServedOnlyIfItIsTheOneThatWasChecked(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		x := s.open(t, in, "a").settle().emptied().settle()
		other, err := tell(4, 2).open(t, in, "a").sealFromDisk(t.Context(), 1)
		require.NoError(t, err)
		_, err = x.Signed(t.Context(), 70)
		require.ErrorIs(t, err, ErrDamaged)

		unmerged := s.open(t, newBucket(), "a")
		require.NoError(t, unmerged.drain(unmerged.sealer.step))
		require.ErrorIs(t, unmerged.add(other), errOtherHistory)
		require.NoError(t, unmerged.add(&manifest{span: span{5, 1}, marks: make([]mark, 1)}))
		require.EqualValues(t, 4, unmerged.catalog.Load().segments(), "a run that leaves a gap is not taken")
		require.NoError(t, x.add(unmerged.catalog.Load().runs[1]))
		require.Equal(t, 1, x.Indexes(), "nor one within a larger one")
	})
}

func TestNothingIsServedOrMergedUntilTheChainHasVouchedForIt(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		written := s.open(t, in, "a")
		require.NoError(t, written.drain(written.sealer.step))
		behind := (&story{s.genesis, s.blocks[:10]}).open(t, in, "a").settle()
		require.Equal(t, 4, behind.Indexes())
		_, err := behind.Signed(t.Context(), 5)
		require.ErrorIs(t, err, chain.NotRead)
		_, err = behind.Find(t.Context(), ledger.Hash{1}, 0, 5)
		require.ErrorIs(t, err, chain.NotRead)
	})
}

func TestASegmentIsSealedOnceTheBlockAfterItIsConfirmed(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(2, 1).open(t, newBucket(), "a")
		x.disk.unsigned.Store(1)
		require.EqualValues(t, SegmentBlocks-1, x.settle().Through())
		x.disk.unsigned.Store(0)
		require.EqualValues(t, 2*SegmentBlocks-1, x.settle().Through())
	})
}

func TestAWriteCountsOnlyIfTheSameBytesComeBack(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(1, 1).open(t, in, "a")
		in.onRead = func(_ string, data []byte) ([]byte, error) { return append(data[1:], 0), nil }
		require.ErrorIs(t, x.put(t.Context(), "object", []byte("bytes")), errNotKept)
		require.ErrorIs(t, x.writeManifest(t.Context(), &manifest{span: span{0, 4}, marks: make([]mark, 4)}), errNotKept)
	})
}

func TestAnObjectThatEndsEarlyIsDamaged(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(1, 1).open(t, newBucket(), "a")
		require.NoError(t, x.put(t.Context(), "object", []byte("bytes")))
		_, err := x.getExactly(t.Context(), "object", 0, 6)
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestAnIndexCanOnlySuggestWhereATransferIs(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(1, 1)
		x, id := s.open(t, newBucket(), "a").settle(), ledger.Hash{1}
		suggest := func(count int, first chain.Place) (*Found, error) {
			var entries []runs.Entry
			for i := range count {
				entries = append(entries, runs.Entry{Key: runs.IDKey(id), Place: first + chain.Place(i)})
			}
			p, err := x.indexes.WritePart(t.Context(), x.catalog.Load().runs[0].index(), entries)
			require.NoError(t, err)
			return x.findIn(t.Context(), &manifest{span: span{0, 1}, parts: []runs.Part{p}, sound: true}, id, 0, chain.At(SegmentBlocks, 0))
		}
		found, err := suggest(3, chain.At(7, 0))
		require.NoError(t, err)
		require.Nil(t, found)
		_, err = suggest(maxCandidates+1, chain.At(7, 0))
		require.ErrorContains(t, err, "too many")
		_, err = suggest(1, chain.At(7, int(s.blocks[7].Count)))
		require.ErrorContains(t, err, "has no transfer")
	})
}

func TestALookUpRefusesToReadTooManyIndexes(t *testing.T) {
	c := &catalog{checked: maxRuns + 1}
	for segment := range c.checked {
		c.runs = append(c.runs, &manifest{span: span{segment, 1}, parts: make([]runs.Part, 1)})
	}
	_, err := c.runsOver(0, chain.At(c.checked*SegmentBlocks, 0))
	require.ErrorIs(t, err, errUnmerged)
}

func TestAMergedPartIsNotTakenForRepairedUnlessTheSameBytesCameOut(t *testing.T) {
	far(t, func(t *testing.T) {
		x := tell(4, 1).open(t, newBucket(), "a").settle()
		run := *x.catalog.Load().runs[0]
		require.NoError(t, x.remakePart(t.Context(), &run, 0))
		run.parts = slices.Delete(slices.Clone(run.parts), 1, 2)
		require.ErrorIs(t, x.remakePart(t.Context(), &run, 0), errOtherIndex)
	})
}

func TestAReplacedIndexOutlivesOneSweepAndOneInUseIsNeverSwept(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(20, 1).open(t, in, "a").settle()
		for _, left := range []int{6, 2} {
			require.NoError(t, x.merger.sweep(t.Context(), x.catalog.Load()))
			names, err := in.List(t.Context(), indexesFolder)
			require.NoError(t, err)
			require.Len(t, names, left)
		}
	})
}

// A hungBucket never returns from a read, whatever its context says, as a hung mount does.
type hungBucket struct {
	bucket.Bucket
	mended chan struct{}
}

func (b hungBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	<-b.mended
	return b.Bucket.Get(ctx, name, offset, length)
}

func TestAHungBucketHoldsNoReaderAndRaisesAnAlarm(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(4, 1), newBucket()
		x, hung := s.open(t, in, "a").settle().emptied().settle(), hungBucket{in, make(chan struct{})}
		mend := sync.OnceFunc(func() { close(hung.mended) })
		defer mend()
		x.bucket.Bucket = hung
		x.run(noPeers{})
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		began := time.Now()
		_, err := x.Find(ctx, ledger.Hash{1}, 0, s.last())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 4*time.Second, time.Since(began), "how long the reader was held")
		time.Sleep(7 * time.Second)
		require.True(t, x.config.Alarms.Raised(alarm.ArchiveFailing))

		time.Sleep(6 * time.Hour)
		_, err = x.find(ledger.Hash{1})
		require.ErrorIs(t, err, bucket.ErrHung, "it does not spend a thread on every try")
		mend()
		time.Sleep(time.Minute)
		require.Empty(t, x.config.Alarms.List())
		require.Empty(t, x.lost())
	})
}

func TestWhileABucketIsDownTheBlocksThatOnlyItHasAreMissing(t *testing.T) {
	far(t, func(t *testing.T) {
		in, began := newBucket(), time.Now()
		in.onRead = func(_ string, data []byte) ([]byte, error) {
			if time.Since(began)/time.Minute == 1 {
				return nil, errors.New("it is down")
			}
			return data, nil
		}
		x := tell(2, 1).open(t, in, "a").run(noPeers{})
		time.Sleep(time.Minute + failureGrace/2)
		require.Nil(t, x.MissingBelow(SegmentBlocks), "after a moment's failure")
		time.Sleep(failureGrace)
		require.NotNil(t, x.MissingBelow(SegmentBlocks))
		require.Nil(t, x.MissingBelow(1), "the disk has every block")
		time.Sleep(time.Minute)
		require.Nil(t, x.MissingBelow(SegmentBlocks))
	})
}

func TestAHistoryTakesFourRoundTripsHoweverManyIndexesThereAre(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(16+12+3, 1)
		x := s.open(t, newBucket(), "a")
		x.indexes.PartPages = indexSizes.PartPages // or by chance one account's entries lie in two of the tests' tiny parts
		x = x.settle().emptied().settle()
		require.Equal(t, 7, x.Indexes())
		q := chain.Query{Account: account(7), Memo: []byte("a"), High: chain.At(s.last()+1, 0), Limit: readsAtOnce, Backward: true}
		began := time.Now()
		found, _, err := x.History(t.Context(), q)
		require.NoError(t, err)
		require.NotEmpty(t, found)
		require.LessOrEqual(t, time.Since(began), 4*bucketDelay, "directories, pages of the index, manifests and pages of transfers")
	})
}

func TestTheSubtreesOfABundleComeFromItsOwnPages(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(1, 1), newBucket()
		x, b := s.open(t, in, "a").settle(), s.blocks[7]
		for _, positions := range [][]uint32{{0}, {300}, {520}, {3, 4, 255}, {255, 256}, {1, 515}} {
			var placed []ledger.Placed
			pages := map[uint32]bool{}
			for _, position := range positions {
				placed, pages[position/PageTransfers] = append(placed, ledger.Placed{Position: position}), true
			}
			subtrees := ledger.OtherSubtrees(int(b.Count), placed)
			x.Forget()
			in.reads.Store(0)
			roots, err := Subtrees(t.Context(), x.Page, &b.Header, subtrees)
			require.NoError(t, err)
			require.EqualValues(t, len(pages), in.reads.Load())
			for i, subtree := range subtrees {
				require.Equal(t, ledger.TransferRoot(b.Transfers[subtree[0]:subtree[1]]), roots[i])
			}
		}
	})
}

func TestAHistoryFailsWithAnIndexThatItNeeds(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(3, 1), newBucket()
		x := s.open(t, in, "a").settle()
		for _, name := range in.named(span{1, 1}.folder() + "/index") {
			in.spoil(t, name)
		}
		_, err := x.pageThrough(chain.Query{Account: account(0), High: chain.At(s.last()+1, 0), Limit: 1000})
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestASegmentIsReadBackWithItsIndex(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(1, 1).open(t, in, "a").settle()
		in.spoil(t, in.named(span{0, 1}.folder() + "/index")[0])
		require.ErrorIs(t, x.verify(t.Context(), segmentItem(0)), ErrDamaged)
	})
}

func TestADamagedIndexHoldsUpNoOtherMerge(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(8, 1).open(t, in, "a")
		require.NoError(t, x.drain(x.sealer.step))
		in.spoil(t, in.named(span{1, 1}.folder() + "/index")[0])
		require.ErrorIs(t, x.drain(x.merger.step), ErrDamaged)
		require.Equal(t, 4+1, x.settle().Indexes())
	})
}

func TestAPeerCannotMendASegmentWithAnotherChainsBlocks(t *testing.T) {
	far(t, func(t *testing.T) {
		in := newBucket()
		x := tell(4, 1).open(t, in, "a").settle().emptied().settle()
		require.NoError(t, in.DeleteAll(t.Context(), span{2, 1}.folder()))
		require.Equal(t, []uint64{2}, x.lost())
		x.repair(tell(4, 2))
		names, err := in.List(t.Context(), span{2, 1}.folder())
		require.NoError(t, err)
		require.Empty(t, names)
	})
}
