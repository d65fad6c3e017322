package drill

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

// withCrawlingDisks shows an open bug: every node of a role has syncs of 3 s, and wallets should wait under a minute.
func withCrawlingDisks(t *testing.T, role, symptom string) {
	if testing.Short() {
		t.Skip("plays three minutes")
	}
	if knownbug.Expect(t, symptom) {
		return
	}
	d := &Drill{Name: "crawling-disks", Script: func(r *Run) { r.slowDisks(r.all(role), 3000, time.Minute) }}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 2, 1
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

func TestBalancesCanBeReadThoughEveryGatewaysDiskCrawls(t *testing.T) {
	withCrawlingDisks(t, "gateway", "longest_first_read")
}

func TestCrawlingDisksAtEverySignerCostOnlyTheirOwnDelay(t *testing.T) {
	withCrawlingDisks(t, "signer", "p99_throughout")
}
