package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/lab/memfs"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// switched returns a story whose first block changes the settings.
func switched(t *testing.T, edit func(*ledger.Settings)) (*chaintest.Story, *ledgertest.Signers) {
	story := chaintest.New(t, ledger.BaseGenesis{}, 10)
	settings := story.Genesis.Settings.Clone()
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
	b.StateRoot, err = draft.Finish(b.Producer, b.Switch)
	require.NoError(t, err)
	return b
}

func TestNoBlockIsTakenOrRefutedUnderUnknownRules(t *testing.T) {
	story, signers := switched(t, func(s *ledger.Settings) { s.RuleVersion = ledger.NewestRuleVersion + 1 })
	disk, unknown := memfs.New(), new(*chain.UnknownRulesError)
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
	story, signers := switched(t, func(s *ledger.Settings) { s.Currency(0).MinFee = 3 })
	disk := memfs.New()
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

func TestARiseOfSupplyIsInTheSwitchBlocksRootAndIsReplayed(t *testing.T) {
	story, disk, issuer := chaintest.New(t, ledger.BaseGenesis{}, 10), memfs.New(), ledger.DevIssuer(1).Address()
	c, signers, settings := story.Open(disk), story.Signers[0], story.Genesis.Settings.Clone()
	settings.Currencies = append(settings.Currencies, ledger.Currency{Code: "MXN", Supply: 500, Issuer: issuer})
	b := blockAfter(t, c, signers)
	_, _, without := c.Next()
	_, err := without.Finish(b.Producer, nil)
	require.NoError(t, err)
	b.SetSwitch(signers.Approve(story.Genesis.ChainID(), 1, nil, settings))
	require.ErrorContains(t, c.Hold(b, without), "state root is wrong")

	_, _, with := c.Next()
	b.StateRoot, err = with.Finish(b.Producer, b.Switch)
	require.NoError(t, err)
	require.NoError(t, c.Hold(b, nil))
	require.NoError(t, c.Commit(b.Hash(), signers.Sign(story.Genesis.ChainID(), b.Head).Certificate))
	require.NoError(t, c.Close())
	account, height := story.Open(disk).Account(issuer)
	require.Equal(t, []uint64{500, 1}, []uint64{account.Balance, height})
}

func TestNoNodeStartsOnOpeningBalancesThatAreNotTheSupply(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	require.NoError(t, accounts.DevOpening(genesis, 2, ledger.DevOpening{Balance: 7}, nil))
	genesis.Settings.Currency(0).Supply--
	_, err := chain.Open(chain.Config{FS: memfs.New(), Dir: "chain", Genesis: genesis})
	require.ErrorContains(t, err, "add up to 14 UNIT, but the supply is 13 UNIT")
}
