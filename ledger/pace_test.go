package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestThePaceIsThatOfTheSettingsInForce(t *testing.T) {
	tip := ledgertest.NewSigners(0, 1).Genesis().Tip()
	require.Equal(t, 2*time.Second, tip.BlockInterval())
	require.Equal(t, ledger.DefaultSlack, tip.Slack())
	require.EqualValues(t, 8, tip.BlocksIn(2*time.Second, 8))

	settings := *tip.Settings
	settings.SetPace(ledger.Pace{IntervalMillis: 100, SlackMillis: 500})
	tip = tip.After(ledger.Signed{Head: ledger.Head{Switch: &ledger.Switch{Settings: &settings}}})
	require.Equal(t, 100*time.Millisecond, tip.BlockInterval())
	require.Equal(t, 500*time.Millisecond, tip.Slack())
	require.EqualValues(t, 20, tip.BlocksIn(2*time.Second, 8))
}

func TestAPaceHasBoundsAndNeedsTheSecondRules(t *testing.T) {
	validate := func(version uint32, pace ledger.Pace) error {
		settings := *ledgertest.Settings()
		settings.RuleVersion = version
		settings.SetKeepers(nil)
		settings.SetPace(pace)
		return settings.Validate()
	}
	for _, pace := range []ledger.Pace{{}, {IntervalMillis: 50, SlackMillis: 400}, {IntervalMillis: 5000, SlackMillis: 10_000}} {
		require.NoError(t, validate(2, pace))
	}
	for _, pace := range []ledger.Pace{{IntervalMillis: 49}, {IntervalMillis: 5001}, {SlackMillis: 399}, {SlackMillis: 10_001}} {
		require.ErrorContains(t, validate(2, pace), "must be from")
	}
	require.Error(t, validate(1, ledger.Pace{IntervalMillis: 100}))

	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Settings.SetPace(ledger.Pace{IntervalMillis: 100})
	require.ErrorContains(t, genesis.Validate(), "block_interval_ms")
}
