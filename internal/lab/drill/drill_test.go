package drill

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// small fits a drill on a busy laptop.
func small(t *testing.T, d *Drill) Config {
	config := d.Defaults()
	network, traffic := &config.Network, &config.Load.Traffic
	network.Program, network.Dir = devnettest.Program(t), devnettest.Folder(t)
	network.Signers, network.Accounts = max(4, d.MinSigners), 1000
	const blockInterval = 500 * time.Millisecond
	network.BlockInterval, network.BaseInterval = min(blockInterval, cmp.Or(network.BlockInterval, blockInterval)), 3*time.Second
	traffic.Rate, traffic.ReadRate, traffic.Duration = 100, 100, 0
	config.Load.WarmUp, config.Load.DrainTimeout = 0, waitTimeout
	config.Window, config.Progress = time.Second, t.Output()
	return config
}

func TestEveryDrillKeepsThePromises(t *testing.T) {
	// All the networks share one disk. With 32 of them an fsync took seconds, and producers lost their turns before they could lie.
	networks := make(chan struct{}, 10)
	for _, d := range All() {
		t.Run(d.Name, func(t *testing.T) {
			t.Parallel()
			if d.NeedsS3 && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
				t.Skip("SeaweedFS takes long to build; set QUILLWAY_REQUIRE_TOOLS")
			}
			if d.Name != "abuse" { // the longest by far, so it must not start last
				networks <- struct{}{}
				defer func() { <-networks }()
			}
			keepsThePromises(t, d, small(t, d))
		})
	}
}

func keepsThePromises(t *testing.T, d *Drill, config Config) *Report {
	report, err := d.Run(t.Context(), config)
	if report != nil {
		report.Print(t.Output())
	}
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Positive(t, report.Confirmed)
	if !d.RaisesAlarms {
		require.Zero(t, report.Unconfirmed)
		require.Zero(t, report.Rejected)
	}
	return report
}

func TestABlockSignedInAnOutageIsAViolation(t *testing.T) {
	t.Parallel()
	d := &Drill{Name: "mistaken", Script: func(r *Run) {
		kill := r.Inject("kill count=1") // which leaves a quorum
		r.Await("a block sealed since the kill", func() bool { return int64(r.Status().TimeMs) > kill.BeganMs })
		r.Stopped(kill)
	}}
	report, err := d.Run(t.Context(), small(t, d))
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "signed without a quorum")
}

func TestAShareThatWasNotReachedIsAnErrorAndTheAuditStillRuns(t *testing.T) {
	t.Parallel()
	d := &Drill{Name: "coarse", Script: func(r *Run) {
		r.Inject("kill weight_share=0.295") // of four equal signers
		t.Error("the script went on")
	}}
	report, err := d.Run(t.Context(), small(t, d))
	require.ErrorContains(t, err, "a share of 0.250 for 0.295")
	require.NoError(t, report.Err())
}

func TestWeightsReachTheirSharesAtAnySize(t *testing.T) {
	for _, c := range []struct {
		drill, kind, pick string
		share             float64
	}{
		{"equivocation", "kill", "heaviest", 0.5}, {"equivocation", "kill", "heaviest", 0.55}, {"wipe", "wipe", "random", 0.25},
		{"mixed", "backup", "random", 0.3}, {"lying-signers", "lying_signers", "random", 0.39}, {"lying-signers", "lying_signers", "random", 0.3},
		{"mute-relays", "mute_signers", "lightest", 0.3}, {"mute-relays", "mute_signers", "heaviest", 0.3},
		{"no-quorum", "kill", "lightest", 0.295}, {"no-quorum", "kill", "heaviest", 0.305}, {"no-quorum", "kill", "heaviest", 0.705},
	} {
		d := registry[slices.IndexFunc(registry, func(d *Drill) bool { return d.Name == c.drill })]
		for signers := d.MinSigners; signers <= 200; signers += 1 + signers/8 {
			var roster fault.Roster
			for i, weight := range d.Weights(signers) {
				roster.Nodes = append(roster.Nodes, fault.Node{Name: fmt.Sprint(i), Role: "signer", Weight: weight})
			}
			require.Len(t, roster.Nodes, signers)
			victims, err := roster.Victims(fault.Spec{Kind: c.kind, Pick: c.pick, WeightShare: c.share, Seed: uint64(signers)})
			require.NoError(t, err)
			require.InDelta(t, c.share, roster.Share(victims), onePoint, "%v of %d", c, signers)
			require.Equal(t, c.share > 0.3, roster.Share(victims) > 0.3, "%v of %d", c, signers)
		}
	}
}

func TestTheBacklogLastsUntilTheLastEarlierTransferIsConfirmed(t *testing.T) {
	second := func(atMs int64, longestMs float64) load.Second {
		return load.Second{UnixMs: atMs, Waits: load.Waits{MaxMs: longestMs}}
	}
	result := &load.Result{Series: []load.Second{second(0, 14_000), second(9000, 3000), second(10_000, 9000)}}
	require.InDelta(t, 5000, backlogMs(result, time.UnixMilli(10_000)), 0)
}

func TestAStallCountsFromTheEndOfTheLastFault(t *testing.T) {
	shown := []time.Time{time.UnixMilli(0), time.UnixMilli(10_000), time.UnixMilli(12_000)}
	faults := []fault.Report{{BeganMs: 100, EndedMs: 7000}, {BeganMs: 200, EndedMs: 300}, {BeganMs: 11_000, EndedMs: 20_000}}
	require.Equal(t, 3*time.Second, longestStall(shown, faults))
}

func TestAWindowWithNoTransfersMissesItsTarget(t *testing.T) {
	p99 := Figure{Target: 2800}
	p99.setP99(new(load.Result).Window(time.UnixMilli(0), time.Minute))
	require.True(t, p99.missed())
	p99.setP99(load.Waits{P99Ms: 2000})
	require.False(t, p99.missed())
}
