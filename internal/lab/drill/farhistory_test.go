package drill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// Across regions, signer-change and pace-change wait for a wiped gateway's history before their audits. This script does not,
// so an alarm that outlasts the wait for finality fails it.
func TestAFarGatewayThatWasWipedHasItsHistoryByTheAudit(t *testing.T) {
	d := &Drill{Name: "far-history", Script: func(r *Run) {
		r.AwaitBlocks(150)
		r.Scene("a gateway is wiped", GatewayLost, func() { r.Heal(r.Inject("wipe role=gateway count=1")) })
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Network.Signers, config.Network.Regions = 5, true
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 5, 1
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}
