package postgres

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tallyport/quillway/client"
)

// maxCredits share one commit.
const maxCredits = 256

var errWentBack = errors.New("the cursor has gone back, as after a restore from a backup; receive again to credit what was lost")

// Receive credits each payment to the account exactly once, in the chain's order, however many replicas run it under one
// name. It calls credit in the transaction that moves the name's cursor. That transaction may yet fail, so credit must
// change nothing outside it. Other replicas wait for it, so the server ends it if it is idle for 5 s.
//
// Receive runs until the context ends or something fails, with the errors of Client.Incoming too. Then call it again.
func (a *Account) Receive(ctx context.Context, name string, wait client.Status, credit func(context.Context, pgx.Tx, *client.Receipt) error) error {
	var known client.Cursor
	err := a.transact(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
		known, err = a.lockCursor(ctx, tx, name)
		return err
	})
	if err != nil {
		return err
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ended error
	receipts, incoming := make(chan *client.Receipt, maxCredits), a.client.Incoming(ctx, a.address, known, wait)
	reading.Go(func() {
		defer close(receipts)
		for receipt, err := range incoming {
			if ended = err; err != nil {
				return
			}
			select {
			case receipts <- receipt:
			case <-ctx.Done():
				ended = ctx.Err()
				return
			}
		}
	})
	for first := range receipts {
		batch := []*client.Receipt{first}
		for len(receipts) > 0 && len(batch) < maxCredits {
			batch = append(batch, <-receipts)
		}
		if known, err = a.creditAll(ctx, name, known, batch, credit); err != nil {
			return err
		}
	}
	return ended
}

// creditAll takes the receipts that follow a place which the cursor is known to have reached, and returns the next such place.
func (a *Account) creditAll(ctx context.Context, name string, known client.Cursor, batch []*client.Receipt,
	credit func(context.Context, pgx.Tx, *client.Receipt) error,
) (at client.Cursor, _ error) {
	if !isBefore(known, batch[len(batch)-1].Next()) {
		return known, nil // another replica has credited them
	}
	err := a.transact(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
		if at, err = a.lockCursor(ctx, tx, name); err != nil {
			return err
		} else if isBefore(at, known) { // to move it now would pass over the payments whose credits were lost
			return errWentBack
		}
		batch = slices.DeleteFunc(batch, func(r *client.Receipt) bool { return !isBefore(at, r.Next()) })
		for _, receipt := range batch {
			if err := credit(ctx, tx, receipt); err != nil {
				return err
			}
			at = receipt.Next()
		}
		if len(batch) == 0 {
			return nil
		}
		return a.moveCursor(ctx, tx, name, at)
	})
	return at, err
}

// Skip moves a cursor, unless that is beyond the place, and credits nothing on the way. Give it client.Account.Next to start
// from today's balance, or client.HoleError.Next to accept a gap. Then call Receive again.
func (a *Account) Skip(ctx context.Context, name string, to client.Cursor) error {
	return a.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		if at, err := a.lockCursor(ctx, tx, name); err != nil || isBefore(to, at) {
			return err
		}
		return a.moveCursor(ctx, tx, name, to)
	})
}

func (a *Account) lockCursor(ctx context.Context, tx pgx.Tx, name string) (c client.Cursor, _ error) {
	const sql = `SELECT height, index, balance IS NOT NULL, coalesce(balance, 0), coalesce(nonce, 0),
		coalesce(gap_height, 0), coalesce(gap_balance, 0), coalesce(gap_nonce, 0) FROM quillway_lock_cursor($1, $2)`
	err := tx.QueryRow(ctx, sql, a.id, name).Scan(&c.Height, &c.Index, &c.Known, &c.Balance, &c.Nonce, &c.Gap.Height, &c.Gap.Balance, &c.Gap.Nonce)
	return c, err
}

func (a *Account) moveCursor(ctx context.Context, tx pgx.Tx, name string, c client.Cursor) error {
	args := []any{a.id, name, c.Height, c.Index, nil, nil, nil, nil, nil}
	if c.Known {
		copy(args[4:], []any{c.Balance, c.Nonce})
	}
	if c.Gap.Height > 0 {
		copy(args[6:], []any{c.Gap.Height, c.Gap.Balance, c.Gap.Nonce})
	}
	_, err := tx.Exec(ctx, "SELECT quillway_move_cursor($1, $2, $3, $4, $5, $6, $7, $8, $9)", args...)
	return err
}

func isBefore(a, b client.Cursor) bool {
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}
