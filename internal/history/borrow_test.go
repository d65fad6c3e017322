package history

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const skippedTo, snapshotAt = 40, 64

type lender func(ctx context.Context, call []byte) ([]byte, error)

// A library is a chain, an honest keeper of it, and the chain of a gateway that skipped its first heads and blocks.
type library struct {
	*chaintest.Story
	t       testing.TB
	keeper  *Store
	skipped *chain.Chain
	lenders []lender
	signer  *chain.Chain // nil unless one has the old heads
}

func newLibrary(t testing.TB) *library {
	l := &library{Story: chaintest.New(t, simchain.NewGenesis(time.Hour), 2), t: t}
	l.Add(archive.PageTransfers+70, func(*ledger.Block) {}).Grow(skippedTo + 1).Switch().Grow(snapshotAt)
	l.keeper, l.skipped = l.keeperOf(l.Story), l.Open(vfs.NewMem())
	chaintest.Jump(t, l.skipped, l.Chain(), skippedTo, snapshotAt)
	return l
}

func (l *library) store(c *chain.Chain, own *archive.Archive) *Store {
	gap := func() chain.Span { return chain.Span{First: c.FirstBody(), Last: c.FirstBody() - 1} }
	s, err := Open(Config{Chain: c, Archive: own, Keepers: l, Gap: gap, FS: vfs.NewMem(), Dir: "index", Log: slog.New(slog.DiscardHandler)})
	require.NoError(l.t, err)
	l.t.Cleanup(s.Close)
	require.NoError(l.t, s.fitIndex(0))
	for block, ids := s.nextToIndex(s.memory.Load()); block != nil; block, ids = s.nextToIndex(s.memory.Load()) {
		require.NoError(l.t, s.index.Add(block, ids))
	}
	return s
}

func (l *library) keeperOf(story *chaintest.Story) *Store {
	return l.store(story.Chain(), archive.New(archive.Config{Genesis: l.Genesis, Chain: story.Chain(), Key: ledgertest.Key("keeper")}))
}

func (l *library) Keepers() (keys []ledger.Key) {
	for i := range l.lenders {
		keys = append(keys, ledger.Key{byte(i)})
	}
	return keys
}

func (l *library) AskKeeper(ctx context.Context, keeper ledger.Key, call []byte) ([]byte, error) {
	return l.lenders[keeper[0]](ctx, call)
}

func (l *library) FetchBody(_ context.Context, head *ledger.Head) (*ledger.Block, error) {
	return l.Blocks[head.Height], nil
}

func (l *library) FetchAncestor(_ context.Context, height uint64, of *ledger.Head) (*ledger.Signed, []ledger.Hash, error) {
	if l.signer == nil {
		return nil, nil, chain.ErrPruned
	}
	path, err := l.signer.ProveHistory(height, of.Height)
	return l.Signed[height], path, err
}

// readerWith returns a Reader of a new gateway that borrows from these.
func (l *library) readerWith(lenders ...lender) *Reader {
	other := *l
	other.lenders = lenders
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	l.t.Cleanup(cancel)
	return new(other.store(l.skipped, nil).Reader(borrower{ctx}))
}

func lending(s *Store, edits ...func(*loan)) lender {
	return func(ctx context.Context, call []byte) ([]byte, error) {
		var l loan
		reply, err := s.Lend(ctx, ledger.Key{}, call)
		if err = errors.Join(err, codec.Decode(reply, &l)); err != nil {
			return nil, err
		}
		for _, edit := range edits {
			edit(&l)
		}
		return codec.Encode(&l), nil
	}
}

func eachProof(edit func(*proof)) func(*loan) {
	return func(l *loan) {
		for i := range l.proofs {
			edit(&l.proofs[i])
		}
	}
}

