package main

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
)

// toAdmit leaves out the accounts that can send, which saves their fees, and fails if an admission would leave one
// frozen. Safety does not rest on it: whatever a gateway says, the rules let no admission undo a freeze.
func toAdmit(ctx context.Context, c *client.Client, rows []payout.Row) (needed []payout.Row, err error) {
	canSend := make([]bool, len(rows))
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
			}
			canSend[i] = !account.Frozen && (account.Balance > 0 || account.Nonce > 0) // an empty record has yet to be opened
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, row := range rows {
		if !canSend[i] {
			needed = append(needed, row)
		}
	}
	return needed, nil
}
