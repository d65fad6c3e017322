package chain_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// switched returns a story whose first block changes the settings.
func switched(t *testing.T, edit func(*ledger.Settings)) (*chaintest.Story, *ledgertest.Signers) {
	story, settings := chaintest.New(t, ledger.BaseGenesis{}, 10), ledgertest.Settings()
	edit(settings)
	next := ledgertest.NewSigners(1, 1)
	story.Add(1, func(b *ledger.Block) {
		b.SetSwitch(story.Signers[0].Approve(story.Genesis.ChainID(), 1, next.Set, settings))
	})
	return story, next
}

func blockAfter(t *testing.T, c *chain.Chain, signers *ledgertest.Signers, transfers ...ledger.Transfer) *ledger.Block {
	tip, history, draft := c.Next()
	_, err := draft.ApplyAll(transfers)
	require.NoError(t, err)
	b := signers.Next(tip, transfers...)
	b.History = history
	b.StateRoot, err = draft.Finish(b.Producer)
	require.NoError(t, err)
	return b
}

func TestNoBlockIsTakenOrRefutedUnderUnknownRules(t *testing.T) {
	story, signers := switched(t, func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion + 1 })
	disk, unknown := vfs.NewMem(), new(*chain.UnknownRulesError)
	open := func(newestRules uint32) (*chain.Chain, error) {
		return chain.Open(chain.Config{FS: disk, Dir: "chain", Genesis: story.Genesis, KeepBodies: true, NewestRules: newestRules})
	}
	old := story.Open(disk)
	story.Tell(old, 1)
	b := blockAfter(t, old, signers)
	certificate := signers.Sign(story.Genesis.ChainID(), b.Head).Certificate
	err := old.Hold(b, nil)
	require.ErrorAs(t, err, unknown)
	require.NotErrorIs(t, err, chain.ErrInvalid)
	require.NoError(t, old.Store(b))
	require.Error(t, old.Commit(b.Hash(), certificate))
	require.NoError(t, old.Close())
	_, err = open(0)
	require.ErrorAs(t, err, unknown)

	upgraded, err := open(ledger.NewestRuleVersion + 1)
	require.NoError(t, err)
	require.NoError(t, upgraded.Commit(b.Hash(), certificate))
	require.NoError(t, upgraded.Close())
	_, err = open(0)
	require.ErrorContains(t, err, "after block 1 the network follows rule version")
}

func TestPricesApplyFromTheBlockAfterTheirSwitchAndThroughARestart(t *testing.T) {
	story, signers := switched(t, func(s *ledger.Settings) { s.MinFee = 3 })
	disk := vfs.NewMem()
	c := story.Open(disk)
	story.Tell(c, 1) // whose own transfer pays no fee
	pay := func(fee uint64) ledger.Transfer {
		return ledger.Payment{To: ledger.Key{1}, Amount: 1, Fee: fee, Nonce: 1}.Sign(story.Genesis.ChainID(), ledger.DevKey(0))
	}
	cheap := blockAfter(t, c, signers, pay(3))
	cheap.Transfers[0] = pay(2)
	cheap.TransferRoot = ledger.TransferRoot(cheap.Transfers)
	require.ErrorContains(t, c.Hold(cheap, nil), "the fee is below")

	b := blockAfter(t, c, signers, pay(3))
	require.NoError(t, c.Hold(b, nil))
	require.NoError(t, c.Commit(b.Hash(), signers.Sign(story.Genesis.ChainID(), b.Head).Certificate))
	require.NoError(t, c.Close())
	network, height := story.Open(disk).Account(ledger.NetworkAccount)
	require.Equal(t, []uint64{3, 2}, []uint64{network.Balance, height})
}
