package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// The signers are four and equal, so a quorum needs one of any two. Each fault begins at once, with a window of blocks in flight.
func TestInSimulatedTimeASlowQuorumCostsTheProducerNoTurn(t *testing.T) {
	const lasts = 6 * time.Second
	for name, c := range map[string]struct {
		fault string
		p99   time.Duration
	}{
		"far":      {"slow nodes=signer-0,signer-1 delay_ms=500", 3 * time.Second},
		"crawling": {"slow_disk nodes=signer-0,signer-1,signer-2,signer-3 delay_ms=300", 14 * 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				d := &Drill{Name: "slow-quorum", Script: func(r *Run) {
					halt := r.Steady()
					r.Scene(c.fault, Targets{P99: c.p99}, func() {
						before := r.Status().Turn
						r.Inject("%s for_ms=%d", c.fault, lasts.Milliseconds())
						r.SleepUntil(time.Now().Add(lasts + 2*time.Second))
						r.Require(r.Status().Turn == before, "the producer lost its turn")
					})
					r.Heal(halt)
				}}
				config := simulated(t, d, 1)
				network := &config.Network
				network.Weights, network.Regions, network.BaseInterval = []uint64{1, 1, 1, 1}, true, 2*time.Second
				network.BlockInterval, network.Slack = ledger.MinBlockInterval, ledger.QuickSlack
				config.Window, config.Load.Traffic.SingleShare = lasts, 1
				require.Empty(t, keepsThePromises(t, d, config).Missed)
			})
		})
	}
}
