package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// callTimeout ends a call to a server that has vanished.
	callTimeout        = 15 * time.Second
	transactionTimeout = time.Minute
	cancelTimeout      = time.Second
	warningClass       = "01"
	// standbyRoutine is the part of the server that warns of a cancelled wait for the standby. Its name is the same in every language.
	standbyRoutine = "SyncRepWaitForLSN"
)

// keepAlive has the system end a connection within 10 s of its server's vanishing, even in a call that has no time limit.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5}

// A statement scans each of its rows into some variables, and then calls each. The rows count only if it succeeds.
type statement struct {
	sql        string
	args, into []any
	each       func() error
}

// run takes one warning for a failure: if a commit's wait for the standby is cancelled, the server only warns. No later statement
// can make up for that, since it may reach another server. pgx gives warnings to the pool's owner alone, so run reads the reply itself.
//
// After a failure the rest of the reply is unread, and the connection must be closed.
func (s statement) run(ctx context.Context, conn *pgx.Conn, warn func(string)) error {
	var params pgx.ExtendedQueryBuilder
	if err := cmp.Or(ctx.Err(), params.Build(conn.TypeMap(), nil, s.args)); err != nil {
		return err
	}
	wire := conn.PgConn()
	if wire.IsBusy() {
		return errors.New("the rows of an earlier query were not closed")
	}
	stop := context.AfterFunc(ctx, func() { _ = wire.Conn().SetDeadline(time.Now()) })
	wire.Frontend().SendParse(&pgproto3.Parse{Query: s.sql})
	wire.Frontend().SendBind(&pgproto3.Bind{ParameterFormatCodes: params.ParamFormats, Parameters: params.ParamValues, ResultFormatCodes: []int16{pgx.BinaryFormatCode}})
	wire.Frontend().SendDescribe(&pgproto3.Describe{ObjectType: 'P'})
	wire.Frontend().SendExecute(&pgproto3.Execute{})
	wire.Frontend().SendSync(&pgproto3.Sync{})
	err := wire.Frontend().Flush()
	if err == nil {
		err = s.readReply(conn, warn)
	}
	if !stop() {
		return ctx.Err()
	}
	return err
}

func (s statement) readReply(conn *pgx.Conn, warn func(string)) (err error) {
	var fields []pgconn.FieldDescription
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = conn.PgConn().ReceiveMessage(context.Background()); m := message.(type) {
		case *pgproto3.RowDescription:
			for _, field := range m.Fields {
				fields = append(fields, pgconn.FieldDescription{DataTypeOID: field.DataTypeOID, Format: field.Format})
			}
		case *pgproto3.DataRow:
			if s.into != nil {
				err = pgx.ScanRow(conn.TypeMap(), fields, m.Values, s.into...)
			}
			if err == nil && s.each != nil {
				err = s.each()
			}
		case *pgproto3.CommandComplete:
			if string(m.CommandTag) == "ROLLBACK" {
				return pgx.ErrTxCommitRollback
			}
		case *pgproto3.NoticeResponse:
			if !strings.HasPrefix(m.Code, warningClass) {
				continue
			}
			if cmp.Or(m.Routine, standbyRoutine) == standbyRoutine { // one that names none may be that one
				return fmt.Errorf("the database warned: %s", m.Message)
			}
			warn(m.Message)
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}

// borrow closes a connection on which anything has failed. That rolls back, and lets go of a server that is no longer the primary.
func (a *Account) borrow(ctx context.Context, work func(*pgx.Conn) error) error {
	var pooled *pgxpool.Conn
	err := a.briefly(ctx, func(ctx context.Context) (err error) {
		pooled, err = a.pool.Acquire(ctx)
		return err
	})
	if err != nil {
		return err
	}
	defer pooled.Release()
	watchPeer(pooled.Conn().PgConn().Conn())
	if err = work(pooled.Conn()); err != nil {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer cancel()
		if ctx.Err() != nil || errors.Is(err, errNoReply) { // a server that waits for a lock or its standby does not notice a closed connection
			_ = pooled.Conn().PgConn().CancelRequest(closing)
		}
		_ = pooled.Conn().Close(closing)
	}
	return err
}

func watchPeer(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive) // where the system lacks it, calls still have their time limits
	}
}

var errNoReply = fmt.Errorf("a call to the database took too long: %w", context.DeadlineExceeded)

// briefly gives a step callTimeout. If that runs out it closes the pool's connections, or each would take as long to show that its server is gone.
func (a *Account) briefly(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, callTimeout, errNoReply)
	defer cancel()
	err := step(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNoReply) {
		a.pool.Reset()
		return errNoReply
	}
	return err
}

// transact names its level, since at a higher one it would not see what was committed while it waited for a lock.
func (a *Account) transact(ctx context.Context, work func(pgx.Tx) error) error {
	return a.borrow(ctx, func(conn *pgx.Conn) error {
		var tx pgx.Tx
		err := a.briefly(ctx, func(ctx context.Context) (err error) {
			tx, err = conn.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.ReadCommitted})
			return err
		})
		if err == nil {
			err = work(tx)
		}
		if err != nil {
			return err
		}
		return a.briefly(ctx, func(ctx context.Context) error { return statement{sql: "COMMIT"}.run(ctx, conn, a.warn) })
	})
}

// query runs one statement, whose first parameter is the account.
func (a *Account) query(ctx context.Context, sql string, args, into []any, each func() error) error {
	return a.borrow(ctx, func(conn *pgx.Conn) error {
		return a.briefly(ctx, func(ctx context.Context) error {
			return statement{sql, append([]any{a.key}, args...), into, each}.run(ctx, conn, a.warn)
		})
	})
}

// queryIn is query for a statement of a transaction, and its one row.
func (a *Account) queryIn(ctx context.Context, tx pgx.Tx, sql string, args []any, into ...any) error {
	return statement{sql: sql, args: append([]any{a.key}, args...), into: into}.run(ctx, tx.Conn(), a.warn)
}

func (a *Account) exec(ctx context.Context, sql string, args ...any) error {
	return a.query(ctx, sql, args, nil, nil)
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

func asBytes(texts []string) [][]byte {
	all := make([][]byte, len(texts))
	for i, text := range texts {
		all[i] = []byte(text)
	}
	return all
}
