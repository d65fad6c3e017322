package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A smallDisk says that it has 100 MB left.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100e6, TotalBytes: 200e6}, nil
}

func TestASignerSaysHowManyDaysItsDiskHasLeftWhenAnchorsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.genesis.Base.IntervalMillis = 1000 // and nobody mines
		signer := c.signers[0]
		signer.config.FS = smallDisk{signer.config.FS}
		c.start()
		c.confirm(0)
		require.Zero(t, signer.DiskOutlook())

		time.Sleep(time.Minute)
		outlook := signer.DiskOutlook()
		require.InDelta(t, 100e6/(1024*43_200), outlook.DaysLeft, 0.1, "empty blocks, 2 s apart")
		require.Contains(t, outlook.Warning(), "not becoming final")
	})
}

func TestASignerKeepsFinalBlocksWhileTheListedGatewayIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.gateway.config.KeepBodies = true
		signer := c.signers[0]
		signer.start()
		c.producer.start()
		time.Sleep(200 * c.genesis.BlockInterval())
		// The node keeps setting the true final height, which is 0 here, so each look sets it again.
		hasDropped := func(h *host) bool {
			h.Chain().SetFinal(h.Chain().Tip().Height)
			return h.Chain().FirstBody() > 1
		}
		c.until("the producer has dropped blocks", func() bool { return hasDropped(c.producer) })
		require.Never(t, func() bool { return hasDropped(signer) }, 10*time.Second, 10*time.Millisecond)

		c.gateway.start()
		c.until("the gateway has every block", func() bool { return c.gateway.caughtUp() && c.gateway.Gap().Len() == 0 })
		c.until("the signer has dropped blocks", func() bool { return hasDropped(signer) })
	})
}
