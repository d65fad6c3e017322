package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func TestARestoreGetsPastALostChangeOfSettings(t *testing.T) {
	if knownbug.Expect(t, "gave up waiting until the gateway has caught up") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond)
		growTo := func(height uint64) {
			for c.pay(); c.gateway.Chain().Tip().Height < height; c.anchor() {
				time.Sleep(4 * time.Second)
				c.pay()
			}
		}
		growTo(archive.SegmentBlocks)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, nil, &c.genesis.Settings)))
		growTo(400)
		time.Sleep(12 * time.Second)
		c.pay()
		c.bucket.down.Store(true)
		segment := fmt.Sprintf("%012d", c.gateway.Chain().Switches()[0]/archive.SegmentBlocks*archive.SegmentBlocks)
		for _, name := range []string{"segments/" + segment, "spares/" + segment, "indexes"} {
			require.NoError(t, c.bucket.DeleteAll(t.Context(), name))
		}
		c.patience = 30 * time.Second
		c.loseEveryData()
	})
}

func TestOneDeadBucketOfTwoStopsNoColdStartThoughTheKeepersThatShareItHaveLostTheirData(t *testing.T) {
	if knownbug.Expect(t, "gave up waiting until blocks go on") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := sharing(t)
		for _, keeper := range c.keepers[:2] {
			keeper.wipe()
			keeper.config.Archive.Bucket = bucket.Folder{FS: vfs.NewMem(), Dir: "unmounted", MustExist: true}
		}
		startAll(c.everyone()...)
		height := c.keepers[2].Chain().Tip().Height
		c.until("blocks go on", func() bool { return c.keepers[2].Chain().Tip().Height >= height+2 })
	})
}
