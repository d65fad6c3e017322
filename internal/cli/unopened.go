package cli

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// splitUnopened sets aside the rows of one currency whose accounts do not exist, and which the sender may not open. A wallet refuses
// a whole list for one of those. A row whose account cannot be read soon stays, for the wallet to judge, so that no freeze waits here.
func splitUnopened(ctx context.Context, c *client.Client, kind ledger.TransferKind, from ledger.Key, rows []payout.Row) (kept, unopened []payout.Row) {
	patiently := func(read func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, 2*showPatience)
		defer cancel()
		return read(ctx)
	}
	var settings *ledger.Settings
	if patiently(func(ctx context.Context) (err error) { settings, err = c.Settings(ctx); return err }) != nil {
		return rows, nil
	}
	openers, currency := ledger.OpenerList(settings.Openers().Of(from.Currency())), settings.Currencies().Of(from.Currency())
	isUnopened := make([]bool, len(rows))
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i, row := range rows {
		if len(openers) == 0 || openers.Opens(currency, kind, from, row.To) {
			continue
		}
		reads.Go(func() error {
			return patiently(func(ctx context.Context) error {
				account, _, err := readReceiver(ctx, c, from, row.To)
				isUnopened[i] = errors.Is(err, client.ErrUnknownAccount) || err == nil && !account.Open
				return nil
			})
		})
	}
	_ = reads.Wait() // none fails
	for i, row := range rows {
		if isUnopened[i] {
			unopened = append(unopened, row)
		} else {
			kept = append(kept, row)
		}
	}
	return kept, unopened
}

// unopenedError names every row, since each is an account that somebody may open later, with no freeze on it.
func unopenedError(rows []payout.Row) error {
	if len(rows) == 0 {
		return nil
	}
	failures := []error{fmt.Errorf("%d rows are left out, since their accounts have yet to be opened; have an opener admit them, and run this again", len(rows))}
	for _, row := range rows {
		failures = append(failures, fmt.Errorf("line %d: %s", row.Line, row.To.Address()))
	}
	return exitError{errors.Join(failures...), exitRejected}
}
