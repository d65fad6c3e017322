package founding

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func TestEachSupplyOfAGenesisIsTheSumOfItsRows(t *testing.T) {
	dir, nodes := t.TempDir(), smallest(t)
	found := func(genesis *ledger.Genesis, dir string, balances Balances, currencies ...string) error {
		return Found(t.Context(), genesis, Descriptors{Nodes: nodes, Currencies: succession.CurrencyEdits{Texts: currencies}}, balances, dir)
	}
	const dollars, pesos = "USD,decimals=2,min-fee=0.01,reserve=0", "MXN,decimals=3,min-fee=0,reserve=1MXN"
	balances := rows(t, fmt.Sprintf("A,5.00\n%s,7 MXN\nB,0.25\n", ledger.DevPesos(0).Address().Address()))
	require.ErrorContains(t, found(settings(), dir, balances, dollars), "line 2: the address is in currency 1")
	require.ErrorContains(t, found(settings(), dir, rows(t, "A,500"), dollars), "could be read in two ways")
	require.ErrorContains(t, found(settings(), dir, balances, dollars, pesos+",supply=9MXN"), "leave out supply=")
	require.NoError(t, found(settings(), dir, balances, dollars, pesos))

	genesis, err := service.LoadGenesis(filepath.Join(dir, GenesisFile))
	require.NoError(t, err)
	want := ledger.Currencies{{Code: "USD", Decimals: 2, MinFee: 1, Supply: 525}, {Code: "MXN", Decimals: 3, Reserve: 1000, Supply: 7000}}
	require.Equal(t, want, genesis.Settings.Currencies())
	state, err := accounts.Load(strings.NewReader(read(t, dir, BalancesFile)), 0, genesis.Opening.Root)
	require.NoError(t, err)
	defer state.Close()
	require.NoError(t, state.CheckOpening(genesis))
	require.NoError(t, Check(t.Context(), genesis, balances, t.TempDir()))
	want[1].Supply++
	genesis.Settings.SetCurrencies(want)
	require.ErrorContains(t, Check(t.Context(), genesis, balances, t.TempDir()), "another supply")

	first := settings()
	first.Settings.RuleVersion = ledger.FirstRuleVersion
	require.NoError(t, found(first, t.TempDir(), rows(t, "A,5\n"+ledger.DevPesos(0).Address().Address()+",7\n")))
	require.EqualValues(t, 12, first.Opening.Supply, "the first rules know no mark")
}

func TestAnIssuerWithNoRowIsFoundedWithAnAccount(t *testing.T) {
	dir, issuer := t.TempDir(), ledger.DevIssuer(ledger.DevMXN).Address()
	currencies := []string{"USD,decimals=2,min-fee=0.01,reserve=0", "MXN,decimals=3,min-fee=0,reserve=1MXN,issuer=mint"}
	descriptors := Descriptors{Nodes: smallest(t), Currencies: succession.CurrencyEdits{
		Texts: currencies, Account: func(string, uint8) (ledger.Key, error) { return issuer, nil },
	}}
	text, genesis := fmt.Sprintf("A,5.00\n%s,7 MXN\n", ledger.DevPesos(0).Address().Address()), settings()
	require.NoError(t, Found(t.Context(), genesis, descriptors, rows(t, text), dir))
	require.EqualValues(t, 3, genesis.Opening.Accounts)
	require.NoError(t, Check(t.Context(), genesis, rows(t, text), t.TempDir()))
	require.NoError(t, Check(t.Context(), genesis, rows(t, text+issuer.Address()+",0 MXN\n"), t.TempDir()))
	var read []ledger.Key
	require.NoError(t, rows(t, text).ReadFounded(t.Context(), genesis, func(key ledger.Key, _ ledger.Account) error {
		read = append(read, key)
		return nil
	}))
	require.Equal(t, []ledger.Key{issuer}, read[2:], "an audit must start from the same accounts")

	without := settings()
	currencies[1] = "MXN,decimals=3,min-fee=0,reserve=1MXN"
	require.NoError(t, Found(t.Context(), without, descriptors, rows(t, text), t.TempDir()))
	genesis.Opening = without.Opening
	require.NoError(t, Check(t.Context(), genesis, rows(t, text), t.TempDir()), "a genesis without that account is still of these rows")
}
