package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// They are the body beside its copy, the pledge, the lock, and the decision beside the guard.
func TestASignatureWaitsForFourSyncsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 100 * time.Millisecond
		c := newCluster(t, 1, 1)
		tap := c.signers[0].tap()
		for _, signer := range c.signers {
			signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
					time.Sleep(sync)
				}
				return nil
			}))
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
		require.EqualValues(t, 4, signedAt.Sub(head.Time())/sync)
	})
}
