// Package postgres lets the replicas of a service share one account. Any of them can order a payment, and each ref is paid
// once. All of them can credit deposits, and each is credited once. Package client does not import it, so other wallets
// neither link nor download its driver.
//
// schema.sql has the rules, which the TypeScript package shares. docs/services.md is the guide.
package postgres

import (
	"cmp"
	"context"
	_ "embed"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

var (
	//go:embed upgrade.sql
	upgradeSQL string
	//go:embed schema.sql
	schemaSQL string
)

// Schema makes the tables and functions, or upgrades those of an earlier release. Open runs it when there is need, or you can
// add it to your own migrations, in one transaction. It is safe to run again.
var Schema = upgradeSQL + schemaSQL

const (
	schemaVersion = 4
	pollEvery     = 25 * time.Millisecond
	retryEvery    = 250 * time.Millisecond
	maxBatch      = 4096
)

// An Account is one account's part of a database. It is safe for concurrent use.
type Account struct {
	// OnError, if set before the first call, is told of each failure that Pay or SendAll will try to get past.
	OnError func(error)

	pool    *pgxpool.Pool
	client  *client.Client
	address ledger.Key
	key     []byte // the chain's id and the address, by which every statement names the account
	// mayHaveSkipped says, by name, whether a cursor was first seen beyond the beginning, or has been given to Skip.
	mayHaveSkipped sync.Map

	mu       sync.Mutex
	waiters  map[*waiter]bool
	entered  uint64 // counts waiters
	watching bool
	skips    map[string]string // by a cursor's name, as quillway_share_skips gives them
}

// Open returns an account. It refuses one that another schema of the database has too. The pool stays the caller's, to use and to close.
func Open(ctx context.Context, pool *pgxpool.Pool, c *client.Client, address ledger.Key) (*Account, error) {
	const (
		// The lock is for replicas that start together.
		lock = "SET LOCAL idle_in_transaction_session_timeout = '5s'; SET LOCAL statement_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('quillway_open'))"
		find = `SELECT EXISTS (SELECT FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
			WHERE proname = 'quillway_version' AND nspname = ANY (current_schemas(false)))`
	)
	chainID := c.Genesis().ChainID()
	a := &Account{pool: pool, client: c, address: address, key: slices.Concat(chainID[:], address[:]), waiters: map[*waiter]bool{}, skips: map[string]string{}}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := time.AfterFunc(transactionTimeout, func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	err := a.transact(ctx, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, lock)
		var found, isUpToDate bool
		if err == nil {
			err = statement{sql: find, into: []any{&found}}.run(ctx, tx.Conn())
		}
		if err == nil && found {
			err = statement{sql: "SELECT quillway_version() >= $1", args: []any{schemaVersion}, into: []any{&isUpToDate}}.run(ctx, tx.Conn())
		}
		if err == nil && !isUpToDate {
			limit.Stop() // an upgrade takes as long as the tables need
			_, err = tx.Exec(ctx, Schema)
			limit.Reset(transactionTimeout)
		}
		if err != nil {
			return err
		}
		return statement{sql: "SELECT quillway_open_account($1, $2, $3)", args: []any{a.key, schemaVersion, c.Genesis().Opening.Dev != nil}}.run(ctx, tx.Conn())
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return a, nil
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
