// Package postgres lets the replicas of a service share one account. Any of them can order a payment, and each ref is paid
// once. All of them can credit deposits, and each is credited once. Package client does not import it, so other wallets
// neither link nor download its driver.
//
// schema.sql has the rules, which the TypeScript package shares. docs/services.md is the guide.
package postgres

import (
	"context"
	_ "embed"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// Schema makes the tables and functions. Open runs it if they are missing, or you can add it to your own migrations.
//
//go:embed schema.sql
var Schema string

const (
	// callTimeout ends a call to a server that has vanished.
	callTimeout = 15 * time.Second
	pollEvery   = 25 * time.Millisecond
	retryEvery  = 250 * time.Millisecond
	maxBatch    = 4096
)

// An Account is one account's part of a database. It is safe for concurrent use.
type Account struct {
	// OnError, if set before the first call, is told of each failure that Pay or SendAll will try to get past.
	OnError func(error)

	pool    *pgxpool.Pool
	client  *client.Client
	address ledger.Key
	id      int32

	mu       sync.Mutex
	waiters  map[*waiter]bool
	watching bool
}

// Open returns an account. The pool stays the caller's, to use and to close.
func Open(ctx context.Context, pool *pgxpool.Pool, c *client.Client, address ledger.Key) (*Account, error) {
	a, chainID := &Account{pool: pool, client: c, address: address, waiters: map[*waiter]bool{}}, c.Genesis().ChainID()
	err := a.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		// The lock is for replicas that start together.
		_, err := tx.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '5s'; SELECT pg_advisory_xact_lock(hashtext('quillway_open'))")
		var found bool
		if err == nil {
			err = tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_tables WHERE tablename = 'quillway_accounts' AND schemaname = ANY (current_schemas(false)))").Scan(&found)
		}
		if err == nil && !found {
			_, err = tx.Exec(ctx, Schema)
		}
		if err != nil {
			return err
		}
		return tx.QueryRow(ctx, "SELECT quillway_open($1, $2)", chainID[:], address[:]).Scan(&a.id)
	})
	if err != nil {
		return nil, err
	}
	return a, nil
}

// transact names its level, since at a higher one it would not see what was committed while it waited for a lock.
func (a *Account) transact(ctx context.Context, work func(context.Context, pgx.Tx) error) error {
	ctx, cancel := context.WithTimeout(ctx, 4*callTimeout)
	defer cancel()
	return pgx.BeginTxFunc(ctx, a.pool, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error { return work(ctx, tx) })
}

// query runs one statement, whose first parameter is the account. It scans each row into some variables, and then calls each.
func (a *Account) query(ctx context.Context, sql string, args, into []any, each func() error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	rows, _ := a.pool.Query(ctx, sql, append([]any{a.id}, args...)...) // the rows have the error
	_, err := pgx.ForEachRow(rows, into, each)
	return err
}

func (a *Account) exec(ctx context.Context, sql string, args ...any) error {
	return a.query(ctx, sql, args, []any{nil}, func() error { return nil })
}

func (a *Account) report(err error) {
	if a.OnError != nil {
		a.OnError(err)
	}
}

// sleep reports whether the context has lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
