package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
)

// A statement scans each of its rows into some variables, and then calls each. The rows count only if it succeeds.
type statement struct {
	sql        string
	args, into []any
	each       func() error
}

// run takes a warning for a failure: if a commit's wait for the standby is cancelled, the server only warns. No later statement
// can make up for that, since it may reach another server. pgx gives warnings to the pool's owner alone, so run reads the reply itself.
//
// After a failure the rest of the reply is unread, and the connection must be closed.
func (s statement) run(ctx context.Context, conn *pgx.Conn) error {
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
		err = s.readReply(conn)
	}
	if !stop() {
		return ctx.Err()
	}
	return err
}

func (s statement) readReply(conn *pgx.Conn) (err error) {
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
			if strings.HasPrefix(m.Code, warningClass) {
				return fmt.Errorf("the database warned: %s", m.Message)
			}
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
	return a.pool.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		err := work(pooled.Conn())
		if err != nil {
			closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
			defer cancel()
			if ctx.Err() != nil { // a server that waits for a lock or its standby does not notice a closed connection
				_ = pooled.Conn().PgConn().CancelRequest(closing)
			}
			_ = pooled.Conn().Close(closing)
		}
		return err
	})
}

// transact names its level, since at a higher one it would not see what was committed while it waited for a lock.
func (a *Account) transact(ctx context.Context, work func(pgx.Tx) error) error {
	return a.borrow(ctx, func(conn *pgx.Conn) error {
		tx, err := conn.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.ReadCommitted})
		if err != nil {
			return err
		}
		if err := work(tx); err != nil {
			return err
		}
		return statement{sql: "COMMIT"}.run(ctx, conn)
	})
}

// query runs one statement, whose first parameter is the account.
func (a *Account) query(ctx context.Context, sql string, args, into []any, each func() error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.borrow(ctx, func(conn *pgx.Conn) error {
		return statement{sql, append([]any{a.key}, args...), into, each}.run(ctx, conn)
	})
}

func (a *Account) exec(ctx context.Context, sql string, args ...any) error {
	return a.query(ctx, sql, args, nil, nil)
}

func asBytes(texts []string) [][]byte {
	all := make([][]byte, len(texts))
	for i, text := range texts {
		all[i] = []byte(text)
	}
	return all
}
