package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

const (
	maxReadsAtOnce = 8
	// maxOpenReceivers bounds the accounts that a wallet remembers to be open.
	maxOpenReceivers = 1024
)

// ErrReceiverFrozen is the warning that Wallet.Prepare gives for each receiver that is frozen.
var ErrReceiverFrozen = errors.New("the receiver is frozen, and could not spend the money")

// checkReceivers refuses a payment that would open an account below the reserve, since it would hold up every later
// nonce. It returns the payments, with the amounts that freezes need in order to open their accounts.
func (w *Wallet) checkReceivers(ctx context.Context, payments []Payment, signed []ledger.Transfer) ([]Payment, error) {
	w.mu.Lock()
	currency := w.currency()
	w.mu.Unlock()
	opening, seen := max(currency.Reserve, 1), map[ledger.Key]bool{}
	payments = slices.Clone(payments)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	for i, p := range payments {
		first := !seen[p.To]
		seen[p.To] = true
		if _, open := w.recallReceiver(p.To); open || !first || signed[i] != nil || p.Amount >= opening {
			continue
		}
		reads.Go(func() error {
			switch account, err := w.readReceiver(ctx, p.To); {
			case err != nil || account.Proof != nil:
				return err
			case p.Kind == ledger.Freeze:
				payments[i].Amount = opening
				return nil
			}
			return fmt.Errorf("payment %d: %w: the first payment to %s must be at least %s", i+1, ErrBelowReserve, p.To.Address(), currency.Format(opening))
		})
	}
	return payments, reads.Wait()
}

// prepareReceivers learns which receivers are open, if the currency has a reserve, and which are frozen, if it has a
// freezer.
func (w *Wallet) prepareReceivers(ctx context.Context, receivers []ledger.Key) error {
	w.mu.Lock()
	currency := w.currency()
	w.mu.Unlock()
	mayBeFrozen, warnings := currency.Freezer != ledger.Key{}, make([]error, len(receivers))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	for i, to := range receivers {
		freeAt, open := w.recallReceiver(to)
		if (open || currency.Reserve == 0) && (!mayBeFrozen || time.Since(freeAt) < trustFor/2) {
			continue
		}
		reads.Go(func() error {
			account, err := w.readReceiver(ctx, to)
			if account.Frozen {
				warnings[i] = fmt.Errorf("%s: %w", to.Address(), ErrReceiverFrozen)
			}
			return err
		})
	}
	err := reads.Wait()
	return errors.Join(append(warnings, err)...)
}

// readReceiver proves an account, and remembers it if it is open. A gateway's word would not do: by calling an unused
// address open, it could have the wallet sign what cannot execute, and so stop its later payments and freezes until that expired.
func (w *Wallet) readReceiver(ctx context.Context, to ledger.Key) (Account, error) {
	account, _, err := w.client.account(ctx, to, request{paying: true})
	if err != nil || account.Proof == nil {
		return account, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.receivers) == maxOpenReceivers {
		clear(w.receivers)
	}
	w.receivers[to] = time.Now()
	if account.Frozen {
		w.receivers[to] = time.Time{}
	}
	return account, nil
}

// recallReceiver returns when an account was last proven not to be frozen, and whether it was ever proven open.
func (w *Wallet) recallReceiver(account ledger.Key) (freeAt time.Time, open bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	freeAt, open = w.receivers[account]
	return freeAt, open
}
