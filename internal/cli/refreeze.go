package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A repeated freeze is sent anew, since only a transfer can end an unfreeze that is pending somewhere. But it need not wait anew. If the
// freezer is proven to have sent nothing but freezes since an earlier run's, the account has been frozen ever since that one.

const (
	// mostLookedBack bounds the receipts that a run fetches for its earlier runs.
	mostLookedBack = 5000
	// lookBackFor leaves a short --timeout time for the run's own transfers.
	lookBackFor = 10 * time.Second
)

// followEarlierRuns puts in the place of each paid outcome the oldest transfer that did the same, and that nothing has undone since.
// It returns how many it has replaced. Whatever cannot be proven leaves them as they are.
func followEarlierRuns(ctx context.Context, c *client.Client, outcomes []client.Outcome) (replaced int) {
	type terms struct {
		to   ledger.Key
		memo string
	}
	i := slices.IndexFunc(outcomes, client.Outcome.Paid)
	if i < 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, lookBackFor)
	defer cancel()
	oldest, inRun := map[terms]*client.Receipt{}, map[ledger.Hash]bool{}
	for _, r := range unbrokenRun(ctx, c, outcomes[i].Transfer) {
		oldest[terms{r.Transfer.To(), string(r.Transfer.Memo())}], inRun[r.ID] = r, true
	}
	for i, o := range outcomes {
		if !o.Paid() || !inRun[o.ID] {
			continue
		}
		if r := oldest[terms{o.Transfer.To(), string(o.Transfer.Memo())}]; r != nil && r.Height < o.Height {
			outcomes[i] = client.Outcome{Transfer: r.Transfer, ID: r.ID, Status: client.Status(r.Status()), Height: r.Height, BlockHash: r.BlockHash, Time: r.Time, Receipt: r}
			replaced++
		}
	}
	return replaced
}

// unbrokenRun returns a sender's last transfers, newest first, as far back as they are proven to be all of one kind.
//
// Each transfer raises the nonce by 1, and none is confirmed before the account has reached the nonce that it names. So the account's
// nonce bounds how many have come since, and a gateway that hides one shows too few.
func unbrokenRun(ctx context.Context, c *client.Client, like ledger.Transfer) (run []*client.Receipt) {
	receipts, err := repeatsInHistory(ctx, c, like)
	if err != nil || len(receipts) == 0 {
		return nil
	}
	account, err := c.Account(ctx, like.From())
	if err != nil {
		return nil
	}
	slices.SortFunc(receipts, func(a, b *client.Receipt) int { return cmp.Compare(b.Height, a.Height) })
	lowest := uint64(math.MaxUint64)
	for i, r := range receipts {
		// Under other settings, another freezer may have acted.
		if r.Transfer.From() != like.From() || r.Transfer.Kind() != like.Kind() || r.Height > account.Height || r.Epoch.Number != account.Proof.Header.Epoch.Number {
			break
		}
		lowest = min(lowest, r.Transfer.SignedNonce())
		if endsBlock := i+1 == len(receipts) || receipts[i+1].Height < r.Height; endsBlock && account.Nonce-lowest == uint64(i+1) {
			run = receipts[:i+1]
		}
	}
	return run
}

// repeatsInHistory proves what a gateway lists as a sender's last transfers of one kind. It returns none if no receiver has two.
func repeatsInHistory(ctx context.Context, c *client.Client, like ledger.Transfer) ([]*client.Receipt, error) {
	var ids []ledger.Hash
	listed, receivers := map[ledger.Hash]bool{}, map[string]bool{}
	query := client.HistoryQuery{Limit: 1000}
	for isLast := false; !isLast; {
		page, err := c.History(ctx, like.From(), query)
		if err != nil {
			return nil, err
		}
		query.Cursor, isLast = page.Next, page.Next == ""
		for _, entry := range page.Transfers {
			var id ledger.Hash
			if entry.From != like.From().String() {
				continue
			} else if entry.Kind != like.Kind().String() || len(ids) == mostLookedBack {
				isLast = true
				break
			} else if id.UnmarshalText([]byte(entry.ID)) != nil || listed[id] {
				return nil, errors.New("the history is malformed")
			}
			ids, listed[id], receivers[entry.To] = append(ids, id), true, true
		}
	}
	if len(receivers) == len(ids) {
		return nil, nil
	}
	receipts := make([]*client.Receipt, len(ids))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i, id := range ids {
		reads.Go(func() (err error) {
			receipts[i], err = c.Receipt(ctx, id, "")
			return err
		})
	}
	return receipts, reads.Wait()
}
