package index

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

const testPartTransfers = 1_000_000

func open(t testing.TB, disk vfs.FS, dir string) *Index {
	x, err := Open(disk, dir, testPartTransfers, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

// block makes unsigned transfers between so many accounts, with ids that differ at every place.
func block(height uint64, transfers int, accounts uint64) (*ledger.Block, []ledger.Hash) {
	b, ids := &ledger.Block{}, make([]ledger.Hash, transfers)
	b.Height, b.Count = height, uint32(transfers)
	for i := range ids {
		t := make(ledger.Transfer, ledger.MinTransferBytes)
		binary.BigEndian.PutUint64(t[1:], rand.Uint64N(accounts))
		binary.BigEndian.PutUint64(t[33:], rand.Uint64N(accounts))
		b.Transfers, ids[i] = append(b.Transfers, t), sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(chain.At(height, i))))
	}
	return b, ids
}

func TestIDsThatShareAFingerprintAreAllFound(t *testing.T) {
	x := open(t, vfs.NewMem(), "index")
	b, _ := block(1, 3, 1)
	require.NoError(t, x.Add(b, []ledger.Hash{{31: 1}, {0: 1}, {31: 2}}))
	places, err := x.Candidates(ledger.Hash{31: 2}, 0, 1)
	require.NoError(t, err)
	require.Equal(t, []chain.Place{chain.At(1, 0), chain.At(1, 2)}, places)
	_, err = x.Candidates(ledger.Hash{}, 0, 2)
	require.ErrorIs(t, err, ErrNotReached)
}

func TestAfterAPowerLossTheIndexHoldsAllThatItClaims(t *testing.T) {
	disk := vfs.NewCrashableMem()
	x := open(t, disk, "index")
	var last []ledger.Hash
	for height := uint64(1); height <= 20; height++ {
		b, ids := block(height, 100, 10)
		require.NoError(t, x.Add(b, ids))
		last = append(last, ids[99])
		if height == 5 || height%3 == 0 {
			require.NoError(t, x.Flush())
		}
		after := open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(height, 0))}), "index")
		for i, id := range last[:after.Height()] {
			places, err := after.Candidates(id, 0, after.Height())
			require.NoError(t, err)
			require.Equal(t, []chain.Place{chain.At(uint64(i+1), 99)}, places)
		}
	}
	require.GreaterOrEqual(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "index").Height(), uint64(5))
}

func TestAFilterThatMatchesNothingReadsNoOtherEntries(t *testing.T) {
	x := open(t, vfs.NewMem(), "index")
	require.NoError(t, x.Add(block(1, 1000, 1)))
	places, rest, err := x.History(chain.Query{Memo: []byte("rent"), High: chain.At(2, 0), Limit: 10})
	require.NoError(t, err)
	require.Empty(t, places)
	require.Nil(t, rest)
}

func TestAnswersStayTheSameWhileRunsAreSavedMergedAndLoaded(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	x, blocks := open(t, disk, "index"), []*ledger.Block{nil}
	x.partTransfers = 8000
	for height := uint64(1); height <= 300; height++ {
		b, ids := block(height, random.IntN(3)*random.IntN(150), 5)
		require.NoError(t, x.Add(b, ids))
		blocks = append(blocks, b)
		if random.IntN(3) == 0 || height%50 == 0 {
			require.NoError(t, x.Flush())
		}
		if height%50 == 0 {
			x.Close() // perhaps in the middle of a merge
			x = open(t, disk, "index")
			x.partTransfers = 8000
		}
		q := chain.Query{Low: chain.At(1+random.Uint64N(height), random.IntN(9)), High: chain.At(height+1, 0), Limit: 1 + random.IntN(900), Backward: height%2 == 0}
		var want []chain.Place
		for _, b := range blocks[1:] {
			for i, transfer := range b.Transfers {
				if place := chain.At(b.Height, i); place >= q.Low && q.Matches(transfer) {
					want = append(want, place)
				}
			}
		}
		if q.Backward {
			slices.Reverse(want)
		}
		places, rest, err := x.History(q)
		require.NoError(t, err)
		require.Equal(t, want[:min(len(want), q.Limit)], places)
		require.Equal(t, len(want) > q.Limit, rest != nil)

		for _, place := range places[:min(len(places), 3)] {
			page, err := x.Page(place)
			require.NoError(t, err)
			data := slices.Concat(blocks[place.Height()].Transfers...)
			require.True(t, page.Matches(data[len(data)-int(page.FromEnd):][:page.Bytes]))
		}
	}
	require.NoError(t, x.Flush())
	require.Greater(t, len(x.list()), 1)
	for _, p := range x.list() {
		p.merger.Wait()
		require.Less(t, len(p.saved), 12)
		names, err := disk.List(p.path(""))
		require.NoError(t, err)
		require.Len(t, names, 2*len(p.saved)-len(slices.DeleteFunc(slices.Clone(p.saved), func(r *savedRun) bool { return r.entries > 0 })))
	}
	require.NoError(t, x.Mend())
}

