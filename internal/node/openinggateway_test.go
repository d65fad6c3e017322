package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAColdStartGoesOnWhileAGatewayLoadsItsAccounts(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*host){
		"it has a bucket": func(*host) {}, "it has none": func(h *host) { h.config.Archive = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := runningKept(t)
				stopAll(c.everyone()...)
				slow := c.keepers[2]
				spoil(slow)
				finish := slow.startSlowly()
				startAll(c.everyone(slow)...)
				c.confirm(1)
				finish()
				c.until("it has the payment too", func() bool { return slow.nonce() == 2 })
			})
		})
	}
}

func TestAGatewayThatLoadsItsAccountsAnswersOnlyOnceItHasReadItsBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t)
		stopAll(c.everyone()...)
		slow := c.keepers[2]
		c.buckets[2].dark.Store(true)
		slow.startSlowly()
		startAll(c.everyone(slow)...)
		requireWaitFor(slow, c.signers...)
		c.buckets[2].dark.Store(false)
		c.confirm(1)
	})
}

func TestOldDisksWaitForTheBlocksOfAGatewayThatLoadsItsAccounts(t *testing.T) {
	t.Parallel()
	for name, onlyInBucket := range map[string]bool{"on its disk": false, "in its bucket": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := runningKept(t)
				slow := c.keepers[2]
				wentBack := c.everyone(slow)
				if onlyInBucket {
					wentBack = c.everyone()
				}
				putBack := takeImages(wentBack...)
				requireKept := c.confirmForGood(1)
				c.awaitBlocks(3)
				time.Sleep(tailLag)
				slow.stop()
				putBack()
				for _, h := range c.keepers {
					if h != slow || !onlyInBucket {
						h.config.Archive = nil
					}
				}

				finish := slow.startSlowly()
				startAll(c.everyone(slow)...)
				requireKept(c.everyone(slow)...)
				for _, h := range c.everyone(slow) {
					require.False(t, h.caughtUp())
				}
				finish()
				c.until("the first gateway has the forgotten payment", func() bool { return c.gateway.nonce() == 2 })
			})
		})
	}
}
