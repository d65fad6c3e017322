package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// holdSeconds rounds up, so that takers get all the time that they were promised.
func (p Payment) holdSeconds() uint32 { return uint32((p.HoldFor + time.Second - 1) / time.Second) }

// addressed fills in the receiver that a pocket's terms imply, or an approval.
func (p Payment) addressed() Payment {
	if p.Pocket != nil && p.Kind == ledger.Hold {
		p.To = cmp.Or(p.To, p.Pocket.Address())
	} else if p.Pocket != nil {
		p.To = cmp.Or(p.To, p.Pocket.Payee)
	} else if p.rekeys() {
		p.To = cmp.Or(p.To, p.Approval.Change().Account)
	}
	return p
}

func (p Payment) holds() bool { return p.Kind == ledger.Hold }

// checkPocket is the part of check that concerns pockets.
func (p Payment) checkPocket(from ledger.Key) error {
	switch usesPocket := p.holds() || p.Kind == ledger.Take; {
	case p.Kind.OfPocket() && !usesPocket:
		return errors.New("a return is sent by Refund, and an exchange begins with NewTrade")
	case usesPocket != (p.Pocket != nil) || !p.holds() && p.HoldFor != 0:
		return errors.New("the kinds Hold and Take need a Pocket, no other kind has one, and only a hold lasts for a time")
	case p.To.IsPocket() && !p.holds() && (p.Amount > 0 || !p.setsFreeze()):
		return fmt.Errorf("%s is a pocket, to which only its home can bring money, by a hold", p.To.Address())
	case !usesPocket && from.IsPocket() && p.Kind != ledger.Seize:
		return fmt.Errorf("%s is a pocket, from which its takers pay by a take", from.Address())
	case !usesPocket:
		return nil
	}
	switch err := p.Pocket.Validate(); {
	case err != nil:
		return err
	case p.ValidUntil == Never:
		return errors.New("a hold or a take must expire")
	case !p.holds():
		return nil // an order checks the rest
	case from != p.Pocket.Home || p.To != p.Pocket.Address():
		return errors.New("a hold is from the pocket's home, to the pocket")
	case p.Amount == 0:
		return errors.New("the amount must be above 0")
	case p.HoldFor < time.Second || p.HoldFor > ledger.MaxHoldSeconds*time.Second:
		return errors.New("a hold lasts from a second to 30 days")
	}
	return nil
}

// leastFee is that of a payment which has been through checkHolds. The caller holds w.mu.
func (w *Wallet) leastFee(p Payment) uint64 {
	if p.holds() {
		return w.currency.HoldFee(p.isFirstHold)
	} else if p.rekeys() {
		return w.currency.RekeyFee(p.Approval.Change())
	}
	return w.currency.MinFee
}

// reserve is what the wallet's account must keep. The caller holds w.mu.
func (w *Wallet) reserve() uint64 {
	if w.key.IsPocket() {
		return 0
	}
	return w.currency.Reserve
}

// readPocket gives zeros for a pocket that no gateway knows. If they all lie, the network gets a first hold's fee again.
func (w *Wallet) readPocket(ctx context.Context, address ledger.Key) (Account, error) {
	read, err := w.client.account(ctx, address, request{goal: decision.ProveAbsent, tokenless: true, oldProofWillDo: true}, anyAge)
	if errors.Is(err, ErrUnknownAccount) {
		return Account{}, nil
	}
	return read.Account, err
}

// checkTakers refuses takers that have been the account's spender, together or one alone, and are now neither that nor its master.
// Such keys may be a thief's, and nothing can take them off a pocket.
func (w *Wallet) checkTakers(ctx context.Context, takers ledger.Policy) error {
	w.mu.Lock()
	generation, present := w.keys.generation, w.spender()
	w.mu.Unlock()
	var suspects []ledger.Policy
	for _, key := range takers.Keys {
		if !slices.Contains(present.Keys, key) {
			suspects = append(suspects, ledger.SoleKey(key))
		}
	}
	if len(suspects) > 0 && len(takers.Keys) > 1 {
		suspects = append(suspects, takers)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	for _, suspect := range suspects {
		for earlier := range generation {
			reads.Go(func() error {
				if was, err := w.client.isNamed(ctx, ledger.SpenderRecordOf, w.key, earlier, suspect); err != nil || !was {
					return err
				}
				keys, err := w.client.Keys(ctx, w.key)
				if err != nil {
					return err
				} else if isMaster, err := w.client.IsMaster(ctx, w.key, keys, suspect); err != nil || isMaster {
					return err
				}
				return fmt.Errorf("%w: %s has replaced keys that are among the pocket's takers; name takers that have its present spender", ErrWrongKeys, w.key.Address())
			})
		}
	}
	return reads.Wait()
}

// checkHolds marks each new hold that is its pocket's first, and so costs more. A hold in a due pocket would hold up
// every later nonce, so it has such a pocket refunded, and refuses one that is frozen, or whose takers fail checkTakers.
func (w *Wallet) checkHolds(ctx context.Context, payments []Payment, signed []ledger.Transfer) error {
	if !slices.ContainsFunc(payments, Payment.holds) {
		return nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	seen := map[ledger.Key]bool{}
	for i, p := range payments {
		if !p.holds() || signed[i] != nil || seen[p.To] {
			continue
		}
		seen[p.To] = true
		w.client.KnowPocket(p.Pocket)
		reads.Go(func() error { return w.checkTakers(ctx, p.Pocket.Takers) })
		reads.Go(func() error {
			pocket, err := w.readPocket(ctx, p.To)
			payments[i].isFirstHold = pocket.Deadline == 0
			switch {
			case pocket.Frozen:
				return fmt.Errorf("payment %d: the pocket %s: %w", i+1, p.To.Address(), ErrReceiverFrozen)
			case pocket.Balance > 0 && pocket.Deadline <= pocket.Height:
				refund := ledger.NewReturn(p.To, w.key, ledger.Account{Balance: pocket.Balance, Nonce: pocket.Nonce})
				_, err = w.client.Submit(ctx, []ledger.Transfer{refund}, Options{})
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return reads.Wait()
}
