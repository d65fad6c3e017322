package audit

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nodeaccounts "github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var purses = []ledgertest.Purse{ledgertest.NewPurse(ledger.DevUSD, 0), ledgertest.NewPurse(ledger.DevMXN, 0), ledgertest.NewPurse(ledger.DevMXN, 1)}

// A bazaar is a chain that the nodes' code executes, and that any number of audits can replay.
type bazaar struct {
	*testing.T
	genesis *ledger.Genesis
	nodes   *nodeaccounts.State
	draft   *nodeaccounts.Draft
	blocks  []ledger.Block
	lab     func(context.Context) (*LabRecord, error)
	ledgertest.Market
}

func newBazaar(t *testing.T) *bazaar {
	dev := ledger.DevOpening{Keyed: 2, Balance: balance, Money: true}
	nodes, err := nodeaccounts.Derive(dev.Owned(), dev)
	require.NoError(t, err)
	t.Cleanup(nodes.Close)
	b := &bazaar{T: t, genesis: ledgertest.NewSigners(0, 1).Genesis(), nodes: nodes}
	b.genesis.Settings = *listing(pricedCurrencies(dev))
	b.genesis.Opening = ledger.Opening{Accounts: dev.Owned(), Supply: dev.Supply(dev.Owned(), 0), Root: nodes.Root(), Dev: &dev}
	b.draft = nodes.Draft(b.genesis, &b.genesis.Settings)
	b.Market = ledgertest.Market{ChainID: b.genesis.ChainID(), Currencies: pricedCurrencies(dev), Read: func(key ledger.Key) (ledger.Account, uint64) {
		return b.draft.Account(key), b.draft.Height()
	}}
	return b
}

// seal takes transfers that the draft has applied.
func (b *bazaar) seal(transfers []ledger.Transfer, next *ledger.Settings) {
	block := ledger.Block{Transfers: transfers}
	if block.Height = b.draft.Height(); next != b.draft.Settings() {
		block.Switch = &ledger.Switch{Settings: next}
	}
	root, err := b.draft.FinishAs(&block.Head)
	require.NoError(b, errors.Join(err, b.nodes.Commit(b.draft, nil)))
	block.StateRoot = root
	b.blocks, b.draft = append(b.blocks, block), b.nodes.Draft(b.genesis, next)
}

func (b *bazaar) audit(more ...ledger.Block) *Report { return b.replayed(more...).report() }

func (b *bazaar) replayed(more ...ledger.Block) *auditor {
	a := &auditor{Config: Config{Genesis: b.genesis, Lab: b.lab}, findings: newFindings(), said: newTestimony()}
	a.openChain()
	require.NoError(b, a.openAccounts(b.Context()))
	for _, next := range slices.Concat(b.blocks, more) {
		read := new(body)
		for _, raw := range next.Transfers {
			t, err := readTransfer(b.ChainID, raw)
			require.NoError(b, err)
			read.transfers = append(read.transfers, t)
		}
		matchRows(b.ChainID, read.transfers)
		a.chain.blocks = append(a.chain.blocks, block{Head: next.Head})
		if a.replay(&next.Header, read); next.Switch != nil {
			a.chain.settings = next.Switch.Settings
		}
	}
	a.checkSupply()
	return a
}

// The two share no code, so each checks the other: on what is accepted by the state roots, and on what is refused by
// having a lying producer include it.
func FuzzTheAuditAndTheNodesAgreeOnPockets(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b, dice := newBazaar(t), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			var taken []ledger.Transfer
			for range dice.IntN(8) {
				drawn := b.Draw(dice, purses)
				drawn = drawn[dice.IntN(len(drawn))*dice.IntN(2):]
				if _, err := b.draft.ApplyAll(drawn); err == nil {
					taken = append(taken, drawn...)
				} else {
					lie := ledger.Block{Transfers: slices.Concat(taken, drawn)}
					lie.Height = b.draft.Height()
					require.Greater(t, len(b.audit(lie).Violations), 1, "only the state root was found wrong, though %v", err)
				}
			}
			next := b.draft.Settings()
			if dice.IntN(6) == 0 {
				next = new(*next)
				next.SetPace(ledger.Pace{IntervalMillis: 700 + dice.Uint32N(4000)})
			}
			b.seal(taken, next)
		}
		report := b.audit()
		require.Empty(t, report.Violations)
		if seed == 0 {
			require.Positive(t, min(report.Kinds[ledger.Take], report.Kinds[ledger.Return], report.Kinds[ledger.Exchange]), "the draws must reach every kind")
		}
	})
}

// The holds that are drawn at random differ too little to show this.
func TestTheAuditAndTheNodesAgreeThatAShorterHoldLeavesTheDeadline(t *testing.T) {
	b := newBazaar(t)
	for _, seconds := range []uint32{60, 1} {
		hold := b.Hold(purses[0], 100, seconds)
		require.NoError(t, b.draft.Apply(hold))
		b.seal([]ledger.Transfer{hold}, b.draft.Settings())
	}
	require.Empty(t, b.audit().Violations)
}

func TestTheAuditFindsEachFlawInAPocketsBytes(t *testing.T) {
	var vectors struct {
		ChainID              ledger.Hash `json:"chain_id"`
		Transfers, Malformed []struct{ Transfer, Why string }
	}
	data, err := os.ReadFile("../../../ledger/testdata/pockets.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &vectors)))
	for _, v := range append(vectors.Transfers, vectors.Malformed...) {
		raw, _ := hex.DecodeString(v.Transfer)
		read, err := readTransfer(vectors.ChainID, raw)
		require.NoError(t, err)
		_, flaw := read.flaw(ledger.NewestRuleVersion)
		require.Equal(t, v.Why == "", flaw == "", v.Why+flaw)
		require.True(t, flaw != "" || allSigned(vectors.ChainID, []transfer{read}))
	}
}

func TestANewNetworkIsFoundedWithEachPocketsMoneyAtHome(t *testing.T) {
	b := newBazaar(t)
	hold := b.Hold(purses[1], 500, 60)
	require.NoError(t, b.draft.Apply(hold))
	b.seal([]ledger.Transfer{hold}, b.draft.Settings())
	report, file := b.audit(), new(bytes.Buffer)
	report.isSound = true
	require.NoError(t, report.WriteBalances(file))
	require.Contains(t, file.String(), "\n"+hold.From().Address()+","+b.Currencies[ledger.DevMXN].Format(balance-hold.Fee())+",nonce 1\n")
	require.NotContains(t, file.String(), hold.To().Address())
	require.NotContains(t, file.String(), ledger.HomeRecordOf(hold.To()).Address())
}
