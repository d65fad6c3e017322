package drill

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// This is bench/target's quick-worldwide. Work takes no time here, so it has the wait that distance and the rules leave. For more
// signers than a machine can carry, set QUILLWAY_SIZE to their number and the transfers a second, such as "200 5000".
func TestQuickBlocksInFiveRegionsKeepThePromises(t *testing.T) {
	var signers, rate int
	_, err := fmt.Sscan(cmp.Or(os.Getenv("QUILLWAY_SIZE"), "10 300"), &signers, &rate)
	require.NoError(t, err, `QUILLWAY_SIZE must be two numbers, such as "200 5000"`)
	devnettest.Simulate(t, func(t *testing.T) {
		const warmUp, window = 5 * time.Second, 20 * time.Second // one tenure, and so one election
		var calmAt time.Time
		d := &Drill{Name: "quick-blocks", Script: func(r *Run) {
			calmAt = time.Now().Add(warmUp)
			r.SleepUntil(calmAt.Add(window + 2*time.Second))
		}}
		config := simulated(t, d, 1)
		network, traffic := &config.Network, &config.Load.Traffic
		network.Signers, network.Gateways, network.Regions, network.LinkMbit = signers, 5, true, 1000
		network.BlockInterval, network.BaseInterval = 250*time.Millisecond, window
		config.Load.Regions, traffic.ReadRate = true, 0
		network.Accounts, traffic.Rate = uint64(max(1000, 10*rate)), rate
		report, err := d.Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, report.Err())
		for at := time.Duration(0); at < window; at += window / 4 {
			t.Logf("from %s: p99 %.0f ms", at, report.Result.Window(calmAt.Add(at), window/4).P99Ms)
		}
		waits := report.Result.Window(calmAt, window)
		t.Logf("p50 %.0f ms, p99 %.0f ms, longest %.0f ms", waits.P50Ms, waits.P99Ms, waits.MaxMs)
		require.Positive(t, waits.P50Ms)
	})
}
