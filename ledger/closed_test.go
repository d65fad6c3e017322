package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACurrencyCannotBecomeBothClosedAndFree(t *testing.T) {
	with := func(c Currency, openers ...Key) *Settings {
		s := &Settings{RuleVersion: NewestRuleVersion}
		c.Code, c.Freezer = "USD", Key{1}
		s.SetCurrencies(Currencies{c})
		s.SetOpeners(0, openers)
		return s
	}
	free := with(Currency{Closed: true})
	for _, sound := range []*Settings{with(Currency{}), with(Currency{Closed: true, MinFee: 1}), with(Currency{Closed: true, Reserve: 1}), with(Currency{Closed: true}, Key{2})} {
		require.NoError(t, sound.CheckClosedPrices(nil))
		require.ErrorContains(t, free.CheckClosedPrices(sound), "USD is closed")
	}
	require.Error(t, free.CheckClosedPrices(nil))
	require.NoError(t, free.CheckClosedPrices(free), "a network that is so already can make other changes")
}
