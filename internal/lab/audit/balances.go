package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"

	"github.com/tallyport/quillway/ledger"
)

// openAccounts makes the state at height 0, if it can.
func (a *auditor) openAccounts(ctx context.Context) error {
	switch opening := a.Genesis.Opening; {
	case a.Balances != nil:
		s := &state{seed: maphash.MakeSeed()}
		if err := a.Balances(ctx, s.open); err != nil {
			return err
		}
		s.hashOpening()
		if a.fails(CheckReplay, s.root() == opening.Root && uint64(s.count) == opening.Accounts) {
			return fmt.Errorf("these %d balances are not the %d that the genesis was made from; give the same rows, in the same order", s.count, opening.Accounts)
		}
		a.chain.state = s
	case opening.Dev != nil && opening.Accounts < uint64(absent):
		a.chain.state = newDevState(opening.Accounts, opening.Dev)
		root := a.chain.state.root()
		a.require(CheckReplay, root == opening.Root, "the genesis has the state root %s, but its accounts give %s", opening.Root, root)
	default:
		a.skip("balances, state roots, the supply and event streams: give the opening balances with --balances")
	}
	return nil
}

// open adds the next of the genesis's accounts.
func (s *state) open(key ledger.Key, balance uint64) error {
	if s.count%pageAccounts == 0 {
		s.pages = append(s.pages, make([]account, pageAccounts))
	}
	*s.at(s.count), s.openedWith = account{key, holding{balance: balance}}, append(s.openedWith, balance)
	s.count++
	return nil
}

// WriteBalances writes the balances after the last block, as a CSV from which a new network can be founded. It leaves
// out what nobody can spend. A genesis has no freezes, so frozen accounts are comments, for the founders to decide on.
// It has no pockets either, so their money is their homes'.
// Evidence of a fork is no obstacle once the operators have settled it, since the
// liars may then refuse to be removed, and a new network is all that remains.
func (r *Report) WriteBalances(out io.Writer) error {
	if !r.Replayed {
		return errors.New("the last balances are known only from a replay; give the opening ones with --balances")
	}
	if !r.isSound {
		return errors.New("the last balances are not written: the audit must finish, and find no violation but the evidence of a fork that no gateway is halted over")
	}
	w := bufio.NewWriter(out) // it keeps the first error
	_, _ = fmt.Fprintf(w, "# After block %d.\naddress,amount\n", r.Height)
	refunds := r.state.refunds()
	for position := range r.state.count {
		a := *r.state.at(position)
		a.balance += refunds[position]
		currency, listed := r.Totals[0].Currency, int(currencyOf(a.key)) < len(r.Totals)
		if listed {
			currency = r.Totals[currencyOf(a.key)].Currency
		}
		switch {
		case a.key == networkAccount(currencyOf(a.key)):
		case !listed: // nobody can spend what the first rules let be paid there
		case isPocket(a.key) && !a.frozen():
		case a.frozen():
			_, _ = fmt.Fprintf(w, "# Frozen: %s,%s\n", a.key.Address(), currency.Format(a.balance))
		default:
			_, _ = fmt.Fprintf(w, "%s,%s\n", a.key.Address(), currency.Format(a.balance))
		}
	}
	return w.Flush()
}
