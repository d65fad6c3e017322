package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestNoVersionThatStopsWalletsSwitchesOnByItself(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	require.Nil(t, genesis.Tip().SelfUpgrade())
	require.Error(t, genesis.Settings.SetSelfUpgrade(time.Millisecond))
	require.Error(t, genesis.Settings.SetSelfUpgrade(-time.Hour))
	require.Error(t, ledgertest.SettingsUnder(ledger.SelfUpgrade.Since()-1).SetSelfUpgrade(time.Hour))

	require.NoError(t, genesis.Settings.SetSelfUpgrade(time.Hour))
	require.NoError(t, genesis.Settings.Validate())
	require.EqualValues(t, ledger.NewestRuleVersion+1, genesis.Tip().SelfUpgrade().Settings.RuleVersion)
	genesis.Settings.RuleVersion = ledger.FirstUnreadableVersion - 1
	require.Nil(t, genesis.Tip().SelfUpgrade())
}
