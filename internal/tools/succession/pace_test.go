package succession

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var oneGateway = []ledger.Member{{Name: "g", Key: ledger.Key{7}}}

func TestAnApproverSeesANewPace(t *testing.T) {
	edits := SettingsEdits{RuleVersion: new(uint32(2)), Pace: PaceEdits{new(250 * time.Millisecond), new(time.Second)}}
	edits.Gateways.Add, edits.Keepers, edits.PromisedRate = oneGateway, []string{None}, new(uint32(100))
	p, err := draft(firstRules, nil, Edits{Settings: edits})
	require.NoError(t, err)
	p, err = ParseProposal(firstRules, p.Bytes())
	require.NoError(t, err)
	for _, shown := range []string{"2s -> 250ms", "2s -> 1s", "14400 blocks an hour, in place of 1800", "silent for 500ms"} {
		require.Contains(t, p.Describe(), shown)
	}
}

func TestAPaceThatCannotBeMeantIsRefused(t *testing.T) {
	for why, edits := range map[string]PaceEdits{
		"--block-interval must be whole milliseconds from 50ms to 5s, not 0s": {Interval: new(time.Duration(0))},
		"not 1h0m0s":  {Interval: new(time.Hour)},
		"not 100.5ms": {Interval: new(100500 * time.Microsecond)},
		"--slack":     {Slack: new(-time.Second)},
	} {
		require.ErrorContains(t, edits.Apply(&ledger.Settings{RuleVersion: 2}, genesis), why)
	}
	require.ErrorContains(t, PaceEdits{Slack: new(time.Second)}.Apply(&ledger.Settings{RuleVersion: 1}, genesis), "--rule-version 2")
}

func TestSlowerBlocksMustStillHoldThePromises(t *testing.T) {
	current := genesis.Settings
	current.RuleVersion, current.Gateways, current.PromisedRate = 2, oneGateway, 5000
	current.SetKeepers(nil)
	current.MaxBlockBytes = uint64(current.PromisedPerBlock(genesis.BlockInterval()) * ledger.WeightBytes)
	check := func(edits SettingsEdits) error {
		next, err := edits.apply(current, genesis)
		require.NoError(t, err)
		return (&Proposal{genesis: genesis, tip: genesis.Tip(), opening: ledger.Opening{Supply: 100}, Current: founders.Set, Next: founders.Set, CurrentSettings: &current, Settings: next}).check()
	}
	slower := PaceEdits{Interval: new(4 * time.Second)}
	require.ErrorContains(t, check(SettingsEdits{Pace: slower}), "allow larger blocks")
	require.NoError(t, check(SettingsEdits{Pace: slower, Promises: Promises{Peak: 5000}}))
}
