package founding

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestLastBalancesKeepChangedKeysAndOpenedAccounts(t *testing.T) {
	maria, newcomer, phone := ledger.IdleAccount(0), ledger.IdleAccount(1), ledger.SoleKey(ledger.IdleAccount(2))
	old := &ledger.Settings{RuleVersion: ledger.NewestRuleVersion}
	old.SetCurrencies(ledger.Currencies{{Code: "USD", Decimals: 2, Supply: 5000}})
	last := entries{
		{maria, ledger.Account{Balance: 5000, Nonce: 3, Fenced: true, Rekeyed: true}},
		{ledger.KeysRecordOf(maria), ledger.Account{Nonce: ledger.Keys{Generation: 2, MasterSince: 2}.Nonce()}},
		{ledger.SpenderRecordOf(maria, 2, phone), ledger.Account{Nonce: 2}},
		{ledger.MasterRecordOf(maria, 2, phone), ledger.Account{Nonce: 2}},
		{newcomer, ledger.Account{Opened: true}},
	}
	file, currencies := last.lastBalances(t, old, 5000), []string{"USD,decimals=2,min-fee=0.01,reserve=1.00"}
	opened, err := refound(t, file, currencies)
	require.NoError(t, err)
	require.Equal(t, last, opened)

	for name, damaged := range map[string]string{
		"a lost mark":      strings.Replace(file, " rekeyed", "", 1),
		"a lost record":    regexp.MustCompile(`(?m)^.*,keys 2\n`).ReplaceAllString(file, ""),
		"an edited number": strings.Replace(file, "keys 33554434", "keys 33554433", 1),
		"a lost note":      regexp.MustCompile(`(?m)^# Accounts whose keys.*\n`).ReplaceAllString(file, ""),
	} {
		require.NotEqual(t, file, damaged, name)
		_, err := refound(t, damaged, currencies)
		require.ErrorContains(t, err, "go back to a stolen key", name)
	}
	_, err = refound(t, strings.Replace(file, ",0,keys 2", ",7,keys 2", 1), currencies)
	require.ErrorContains(t, err, "holds no money")
}
