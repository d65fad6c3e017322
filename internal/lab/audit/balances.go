package audit

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// openAccounts makes the state at height 0, if it can.
func (a *auditor) openAccounts(ctx context.Context) error {
	switch opening := a.Genesis.Opening; {
	case a.Balances != nil:
		s := &state{seed: maphash.MakeSeed(), salts: a.salts(), openedAs: map[uint32]uint64{}}
		if err := a.Balances(ctx, s.open); err != nil {
			return err
		}
		s.hashOpening()
		if a.fails(CheckReplay, s.root() == opening.Root && uint64(s.count) == opening.Accounts) {
			return fmt.Errorf("these %d balances are not the %d that the genesis was made from; give the same rows, in the same order", s.count, opening.Accounts)
		}
		a.chain.state = s
	case opening.Dev != nil && opening.Accounts < uint64(absent):
		a.chain.state = newDevState(opening.Accounts, opening.Dev, a.salts())
		root := a.chain.state.root()
		a.require(CheckReplay, root == opening.Root, "the genesis has the state root %s, but its accounts give %s", opening.Root, root)
	case a.Genesis.Settings.Additions().Earlier != ledger.EarlierChain{}:
		a.chain.nonces = nil
		a.skip("nonces and claims, since accounts kept their nonces from an earlier chain: give the opening balances with --balances")
		fallthrough
	default:
		a.skip("balances, state roots, the supply and event streams: give the opening balances with --balances")
	}
	return nil
}

// open adds the next of the genesis's accounts.
func (s *state) open(key ledger.Key, opened ledger.Account) error {
	if s.count%pageAccounts == 0 {
		s.pages = append(s.pages, make([]account, pageAccounts))
	}
	for _, flag := range [...]struct {
		bit   uint64
		isSet bool
	}{{frozenBit, opened.Frozen}, {unadmittedBit, opened.Unadmitted}, {fencedBit, opened.Fenced}, {rekeyedBit, opened.Rekeyed}, {openedBit, opened.Opened}} {
		if flag.isSet {
			s.openedAs[s.count] |= flag.bit
		}
	}
	if opened.Nonce > 0 {
		s.openedAs[s.count] |= opened.Nonce
	}
	*s.at(s.count), s.openedWith = account{key, holding{opened.Balance, s.openedAs[s.count]}}, append(s.openedWith, opened.Balance)
	s.count++
	return nil
}

// Len and At give the list of accounts to whoever has the Books.
func (s *state) Len() uint64 { return uint64(s.count) }

func (s *state) At(position uint64) (ledger.Key, ledger.Account) {
	a := s.at(uint32(position))
	return a.key, ledger.Account{
		Balance: a.balance, Nonce: a.nonce(), Frozen: a.frozen(), Unadmitted: a.flaggedNonce&unadmittedBit != 0, Fenced: a.fenced(), Deadline: a.deadline(),
		Rekeyed: a.has(rekeyedBit), Opened: a.has(openedBit),
	}
}

// Books are the replayed accounts after the last block, with the signers and settings that it leaves in force.
type Books struct {
	Genesis  *ledger.Genesis
	Signers  *ledger.SignerSet
	Settings *ledger.Settings
	Height   uint64
	Accounts *state
}

func (a *auditor) books() Books {
	return Books{Genesis: a.Genesis, Signers: a.chain.next.SignerSet, Settings: a.chain.settings, Height: a.chain.height(), Accounts: a.chain.state}
}

// mayBeBehind says why a block above the chain that was read may have been confirmed, or returns nil.
func (a *auditor) mayBeBehind() error {
	c, heard := a.chain, map[string]bool{}
	for _, g := range c.answering {
		heard[g.status.Gateway] = true
		if g.status.Halted {
			return fmt.Errorf("%s is halted, and shows only what is final", g.url)
		}
		for _, alarm := range g.status.Alarms {
			if g.status.Height == c.height() && (alarm.Kind == "heads_missing" || alarm.Kind == "blocks_missing") {
				return fmt.Errorf("%s knows of a later block, and has the alarm %s", g.url, alarm.Kind)
			}
		}
	}
	unheard := slices.IndexFunc(c.settings.Gateways, func(m ledger.Member) bool { return !heard[m.Key.String()] })
	joining := slices.DeleteFunc(c.settings.Additions().Joining, func(key ledger.Key) bool { return heard[key.String()] })
	switch {
	case len(c.silent) > 0:
		return fmt.Errorf("%s does not answer, and may have later blocks", c.silent[0])
	case unheard >= 0:
		listed := c.settings.Gateways[unheard]
		return fmt.Errorf("the listed gateway %q (%s) may have later blocks, and none of --gateways gives that key in its status", listed.Name, listed.Key.Short())
	case len(joining) > 0:
		return fmt.Errorf("a notice announces the node %s, which may have joined and have later blocks, and none of --gateways gives that key in its status", joining[0].Short())
	case a.laterAnchor > 0:
		return fmt.Errorf("the base chain holds an anchor of block %d, and the gateways' chains end at %d", a.laterAnchor, c.height())
	}
	return nil
}

// LastBooks returns the books from which a new network can be founded, unless a later block may have been confirmed.
// Evidence of a fork is no obstacle once the operators have settled it, since the
// liars may then refuse to be removed, and a new network is all that remains. Nor is a ref that was paid twice, which any
// account can bring about, and which leaves the books right.
func (r *Report) LastBooks() (Books, error) {
	const fromDisks = "`quillway last-balances` gets them from the nodes' disks"
	switch {
	case !r.Replayed:
		return Books{}, errors.New("the audit knows balances only from a replay; give the opening ones with --balances. Without those, " + fromDisks)
	case !r.isSound:
		return Books{}, errors.New("the audit must finish, and find no violation but the evidence of a fork that no gateway is halted over. If it cannot finish, " + fromDisks)
	case r.behind != nil:
		return Books{}, fmt.Errorf("%w. If that cannot be mended, %s", r.behind, fromDisks)
	}
	return r.books, nil
}
