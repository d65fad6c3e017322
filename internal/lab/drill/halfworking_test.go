package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/ledger"
)

// These are rows of bench/quick, with single payments. Work takes no time here, so the waits are those that the timers leave.
func TestInSimulatedTimeAHalfWorkingGatewayMakesNoPaymentLate(t *testing.T) {
	for name, c := range map[string]struct {
		faults string
		p99    time.Duration
	}{
		"stopped": {"stop nodes=gateway-0", time.Second},
		"frozen":  {"pause nodes=gateway-0", 1500 * time.Millisecond},
		"cut":     {"partition nodes=gateway-0", 1500 * time.Millisecond},
		"deaf":    {"one_way nodes=gateway-0 tactic=deaf", 1500 * time.Millisecond},
		"unheard": {"one_way nodes=gateway-0 tactic=unheard", 1500 * time.Millisecond},
		"several at once": {
			"starve nodes=gateway-0; slow nodes=gateway-1 loss_percent=5; slow_disk nodes=gateway-2 delay_ms=300; fill_disk nodes=signer-0",
			load.LateAfter,
		},
	} {
		t.Run(name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				const lasts = 4 * time.Second
				var began time.Time
				d := &Drill{Name: "half-working", Script: func(r *Run) {
					r.AwaitBlocks(20)
					began = time.Now()
					for fault := range strings.SplitSeq(c.faults, ";") {
						r.Inject("%s for_ms=%d", fault, lasts.Milliseconds())
					}
					r.SleepUntil(began.Add(lasts + 2*time.Second))
				}}
				config := simulated(t, d, 1)
				network := &config.Network
				network.Gateways, network.BlockInterval, network.Slack, network.BaseInterval = 4, ledger.QuickInterval, ledger.QuickSlack, time.Second
				config.Load.ShippedRetries, config.Load.Traffic.SingleShare = true, 1
				report, err := d.Run(t.Context(), config)
				require.NoError(t, err)
				require.NoError(t, report.Err())
				waits := report.Result.Window(began, lasts+time.Second)
				t.Log(waits)
				require.Positive(t, waits.P50Ms)
				require.Less(t, waits.P99Ms, float64(c.p99.Milliseconds()))
				require.Zero(t, report.Result.LateSeconds)
			})
		})
	}
}
