package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// These are like rows of bench/quick, with single payments. Work takes no time here, so the waits are those that the timers leave.
func TestInSimulatedTimeHalfWorkingGatewaysMakeNoPaymentLate(t *testing.T) {
	devnettest.Simulate(t, func(t *testing.T) {
		const lasts = 3 * time.Second
		d := &Drill{Name: "half-working", Script: func(r *Run) {
			for _, faults := range [][]string{
				{"one_way nodes=gateway-0 tactic=unheard"},
				{"one_way nodes=gateway-1 tactic=deaf", "starve nodes=signer-0"},
				{"starve nodes=gateway-0", "slow nodes=gateway-1 loss_percent=5", "slow_disk nodes=gateway-2 delay_ms=300", "fill_disk nodes=signer-0"},
			} {
				r.Scene(strings.Join(faults, "; "), Targets{P99: 1500 * time.Millisecond}, func() {
					for _, fault := range faults {
						r.Inject("%s for_ms=%d", fault, lasts.Milliseconds())
					}
					r.SleepUntil(time.Now().Add(lasts))
				})
			}
		}}
		config := simulated(t, d, 1)
		network := &config.Network
		network.Gateways, network.Producers, network.BaseInterval = 3, 2, time.Second
		network.BlockInterval, network.Slack = ledger.MinBlockInterval, ledger.QuickSlack
		config.Load.ShippedRetries, config.Load.Traffic.SingleShare, config.Window = true, 1, lasts
		report := keepsThePromises(t, d, config)
		require.Empty(t, report.Missed)
		require.Zero(t, report.Result.LateSeconds)
	})
}

func TestInSimulatedTimeAGatewayThatIsStoppedConfirmsThePaymentsThatWaitAtIt(t *testing.T) {
	devnettest.Simulate(t, func(t *testing.T) {
		d := &Drill{Name: "stopping", Script: func(r *Run) {
			r.AwaitBlocks(2)
			answer := make(chan api.Result, 1)
			go func() { answer <- r.pay(r.node("gateway-0").URL, 0) }()
			r.SleepUntil(time.Now().Add(100 * time.Millisecond))
			r.Restart(r.Inject("stop nodes=gateway-0"))
			r.Require((<-answer).Status == api.Confirmed, "the stop ended a wait")
		}}
		config := simulated(t, d, 1)
		config.Load.Traffic.FirstAccount = 1
		keepsThePromises(t, d, config)
	})
}

// On a slow machine an anchor can land in the drill's first scene. Here one always does.
func TestInSimulatedTimeAGatewayThatIsCutOffSeesLaterAnchors(t *testing.T) {
	devnettest.Simulate(t, func(t *testing.T) {
		d := &Drill{Name: "anchor-in-a-cut", Script: func(r *Run) {
			r.AwaitBlocks(2)
			partition, height := r.Inject("partition nodes=gateway-0"), r.Status().Height
			r.Require(!r.hasAnchorAbove(r.ctx, height), "a block is anchored before it is signed")
			r.Await("a later block's anchor", func() bool { return r.hasAnchorAbove(r.ctx, height+1) })
			r.AwaitBlocks(2)
			r.requireOnlyThePast(r.node("gateway-0").URL)
			r.Heal(partition)
		}}
		config := simulated(t, d, 1)
		config.Network.BaseInterval = 4 * time.Second
		keepsThePromises(t, d, config)
	})
}
