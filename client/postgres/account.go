// Package postgres lets the replicas of a service share one account. Any of them can order a payment, and each ref is paid
// once. All of them can credit deposits, and each is credited once. Package client does not import it, so other wallets
// neither link nor download its driver.
//
// schema.sql, queue.sql and receive.sql have the rules, which the TypeScript package shares. docs/services.md is the guide.
package postgres

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

var (
	//go:embed upgrade.sql
	upgradeSQL string
	//go:embed receive.sql
	receiveSQL string
	//go:embed queue.sql
	queueSQL string
	//go:embed schema.sql
	schemaSQL string
)

// Schema makes the tables and functions, or upgrades those of an earlier release. Open runs it when there is need, or you can
// add it to your own migrations, in one transaction. It is safe to run again. An upgrade gives each cursor's plan in a warning.
var Schema = upgradeSQL + receiveSQL + queueSQL + schemaSQL

const (
	schemaVersion = 6
	pollEvery     = 25 * time.Millisecond
	retryEvery    = 250 * time.Millisecond
	maxBatch      = 4096
)

// An Account is one account's part of a database. It is safe for concurrent use.
type Account struct {
	// OnError, if set before the first call, is told of each failure that Pay, SendAll or Receive will try to get past, and
	// of the server's warnings, at most one a minute.
	OnError func(error)

	pool    *pgxpool.Pool
	client  *client.Client
	address ledger.Key
	key     []byte // the chain's id and the address, by which every statement names the account

	// hasRefs says that the network has been seen under rule version 4.
	hasRefs atomic.Bool
	// outdated has, by its text, the error of each plan that was found to lack a skip.
	outdated sync.Map
	hangs    hangs

	mu       sync.Mutex
	waiters  map[*waiter]bool
	entered  uint64 // counts waiters
	watching bool
	warnedAt time.Time
	// failedAt has the orders that a lease's payer has set aside, by ref. It outlasts a term, so that the next takes others first.
	failedAt map[string]time.Time
}

// Open returns an account. It refuses one that another schema of the database has too, or whose tables have payments or credits of
// blocks that a refounding gave up. If the tables need an upgrade, and a backup or
// another long transaction keeps it waiting for 10 s, the error names that process. The pool stays the caller's, to use and to close.
func Open(ctx context.Context, pool *pgxpool.Pool, c *client.Client, address ledger.Key) (*Account, error) {
	const (
		// The lock is for replicas that start together.
		lock = "SET LOCAL idle_in_transaction_session_timeout = '5s'; SET LOCAL statement_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('quillway_open'))"
		find = `SELECT EXISTS (SELECT FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
			WHERE proname = 'quillway_version' AND nspname = ANY (current_schemas(false)))`
	)
	chainID := c.Genesis().ChainID()
	a := &Account{pool: pool, client: c, address: address, key: slices.Concat(chainID[:], address[:]), waiters: map[*waiter]bool{}, failedAt: map[string]time.Time{}}
	a.hangs.byID = map[ledger.Hash]hang{}
	a.hasRefs.Store(c.Genesis().Settings.Has(ledger.RefTransfers))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := time.AfterFunc(transactionTimeout, func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	err := a.transact(ctx, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, lock)
		var found, isUpToDate bool
		if err == nil {
			err = statement{sql: find, into: []any{&found}}.run(ctx, tx.Conn(), a.warn)
		}
		if err == nil && found {
			err = statement{sql: "SELECT quillway_version() >= $1", args: []any{schemaVersion}, into: []any{&isUpToDate}}.run(ctx, tx.Conn(), a.warn)
		}
		if err == nil && !isUpToDate {
			limit.Stop() // an upgrade takes as long as the tables need
			_, err = tx.Exec(ctx, Schema)
			limit.Reset(transactionTimeout)
		}
		if err == nil {
			err = a.queryIn(ctx, tx, "SELECT quillway_check_last_blocks($1, $2, $3)", []any{a.earlierKey(), c.Genesis().Settings.Additions().Earlier.Height})
		}
		if err != nil {
			return err
		}
		err = a.queryIn(ctx, tx, "SELECT quillway_open_account($1, $2, $3)", []any{schemaVersion, c.Genesis().Opening.Dev != nil})
		if err != nil || !a.hasRefs.Load() {
			return err
		}
		return a.queryIn(ctx, tx, "SELECT quillway_share_term($1)", nil)
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return a, nil
}

// earlierKey names the account on the network from which this one was refounded, or else none.
func (a *Account) earlierKey() []byte {
	chainID := a.client.Genesis().Settings.Additions().Earlier.ChainID
	return slices.Concat(chainID[:], a.address[:])
}

func (a *Account) report(err error) {
	if a.OnError != nil {
		a.OnError(err)
	}
}

// warn passes on few of the server's warnings, since some come with every write.
func (a *Account) warn(message string) {
	a.mu.Lock()
	isDue := a.OnError != nil && time.Since(a.warnedAt) > time.Minute
	if isDue {
		a.warnedAt = time.Now()
	}
	a.mu.Unlock()
	if isDue {
		a.report(fmt.Errorf("the database warned: %s", message))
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
