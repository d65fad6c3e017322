package drill

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// This is bench/target's quick-worldwide for more signers than a machine can carry. Work takes no time here, so it prints
// the wait that distance and the rules leave.
func TestQuickBlocksInFiveRegionsKeepThePromises(t *testing.T) {
	var signers, rate int
	if _, err := fmt.Sscan(os.Getenv("QUILLWAY_SIZE"), &signers, &rate); err != nil {
		t.Skip(`it takes many minutes; set QUILLWAY_SIZE to the signers and the transfers a second, such as "200 5000"`)
	}
	devnettest.Simulate(t, func(t *testing.T) {
		const warmUp, window = 5 * time.Second, 10 * time.Second
		var calmAt time.Time
		d := &Drill{Name: "quick-blocks", Script: func(r *Run) {
			calmAt = time.Now().Add(warmUp)
			r.SleepUntil(calmAt.Add(window + 2*time.Second))
		}}
		config := simulated(t, d, 1)
		network, traffic := &config.Network, &config.Load.Traffic
		network.Signers, network.Gateways, network.Regions, network.LinkMbit = signers, 5, true, 1000
		network.BlockInterval, network.BaseInterval = 250*time.Millisecond, 20*time.Second
		config.Load.Regions, traffic.ReadRate = true, 0
		network.Accounts, traffic.Rate = uint64(max(1000, 10*rate)), rate
		report, err := d.Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, report.Err())
		waits := report.Result.Window(calmAt, window)
		t.Logf("p50 %.0f ms, p99 %.0f ms, longest %.0f ms", waits.P50Ms, waits.P99Ms, waits.MaxMs)
		require.Positive(t, waits.P50Ms)
	})
}
