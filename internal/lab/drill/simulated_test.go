package drill

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// simulated keeps the intervals that the targets are for. Only work costs real time, so the load is light.
func simulated(t *testing.T, d *Drill, seed uint64) Config {
	fixChance(t, seed)
	config := d.Defaults()
	network, traffic := &config.Network, &config.Load.Traffic
	network.Dir, network.Signers, network.Accounts, network.LinkMbit = devnettest.Folder(t), max(4, d.MinSigners), 1000, 100
	traffic.Seed, traffic.Rate, traffic.ReadRate, traffic.Duration = seed, 30, 10, 0
	config.Window, config.Progress = 10*time.Second, t.Output()
	if d.InSimulation != nil {
		d.InSimulation(&config)
	}
	return config
}

// seeds gives the range that QUILLWAY_SEEDS names, such as 100-199, or else the first few.
func seeds(t *testing.T, d *Drill) (first, last uint64) {
	if text := os.Getenv("QUILLWAY_SEEDS"); text != "" {
		_, err := fmt.Sscanf(text, "%d-%d", &first, &last)
		require.NoError(t, err, "QUILLWAY_SEEDS must be a range, such as 100-199 or 7-7")
		return first, last
	}
	if d.Name == "meddlers" { // whose every seed is another attack
		return 1, 3
	}
	return 1, 1
}

func TestInSimulatedTimeEveryDrillMeetsItsTargets(t *testing.T) {
	for _, d := range All() {
		for seed, last := seeds(t, d); seed <= last && !d.RealTime; seed++ {
			t.Run(fmt.Sprintf("%s/%d", d.Name, seed), func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					require.Empty(t, keepsThePromises(t, d, simulated(t, d, seed)).Missed)
				})
			})
		}
	}
}
