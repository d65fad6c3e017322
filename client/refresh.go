package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/internal/decision"
)

var errUnread = errors.New("no gateway has proven the account")

// refresh sees to it that the account was read at a time or later. Concurrent callers share one read.
func (w *Wallet) refresh(ctx context.Context, since time.Time) error {
	return w.unlessRead(ctx, since, func() error { return w.readAccount(ctx, decision.ProveAbsent, false) })
}

// refreshIfVouched is refresh for a wallet that has no account to remember. If the signers vouch for no gateway, it keeps
// the newest proof that any has. The account then still counts as unread, and Wallet.maySign says what may be signed.
// Gateways pay an outage's backlog in the order in which it came, so a payment that waited for a new proof would go last.
func (w *Wallet) refreshIfVouched(ctx context.Context, since time.Time) error {
	return w.unlessRead(ctx, since, func() error { return w.readAccount(ctx, decision.ProveAbsent, true) })
}

// tryRefresh is refresh for a caller that can go on without it. It asks each gateway once, and concurrent callers share a failure too.
func (w *Wallet) tryRefresh(ctx context.Context, since time.Time) error {
	began := time.Now()
	queueing, cancel := context.WithTimeout(ctx, 2*w.client.config.Patience) // a refresh may be waiting for an outage to end
	defer cancel()
	return w.unlessRead(queueing, since, func() error {
		if w.triedAt.After(began) {
			return errUnread
		}
		err := w.readAccount(ctx, decision.Try, false)
		if err != nil && ctx.Err() == nil {
			w.triedAt = time.Now()
		}
		return err
	})
}

// unlessRead calls read, for one caller at a time, unless the account was read at a time or later.
func (w *Wallet) unlessRead(ctx context.Context, since time.Time, read func() error) error {
	if w.wasReadSince(since) {
		return nil
	}
	select {
	case w.reading <- struct{}{}:
		defer func() { <-w.reading }()
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", errUnread, ctx.Err())
	}
	if w.wasReadSince(since) {
		return nil
	}
	return read()
}

// mayRemember reports whether the wallet may go on from the account that it last proved, however long ago. Gateways refuse
// reads while too few signers vouch for them, but they still take payments.
func (w *Wallet) mayRemember(ctx context.Context) bool {
	return w.wasReadSince(time.Time{}) && ctx.Err() == nil && w.client.verifier.Err() == nil
}

// mustRemember reports whether a wallet that may do so has tried to read the account, and failed.
func (w *Wallet) mustRemember(ctx context.Context, since time.Time) bool {
	return w.mayRemember(ctx) && w.tryRefresh(ctx, since) != nil && w.mayRemember(ctx)
}

// awaitsFirstVouched reports whether the wallet has only a proof that nobody vouched for, and another call is asking for a
// better one. That call may be waiting for an outage to end.
func (w *Wallet) awaitsFirstVouched() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.account.Proof != nil && w.readAt.IsZero() && len(w.reading) > 0
}
