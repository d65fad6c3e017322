package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The anchored block is only in the bucket, whose keeper comes back last.
func TestSignersThatHaveLostTheirDataAreNotTakenToWithholdHeads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond)
		c.pay()
		c.anchor()
		anchored := c.gateway.Chain().Tip().Height
		c.until("the bucket has the block", func() bool { return c.gateway.Archive().Backup().Top() > anchored })
		c.pay()
		time.Sleep(10 * time.Second)
		stopAll(c.hosts()...)
		for _, h := range c.hosts() {
			require.NoError(t, h.config.FS.RemoveAll("data"))
			require.NoError(t, h.config.FS.RemoveAll("votes/recent"))
		}
		others := append(c.signers, c.producer)
		startAll(others...)
		time.Sleep(20 * time.Second)
		for _, h := range others {
			require.NotEmpty(t, h.Tracker().View().Wanted)
			require.False(t, h.Tracker().View().Halted, "%v", h.Tracker().View().Alarms)
		}
	})
}
