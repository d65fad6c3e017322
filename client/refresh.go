package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
)

var errUnread = errors.New("no gateway has proven the account")

// refresh sees to it that the account was read at a time or later. Concurrent callers share one read.
func (w *Wallet) refresh(ctx context.Context, since time.Time) error {
	return w.unlessRead(ctx, since, func() error { return w.readAccount(ctx, request{goal: decision.ProveAbsent}) })
}

// refreshIfVouched is refresh for a wallet that has no account to remember. If the signers vouch for no gateway, it keeps
// the newest proof that any has. The account then still counts as unread, and Wallet.maySign says what may be signed.
// Gateways pay an outage's backlog in the order in which it came, so a payment that waited for a new proof would go last.
func (w *Wallet) refreshIfVouched(ctx context.Context, since time.Time) error {
	return w.unlessRead(ctx, since, func() error { return w.readAccount(ctx, request{goal: decision.ProveAbsent, oldProofWillDo: true}) })
}

// tryRefresh is refresh for a caller that can go on without it. It asks each gateway once, and concurrent callers share a failure too.
func (w *Wallet) tryRefresh(ctx context.Context, since time.Time) error {
	return w.tryRead(ctx, since, request{goal: decision.Try})
}

func (w *Wallet) tryRead(ctx context.Context, since time.Time, r request) error {
	began := time.Now()
	queueing, cancel := context.WithTimeout(ctx, 2*w.client.config.Patience) // a refresh may be waiting for an outage to end
	defer cancel()
	return w.unlessRead(queueing, since, func() error {
		if w.triedAt.After(began) {
			return errUnread
		}
		err := w.readAccount(ctx, r)
		if err == nil && r.oldProofWillDo && !w.wasReadSince(since) {
			err = errUnread // nobody vouches for what it has got
		}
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

// mustRemember reports whether a wallet that may do so has tried to read the account, and failed. A gateway answers at once if
// an old proof will do, and otherwise asks the signers first. Only a freeze is worth that wait.
func (w *Wallet) mustRemember(ctx context.Context, since time.Time) bool {
	w.mu.Lock()
	r := request{goal: decision.Try, oldProofWillDo: w.hasSeenRefs() && !w.mayFreeze()}
	w.mu.Unlock()
	return w.mayRemember(ctx) && w.tryRead(ctx, since, r) != nil && w.mayRemember(ctx)
}

// awaitsFirstVouched reports whether the wallet has only a proof that nobody vouched for, and another call is asking for a
// better one. That call may be waiting for an outage to end.
func (w *Wallet) awaitsFirstVouched() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.account.Proof != nil && w.readAt.IsZero() && len(w.reading) > 0
}

// trustFor is how long a wallet signs from the account that it last proved, without asking again. Nothing but time
// rides on it: a payment that an old proof has let go is refused by the ledger, or waits.
const trustFor = time.Minute

// memorySpan is trustFor, unless the account can be frozen: a payment signed after a freeze would go through at the unfreeze.
func (w *Wallet) memorySpan() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mayFreeze() && w.key != w.currency.Freezer {
		return 0
	}
	return trustFor
}

// wasReadSince goes by the wall clock too, since the monotonic one stands still while a phone sleeps.
func (w *Wallet) wasReadSince(since time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.readAt.After(since) && w.readAt.Round(0).After(since)
}

// distrust has the next payment read the account.
func (w *Wallet) distrust() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readAt = time.Time{}
}

// readAccount proves the account, and the settings if they have changed. It never goes back to an older state, since
// reads come one at a time and the client refuses a proof that is older than one it has seen.
func (w *Wallet) readAccount(ctx context.Context, r request) error {
	began := time.Now()
	w.mu.Lock()
	settings := w.settings
	w.mu.Unlock()
	known := settings.Hash()
	r.path, r.tokenless, r.prefersRecent, r.servesSurvey = "&known_settings="+known.String(), true, true, r.oldProofWillDo
	read, err := w.client.account(ctx, w.Key(), r, anyAge)
	if err != nil {
		return err
	}
	account, attached := read.Account, read.settings
	if header := &account.Proof.Header; header.NextSettings != known {
		settings, err = w.client.checkSettings(&api.Settings{Raw: attached}, header.NextSettings)
		if err != nil && !mustStop(err) {
			settings, err = w.client.settings(ctx, header)
		}
		if err != nil {
			return err
		}
	}
	keys, err := w.readKeys(ctx, account, r)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.keys = keys; settings != w.settings {
		w.settings, w.currency, w.pricesProven = settings, currencyOf(settings, w.key), false
		w.openers = settings.Openers().Of(w.key.Currency())
	}
	isRecent := w.client.ageOf(&account.Proof.Header, began) <= w.client.oldestProof()
	w.pricesProven = w.pricesProven || isRecent
	w.isRough = r.oldProofWillDo
	w.noteProof(read, read.isVouched && isRecent)
	w.client.cadence.set(&account.Proof.Header, settings.BlockInterval(w.client.Genesis()))
	if w.believeGlimpse(); !account.Fenced {
		w.unfenced = account.checkpoint()
	}
	if w.account = account; read.isVouched {
		w.readAt = began
	}
	w.legacy.noteRead(read.isVouched && isRecent)
	return nil
}

var errOnlyOldProofs = errors.New("the account's proof is out of date, so the chain has stopped, the gateway lies, or this machine's clock is ahead; " +
	"until it has a recent proof the wallet signs only one payment at a time, since its store may lack later ones")

// proveOrRemember gets the account to sign from, and reports whether that is older than this call.
func (w *Wallet) proveOrRemember(ctx context.Context) (remembers bool, err error) {
	if w.readAhead.Swap(false) && w.wasReadSince(time.Now().Add(-time.Second)) {
		return false, nil
	}
	since := time.Now().Add(-w.memorySpan())
	remembers = w.wasReadSince(since) || w.mustRemember(ctx, since)
	if !remembers {
		err = w.refreshIfVouched(ctx, since)
		remembers = err == nil && !w.wasReadSince(since)
	}
	return remembers, err
}
