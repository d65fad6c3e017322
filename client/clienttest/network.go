// Package clienttest is a network on paper, for quick tests of clients: a chain whose signers' keys are all
// known, and gateways that answer with true proofs unless a test has them play a trick.
//
// It opens no socket and starts no goroutine, so it also runs in the simulated time of testing/synctest. It has
// no base chain, and it imports nothing of a node's.
package clienttest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// The genesis gives Opening to each of the first Funded devnet accounts.
const (
	Funded  = 64
	Opening = 1_000_000
)

// A Network is one chain and its gateways. It is safe for concurrent use.
type Network struct {
	Genesis *ledger.Genesis
	// Interval is the least time between the blocks that waiting requests bring about. With none, a transfer
	// that can execute is confirmed as soon as somebody waits for it. Set it before the first request.
	Interval time.Duration
	// Skew is how far the dates of blocks are ahead of the clients' clock.
	Skew time.Duration
	// Dated, if set, is the date of the next blocks, whatever the clock says.
	Dated time.Time
	// Stalled stops the empty block that a read of a balance or the settings brings about when the last block is 10 s old.
	// A Fork begins stalled.
	Stalled bool

	mu       sync.Mutex
	tip      *ledger.Tip
	signers  *ledgertest.Signers
	mark     ledger.Mark // the newest, which the next block brings unless the tip has it
	blocks   []block     // by height
	sealedAt time.Time
	places   map[ledger.Hash]place
	refs     map[ledger.Stub][]place // a ref has a second only if a wallet has signed a false claim
	leads    map[ledger.Stub]uint64  // the height of each payout's first part
	pool     []ledger.Transfer
	gateways map[string]*Gateway // by host
}

type block struct {
	ledger.Signed
	transfers []ledger.Transfer
	state     state
	signers   *ledgertest.Signers // who signed it
}

type place struct {
	height   uint64
	position int
}

// New founds a network under the newest rules, with these signers. With nil it has one, which is the quickest. The genesis
// also has the empty accounts.
func New(signers *ledgertest.Signers, empty ...ledger.Key) *Network {
	return NewUnder(ledger.NewestRuleVersion, signers, empty...)
}

// NewUnder is New for any version of the rules.
func NewUnder(ruleVersion uint32, signers *ledgertest.Signers, empty ...ledger.Key) *Network {
	return NewPriced(ruleVersion, 0, 0, signers, empty...)
}

// NewPriced is NewUnder for a network with a least fee and a reserve.
func NewPriced(ruleVersion uint32, minFee, reserve uint64, signers *ledgertest.Signers, empty ...ledger.Key) *Network {
	if signers == nil {
		signers = ledgertest.NewSigners(0, 1)
	}
	var opening state
	for i := range uint64(Funded) {
		opening = append(opening, account{ledger.KeyOf(ledger.DevKey(i)), ledger.Account{Balance: Opening}})
	}
	for _, key := range empty {
		opening = append(opening, account{key: key})
	}
	genesis := signers.Founding(ruleVersion)
	genesis.Settings.MinFee, genesis.Settings.Reserve = minFee, reserve
	return found(genesis, signers, opening)
}

// Refound returns a new network that opens with the balances, nonces and fences after a block of this one.
func (n *Network) Refound(height uint64) *Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	genesis := n.signers.Founding(ledger.NewestRuleVersion)
	genesis.Settings.SetEarlierChain(ledger.EarlierChain{ChainID: n.Genesis.ChainID(), Height: height})
	return found(genesis, n.signers, n.blocks[height].state)
}

func found(genesis *ledger.Genesis, signers *ledgertest.Signers, opening state) *Network {
	genesis.TimeMillis = uint64(time.Now().UnixMilli())
	_, root := opening.prove(0)
	genesis.Opening = ledger.Opening{Accounts: uint64(len(opening)), Supply: Funded * Opening, Root: root}
	return &Network{
		Genesis: genesis, tip: genesis.Tip(), signers: signers, blocks: []block{{Signed: genesis.Tip().Signed, state: opening}},
		sealedAt: time.Now(), places: map[ledger.Hash]place{}, leads: map[ledger.Stub]uint64{}, refs: map[ledger.Stub][]place{}, gateways: map[string]*Gateway{},
	}
}

// Seal adds a block with all that can execute of these transfers and of those that gateways hold. It returns
// the block's height.
func (n *Network) Seal(transfers ...ledger.Transfer) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pool = append(n.pool, transfers...)
	n.seal(nil)
	return n.tip.Height
}

// Hold leaves transfers for the next block, which may be a switch block.
func (n *Network) Hold(transfers ...ledger.Transfer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pool = append(n.pool, transfers...)
}

// Age adds so many changes of the settings, and then so many of the signers that each replace some.
func (n *Network) Age(settingsChanges, signerChanges, replaced int) {
	for range settingsChanges {
		n.SetSettings(func(s *ledger.Settings) { s.MaxBlockBytes++ })
	}
	for range signerChanges {
		n.mu.Lock()
		next := n.signers.Replacing(replaced)
		n.mu.Unlock()
		n.SetSigners(next)
	}
}

