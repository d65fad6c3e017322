// Package chaintest makes valid signed chains, and rivals to them, for tests of the packages that
// follow a chain without producing one.
package chaintest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A Story is a chain of blocks whose signers' keys are all known. Its lists are by height.
type Story struct {
	Genesis *ledger.Genesis
	Blocks  []*ledger.Block
	Signed  []*ledger.Signed
	Signers []*ledgertest.Signers // who signs the next height

	t      testing.TB
	chain  *chain.Chain
	amount uint64 // of each transfer; it differs between branches, and so do their blocks
}

// New starts a story on a devnet with this many accounts. It has one signer, unless it is given their weights.
func New(t testing.TB, base ledger.BaseGenesis, opening uint64, weights ...uint64) *Story {
	return NewUnder(t, ledger.NewestRuleVersion, base, opening, weights...)
}

// NewUnder is New, under an earlier version of the rules.
func NewUnder(t testing.TB, ruleVersion uint32, base ledger.BaseGenesis, opening uint64, weights ...uint64) *Story {
	if weights == nil {
		weights = []uint64{1}
	}
	signers := ledgertest.NewSigners(0, weights...)
	genesis := signers.Founding(ruleVersion)
	genesis.Base = base
	genesis.TimeMillis = max(genesis.TimeMillis, uint64(base.Header.Time().UnixMilli()))
	var err error
	genesis.Opening, err = accounts.DevOpening(opening, ledger.DevOpening{Keyed: 1, Balance: 1 << 30}, nil)
	require.NoError(t, err)
	s := &Story{Genesis: genesis, t: t, amount: 1}
	s.Blocks, s.Signed, s.Signers = []*ledger.Block{nil}, []*ledger.Signed{&genesis.Tip().Signed}, []*ledgertest.Signers{signers}
	s.chain = s.Open(vfs.NewMem())
	return s
}

// Open returns the chain of this story's genesis that is kept on a disk.
func (s *Story) Open(disk vfs.FS) *chain.Chain {
	c, err := chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: s.Genesis, KeepBodies: true})
	require.NoError(s.t, err)
	return c
}

// Chain holds the whole story. It must not be changed.
func (s *Story) Chain() *chain.Chain { return s.chain }

// Height is that of the last block.
func (s *Story) Height() uint64 { return uint64(len(s.Blocks) - 1) }

// Grow adds blocks of one transfer each, up to a height.
func (s *Story) Grow(height uint64) *Story {
	for s.Height() < height {
		s.Add(1, func(*ledger.Block) {})
	}
	return s
}

// Switch adds a block that hands over to a set with new keys.
func (s *Story) Switch() *Story {
	return s.switchTo(ledgertest.NewSigners(s.Signers[s.Height()].Set.Generation+1, 1))
}

// Renew adds a block that begins an epoch with the same signers, as a change of settings does.
func (s *Story) Renew() *Story {
	signers := s.Signers[s.Height()]
	return s.Add(1, func(b *ledger.Block) { signers.SwitchTo(s.Genesis.ChainID(), &b.Head, nil) })
}

// Amend adds a block that changes the default settings. Later blocks keep them until the next switch.
func (s *Story) Amend(edit func(*ledger.Settings)) *Story {
	old := s.Signers[s.Height()]
	settings := ledgertest.Announce(ledgertest.SettingsUnder(s.chain.Tip().Settings.RuleVersion), old.Set.Generation+1)
	edit(settings)
	return s.Add(1, func(b *ledger.Block) { b.SetSwitch(old.Approve(s.Genesis.ChainID(), b.Epoch.Number+1, nil, settings)) })
}

func (s *Story) switchTo(next *ledgertest.Signers) *Story {
	old := s.Signers[s.Height()]
	s.Add(1, func(b *ledger.Block) { old.SwitchTo(s.Genesis.ChainID(), &b.Head, next.Set) })
	s.Signers[s.Height()] = next
	return s
}

// Add adds a block of so many transfers, which edit may change before it is signed.
func (s *Story) Add(transfers int, edit func(*ledger.Block)) *Story {
	tip, history, draft := s.chain.Next()
	signers, sender := s.Signers[s.Height()], ledger.DevKey(0)
	var list []ledger.Transfer
	for range transfers {
		payment := ledger.Payment{To: ledger.Key{1}, Amount: s.amount, Nonce: draft.Account(ledger.KeyOf(sender)).Nonce}
		list = append(list, payment.Sign(s.Genesis.ChainID(), sender))
		require.NoError(s.t, draft.Apply(list[len(list)-1]))
	}
	b := signers.Next(tip, list...)
	root, err := draft.Finish(b.Producer)
	require.NoError(s.t, err)
	b.StateRoot, b.History = root, history
	edit(b)
	signed := signers.Sign(s.Genesis.ChainID(), b.Head)
	s.Blocks, s.Signed, s.Signers = append(s.Blocks, b), append(s.Signed, &signed), append(s.Signers, signers)
	s.Tell(s.chain, s.Height())
	return s
}

// Branch returns a story that shares the blocks up to a height, and no later ones.
func (s *Story) Branch(height uint64) *Story {
	n := height + 1
	b := &Story{Genesis: s.Genesis, Blocks: s.Blocks[:n:n], Signed: s.Signed[:n:n], Signers: s.Signers[:n:n], t: s.t, amount: s.amount + 1}
	b.chain = s.Open(vfs.NewMem())
	b.Tell(b.chain, height)
	return b
}

// Tell commits the story's blocks to a chain, up to a height.
func (s *Story) Tell(c *chain.Chain, height uint64) {
	for next := c.Tip().Height + 1; next <= height; next++ {
		require.NoError(s.t, c.Hold(s.Blocks[next], nil))
		require.NoError(s.t, c.Commit(s.Hash(next), s.Signed[next].Certificate))
	}
}

// Hash is that of the block at a height.
func (s *Story) Hash(height uint64) ledger.Hash { return s.Signed[height].Hash() }

// Anchor is that of the block at a height.
func (s *Story) Anchor(height uint64) ledger.Anchor { return s.Signed[height].Anchor() }

// Heads returns every head from height 1 on.
func (s *Story) Heads() (heads []ledger.Head) {
	for _, signed := range s.Signed[1:] {
		heads = append(heads, signed.Head)
	}
	return heads
}
