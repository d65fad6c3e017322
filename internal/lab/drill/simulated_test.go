package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// simulated keeps the intervals that the targets are for. Only work costs real time, so the load is light.
func simulated(t *testing.T, d *Drill) Config {
	config := d.Defaults()
	network, traffic := &config.Network, &config.Load.Traffic
	network.Dir, network.Signers, network.Accounts, network.LinkMbit = devnettest.Folder(t), max(4, d.MinSigners), 1000, 100
	traffic.Rate, traffic.ReadRate, traffic.Duration = 30, 10, 0
	config.Window, config.Progress = 10*time.Second, t.Output()
	if d.InSimulation != nil {
		d.InSimulation(&config)
	}
	return config
}

func TestInSimulatedTimeEveryDrillMeetsItsTargets(t *testing.T) {
	for _, d := range All() {
		if !d.RealTime {
			t.Run(d.Name, func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					require.Empty(t, keepsThePromises(t, d, simulated(t, d)).Missed)
				})
			})
		}
	}
}
