package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// A signer saves three times for each block, and here each save takes most of an interval.
func TestVotesShareSyncsSoThatSlowDisksKeepUpWithQuickBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval, sync, blocks = 100 * time.Millisecond, 70 * time.Millisecond, 40
		c := newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = uint64(interval.Milliseconds()) }, 1, 1)
		for _, signer := range c.signers {
			signer.config.FS = withSlowSyncs(signer.config.FS, sync)
		}
		c.start()
		c.until("the files are made", func() bool { return c.gateway.Chain().Tip().Height >= blocks })
		height, began := c.gateway.Chain().Tip().Height, time.Now()
		c.until("more blocks are signed", func() bool { return c.gateway.Chain().Tip().Height >= height+blocks })
		require.Less(t, time.Since(began)/blocks, interval*3/2)
	})
}
