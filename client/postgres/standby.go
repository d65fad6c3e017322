package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
)

// awaitStandby returns once the synchronous standby, if there is one, has all that was committed before the call.
//
// An earlier commit's success does not show that: if its wait was cancelled, the server only warned, and pgx gives warnings
// to the pool's owner alone. So this makes one more write, by locking a row, and reads the reply itself.
func (a *Account) awaitStandby(ctx context.Context) error {
	const sql = "SELECT quillway_durable() FROM quillway_accounts WHERE id = %d AND current_setting('synchronous_standby_names') <> '' FOR KEY SHARE"
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.pool.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		conn := pooled.Conn().PgConn()
		err := execStrictly(ctx, conn, fmt.Sprintf(sql, a.id))
		if err != nil {
			_ = conn.Close(ctx) // the rest of the reply is unread
		}
		return err
	})
}

// execStrictly takes a warning for a failure.
func execStrictly(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	const warningClass = "01"
	conn.Frontend().SendQuery(&pgproto3.Query{String: sql})
	err := conn.Frontend().Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = conn.ReceiveMessage(ctx); m := message.(type) {
		case *pgproto3.ReadyForQuery:
			return nil
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.NoticeResponse:
			if strings.HasPrefix(m.Code, warningClass) {
				return fmt.Errorf("the database warned: %s", m.Message)
			}
		}
	}
	return err
}
