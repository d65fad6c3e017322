package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// A shortDisk has room for about 500 blocks of one payment.
type shortDisk struct{ fillingDisk }

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return d.usageOf(360_000) }

// startOnSmallDisks returns a cluster with three keepers, whose signers and producer have a shortDisk each.
// Nothing becomes final, since no base block comes.
func startOnSmallDisks(t *testing.T, copies uint8) *keptCluster {
	c := newKept(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = 250; g.Settings.SetCopies(copies) })
	for _, h := range c.everyone(c.keepers...) {
		require.NoError(t, h.config.FS.MkdirAll("data", 0o700))
		h.config.FS = shortDisk{fillingDisk{h.config.FS, new(atomic.Uint64)}}
	}
	startAll(c.everyone()...)
	c.confirm(0)
	return c
}

// payFor confirms one payment after another, and returns the longest that any took.
func (c *keptCluster) payFor(blocks uint64) (longest time.Duration) {
	for end := c.gateway.Chain().Tip().Height + blocks; c.gateway.Chain().Tip().Height < end; {
		began := time.Now()
		c.confirm(c.gateway.nonce())
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestNeitherADeadKeeperOfThreeNorAStalledBaseChainFillsADisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes more blocks than a disk holds")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startOnSmallDisks(t, 2)
		dead := c.keepers[2]
		dead.stop()
		require.Less(t, c.payFor(600), 5*time.Second)
		for _, h := range c.everyone(c.keepers...) {
			require.Greater(t, h.Chain().FirstBody(), uint64(200))
			require.False(t, h.Alarms().Raised(alarm.DiskFull))
			require.Empty(t, h.DiskOutlook().Cause)
		}

		t.Log("The keeper comes back after all, and fills its bucket from the others.")
		dead.start()
		top := c.gateway.Archive().Through()
		c.until("it has archived every block", func() bool { return dead.Archive().Through() >= top && !dead.LacksHistory() })
		block, err := dead.Archive().Block(t.Context(), 100)
		require.NoError(t, err)
		require.True(t, block.MatchesRoot())
	})
}

func TestFullSignersCanStillMakeADeadKeeperSpare(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startOnSmallDisks(t, 0)
		c.keepers[2].stop()
		c.payFor(140)
		for _, h := range c.signers {
			free, _ := h.Chain().DiskSpace()
			h.config.FS.(shortDisk).ballastBytes.Add(free - 20_000)
		}
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, c.signers[0].Chain().Room(), chain.Full)
		require.Contains(t, c.signers[0].DiskOutlook().Warning(), "third")

		next := c.genesis.Settings
		next.SetCopies(2)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &next)))
		c.payFor(5)
	})
}
