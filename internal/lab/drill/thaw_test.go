package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// Quick blocks go on while a signer catches up, so it must gain on them, and then join a window of heights that is half voted on.
func TestInSimulatedTimeASignerThatThawsAmongQuickBlocksVotesAgainInSeconds(t *testing.T) {
	const sleeper = "signer-3" // the farthest from most others
	d := &Drill{Name: "thaw", MinSigners: 5, Script: func(r *Run) {
		for _, c := range []struct {
			frozen, within time.Duration
			busy           bool
		}{{2 * time.Second, 1500 * time.Millisecond, false}, {6 * time.Second, 6 * time.Second, true}} {
			r.Scene(fmt.Sprintf("frozen for %v, others busy: %v", c.frozen, c.busy), Targets{}, func() {
				f := r.Inject("pause nodes=%s", sleeper)
				r.pause(c.frozen)
				if c.busy {
					defer r.Heal(r.Inject("starve nodes=signer-0,signer-1,signer-2,signer-4 stopped_ms=60 every_ms=120"))
				}
				thawed := time.Now()
				r.Heal(f)
				r.Await("the signer to sign one of the newest blocks", func() bool { return r.signedAbove(sleeper, r.Status().Height-4) })
				r.Time("back_at_the_tip", time.Since(thawed), c.within)
			})
		}
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		network := &config.Network
		network.Regions, network.Producers, network.BlockInterval, network.Slack = true, 1, ledger.MinBlockInterval, ledger.QuickSlack
		config.Load.Traffic.Rate, config.Load.Traffic.SingleShare, config.Load.CheapSignatures, config.Window = 2000, 0.02, true, time.Second
		network.Accounts, network.Gateways, network.BaseInterval = 10_000, 1, time.Second
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}
