package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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

// ErrReceiverFrozen says that a receiver is frozen, or not admitted to a closed currency. See Payment.EvenIfFrozen.
var ErrReceiverFrozen = errors.New("the receiver is frozen or not admitted, and could not spend the money")

// A FrozenReceiversError is an ErrReceiverFrozen that names every such payment of a call.
type FrozenReceiversError struct {
	Payments []int // their indexes, in order

	first ledger.Key
}

func (e *FrozenReceiversError) Error() string {
	text := fmt.Sprintf("payment %d: %s: %v", e.Payments[0]+1, e.first.Address(), ErrReceiverFrozen)
	if len(e.Payments) > 1 {
		text += fmt.Sprintf(", and nor could the receivers of %d more", len(e.Payments)-1)
	}
	return text
}

func (e *FrozenReceiversError) Unwrap() error { return ErrReceiverFrozen }

// spender returns the account that a freeze must not have stopped, if there is one.
func (p Payment) spender(from ledger.Key) (account ledger.Key, matters bool) {
	if account = p.To; p.holds() {
		account = p.Pocket.Payee
	}
	return account, !p.EvenIfFrozen && (p.kind().NeedsAmount() || p.rekeys() && p.Amount > 0) && account != from
}

// checkReceivers refuses a payment to a frozen account, and one that would open an account below the reserve, since that would
// hold up every later nonce. It returns the payments, with the amounts that freezes need in order to open their accounts.
func (w *Wallet) checkReceivers(ctx context.Context, payments []Payment, signed []ledger.Transfer) ([]Payment, error) {
	w.mu.Lock()
	currency, mayFreeze, rules := w.currency, w.mayFreeze(), w.openingRules()
	w.mu.Unlock()
	var holds []int // those whose payees must be open, since a take opens none
	var small []int // the first payments to their receivers that would not open them
	seen, wanted := map[ledger.Key]bool{}, map[ledger.Key]receiverQuestion{}
	hasSmall := slices.ContainsFunc(payments, func(p Payment) bool { return !rules.opensAnyone(p) })
	for i, p := range payments {
		if signed[i] != nil {
			continue
		}
		w.client.KnowPocket(p.Pocket)
		if spender, matters := p.spender(w.key); matters && mayFreeze {
			wanted[spender] = isFrozen
		}
		if p.holds() && rules.mustBeOpenForTake(p.Pocket.Payee) && !w.knowsOpen(p.Pocket.Payee) {
			holds, wanted[p.Pocket.Payee] = append(holds, i), max(wanted[p.Pocket.Payee], isOpen)
		}
		if !hasSmall {
			continue
		} else if !seen[p.To] && !rules.opensAnyone(p) && !w.knowsOpen(p.To) {
			small, wanted[p.To] = append(small, i), max(wanted[p.To], isOpen)
		}
		seen[p.To] = true
	}
	found, err := w.readReceivers(ctx, wanted, currency)
	if err := cmp.Or(err, w.client.checkApprovals(ctx, payments, signed)); err != nil {
		return nil, err
	}
	var frozen FrozenReceiversError
	for i, p := range payments {
		if signed[i] != nil {
			continue
		}
		if spender, matters := p.spender(w.key); matters && found[spender].frozen {
			frozen.Payments, frozen.first = append(frozen.Payments, i), cmp.Or(frozen.first, spender)
		}
	}
	if frozen.Payments != nil {
		return nil, &frozen
	}
	for _, i := range holds {
		payee := payments[i].Pocket.Payee
		isOpenedHere := slices.ContainsFunc(payments, func(p Payment) bool { return p.To == payee })
		if !found[payee].open && !isOpenedHere {
			return nil, fmt.Errorf("payment %d: %w: no gateway that answered knows the payee %s, so no take could pay it; have an opener admit it first", i+1, ErrNotOpened, payee.Address())
		}
	}
	if len(small) > 0 {
		payments = slices.Clone(payments)
	}
	for _, i := range small {
		if found[payments[i].To].open {
			continue
		} else if payments[i].Amount, err = rules.open(payments[i]); err != nil {
			return nil, fmt.Errorf("payment %d: %w", i+1, err)
		}
	}
	return payments, nil
}

