// Package postgres lets the replicas of a service share one account. Its Store hands out nonces, and holds refs and the
// cursors of incoming payments. Package client does not import it, so other wallets neither link nor download its driver.
//
// The rules are in schema.sql, which the TypeScript client shares. docs/wallets/postgres.md is the guide.
package postgres

import (
	"context"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// Schema makes the tables and functions. Open runs it if they are missing, or you can add it to your own migrations.
//
//go:embed schema.sql
var Schema string

const (
	// renewEvery is a quarter of the lease in the schema, which leaves one signature 1.5 s.
	renewEvery = 500 * time.Millisecond
	// callTimeout ends a call to a server that has vanished. It is longer than the schema's lock_timeout.
	callTimeout = 15 * time.Second
	// begin names its level, since at a higher one a transaction would not see what was committed while it waited for a lock.
	begin            = "BEGIN ISOLATION LEVEL READ COMMITTED; "
	lockNotAvailable = "55P03"
)

// ErrStopped means that the database lacks transfers that the account has signed, as it would after a restore from a
// backup. No replica signs again until a person has found out which orders those paid.
var ErrStopped = errors.New("the account is stopped, because its database may have forgotten payments; see docs/wallets/postgres.md")

// A Store is one account's part of a database. Give it to Client.NewWallet. It is safe for concurrent use.
type Store struct {
	pool    *pgxpool.Pool
	account ledger.Key
	key     string // the chain and the account, as two values in SQL
}

var _ client.SharedStore = (*Store)(nil)

// Open returns an account's store. The pool stays the caller's, to use and to close.
func Open(ctx context.Context, pool *pgxpool.Pool, chainID ledger.Hash, account ledger.Key) (*Store, error) {
	s := &Store{pool: pool, account: account, key: bytea(chainID[:]) + ", " + bytea(account[:])}
	found, err := s.query(ctx, "SELECT 1 WHERE to_regclass('quillway_accounts') IS NOT NULL")
	if err == nil && len(found) == 0 { // the lock is for replicas that start together
		_, err = s.query(ctx, "DO $$ BEGIN PERFORM pg_advisory_xact_lock(hashtext('quillway')); END $$;"+Schema)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Values are written into the SQL, as hex, so that each call is one message. The server times the lease only between
// calls, so a replica that froze between the several messages of a call with parameters would keep its lock for ever.
func bytea(data []byte) string { return fmt.Sprintf("decode('%x', 'hex')", data) }
func text(s string) string     { return "convert_from(" + bytea([]byte(s)) + ", 'UTF8')" }

// run sends statements, and returns the rows that any of them gave, as text.
func run(ctx context.Context, conn *pgconn.PgConn, sql string) (rows [][][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results, err := conn.Exec(ctx, sql).ReadAll()
	for _, result := range results {
		rows = append(rows, result.Rows...)
	}
	return rows, err
}

// A session is a connection that one caller has to itself. It is the Lock of a Store.
type session struct {
	store    *Store
	ctx      context.Context
	conn     *pgxpool.Conn
	lastCall time.Time
}

func (s *Store) connect(ctx context.Context) (*session, error) {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := s.pool.Acquire(limited)
	return &session{store: s, ctx: ctx, conn: conn}, err
}

func (s *session) run(sql string) ([][][]byte, error) {
	rows, err := run(s.ctx, s.conn.Conn().PgConn(), sql)
	s.lastCall = time.Now()
	return rows, err
}

func (s *Store) query(ctx context.Context, sql string) ([][][]byte, error) {
	session, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer session.Unlock()
	return session.run(sql)
}

// Lock implements client.SharedStore.
func (s *Store) Lock(ctx context.Context, nonce uint64, last ledger.Transfer) (client.Lock, []ledger.Transfer, error) {
	var lastNonce uint64
	if last != nil {
		lastNonce = last.Nonce()
	}
	for {
		lock, err := s.connect(ctx)
		if err != nil {
			return nil, nil, err
		}
		rows, err := lock.run(fmt.Sprintf(begin+"SELECT * FROM quillway_lock(%s, %d, %d, %s)", s.key, nonce, lastNonce, bytea(last)))
		if err == nil && len(rows) > 0 && rows[0][0] != nil {
			_, err = lock.run("COMMIT") // which stops the other replicas
			err = errors.Join(fmt.Errorf("%w: %s", ErrStopped, rows[0][0]), err)
		}
		var saved []ledger.Transfer
		if err == nil {
			saved, err = parseTransfers(rows)
		}
		if err == nil {
			return lock, saved, nil
		}
		lock.Unlock()
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != lockNotAvailable { // or another is signing a large payout
			return nil, nil, err
		}
	}
}

// parseTransfers reads the last column of each row.
func parseTransfers(rows [][][]byte) (transfers []ledger.Transfer, err error) {
	for _, row := range rows {
		data, err := hex.DecodeString(string(row[len(row)-1]))
		if err != nil {
			return nil, err
		}
		t, err := ledger.ParseTransfer(data)
		if err != nil {
			return nil, fmt.Errorf("a row of quillway_transfers is damaged: %w", err)
		}
		transfers = append(transfers, t)
	}
	return transfers, nil
}

func (s *session) Renew() (err error) {
	if time.Since(s.lastCall) > renewEvery {
		_, err = s.run("SELECT 1")
	}
	return err
}

func (s *session) FindAll(refs []string) (map[string]ledger.Transfer, error) {
	return s.store.find(refs, s.run)
}

func (s *session) Save(records []client.Record) error {
	rows := make([]string, len(records))
	for i, r := range records {
		if r.Transfer.From() != s.store.account {
			return fmt.Errorf("this is the store of %s, not of %s", s.store.account.Address(), r.Transfer.From().Address())
		}
		rows[i] = fmt.Sprintf("(%d, %s, %s)", r.Transfer.Nonce(), text(r.Ref), bytea(r.Transfer))
	}
	_, err := s.run(fmt.Sprintf(`INSERT INTO quillway_transfers (chain, account, nonce, ref, transfer)
		SELECT %s, nonce, nullif(ref, ''), transfer FROM (VALUES %s) AS records (nonce, ref, transfer); COMMIT`, s.store.key, strings.Join(rows, ",")))
	return err
}

// Unlock rolls back a turn that saved nothing, which spares it a sync. If that fails, the pool closes the connection.
func (s *session) Unlock() {
	const idle = 'I'
	if s.conn.Conn().PgConn().TxStatus() != idle {
		_, _ = s.run("ROLLBACK")
	}
	s.conn.Release()
}

// FindAll implements client.SharedStore.
func (s *Store) FindAll(ctx context.Context, refs []string) (map[string]ledger.Transfer, error) {
	return s.find(refs, func(sql string) ([][][]byte, error) { return s.query(ctx, sql) })
}

func (s *Store) find(refs []string, query func(string) ([][][]byte, error)) (map[string]ledger.Transfer, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	values := make([]string, len(refs))
	for i, ref := range refs {
		values[i] = "(" + text(ref) + ")"
	}
	// LIMIT keeps the planner to one probe of the index for each ref, however old its statistics are.
	rows, err := query(fmt.Sprintf(`SELECT wanted.ref, encode(transfer, 'hex') FROM (VALUES %s) AS wanted (ref),
		LATERAL (SELECT transfer FROM quillway_transfers WHERE (chain, account, ref) = (%s, wanted.ref) LIMIT 1) AS found`, strings.Join(values, ","), s.key))
	if err != nil {
		return nil, err
	}
	transfers, err := parseTransfers(rows)
	found := map[string]ledger.Transfer{}
	for i, t := range transfers {
		found[string(rows[i][0])] = t
	}
	return found, err
}

// Find returns the transfer saved under a ref, or nil.
func (s *Store) Find(ref string) (ledger.Transfer, error) {
	found, err := s.FindAll(context.Background(), []string{ref})
	return found[ref], err
}

// Since returns the transfers with this nonce or a later one, in the order they were saved.
func (s *Store) Since(nonce uint64) ([]ledger.Transfer, error) {
	rows, err := s.query(context.Background(), fmt.Sprintf(
		"SELECT encode(transfer, 'hex') FROM quillway_transfers WHERE (chain, account) = (%s) AND nonce >= %d ORDER BY position", s.key, nonce))
	if err != nil {
		return nil, err
	}
	return parseTransfers(rows)
}

// Save adds transfers that were signed elsewhere, or that the database has lost. It works on a stopped account too.
func (s *Store) Save(records []client.Record) error {
	if len(records) == 0 {
		return nil
	}
	lock, err := s.connect(context.Background())
	if err != nil {
		return err
	}
	defer lock.Unlock()
	if _, err := lock.run(begin + "SELECT quillway_hold(" + s.key + ")"); err != nil {
		return err
	}
	return lock.Save(records)
}
