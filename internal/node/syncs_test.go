package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// They are the pledge beside the body and its copy, the lock, and the decision beside the guard.
func TestASignatureWaitsForThreeSyncsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 100 * time.Millisecond
		c := newCluster(t, 1, 1)
		tap := c.signers[0].tap()
		for _, signer := range c.signers {
			signer.config.FS = withSlowSyncs(signer.config.FS, sync)
		}
		c.start()
		c.until("the files are made", func() bool { return c.gateway.Chain().Tip().Height >= 5 })
		height := c.gateway.Chain().Tip().Height + 2
		for !tap.voted(ledger.KindSign, height) {
			time.Sleep(time.Millisecond)
		}
		signedAt := time.Now()
		c.until("the block is confirmed", func() bool { return c.gateway.Chain().Tip().Height >= height })
		head, err := c.gateway.Chain().Signed(height)
		require.NoError(t, err)
		require.EqualValues(t, 3, signedAt.Sub(head.Time())/sync)
	})
}

// They are the body, and the head beside its mark.
func TestAGatewayConfirmsAfterTwoSyncsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 60 * time.Millisecond
		c := newCluster(t, 1, 1)
		c.gateway.config.FS = withSlowSyncs(c.gateway.config.FS, sync)
		c.start()
		c.until("the files are made", func() bool { return c.gateway.Chain().Tip().Height >= 8 })
		<-c.gateway.Chain().Changed()
		require.EqualValues(t, 2, time.Since(c.gateway.Chain().Tip().Time())/sync)
	})
}

func withSlowSyncs(disk vfs.FS, sync time.Duration) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			time.Sleep(sync)
		}
		return nil
	}))
}
