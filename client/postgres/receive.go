package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tallyport/quillway/client"
)

// Receive credits each payment to the account exactly once, in the chain's order, however many replicas run it under one
// name. It calls credit in the transaction that moves the name's cursor. That transaction may yet fail, so credit must
// change nothing outside it. Other replicas wait for it, so the server ends it if it is idle for 2 s.
//
// Receive runs until the context ends or something fails. Then call it again: it goes on from the saved cursor.
func (s *Store) Receive(ctx context.Context, c *client.Client, name string, wait client.Status, credit func(context.Context, pgx.Tx, *client.Receipt) error) error {
	known, err := s.advance(ctx, name, client.Cursor{}, nil)
	if err != nil {
		return err
	}
	for receipt, err := range c.Incoming(ctx, s.account, known, wait) {
		if err != nil {
			return err
		}
		next := receipt.Next()
		if !isBefore(known, next) {
			continue // another replica has credited it
		}
		was, err := s.advance(ctx, name, next, func(ctx context.Context, tx pgx.Tx, was client.Cursor) error {
			if isBefore(was, known) { // to move it now would pass over the payments whose credits were lost
				return errors.New("the cursor has gone back, as after a restore from a backup; receive again to credit what was lost")
			}
			return credit(ctx, tx, receipt)
		})
		if err != nil {
			return err
		}
		known = next
		if isBefore(next, was) {
			known = was
		}
	}
	return ctx.Err()
}

// Skip moves a cursor forward, and credits nothing on the way. Use it to start at a height, or to pass a client.HoleError.
func (s *Store) Skip(ctx context.Context, name string, to client.Cursor) error {
	_, err := s.advance(ctx, name, to, nil)
	return err
}

// advance moves a cursor to a place unless it is there or beyond, and returns where it was. If it moves, it does so
// in one transaction with any work.
func (s *Store) advance(ctx context.Context, name string, to client.Cursor, work func(context.Context, pgx.Tx, client.Cursor) error) (was client.Cursor, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	tx, err := s.pool.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.ReadCommitted})
	if err != nil {
		return was, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // if it fails, the pool closes the connection
	rows, err := run(ctx, tx.Conn().PgConn(), fmt.Sprintf("SELECT * FROM quillway_advance(%s, %s, %d, %d)", s.key, text(name), to.Height, to.Index))
	if err == nil {
		_, err = fmt.Sscan(string(rows[0][0])+" "+string(rows[0][1]), &was.Height, &was.Index)
	}
	if err != nil || !isBefore(was, to) {
		return was, err
	}
	if work != nil {
		if err := work(ctx, tx, was); err != nil {
			return was, err
		}
	}
	return was, tx.Commit(ctx)
}

func isBefore(a, b client.Cursor) bool {
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}
