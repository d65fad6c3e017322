package postgres

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tallyport/quillway/client"
)

const (
	// Up to maxCredits share one commit, which comes sooner if they take commitAfter.
	maxCredits  = 256
	commitAfter = time.Second
	// checkCursorEvery is how soon a Receive with nothing to do notices that credits were lost.
	checkCursorEvery = 5 * time.Second
)

// A move is why a cursor goes on.
type move bool

const (
	crediting move = false
	skipping  move = true
)

// Receive credits each payment to the account exactly once, in the chain's order, however many replicas run it under one
// name. It calls credit in the transaction that moves the name's cursor. That transaction may yet fail, so credit must
// change nothing outside it. Other replicas wait for it, so the server ends it if it is idle for 5 s.
//
// Receive runs until the context ends or something fails, with the errors of Client.Incoming too. Then call it again.
// A restore may have lost the cursor, so a new one credits no history that is over an hour old until a person allows it.
// A restored cursor may lack a Skip, so it credits nothing until a person has run the statement in the error.
func (a *Account) Receive(ctx context.Context, name string, wait client.Status, credit func(context.Context, pgx.Tx, *client.Receipt) error) error {
	known, err := a.withCursor(ctx, name, crediting, func(_ context.Context, _ pgx.Tx, at client.Cursor) (client.Cursor, error) { return at, nil })
	if err != nil {
		return err
	}
	a.mayHaveSkipped.LoadOrStore(name, known != client.Cursor{})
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
	var batch []*client.Receipt
	for err == nil {
		if len(batch) == 0 {
			select {
			case first, ok := <-receipts:
				if !ok {
					return ended
				}
				batch = append(batch, first)
			case <-time.After(checkCursorEvery):
				err = a.checkCursor(ctx, name, known)
				continue
			}
		}
		for len(receipts) > 0 && len(batch) < maxCredits {
			batch = append(batch, <-receipts)
		}
		if batch = after(known, batch); len(batch) > 0 { // or another replica has credited them
			known, err = a.creditSome(ctx, name, known, batch, credit)
			batch = after(known, batch)
		}
	}
	return err
}

func (a *Account) checkCursor(ctx context.Context, name string, known client.Cursor) error {
	const sql = "SELECT quillway_share_skips($1, $2, $5) FROM quillway_check_cursor($1, $2, $3, $4)"
	var skips string
	err := a.query(ctx, sql, []any{[]byte(name), known.Height, known.Index, a.knownSkips(name)}, []any{&skips}, nil)
	a.rememberSkips(name, skips)
	return err
}

func (a *Account) knownSkips(name string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.skips[name]
}

// rememberSkips keeps the longest list. Lists only grow, and replies may come out of order.
func (a *Account) rememberSkips(name, skips string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(skips) > len(a.skips[name]) {
		a.skips[name] = skips
	}
}

// after drops the receipts that a cursor has passed.
func after(at client.Cursor, batch []*client.Receipt) []*client.Receipt {
	return slices.DeleteFunc(slices.Clone(batch), func(r *client.Receipt) bool { return !isBefore(at, r.Next()) })
}

// creditSome takes the receipts that follow a place which the cursor is known to have reached, and returns the next such place.
func (a *Account) creditSome(ctx context.Context, name string, known client.Cursor, batch []*client.Receipt,
	credit func(context.Context, pgx.Tx, *client.Receipt) error,
) (client.Cursor, error) {
	return a.withCursor(ctx, name, crediting, func(ctx context.Context, tx pgx.Tx, at client.Cursor) (client.Cursor, error) {
		due, allowed := after(at, batch), 0
		heights, indexes := make([]uint64, len(due)), make([]uint64, len(due))
		for i, receipt := range due {
			heights[i], indexes[i] = receipt.Next().Height, uint64(receipt.Next().Index)
		}
		check := statement{
			sql:  "SELECT quillway_check_credit($1, $2, $3, $4, $5, $6, $7)",
			args: []any{a.key, []byte(name), known.Height, known.Index, batch[0].Time.UnixMilli(), heights, indexes},
			into: []any{&allowed},
		}
		if err := check.run(ctx, tx.Conn()); err != nil {
			return at, err
		}
		began := time.Now()
		for _, receipt := range due[:allowed] {
			if err := credit(ctx, tx, receipt); err != nil {
				return at, err
			}
			if at = receipt.Next(); time.Since(began) > commitAfter {
				break
			}
		}
		return at, nil
	})
}

// Skip moves a cursor, unless that is beyond the place, and credits nothing on the way. Give it client.Account.Next to start
// from today's balance, or client.HoleError.Next to accept a gap. Then call Receive again.
func (a *Account) Skip(ctx context.Context, name string, to client.Cursor) error {
	if id := a.client.Genesis().ChainID(); cmp.Or(to.ChainID, id) != id {
		return client.ErrOtherChain
	}
	_, err := a.withCursor(ctx, name, skipping, func(_ context.Context, _ pgx.Tx, at client.Cursor) (client.Cursor, error) {
		if isBefore(to, at) {
			return at, nil
		}
		return to, nil
	})
	if err == nil && to != (client.Cursor{}) {
		a.mayHaveSkipped.Store(name, true)
	}
	return err
}

// withCursor locks a cursor while work runs, and moves it to the place that work returns.
func (a *Account) withCursor(ctx context.Context, name string, why move,
	work func(context.Context, pgx.Tx, client.Cursor) (client.Cursor, error),
) (client.Cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	var to client.Cursor
	var skips string
	err := a.transact(ctx, func(tx pgx.Tx) error {
		at, err := a.lockCursor(ctx, tx, name)
		if err != nil {
			return err
		}
		if to, err = work(ctx, tx, at); err != nil || to == at {
			return err
		}
		skips, err = a.moveCursor(ctx, tx, name, to, why)
		return err
	})
	if err == nil {
		a.rememberSkips(name, skips)
	}
	return to, err
}

func (a *Account) lockCursor(ctx context.Context, tx pgx.Tx, name string) (c client.Cursor, _ error) {
	const sql = `SELECT height, index, balance IS NOT NULL, coalesce(balance, 0), coalesce(nonce, 0),
		coalesce(gap_height, 0), coalesce(gap_balance, 0), coalesce(gap_nonce, 0), quillway_share_skips($1, $2, $4) FROM quillway_lock_cursor($1, $2, $3)`
	var skips string
	into := []any{&c.Height, &c.Index, &c.Known, &c.Balance, &c.Nonce, &c.Gap.Height, &c.Gap.Balance, &c.Gap.Nonce, &skips}
	skipped, _ := a.mayHaveSkipped.Load(name)
	err := statement{sql: sql, args: []any{a.key, []byte(name), skipped == true, a.knownSkips(name)}, into: into}.run(ctx, tx.Conn())
	a.rememberSkips(name, skips)
	return c, err
}

func (a *Account) moveCursor(ctx context.Context, tx pgx.Tx, name string, c client.Cursor, why move) (skips string, _ error) {
	args := []any{a.key, []byte(name), c.Height, c.Index, nil, nil, nil, nil, nil, why == skipping}
	if c.Known {
		copy(args[4:], []any{c.Balance, c.Nonce})
	}
	if c.Gap.Height > 0 {
		copy(args[6:], []any{c.Gap.Height, c.Gap.Balance, c.Gap.Nonce})
	}
	err := statement{sql: "SELECT quillway_move_cursor($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)", args: args, into: []any{&skips}}.run(ctx, tx.Conn())
	return skips, err
}

func isBefore(a, b client.Cursor) bool {
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}
