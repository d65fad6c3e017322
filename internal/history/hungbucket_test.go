package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A slowArchive gives a whole chain's paths, after a delay.
type slowArchive struct {
	olderBlocks
	whole *chain.Chain
	delay time.Duration
}

func (a slowArchive) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	if !wait.For(ctx, a.delay) {
		return nil, ctx.Err()
	}
	return a.whole.ProveHistory(height, inHeaderAt)
}

// A timedCaller ends a read at its time limit, as a gateway does.
type timedCaller struct{ borrower }

func (c timedCaller) AskBucket(longest time.Duration, read func(context.Context) error) error {
	if longest <= 0 {
		return context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(c, longest)
	defer cancel()
	return read(ctx)
}

func TestAKeeperBorrowsAPathWhileItsBucketHangs(t *testing.T) {
	const height = 5
	honest := func(l *library) lender { return lending(l.keeper) }
	lying := func(l *library) lender {
		return lending(l.keeper, eachProof(func(p *proof) { p.historyPath[0][0]++ }))
	}
	for name, c := range map[string]struct {
		delay  time.Duration
		other  func(*library) lender
		proves bool
	}{
		"another keeper has it":                   {time.Hour, honest, true},
		"the other keeper lies":                   {time.Hour, lying, false},
		"a slow bucket keeps all of its time":     {BucketPatience * 9 / 10, func(*library) lender { return silent }, true},
		"a liar does not cut a slow bucket short": {BucketPatience * 9 / 10, lying, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrary(t)
				l.lenders = []lender{c.other(l)}
				s := l.store(l.skipped, archive.New(archive.Config{Genesis: l.Genesis, Chain: l.skipped, Key: ledgertest.Key("new disk")}))
				s.older = slowArchive{s.older, l.Chain(), c.delay}
				r := s.Reader(timedCaller{borrower{t.Context()}})
				path, err := r.HistoryPathFromAnyone(height, snapshotAt)
				if !c.proves {
					require.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				require.NoError(t, err)
				require.NoError(t, checkHistoryPath(l.Signed[height], l.Signed[snapshotAt], path))
			})
		})
	}
}
