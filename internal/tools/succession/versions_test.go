package succession

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestNoChangeIsProposedUnderRulesThatThisProgramDoesNotKnow(t *testing.T) {
	later := genesis.Settings
	later.RuleVersion = ledger.NewestRuleVersion + 1
	block := founders.Next(genesis.Tip())
	block.SetSwitch(founders.Approve(genesis.ChainID(), 1, nil, &later))
	switches := []ledger.Signed{founders.Sign(genesis.ChainID(), block.Head)}
	_, err := Propose(genesis, switches, Edits{Weights: map[string]uint64{"signer-0-4": 16}})
	require.ErrorIs(t, err, ledger.ErrUnknownRules)
}

func TestAProposalCanTurnSelfUpgradeOnOnlyUnderRulesThatHaveIt(t *testing.T) {
	edits := Edits{Settings: SettingsEdits{SelfUpgrade: new(time.Hour)}}
	require.Equal(t, time.Hour, propose(t, edits).Settings.SelfUpgrade())
	_, err := Propose(firstRules, nil, edits)
	require.ErrorContains(t, err, "--self-upgrade")
}
