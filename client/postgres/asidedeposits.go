package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxFailuresInARow is how far a receiver looks for a deposit that can be credited. If none can, the service is at fault, and not they.
	maxFailuresInARow = 4096
	// gatherFor is how long it waits for those deposits.
	gatherFor = time.Second
)

// A creditError is the failure of the service's own Credit.
type creditError struct {
	receipt *client.Receipt
	earlier []*client.Receipt // those of its transaction, whose credits were rolled back with it
	at      client.Cursor
	cause   error
}

func (e *creditError) Error() string {
	next := e.receipt.Next()
	alone := skip{placeOf(e.receipt), client.Cursor{Height: next.Height, Index: next.Index}}
	return fmt.Sprintf("the deposit %s could not be credited (to give it up, add %s to the plan's skips): %v", e.receipt.ID, asJSON(alone), e.cause)
}

func (e *creditError) Unwrap() error { return e.cause }

func placeOf(r *client.Receipt) client.Cursor {
	return client.Cursor{Height: r.Height, Index: r.Next().Index - 1}
}

// getPast keeps a deposit whose credit has failed from holding others up. It returns the batch, with what it has taken from the feed.
func (r *receiver) getPast(ctx context.Context, failure error, batch []*client.Receipt, f *feed) ([]*client.Receipt, error) {
	failed, ok := errors.AsType[*creditError](failure)
	if !ok {
		return batch, failure
	}
	if len(failed.earlier) > 0 {
		return batch, r.creditSome(ctx, failed.earlier)
	}
	var hasLasted bool
	err := r.account.transact(ctx, func(tx pgx.Tx) error {
		return r.account.briefly(ctx, func(ctx context.Context) error {
			return r.account.queryIn(ctx, tx, "SELECT quillway_note_failure($1, $2, $3, $4)", []any{r.plan, failed.at.Height, failed.at.Index}, &hasLasted)
		})
	})
	if err != nil || !hasLasted {
		return batch, failure
	}
	for more, until := true, time.After(gatherFor); more && len(batch) <= maxFailuresInARow; {
		select {
		case receipt, ok := <-f.receipts:
			if more = ok; ok {
				batch = append(batch, receipt)
			}
		case <-until:
			more = false
		}
	}
	return batch, r.setAside(ctx, batch)
}

// setAside commits the first credit that passes, and sets aside the deposits before it.
func (r *receiver) setAside(ctx context.Context, batch []*client.Receipt) error {
	var failures []error
	err := r.advance(ctx, func(ctx context.Context, tx pgx.Tx, at client.Cursor) (client.Cursor, error) {
		passed := map[string]client.Cursor{}
		for _, receipt := range after(at, batch) {
			if err := r.account.hangs.resting(receipt.ID); err != nil {
				failures, passed[receipt.ID.String()] = append(failures, &creditError{receipt: receipt, cause: err}), placeOf(receipt)
				continue
			}
			if _, err := tx.Exec(ctx, "SAVEPOINT quillway_credit"); err != nil {
				return at, err
			}
			err := r.checkedCredit(ctx, tx, receipt)
			if err == nil {
				return receipt.Next(), r.move(ctx, tx, receipt.Next(), passed)
			}
			failures, passed[receipt.ID.String()] = append(failures, &creditError{receipt: receipt, cause: err}), placeOf(receipt)
			if _, err := tx.Exec(ctx, "ROLLBACK TO quillway_credit; RELEASE quillway_credit"); err != nil {
				break
			}
		}
		if failures != nil {
			return at, failures[0]
		}
		return at, nil
	})
	if err != nil {
		return err
	}
	for _, failure := range failures {
		r.account.report(fmt.Errorf("set aside, to be tried again: %w", failure))
	}
	return nil
}

// retrySetAside goes round the deposits that are set aside, and rests after each that fails again.
func (r *receiver) retrySetAside(ctx context.Context) {
	for more := true; more; more = sleep(ctx, checkCursorEvery) {
		var id string
		var ids []string
		// The receiver's own statements report a database that fails.
		_ = r.account.query(ctx, "SELECT id FROM quillway_set_aside($1, $2)", []any{r.plan}, []any{&id}, func() error {
			ids = append(ids, id)
			return nil
		})
		for _, id := range ids {
			if err := r.retry(ctx, id); err != nil && ctx.Err() == nil {
				r.account.report(fmt.Errorf("still set aside: %w", err))
				sleep(ctx, retryEvery)
			}
		}
	}
}

func (r *receiver) retry(ctx context.Context, id string) error {
	var hash ledger.Hash
	if err := hash.UnmarshalText([]byte(id)); err != nil || r.account.hangs.resting(hash) != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipt, err := r.account.client.ReceiptOf(asking, r.account.address, hash, r.wait)
	if err != nil {
		return fmt.Errorf("the deposit %s: %w", id, err)
	}
	return r.withCursor(ctx, client.Cursor{}, func(ctx context.Context, tx pgx.Tx, _ client.Cursor) error {
		var isOwed bool
		if err := r.account.queryIn(ctx, tx, "SELECT quillway_take_set_aside($1, $2, $3)", []any{r.plan, id}, &isOwed); err != nil || !isOwed {
			return err
		}
		if err := r.credit(ctx, tx, receipt); err != nil {
			return &creditError{receipt: receipt, cause: err}
		}
		return nil
	})
}
