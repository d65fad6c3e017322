package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// historyPatience is how long a gateway may take over one account's history before admit goes on without it.
const historyPatience = 15 * time.Second

// A historySource is one gateway.
type historySource struct {
	*client.Client
	failed atomic.Bool
}

// toAdmit fails if an account is frozen by a freeze, and not just from birth. It leaves out those that can send, since
// an unfreeze could only undo a freeze that has come meanwhile.
func toAdmit(ctx context.Context, cmd *cobra.Command, c *client.Client, rows []payout.Row) (needed []payout.Row, err error) {
	config := c.Config()
	sources := make([]historySource, len(config.Gateways))
	for i, gateway := range c.Config().Gateways {
		config.Gateways, config.Verifier = []string{gateway}, c.Verifier()
		if sources[i].Client, err = client.New(config); err != nil {
			return nil, err
		}
	}
	canSend := make([]bool, len(rows))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i, row := range rows {
		reads.Go(func() error {
			account, err := c.Account(ctx, row.To)
			if errors.Is(err, client.ErrUnknownAccount) {
				return nil
			} else if err != nil || !account.Frozen {
				canSend[i] = account.Balance > 0 || account.Nonce > 0 // an empty record has yet to be opened
				return err
			}
			if account.Nonce == 0 { // only its history can tell
				if frozen, err := wasEverFrozen(ctx, sources, row.To); err != nil || !frozen {
					return err
				}
			}
			return fmt.Errorf("%s has been frozen or seized, so nobody was admitted; leave it out, or release it with `quillway unfreeze`", row.To.Address())
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i := range sources {
		if sources[i].failed.Load() {
			cmd.PrintErrf("%s gave no history, so the other gateways were believed about earlier freezes.\n", sources[i].Config().Gateways[0])
		}
	}
	for i, row := range rows {
		if !canSend[i] {
			needed = append(needed, row)
		}
	}
	return needed, nil
}

// wasEverFrozen asks every gateway. A freeze that moved no money leaves no trace in a balance, so any one could hide it.
func wasEverFrozen(ctx context.Context, sources []historySource, account ledger.Key) (bool, error) {
	failure := fmt.Errorf("no gateway gave the history of %s, so nobody was admitted", account.Address())
	for i := range sources {
		source := &sources[i]
		if source.failed.Load() {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, historyPatience)
		books, err := source.Statement(brief, account, client.Period{})
		cancel()
		switch {
		case ctx.Err() != nil:
			return false, ctx.Err()
		case err != nil:
			source.failed.Store(true)
			if failure != nil {
				failure = fmt.Errorf("%w: %w", failure, err)
			}
		case slices.ContainsFunc(books.Movements, func(m client.Movement) bool { return m.Kind == client.Freeze }):
			return true, nil
		default:
			failure = nil
		}
	}
	return false, failure
}
