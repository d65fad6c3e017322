package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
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
		c.genesis.Settings.Gateways = ledger.Members{{Name: "gateway", Key: c.gateway.key()}}
		c.gateway.config.KeepBodies = true
		signer := c.signers[0]
		signer.start()
		c.producer.start()
		time.Sleep(200 * c.genesis.BlockInterval())
		for _, h := range []*host{signer, c.producer} {
			h.Chain().SetFinal(h.Chain().Tip().Height)
		}
		c.until("the producer has dropped blocks", func() bool { return c.producer.Chain().FirstBody() > 1 })
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, signer.Chain().FirstBody())

		c.gateway.start()
		c.until("the gateway has every block", func() bool { return c.gateway.caughtUp() && c.gateway.Gap().Len() == 0 })
		c.until("the signer has dropped blocks", func() bool {
			signer.Chain().SetFinal(signer.Chain().Tip().Height)
			return signer.Chain().FirstBody() > 1
		})
	})
}
