package drill

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/ledger"
)

func TestInSimulatedTimeACensorBesideASlowProducerHoldsNoPaymentForLong(t *testing.T) {
	const attack = 16 * time.Second
	d := &Drill{Name: "censor-beside-a-slow-producer", Script: func(r *Run) {
		halt := r.Steady()
		r.Scene("the only honest producer is slow", heldUp, func() {
			lie := r.Inject("hold_up tactic=%s", liar.Throttle)
			honest := slices.DeleteFunc(r.named("producer"), func(name string) bool { return name == lie.Victims[0] })[0]
			slow := r.Inject("slow_disk nodes=%s delay_ms=200", honest)
			paused := r.Inject("starve nodes=%s stopped_ms=280 every_ms=3000", honest)
			r.pause(attack)
			r.lift(lie)
			r.lift(slow)
			r.lift(paused)
		})
		r.Heal(halt)
	}}
	for seed, last := seeds(t, d); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, seed)
				network := &config.Network
				network.Regions, network.Producers, network.BaseInterval = true, 2, 2*time.Second
				network.BlockInterval, network.Slack = ledger.QuickInterval, ledger.QuickSlack
				config.Window, config.Load.WarmUp = attack, time.Second
				require.Empty(t, keepsThePromises(t, d, config).Missed)
			})
		})
	}
}
