package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxReadsAtOnce is high because each read may wait for a round trip to the signers, which reads that overlap share.
	maxReadsAtOnce = 512
	// maxOpenReceivers bounds the accounts that a wallet remembers to be open.
	maxOpenReceivers = 1024
)

// ErrReceiverFrozen is the warning that Wallet.Prepare gives for a receiver that is frozen, or not admitted to a closed currency.
var ErrReceiverFrozen = errors.New("the receiver is frozen or not admitted, and could not spend the money")

// openingAmount is the least that the first transfer to an account must bring.
func openingAmount(currency ledger.Currency) uint64 { return max(currency.Reserve, 1) }

// checkReceivers refuses a payment that would open an account below the reserve, since it would hold up every later
// nonce. It returns the payments, with the amounts that freezes need in order to open their accounts.
func (w *Wallet) checkReceivers(ctx context.Context, payments []Payment, signed []ledger.Transfer) ([]Payment, error) {
	w.mu.Lock()
	currency, proven := w.currency, w.mayFreeze()
	w.mu.Unlock()
	if slices.ContainsFunc(payments, Payment.setsFreeze) {
		payments = slices.Clone(payments)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	opening, seen := openingAmount(currency), map[ledger.Key]bool{}
	for i, p := range payments {
		first := !seen[p.To]
		seen[p.To] = true
		if !first || signed[i] != nil || p.Amount >= opening || p.holds() {
			continue
		}
		if _, open := w.recallReceiver(p.To); open {
			continue
		}
		reads.Go(func() error {
			switch _, err := w.readReceiver(ctx, p.To, proven); {
			case !errors.Is(err, ErrUnknownAccount):
				return err
			case p.To.IsPocket():
				return fmt.Errorf("payment %d: no gateway that answered knows the pocket %s, and only a hold can open it", i+1, p.To.Address())
			case p.setsFreeze():
				payments[i].Amount = opening
				return nil
			}
			return fmt.Errorf("payment %d: %w: no gateway that answered knows %s, and a first payment must be at least %s", i+1, ErrBelowReserve, p.To.Address(), currency.Format(opening))
		})
	}
	return payments, reads.Wait()
}

// prepareReceivers learns which receivers are open, if the currency has a reserve, and which are frozen, if it has a freezer.
func (w *Wallet) prepareReceivers(ctx context.Context, receivers []ledger.Key) error {
	w.mu.Lock()
	currency, mayFreeze := w.currency, w.mayFreeze()
	w.mu.Unlock()
	var warnings []error
	for _, to := range receivers {
		if err := (Payment{To: to, Amount: 1}).check(w.key); err != nil {
			return err
		}
		freeAt, open := w.recallReceiver(to)
		if (open || currency.Reserve == 0) && (!mayFreeze || time.Since(freeAt) < trustFor/2) {
			continue
		}
		frozen, err := w.readReceiver(ctx, to, mayFreeze)
		if errors.Is(err, ErrUnknownAccount) { // Send knows whether the amount opens it
			frozen = currency.BornFrozen(to)
		} else if err != nil {
			return err
		}
		if frozen {
			warnings = append(warnings, fmt.Errorf("%s: %w", to.Address(), ErrReceiverFrozen))
		}
	}
	return errors.Join(warnings...)
}

// readReceiver remembers an account if it is open. Unless it must be proven, a gateway's word will do, since a lie costs a
// payer only time. But a freezer has no time to lose, and a warning must be true.
func (w *Wallet) readReceiver(ctx context.Context, to ledger.Key, proven bool) (frozen bool, err error) {
	var freeAt time.Time
	if proven {
		var read accountRead
		read, err = w.client.account(ctx, to, request{goal: decision.ProveAbsent, tokenless: true, oldProofWillDo: true}, anyAge)
		if err == nil && read.Balance == 0 && read.Nonce == 0 { // it has a record, but must be opened like any other
			return false, ErrUnknownAccount
		}
		if frozen = read.Frozen; !frozen {
			freeAt = time.Now()
		}
	} else {
		err = w.client.askIfOpen(ctx, to)
	}
	if err != nil {
		return false, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.receivers) == maxOpenReceivers {
		clear(w.receivers)
	}
	w.receivers[to] = freeAt
	return frozen, nil
}

// askIfOpen returns nil if any gateway says that an account has ever been paid.
func (c *Client) askIfOpen(ctx context.Context, key ledger.Key) error {
	floor := c.prove(0)
	// No account is ever closed, so an old answer shows one open as well as a new one does.
	r := request{path: "/v1/accounts/" + key.String(), goal: decision.ProveAbsent, tokenless: true}.allowingStale()
	_, err := callChecking(ctx, c, r, func(account *api.Account, s stamp) error {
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
	return err
}

// recallReceiver returns when an account was last proven not to be frozen, and whether it was ever found open.
func (w *Wallet) recallReceiver(account ledger.Key) (freeAt time.Time, open bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	freeAt, open = w.receivers[account]
	return freeAt, open
}