func TestADamagedListCostsOnlyTheBlocksFromThereOn(t *testing.T) {
	disk := vfs.NewMem()
	x := open(t, disk, "index")
	for height := uint64(1); height <= 3; height++ {
		require.NoError(t, errors.Join(x.Add(block(height, 3, 1)), x.Flush()))
	}
	x.Close()
	p := x.list()[0]
	file, err := disk.OpenReadWrite(p.path(p.saved[1].name()+listSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, 100)
	require.NoError(t, errors.Join(err, file.Close()))
	require.Equal(t, []uint64{2}, open(t, disk, "index").Wanted())
}

// inParts has three parts of two blocks each, and returns an id from each block.
func inParts(t *testing.T) (x *Index, ids map[uint64]ledger.Hash) {
	x, ids = open(t, vfs.NewMem(), "index"), map[uint64]ledger.Hash{}
	x.partTransfers = 6
	for height := uint64(1); height <= 6; height++ {
		b, all := block(height, 3, 1)
		require.NoError(t, x.Add(b, all))
		ids[height] = all[0]
	}
	return x, ids
}

func TestDamageCostsOnePartAndTheOthersGoOnAnswering(t *testing.T) {
	x, ids := inParts(t)
	x.list()[1].damaged.Store(true)
	require.NoError(t, x.Mend())
	require.Equal(t, []uint64{7, 3}, x.Wanted())
	for height, id := range ids {
		places, err := x.Candidates(id, 0, 6)
		require.ErrorIs(t, err, ErrNotReached, "it cannot say that there are no others")
		require.Equal(t, height < 3 || height > 4, len(places) == 1)
	}
	places, rest, err := x.History(chain.Query{High: chain.At(7, 0), Backward: true, Limit: 5})
	require.NoError(t, err)
	require.Equal(t, []chain.Place{chain.At(6, 2), chain.At(6, 1), chain.At(6, 0), chain.At(5, 2), chain.At(5, 1)}, places)
	_, _, err = x.History(*rest)
	require.ErrorIs(t, err, ErrNotReached)

	require.NoError(t, x.Add(block(3, 3, 1)))
	require.NoError(t, x.Add(block(4, 3, 1)))
	require.True(t, x.Covers(6))
	places, _, err = x.History(chain.Query{High: chain.At(7, 0), Limit: 100})
	require.NoError(t, err)
	require.Len(t, places, 18)
}

func TestOnlyWholePartsAreDroppedAndNothingIsSaidOfThem(t *testing.T) {
	x, ids := inParts(t)
	require.NoError(t, x.Drop(3))
	require.EqualValues(t, 2, x.Floor())
	_, err := x.Candidates(ids[1], 0, 6)
	require.ErrorIs(t, err, ErrNotReached)
	places, err := x.Candidates(ids[3], 2, 6)
	require.NoError(t, err)
	require.Equal(t, []chain.Place{chain.At(3, 0)}, places)

	require.NoError(t, x.Drop(100))
	require.Equal(t, []uint64{101}, x.Wanted())
	require.NoError(t, x.Check(10, func(uint64, ledger.Hash) bool { return true }))
	require.Equal(t, []uint64{11}, x.Wanted())
}

func TestAPartWhoseRunCannotBeReadIsRebuilt(t *testing.T) {
	disk := vfs.NewMem()
	x := open(t, disk, "index")
	require.NoError(t, errors.Join(x.Add(block(1, 3, 1)), x.Flush()))
	run := x.list()[0].saved[0]
	require.NoError(t, disk.Remove(disk.PathJoin("index", run.Object(run.Parts[0]))))
	_, err := x.Page(chain.At(1, 0))
	require.ErrorIs(t, err, ErrNotReached)
	require.NoError(t, x.Mend())
	require.Equal(t, []uint64{1}, x.Wanted())
}

// An old copy of a gateway's data is put back with cp or tar, which delete nothing. The index had been rebuilt
// since, with its parts cut at other heights.
func TestAnOldIndexCopiedOverANewOneRepeatsNothing(t *testing.T) {
	disk := vfs.NewMem()
	old, present := open(t, disk, "old"), open(t, disk, "index")
	var want []chain.Place
	for height := uint64(1); height <= 10; height++ {
		if height == 6 {
			require.NoError(t, present.Begin(height)) // as after a snapshot
		}
		b, ids := block(height, 1, 1)
		require.NoError(t, errors.Join(old.Add(b, ids), present.Add(b, ids)))
		want = append(want, chain.At(height, 0))
	}
	require.NoError(t, errors.Join(old.Flush(), present.Flush()))
	old.Close()
	present.Close()
	names, err := disk.List("old/" + partName(1))
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, vfs.Copy(disk, "old/"+partName(1)+"/"+name, "index/"+partName(1)+"/"+name))
	}

	x := open(t, disk, "index")
	for len(x.Wanted()) > 1 {
		require.NoError(t, x.Add(block(x.Wanted()[1], 1, 1)))
	}
	places, _, err := x.History(chain.Query{Low: chain.At(1, 0), High: chain.At(11, 0), Limit: 100})
	require.NoError(t, err)
	require.Equal(t, want, places)
}

func TestARunThatCannotBeReadIsRebuiltAndStopsNoGateway(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EACCES} {
		x := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "000000000001-000000000001.index-") {
				return cause
			}
			return nil
		})), "index")
		for height := uint64(1); height <= fanOut; height++ {
			require.NoError(t, errors.Join(x.Add(block(height, 3, 1)), x.Flush()))
		}
		x.list()[0].merger.Wait()
		require.NoError(t, x.Mend())
		require.Equal(t, []uint64{1}, x.Wanted(), "the part is made again after %v", cause)
	}
}
