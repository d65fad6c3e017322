package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestInSimulatedTimeAProducerThatIsStoppedHandsOnWithNoGap(t *testing.T) {
	stopInTurn(t, time.Minute)
}

func TestInSimulatedTimeStopsAmidElectionsKeepTheWaitUnderASecond(t *testing.T) {
	stopInTurn(t, 4*time.Second)
}

func stopInTurn(t *testing.T, baseInterval time.Duration) {
	targets := Targets{Gap: 300 * time.Millisecond, P99: time.Second}
	d := &Drill{Name: "leaving", MinSigners: 7, Script: func(r *Run) {
		for round := range 3 {
			r.Scene(fmt.Sprint("the acting producer, ", round+1), targets, func() {
				r.Restart(r.Inject("stop role=producer pick=current"))
			})
		}
		r.Scene("the heaviest signer", targets, func() {
			r.Restart(r.Inject("stop role=signer pick=heaviest"))
		})
	}}
	for seed, last := seeds(t, d); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, seed)
				network := &config.Network
				network.Regions, network.Producers, network.BaseInterval = true, 3, baseInterval
				network.BlockInterval, network.Slack = ledger.MinBlockInterval, ledger.QuickSlack
				config.Window, config.Load.WarmUp = 1500*time.Millisecond, time.Second
				report := keepsThePromises(t, d, config)
				require.Empty(t, report.Missed)
				require.Less(t, report.Result.P99Ms, 1000.0)
			})
		})
	}
}
