package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// small fits a drill on a busy laptop.
func small(t *testing.T, d *Drill) Config {
	config := d.Defaults()
	network, traffic := &config.Network, &config.Load.Traffic
	network.Program, network.Dir = devnettest.Program(t), t.TempDir()
	network.Signers, network.Accounts = max(4, d.MinSigners), 1000
	network.BlockInterval, network.BaseInterval = 500*time.Millisecond, 3*time.Second
	traffic.Rate, traffic.ReadRate, traffic.Duration = 100, 100, 0
	config.Load.WarmUp, config.Load.Patience = 0, patience
	config.Window, config.Progress = time.Second, t.Output()
	return config
}

func TestEveryDrillKeepsThePromises(t *testing.T) {
	for _, d := range All() {
		t.Run(d.Name, func(t *testing.T) {
			t.Parallel()
			report, err := d.Run(t.Context(), small(t, d))
			if report != nil {
				report.Print(t.Output())
			}
			require.NoError(t, err)
			require.NoError(t, report.Err())
			require.Positive(t, report.Confirmed)
			if !d.RaisesAlarms {
				require.Zero(t, report.Unconfirmed)
				require.Zero(t, report.Rejected)
			}
		})
	}
}