// late lets every other keeper answer first.
func late(far lender) lender {
	return func(ctx context.Context, call []byte) ([]byte, error) {
		select {
		case <-time.After(3 * nextKeeperAfter):
			return far(ctx, call)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func silent(ctx context.Context, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func wholeHistory(r *Reader, backward bool) (transfers []ledger.Transfer, err error) {
	for q := (&chain.Query{Account: ledger.Key{1}, High: chain.At(snapshotAt+1, 0), Backward: backward, Limit: 100}); q != nil && err == nil; {
		var entries []*Entry
		entries, q, err = r.Page(*q)
		for _, e := range entries {
			transfers = append(transfers, e.Transfer)
		}
	}
	if backward {
		slices.Reverse(transfers)
	}
	return transfers, err
}

func (l *library) liars() map[string]lender {
	return map[string]lender{
		"says nothing":           silent,
		"keeps no history":       lending(l.store(l.skipped, nil)),
		"has retired keys' past": lending(l.keeperOf(l.Branch(0).Grow(snapshotAt))),
		"denies everything":      lending(l.keeper, func(l *loan) { l.places, l.proofs = nil, nil }),
		"names another place":    lending(l.keeper, func(l *loan) { l.places = []chain.Place{chain.At(2, 0)} }),
		"changes a transfer":     lending(l.keeper, eachProof(func(p *proof) { p.transfers = append(p.transfers[:max(len(p.transfers), 2)-2], "no"...) })),
		"changes a certificate":  lending(l.keeper, eachProof(func(p *proof) { p.signed.Certificate = l.Signed[snapshotAt].Certificate })),
		"changes a path":         lending(l.keeper, eachProof(func(p *proof) { slices.Reverse(p.historyPath) })),
	}
}

func TestOneHonestKeeperIsEnoughForATrueProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t)
		const position = archive.PageTransfers + 3
		block := l.Blocks[1]
		wantPath, err := l.Chain().ProveHistory(1, snapshotAt)
		require.NoError(t, err)
		for name, liar := range l.liars() {
			r := l.readerWith(liar, late(lending(l.keeper)))
			signed, err := r.Signed(1)
			require.NoError(t, err, name)
			require.Equal(t, codec.Encode(l.Signed[1]), codec.Encode(signed), name)
			e, err := r.Find(block.Transfers[position].ID(l.Genesis.ChainID()), chain.Span{First: 1, Last: snapshotAt})
			require.NoError(t, err, name)
			require.Equal(t, chain.At(1, position), e.Place, name)
			path, err := r.transferPath(e.Place)
			require.NoError(t, err, name)
			require.Equal(t, ledger.MerklePath(ledger.TransferLeaves(block.Transfers), position), path, name)
			path, err = r.HistoryPath(1, snapshotAt)
			require.NoError(t, err, name)
			require.Equal(t, wantPath, path, name)
		}
	})
}

func TestNoKeeperCanLeaveATransferOutOfAHistoryWhileOneIsHonest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t)
		var want []ledger.Transfer
		for _, b := range l.Blocks[1:] {
			want = append(want, b.Transfers...)
		}
		liars := l.liars()
		liars["claims to have looked at all"] = lending(l.keeper, func(l *loan) { l.low, l.high = 0, 1<<63 })
		liars["looks at nothing"] = lending(l.keeper, func(l *loan) { l.low, l.high = 1<<63, 0 })
		for name, liar := range liars {
			for _, backward := range []bool{false, true} {
				got, err := wholeHistory(l.readerWith(liar, late(lending(l.keeper))), backward)
				if name == "says nothing" || name == "looks at nothing" {
					require.ErrorIs(t, err, chain.NotLent, name)
					continue
				}
				require.NoError(t, err, name)
				require.Equal(t, want, got, name)
				_, err = wholeHistory(l.readerWith(liar, silent), backward)
				require.ErrorIs(t, err, chain.NotLent, "%s, while the honest keeper is away", name)
			}
		}
	})
}

func TestABorrowerNamesAHoleOnlyIfNoKeeperHasTheBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t)
		none := lending(l.store(l.skipped, nil))
		holed := lending(l.keeper, func(l *loan) { l.lacks = &lostBlocks{0, 9} })
		_, err := wholeHistory(l.readerWith(none, holed), false)
		require.Equal(t, &chain.Missing{Span: chain.Span{First: 1, Last: 9}, Cause: chain.GivenUp}, chain.HoleIn(err))
		_, err = wholeHistory(l.readerWith(l.liars()["denies everything"], holed), false)
		require.ErrorIs(t, err, chain.NotLent, "a liar passed a hole off as blocks without the account")
		_, err = l.readerWith(none, silent).Block(5)
		require.ErrorIs(t, err, chain.NotLent)
	})
}

func FuzzLend(f *testing.F) {
	keeper := newLibrary(f).keeper
	edges := []chain.Place{0, chain.At(1, 300), chain.At(1, 1<<20), chain.At(snapshotAt, 0), chain.At(snapshotAt+1, 0), 1<<64 - 1}
	for kind := range uint8(askPages + 2) {
		for i, a := range edges {
			for _, b := range edges {
				f.Add(codec.Encode(&question{kind: kind, Query: chain.Query{Low: a, High: b, Backward: i%2 == 0}, above: b.Height(), places: []chain.Place{a}}))
			}
		}
	}
	f.Fuzz(func(t *testing.T, call []byte) {
		if reply, err := keeper.Lend(t.Context(), ledger.Key{}, call); err == nil {
			require.NoError(t, codec.Decode(reply, new(loan)))
		}
	})
}

func TestWithNoKeeperOldHeadsAreProvenFromTheSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t)
		l.signer = l.Chain()
		for _, r := range []*Reader{l.readerWith(), l.readerWith(l.liars()["keeps no history"])} {
			signed, err := r.Signed(2)
			require.NoError(t, err)
			require.Equal(t, l.Hash(2), signed.Hash())
			path, err := r.HistoryPath(2, snapshotAt)
			require.NoError(t, err)
			require.NoError(t, checkHistoryPath(signed, l.Signed[snapshotAt], path))
		}
	})
}
