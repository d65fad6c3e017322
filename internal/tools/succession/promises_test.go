package succession

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func withGateways(count int) *ledger.Settings {
	s := &ledger.Settings{RuleVersion: 2, MaxBlockBytes: 32 << 20, PromisedRate: 5000, Standing: make(ledger.Members, 1)}
	for i := range count {
		s.Gateways = append(s.Gateways, ledger.Member{Name: fmt.Sprint("g", i), Key: ledger.Key{byte(i + 1)}})
	}
	s.SetKeepers(nil)
	return s
}

func TestAPeakIsStillPromisedWhenAThirdOfTheGatewaysAreLost(t *testing.T) {
	for _, c := range []struct {
		gateways   int
		promises   Promises
		rate       uint32
		blockBytes uint64
		left       int
	}{
		{1, Promises{Peak: 5000}, 5000, 32 << 20, 5000},
		{2, Promises{Peak: 5000}, 5000, 32 << 20, 5000},
		{15, Promises{Peak: 30_000}, 3000, 32 << 20, 30_000},
		{15, Promises{Peak: 30_000, Rates: []string{"g3=7500", "g4=300"}}, 3300, 32 << 20, 30_000},
		{3, Promises{Peak: 100_000}, 50_000, 400_000 * uint64(ledger.WeightBytes), 100_000},
		{15, Promises{Peak: 250_000}, 17_924, ledger.MaxBlockBytes, 179_240}, // no block has room for more
	} {
		s := withGateways(c.gateways)
		require.NoError(t, c.promises.Apply(s, 2*time.Second))
		require.NoError(t, s.Validate())
		require.NoError(t, s.CheckPromises(2*time.Second))
		require.Equal(t, []any{c.rate, c.blockBytes, c.left}, []any{s.PromisedRate, s.MaxBlockBytes, withoutARegion(s)}, c.promises)
	}
}

func TestPromisesThatCannotBeKeptAreRefusedWithTheReason(t *testing.T) {
	for reason, promises := range map[string]Promises{
		"lower --peak":            {Peak: 300_000},
		"raise them":              {Peak: 5000, Rates: []string{"g0=100"}},
		"is not GATEWAY=RATE":     {Rates: []string{"g0=7,500"}},
		"their names are: g0, g1": {Rates: []string{"g2=7500"}},
	} {
		require.ErrorContains(t, promises.Apply(withGateways(2), 2*time.Second), reason)
	}
	old := withGateways(2)
	old.RuleVersion, old.More = 1, nil
	require.ErrorContains(t, Promises{Rates: []string{"g0=1"}}.Apply(old, time.Second), "--rule-version 2")
}

func TestAGatewaysOwnRateOutlastsOtherChangesAndLeavesWithIt(t *testing.T) {
	s := withGateways(4)
	edit := func(edits SettingsEdits) []uint32 {
		var err error
		s, err = edits.apply(*s, &ledger.Genesis{BlockIntervalMillis: 1000})
		require.NoError(t, err)
		require.NoError(t, s.Validate())
		return s.Rates()
	}
	require.Equal(t, []uint32{7, 5000, 9, 5000}, edit(SettingsEdits{Promises: Promises{Rates: []string{"g2=9", "g0=7"}}}))
	require.Contains(t, ListSettings(s, new(ledger.Genesis)), "7 for g0 (01000000), 9 for g2 (03000000)")
	require.Equal(t, 10_016, s.PromisedPerBlock(time.Second))

	unlisted := *s
	unlisted.Gateways = s.Gateways[1:]
	unlisted.SetKeepers(nil)
	require.ErrorContains(t, unlisted.Validate(), "only listed gateways")

	require.Equal(t, []uint32{5000, 9, 5000}, edit(SettingsEdits{Gateways: MemberEdits{Remove: []string{"g0"}}}))
	require.Equal(t, []uint32{5000, 5000, 5000}, edit(SettingsEdits{Promises: Promises{Rates: []string{"g2=0"}}}))
}

func TestEachRoleIsToldWhatItNeeds(t *testing.T) {
	s := withGateways(15)
	require.NoError(t, Promises{Peak: 30_000}.Apply(s, 2*time.Second))
	text := DescribeMachines(ledgertest.NewSigners(0, 1, 1, 1, 1).Set, s, 2*time.Second, 200_000_000)
	require.Regexp(t, `signer +3 cores +17 GB of memory +\d+ Mbit/s up +627 GB of disk`, text)
	require.Regexp(t, `gateway +5 cores +21 GB of memory +648 Mbit/s up +661 GB of disk`, text)
}
