package succession

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestCurrenciesThatTheSettingsCannotHoldAreRefusedAndCostNoOtherSetting(t *testing.T) {
	current := genesis.Settings
	current.RuleVersion = 2
	current.SetSimulator(ledger.Key{7})
	propose := func(first string, more int) (*ledger.Settings, error) {
		edits := CurrencyEdits{Texts: []string{first + ",decimals=2"}}
		for i := range more {
			edits.Texts = append(edits.Texts, fmt.Sprintf("C%d,decimals=0,min-fee=0,reserve=0,supply=0,issuer=%s", i, None))
		}
		return SettingsEdits{Currencies: edits}.apply(current, genesis)
	}
	next, err := propose("TWELVELETTER", ledger.MaxCurrencies-1)
	require.NoError(t, err)
	require.Len(t, next.Currencies(), ledger.MaxCurrencies)
	require.Equal(t, ledger.Key{7}, next.Additions().Simulator)

	_, err = propose("TALLYPORTPESO", 0)
	require.ErrorContains(t, err, "at most 12 characters")
	_, err = propose("USD", ledger.MaxCurrencies)
	require.ErrorContains(t, err, "at most 64 currencies")
}
