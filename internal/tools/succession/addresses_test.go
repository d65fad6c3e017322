package succession

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOneChangeRecordsTheNewAddressesOfEveryRole(t *testing.T) {
	genesis, signer := withSupply(founders.Genesis()), founders.Set.Signers[0].Name
	genesis.Settings.Gateways = ledger.Members{{Name: signer, Key: ledger.Key{7}, Address: "old:1"}}
	before, producer := genesis.Settings.Hash(), genesis.Settings.Standing[0].Name
	proposal, err := Propose(genesis, nil, Edits{Addresses: map[string]string{signer: "new:1", producer: "new:2", ledger.Key{7}.String(): "new:3"}})
	require.NoError(t, err)
	require.Equal(t, "new:1", proposal.Next.Signers[0].Address)
	require.Equal(t, "new:2", proposal.Settings.Standing[0].Address)
	require.Equal(t, "new:3", proposal.Settings.Gateways[0].Address)
	require.Equal(t, before, genesis.Settings.Hash())

	for _, wrong := range []map[string]string{{signer: ""}, {signer: "nonsense"}, {producer: ":1"}, {"nobody": "new:1"}} {
		_, err := Propose(genesis, nil, Edits{Addresses: wrong})
		require.Error(t, err, wrong)
	}
}

func TestAFreeCurrencyWithNoMoneyYetBlocksNoOtherChange(t *testing.T) {
	genesis := withSupply(founders.Genesis())
	genesis.Settings.RuleVersion = 2
	genesis.Settings.SetKeepers(nil)
	genesis.Settings.SetCurrencies(ledger.Currencies{{Code: "USD", Supply: genesis.Opening.Supply}, {Code: "POINTS"}})
	_, err := Propose(genesis, nil, Edits{Addresses: map[string]string{founders.Set.Signers[0].Name: "new:1"}})
	require.NoError(t, err)
}

func TestAnAddressNeedsAHostAndAPortThatCanBeDialled(t *testing.T) {
	for _, good := range []string{"s1.example.com:7000", "example.com.:1", "signer_1:65535", "10.0.0.1:80", "[2001:db8::1]:80", "[fe80::1%eth0]:80", "0a1b:80"} {
		require.NoError(t, CheckDialable(good))
	}
	for _, bad := range []string{
		"a b:1", " a:1", "a:00", "a:+0", "a:-", "a:65536", "a:", "a,b:1", "a/b:1", "me@a:1", "a..b:1", ".:1", "-a:1", "10.0.0.256:1", "10.0.1:1", "0:1",
		"0.0.0.0:1", "[::]:1", "[::ffff:0.0.0.0]:1", "224.0.0.1:1", "[a:b]:1",
	} {
		require.Error(t, CheckDialable(bad), bad)
	}
}