// prepareReceivers learns which receivers are open, if the currency has a reserve or openers, and which are frozen, if it has a freezer.
func (w *Wallet) prepareReceivers(ctx context.Context, receivers []ledger.Key) error {
	w.mu.Lock()
	currency, mayFreeze, hasOpeners := w.currency, w.mayFreeze(), len(w.openers) > 0
	w.mu.Unlock()
	wanted := map[ledger.Key]receiverQuestion{}
	for _, to := range receivers {
		if err := (Payment{To: to, Amount: 1}).check(w.key); err != nil {
			return err
		}
		if mayFreeze {
			wanted[to] = isFrozen
		} else if (currency.Reserve > 0 || hasOpeners) && !w.knowsOpen(to) {
			wanted[to] = isOpen
		}
	}
	found, err := w.readReceivers(ctx, wanted, currency)
	if err != nil {
		return err
	}
	var frozen FrozenReceiversError
	for i, to := range receivers {
		if found[to].frozen {
			frozen.Payments, frozen.first = append(frozen.Payments, i), cmp.Or(frozen.first, to)
		}
	}
	if frozen.Payments != nil {
		return &frozen
	}
	return nil
}

// A receiverQuestion is the most that must be learnt of an account.
type receiverQuestion int

const (
	isOpen receiverQuestion = iota
	isFrozen
)

// A receiverState is what a payer must know of an account. In a closed currency, one that is not open yet is frozen.
type receiverState struct{ open, frozen bool }

// readReceivers remembers the accounts that are open, since none is ever closed. Whether one is frozen is asked every time.
func (w *Wallet) readReceivers(ctx context.Context, wanted map[ledger.Key]receiverQuestion, currency ledger.Currency) (map[ledger.Key]receiverState, error) {
	found := make(map[ledger.Key]receiverState, len(wanted))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	for to, question := range wanted {
		reads.Go(func() error {
			read := w.client.readReceiver
			if w.client.passes != nil {
				read = w.askAfterReceiver
			}
			r, err := read(ctx, to, question, currency)
			w.mu.Lock()
			defer w.mu.Unlock()
			if found[to] = r; r.open {
				if len(w.receivers) == maxOpenReceivers {
					clear(w.receivers)
				}
				w.receivers[to] = true
			}
			return err
		})
	}
	return found, reads.Wait()
}

// readReceiver takes a gateway's word where nobody can freeze, since a lie then costs a payer only time. But money that is paid
// to a frozen account can be seized, so that question takes as recent a proof as Account does. A freeze must not wait for one.
func (c *Client) readReceiver(ctx context.Context, to ledger.Key, question receiverQuestion, currency ledger.Currency) (receiverState, error) {
	if currency.Freezer == (ledger.Key{}) {
		err := c.askIfOpen(ctx, to)
		if errors.Is(err, ErrUnknownAccount) {
			return receiverState{}, nil
		}
		return receiverState{open: err == nil}, err
	}
	maxAge := anyAge
	if question == isFrozen {
		maxAge = c.oldestProof()
	}
	read, err := c.account(ctx, to, request{goal: decision.ProveAbsent, tokenless: true, skipsSilent: true, oldProofWillDo: question == isOpen}, maxAge)
	if errors.Is(err, ErrUnknownAccount) {
		return receiverState{frozen: currency.BornFrozen(to)}, nil
	} else if err != nil {
		return receiverState{}, fmt.Errorf("cannot tell whether %s is frozen: %w", to.Address(), err)
	}
	open := read.Balance != 0 || read.Nonce != 0 || read.Opened // an empty record must be opened like any other
	return receiverState{open: open, frozen: read.Frozen || !open && currency.BornFrozen(to)}, nil
}

// askIfOpen returns nil if any gateway says that an account has ever been paid.
func (c *Client) askIfOpen(ctx context.Context, key ledger.Key) error {
	floor := c.prove(0)
	// No account is ever closed, so an old answer shows one open as well as a new one does.
	r := request{path: "/v1/accounts/" + key.String(), goal: decision.ProveAbsent, tokenless: true, skipsSilent: true}.allowingStale()
	_, err := callChecking(ctx, c, r, func(account *api.Account, s stamp) error {
		switch {
		case account.Balance != 0 || account.Nonce != 0 || account.Opened:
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

func (w *Wallet) knowsOpen(account ledger.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receivers[account]
}
