package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A change of the settings can leave a signed transfer with no way into a block, and every later nonce waits behind it. If only
// its fee is too low, the owner must choose, so new payments are refused. Any other such transfer is cancelled.

// ErrBlocked refuses a payment that would wait behind one whose fee has become too low, and may not be raised.
var ErrBlocked = errors.New("an earlier payment holds up all later ones")

// checkNotBlocked is called with w.mu held, and the open transfers reviewed.
func (w *legacyWallet) checkNotBlocked() error {
	for _, nonce := range w.underpriced {
		t := w.newest(nonce)
		if fee, allowed := w.raisedFee(t); t.Fee() < fee && !allowed {
			return fmt.Errorf("%w: %s pays a fee of %s, and the least is now %s; set a limit on fees that covers it, or cancel that payment",
				ErrBlocked, t.ID(w.client.Genesis().ChainID()), w.currency.Format(t.Fee()), w.currency.Format(fee))
		}
	}
	return nil
}

// findUnpayable returns the nonces of the open transfers whose receivers cannot take them, if later ones wait. It asks about the
// others only once it has found the first to be unpayable.
func (w *legacyWallet) findUnpayable(ctx context.Context) map[uint64]bool {
	var open []ledger.Transfer
	w.mu.Lock()
	for nonce := w.account.Nonce; w.review() == nil && nonce+1 < w.end && len(open) < api.MaxBatch; nonce++ {
		if t := w.newest(nonce); t != nil && t.To() != t.From() {
			open = append(open, t)
		}
	}
	currency, hasCurrencies := w.currency, w.settings.Has(ledger.Money)
	w.mu.Unlock()
	if len(open) == 0 || len(w.unpayableAmong(ctx, open[:1], currency, hasCurrencies)) == 0 {
		return nil
	}
	return w.unpayableAmong(ctx, open, currency, hasCurrencies)
}

func (w *legacyWallet) unpayableAmong(ctx context.Context, byNonce []ledger.Transfer, currency ledger.Currency, hasCurrencies bool) map[uint64]bool {
	var small []ledger.Transfer
	unpayable, opened, wanted := map[uint64]bool{}, map[ledger.Key]bool{}, map[ledger.Key]receiverQuestion{}
	for _, t := range byNonce {
		switch to := t.To(); {
		case hasCurrencies && t.Kind() == ledger.Pay && (to.Currency() != w.key.Currency() || to.IsPocket()):
			unpayable[t.SignedNonce()] = true
		case t.Amount() >= currency.Reserve || t.Kind() == ledger.Hold:
			opened[to] = true
		case !opened[to]:
			small, wanted[to] = append(small, t), isOpen
		}
	}
	found, err := w.readReceivers(ctx, wanted, currency)
	for _, t := range small {
		if err == nil && !found[t.To()].open {
			unpayable[t.SignedNonce()] = true
		}
	}
	return unpayable
}
