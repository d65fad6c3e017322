package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// loseBaseNode has the hosts find their base node down at their next start. The result brings it back.
func loseBaseNode(hosts ...*host) (bringBack func()) {
	down := new(atomic.Bool)
	down.Store(true)
	for _, h := range hosts {
		h.config.Source = downSource{h.config.Source, down}
	}
	return func() { down.Store(false) }
}

func (c *cluster) mine(blocks int) {
	for range blocks {
		require.NoError(c.t, c.baseChain.Mine(c.t.Context()))
		time.Sleep(3 * time.Second)
	}
}

func TestAColdStartOnRecentImagesReadsTheBaseChainBeforeItVotes(t *testing.T) {
	withAndWithoutExcuses(t, func(t *testing.T, excuse func(...*host)) {
		c := runningCluster(t, 1, 1, 1, 1)
		c.mine(1)
		putBack := takeImages(c.hosts()...)
		requireKept := c.confirmForGood(1)
		paid := c.gateway.Chain().Tip().Height
		c.mine(ledger.FinalDepth + 1)
		require.GreaterOrEqual(t, c.gateway.Tracker().View().FinalHeight, paid)

		c.standby.stop()
		putBack()
		excuse(c.signers...)
		bringBack := loseBaseNode(c.hosts()...)
		startAll(c.hosts()...)
		requireKept(c.signers...)
		require.False(t, c.signers[0].Condition().BaseRead)
		_, err := StopWaiting(t.Context(), c.signers[0].config.FS, "votes")
		require.ErrorIs(t, err, ErrNotWaiting)

		c.standby.start()
		bringBack()
		c.until("the payment is back", func() bool { return c.gateway.nonce() == 2 && c.signers[0].nonce() == 2 })
		requireKept(c.hosts()...)
	})
}

func TestAColdStartEndsByItselfOnceTheBaseNodeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		c.mine(1)
		all := append(c.hosts(), c.standby)
		stopAll(all...)
		loseBaseNode(c.signers[0], c.producer) // theirs stays down
		bringBack := loseBaseNode(all...)
		startAll(all...)
		time.Sleep(time.Minute)
		for _, h := range all {
			require.False(t, h.caughtUp(), "every member has answered, but all may have gone back")
		}
		bringBack()
		c.confirm(1)
		c.until("active signers vouch for the rest", func() bool { return c.signers[0].caughtUp() && c.producer.caughtUp() })
	})
}

func TestSignersAndProducersRestartOneByOneWhileTheBaseNodeIsLongDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningClusterWith(t, func(g *ledger.Genesis) { g.Base = simchain.NewGenesis(5 * time.Second) }, 1, 1, 1, 1)
		c.mine(1)
		c.standby.stop()
		time.Sleep(40 * time.Second) // every copy is now over six base intervals old
		for _, h := range append(c.hosts()[:4], c.producer) {
			h.stop()
			loseBaseNode(h)
			h.start()
			c.until("the node is back", h.caughtUp)
		}
		c.confirm(1)
	})
}

// To the others this is just like a rollback of all their disks, after which the gateway alone remembers a block.
func TestAfterAPowerCutBlocksGoOnBesideADeadGateway(t *testing.T) {
	if knownbug.Expect(t, "the chain stays stopped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		stopAll(append(c.hosts(), c.standby)...)
		startAll(append([]*host{c.producer, c.standby}, c.signers...)...)
		time.Sleep(time.Minute)
		require.True(t, c.signers[0].Flowing(), "the chain stays stopped")
	})
}