// SetPrices adds a switch block that changes only the least fee and the reserve.
func (n *Network) SetPrices(fee, reserve uint64) {
	n.SetSettings(func(s *ledger.Settings) { s.MinFee, s.Reserve = fee, reserve })
}

// SetCurrencies adds a switch block that edits the currencies, under rule version 2 or later. If the first has no code yet, it becomes UNIT.
// Each issuer then holds any rise of its supply.
func (n *Network) SetCurrencies(edit func(ledger.Currencies) ledger.Currencies) {
	n.SetSettings(func(s *ledger.Settings) {
		list := s.CurrenciesOn(n.Genesis.Opening)
		list[0].Code, s.RuleVersion = cmp.Or(list[0].Code, "UNIT"), max(s.RuleVersion, 2)
		s.SetCurrencies(edit(list))
	})
}

// SetSettings adds a switch block that changes only the settings.
func (n *Network) SetSettings(edit func(*ledger.Settings)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	settings := *n.tip.Settings
	edit(&settings)
	n.switchTo(nil, &settings)
}

// SetSigners adds a switch block that hands over to other signers.
func (n *Network) SetSigners(next *ledgertest.Signers) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.switchTo(&ledger.SignerSet{Generation: n.tip.Signers.Generation + 1, Signers: next.Set.Signers}, n.tip.Settings)
	n.signers = &ledgertest.Signers{Set: n.tip.Signers, Keys: next.Keys, Secrets: next.Secrets, Voters: next.Voters}
}

func (n *Network) switchTo(signers *ledger.SignerSet, settings *ledger.Settings) {
	n.seal(n.signers.Approve(n.Genesis.ChainID(), n.tip.NextEpochNumber()+1, signers, settings))
}

// Fork returns a network with the chain up to a height, and no gateways. Those who signed the next block go on
// signing there, as a thief with their keys would.
func (n *Network) Fork(height uint64) *Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	fork := &Network{
		Genesis: n.Genesis, Stalled: true, tip: n.Genesis.Tip(), signers: n.signers, blocks: slices.Clone(n.blocks[:height+1]),
		sealedAt: time.Now(), places: maps.Clone(n.places), leads: maps.Clone(n.leads), refs: map[ledger.Stub][]place{}, gateways: map[string]*Gateway{},
	}
	maps.DeleteFunc(fork.places, func(_ ledger.Hash, at place) bool { return at.height > height })
	for _, b := range fork.blocks[1:] {
		fork.tip = fork.tip.After(b.Signed)
		for position, t := range b.transfers {
			fork.noteRef(t, place{b.Height, position})
		}
	}
	if height < n.tip.Height {
		fork.signers = n.blocks[height+1].signers
	}
	return fork
}

// Account returns the truth about an account.
func (n *Network) Account(key ledger.Key) (balance, nonce uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.state().get(key)
	return a.Balance, a.Nonce
}

func (n *Network) state() state { return n.blocks[n.tip.Height].state }

func (n *Network) seal(change *ledger.Switch) {
	next := block{state: slices.Clone(n.state()), signers: n.signers}
	slices.SortStableFunc(n.pool, closesFirst)
	for executed := -1; executed < len(next.transfers); {
		executed = len(next.transfers)
		waiting := slices.Clone(n.pool)
		n.pool = slices.DeleteFunc(n.pool, func(t ledger.Transfer) bool {
			code := n.obstacle(next.state, t)
			if code == "" && t.IsBulk() {
				n.executeBulk(&next, t)
			} else if code == "" && !n.isLoneLeg(&next, t, waiting) {
				n.execute(&next, t)
			}
			return code != api.CodeNonceTooFar
		})
	}
	head := n.signers.Next(n.tip, next.transfers...).Head
	next.state = n.finish(next.state, next.transfers, head.Producer, change)
	_, head.StateRoot = next.state.prove(0)
	head.TimeMillis = n.date()
	head.History = ledger.MerkleRoot(n.ancestors(n.tip.Height + 1))
	if n.mark.Supersedes(n.tip.Mark) {
		n.signers.SetMark(n.Genesis.ChainID(), &head, n.mark)
	}
	if change != nil {
		head.SetSwitch(change)
	}
	next.Signed = n.signers.Sign(n.Genesis.ChainID(), head)
	n.tip, n.blocks, n.sealedAt = n.tip.After(next.Signed), append(n.blocks, next), time.Now()
}

// SealMark adds a block that brings a mark. No base chain bears that out, so receipts get no anchors.
func (n *Network) SealMark(mark ledger.Mark) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mark = mark
	n.seal(nil)
}

// ancestors returns the leaves under the history root of the block at a height.
func (n *Network) ancestors(height uint64) (leaves []ledger.Hash) {
	for _, b := range n.blocks[:height] {
		hash := b.Hash()
		leaves = append(leaves, ledger.LeafHash(hash[:]))
	}
	return leaves
}

// date is that of a block that is sealed now.
func (n *Network) date() uint64 { return uint64(cmp.Or(n.Dated, time.Now().Add(n.Skew)).UnixMilli()) }
