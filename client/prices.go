package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxReadsAtOnce = 8
	// maxOpenReceivers bounds the accounts that a wallet remembers to be open.
	maxOpenReceivers = 1024
)

// LimitFee sets the most that the wallet may pay for one transfer. Up to that, it answers a rise of
// the least fee by signing its open transfers again at the same nonces, so that only one of each
// pair can be confirmed. With no limit it signs a new payment at the fee in force, and replaces nothing
// once it has seen that fee proven.
func (w *Wallet) LimitFee(most uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.feeLimit = &most
}

// feeFor returns what to pay for a transfer, given any fee that was asked for. The caller holds w.mu.
func (w *Wallet) feeFor(asked uint64) (uint64, error) {
	fee, limit := max(asked, w.settings.MinFee), cmp.Or(asked, w.settings.MinFee)
	if w.feeLimit != nil {
		limit = *w.feeLimit
	}
	if fee > limit {
		return 0, fmt.Errorf("%w: it would be %d, and the limit is %d", ErrFeeAboveLimit, fee, limit)
	}
	return fee, nil
}

// replacement returns the same payment at the least fee, or nil if the transfer needs none or the
// limit or the funds allow none. The caller holds w.mu.
func (w *Wallet) replacement(t ledger.Transfer, funds uint64) (ledger.Transfer, error) {
	fee := w.settings.MinFee
	allowed := w.unpriced[t.Nonce()]
	if w.feeLimit != nil {
		allowed = fee <= *w.feeLimit
	}
	if t.Fee() >= fee || !allowed || fee-t.Fee() > funds {
		return nil, nil
	}
	payment := t.Payment()
	payment.Fee = fee
	return payment.SignWith(w.client.Genesis().ChainID(), w.signer)
}

// samePayment reports whether two transfers were signed for one payment. Only a tag can show that.
func samePayment(a, b ledger.Transfer) bool { return len(a.Tag()) > 0 && equalButForFee(a, b) }

func equalButForFee(a, b ledger.Transfer) bool {
	return a.From() == b.From() && a.Nonce() == b.Nonce() && a.To() == b.To() && a.Amount() == b.Amount() &&
		a.ValidUntil() == b.ValidUntil() && bytes.Equal(a.Memo(), b.Memo()) && bytes.Equal(a.Tag(), b.Tag())
}

// followReplacements points each outcome at the transfer with the highest fee that was signed for its
// payment.
func (w *Wallet) followReplacements(pending []*Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range pending {
		for _, t := range w.open[o.Transfer.Nonce()] {
			if t.Fee() > o.Transfer.Fee() && samePayment(t, o.Transfer) {
				*o = w.client.newOutcome(t)
			}
		}
	}
}

// checkReceivers refuses a payment that would open an account below the reserve, since it would hold
// up every later nonce. It takes a gateway's word that an account is open: a lie only costs time.
func (w *Wallet) checkReceivers(ctx context.Context, payments []Payment, signed []ledger.Transfer) error {
	w.mu.Lock()
	reserve := w.settings.Reserve
	w.mu.Unlock()
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	seen := map[ledger.Key]bool{}
	for i, p := range payments {
		first := !seen[p.To]
		seen[p.To] = true
		if !first || signed[i] != nil || p.Amount >= reserve || w.knowsOpen(p.To) {
			continue
		}
		reads.Go(func() error {
			floor := w.client.prove(0)
			// No account is ever closed, so an old answer shows one open as well as a new one does.
			r := request{path: "/v1/accounts/" + p.To.String(), goal: decision.ProveAbsent, tokenless: true}.allowingStale()
			_, err := callChecking(ctx, w.client, r, func(account *api.Account, s stamp) error {
				switch {
				case account.Balance != 0 || account.Nonce != 0:
					return nil
				case account.Height < floor:
					return errLagging(floor)
				case s.stale != nil:
					return api.NewProblem(api.CodeBehind, "it does not know the receiver, but the chain may have gone on without it")
				}
				return errNoAccount
			})
			if errors.Is(err, ErrUnknownAccount) {
				return fmt.Errorf("payment %d: %w: no gateway that answered knows %s, and a first payment must be at least %d", i+1, ErrBelowReserve, p.To.Address(), reserve)
			}
			if err == nil {
				w.noteOpen(p.To)
			}
			return err
		})
	}
	return reads.Wait()
}

func (w *Wallet) knowsOpen(account ledger.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receivers[account]
}

func (w *Wallet) noteOpen(account ledger.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.receivers) == maxOpenReceivers {
		clear(w.receivers)
	}
	w.receivers[account] = true
}
