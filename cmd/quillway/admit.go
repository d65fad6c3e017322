package main

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// toAdmit leaves out the accounts that can send, which saves their fees, and fails if an admission would leave one
// frozen. Safety does not rest on it: whatever a gateway says, the rules let no admission undo a freeze.
// It also returns the blocks whose proofs it left accounts out for.
func toAdmit(ctx context.Context, c *client.Client, rows []payout.Row) (needed []payout.Row, shownBy []*ledger.Header, err error) {
	canSendAt := make([]*ledger.Header, len(rows))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i, row := range rows {
		reads.Go(func() error {
			account, err := c.Account(ctx, row.To)
			switch {
			case errors.Is(err, client.ErrUnknownAccount):
				return nil
			case err == nil && account.Frozen && !account.Unadmitted:
				return fmt.Errorf("%s has been frozen or seized, so nobody was admitted; leave it out, or release it with `quillway unfreeze`", row.To.Address())
			case !account.Frozen && (account.Balance > 0 || account.Nonce > 0): // an empty record has yet to be opened
				canSendAt[i] = new(account.Proof.Header)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	seen := map[ledger.Hash]bool{}
	for i, header := range canSendAt {
		if header == nil {
			needed = append(needed, rows[i])
		} else if hash := header.Hash(); !seen[hash] {
			seen[hash], shownBy = true, append(shownBy, header)
		}
	}
	return needed, shownBy, nil
}

// awaitAdmitted waits for the blocks that toAdmit went by, since a proof of an account shows only that its admission is confirmed.
func awaitAdmitted(ctx context.Context, c *client.Client, shownBy []*ledger.Header, wait client.Status) error {
	for _, header := range shownBy {
		if err := c.AwaitBlock(ctx, header, wait); err != nil {
			return exitError{fmt.Errorf("block %d shows who can send already, but is not %s yet (%w); give a longer --timeout, "+
				"or wait for the earlier admission with `quillway receipt ID --wait %[2]s`", header.Height, wait, err), exitUndecided}
		}
	}
	return nil
}
