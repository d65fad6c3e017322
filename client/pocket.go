package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// Why money cannot leave a pocket.
var (
	ErrPocketNotOpen   = errors.New("the pocket is not open")
	ErrPocketNotDue    = errors.New("the pocket is not due")
	ErrNothingToRefund = errors.New("the pocket is empty, and the last of its money did not go home")
)

// A PocketAccount is a pocket's proven balance. Its takers may empty it at any moment, and the proof may be some seconds
// old. So hand over cash only on the outcome of a take that you drafted, and never because a pocket is full.
type PocketAccount struct {
	Address ledger.Key
	Account
	State ledger.PocketState // as the next block finds it
	Left  time.Duration      // that its takers are sure of, from the proof's block. The deadline usually comes ledger.MaxHeadStart later.

	dueIn time.Duration // if blocks keep their interval
}

// Pocket is Account for a pocket.
func (c *Client) Pocket(ctx context.Context, address ledger.Key) (PocketAccount, error) {
	if !address.IsPocket() {
		return PocketAccount{}, fmt.Errorf("%s is not a pocket", address.Address())
	}
	account, err := c.Account(ctx, address)
	if err != nil {
		return PocketAccount{}, err
	}
	record := ledger.Account{Balance: account.Balance, Frozen: account.Frozen, Deadline: account.Deadline}
	pocket := PocketAccount{Address: address, Account: account, State: record.PocketAt(account.Height + 1)}
	if account.Deadline > account.Height {
		settings, err := c.settings(ctx, &account.Proof.Header)
		if err != nil {
			return PocketAccount{}, err
		}
		blocks, interval := account.Deadline-account.Height, settings.BlockInterval(c.Genesis())
		pocket.Left, pocket.dueIn = ledger.LeastTime(blocks, interval), time.Duration(blocks)*interval
	}
	return pocket, nil
}

// PocketTerms finds a pocket's terms in its history. The address is their hash, so no gateway can alter them.
func (c *Client) PocketTerms(ctx context.Context, address ledger.Key) (terms *ledger.Pocket, err error) {
	if !address.IsPocket() {
		return nil, fmt.Errorf("%s is not a pocket", address.Address())
	}
	for range c.config.Gateways { // each leads a search of its own, since a liar's cursor can skip anything
		skipped, failure := c.searchHistory(ctx, address, false, func(entries []api.Transfer) bool {
			for _, entry := range entries {
				if t, err := fromHex(entry.Raw, ledger.ParseTransfer); err == nil && t.Pocket() != nil && t.PocketAddress() == address {
					terms = t.Pocket()
				}
			}
			return terms != nil
		})
		if terms != nil || ctx.Err() != nil {
			return terms, cmp.Or(failure, ctx.Err())
		}
		err = cmp.Or(err, failure, skipped)
		c.preferred.Add(1)
	}
	return nil, cmp.Or(err, error(api.NewProblem(api.CodeNotFound, "no gateway that answered knows of a hold in the pocket "+address.Address())))
}

// Pockets returns those in which an account has money, in the order of their first holds. It reads the account's whole
// statement, whose nonces prove that no hold is left out.
func (c *Client) Pockets(ctx context.Context, home ledger.Key) ([]PocketAccount, error) {
	if account, err := c.Account(ctx, home); err != nil || account.Nonce == 0 || home.IsPocket() {
		return nil, err
	}
	books, err := c.Statement(ctx, home, Period{})
	if err != nil {
		return nil, err
	}
	sent := slices.DeleteFunc(books.Movements, func(m Movement) bool { return !m.pays })
	if !books.Complete && uint64(len(sent)) < books.Latest.Nonce {
		return nil, errMissing(0) // a statement that is not Complete may lack the first
	}
	var pockets []PocketAccount
	seen := map[ledger.Key]bool{}
	for _, m := range sent {
		if m.Kind == Hold && !seen[m.Counterparty] {
			pockets, seen[m.Counterparty] = append(pockets, PocketAccount{Address: m.Counterparty}), true
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReadsAtOnce)
	for i, p := range pockets {
		reads.Go(func() (err error) {
			if pockets[i], err = c.Pocket(ctx, p.Address); errors.Is(err, ErrUnknownAccount) {
				return fmt.Errorf("the pocket %s is denied, though a hold in it is proven: %w", p.Address.Address(), ErrOmission)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(pockets, func(p PocketAccount) bool { return p.Balance == 0 }), nil
}

// Refund sees a pocket's money home, and needs no key. Gateways do that by themselves, so call it to have the proof, or
// if they have not. It waits for a deadline that comes before the context ends, and otherwise returns ErrPocketNotDue.
//
// If the pocket is empty, the outcome is that of the refund which emptied it. So count each outcome's ID only once.
func (c *Client) Refund(ctx context.Context, terms *ledger.Pocket, options Options) (Outcome, error) {
	if err := cmp.Or(terms.Validate(), c.checkGoal(options.Wait)); err != nil {
		return Outcome{}, err
	}
	c.KnowPocket(terms)
	for {
		pocket, err := c.Pocket(ctx, terms.Address())
		refund := ledger.NewReturn(pocket.Address, terms.Home, ledger.Account{Balance: pocket.Balance, Nonce: pocket.Nonce})
		switch end, ends := ctx.Deadline(); {
		case err != nil:
		case pocket.Balance == 0:
			refund, err = c.lastRefund(ctx, pocket)
		case pocket.Frozen:
			err = fmt.Errorf("%w: nothing leaves the pocket until the freezer releases it", ErrFrozen)
		case pocket.State == ledger.PocketOpen && ends && time.Until(end) < pocket.dueIn:
			err = fmt.Errorf("%w: it goes home in about %v, after block %d", ErrPocketNotDue, pocket.dueIn, pocket.Deadline)
		case pocket.State == ledger.PocketOpen:
			select {
			case <-ctx.Done():
				return Outcome{}, fmt.Errorf("%w: %w", ErrPocketNotDue, ctx.Err())
			case <-time.After(min(pocket.dueIn, c.config.Patience)):
				continue
			}
		}
		if err != nil {
			return Outcome{}, err
		}
		outcomes, err := c.Submit(ctx, []ledger.Transfer{refund}, options)
		if err != nil {
			return Outcome{}, err
		} else if outcomes[0].Status != Rejected { // or else the pocket has changed since its proof
			return outcomes[0], nil
		}
	}
}

// lastRefund returns the transfer that is proven to have emptied a pocket, if that paid its home.
func (c *Client) lastRefund(ctx context.Context, pocket PocketAccount) (ledger.Transfer, error) {
	blocks, err := c.findUsers(ctx, pocket.Address, map[uint64][]*Outcome{pocket.Nonce - 1: {}})
	for _, users := range blocks {
		if err = c.proveConfirmed(ctx, users); err == nil && users[0].Transfer.IsRefund() {
			return users[0].Transfer, nil
		} else if err == nil {
			return nil, ErrNothingToRefund
		}
	}
	return nil, fmt.Errorf("the pocket is empty, and the transfer that emptied it could not be read: %w", cmp.Or(err, ErrOmission))
}
