package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A hearsOneFirst node drops every other peer's frames for a while.
type hearsOneFirst struct {
	peer.Handler
	first ledger.Key
	until time.Time
}

func (h hearsOneFirst) Receive(from ledger.Key, frame []byte) {
	if from == h.first || time.Now().After(h.until) {
		h.Handler.Receive(from, frame)
	}
}

// withholdLostPledge has a liar keep the pledge certificate of a block, which the others then lose as they restart in turn.
// It tells each of the certificate at its next restart, and then falls silent. The gateway is dead, so a cold start would never end.
func withholdLostPledge(t *testing.T, ruleVersion uint32) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterUnder(t, ruleVersion, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		time.Sleep(time.Second)
		stopAll(c.signers[0], c.signers[3], c.gateway)
		liar := &hoarder{keys: c.keys, pledges: map[ledger.Statement][]int{}}
		plugLiar := func() {
			liar.mu.Lock()
			defer liar.mu.Unlock()
			liar.socket = c.plug(c.signers[0].key(), liar)
		}
		plugLiar()
		time.Sleep(3 * time.Second)
		require.NoError(t, liar.Close())
		require.NotNil(t, liar.told)
		restartInTurn := func(whileStopped func(*testing.T, *host)) {
			for _, h := range c.signers[1:] {
				h.stop()
				whileStopped(t, h)
				h.start()
				c.until("it is active again", h.caughtUp)
			}
		}
		c.producer.stop()
		loseEveryBlock(t, c.producer)
		c.signers[3].start()
		c.until("the third signer is active", c.signers[3].caughtUp)
		restartInTurn(loseEveryBlock)
		plugLiar()
		restartInTurn(func(_ *testing.T, h *host) {
			until := time.Now().Add(time.Second)
			h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
				return c.plug(h.key(), hearsOneFirst{handler, c.signers[0].key(), until}), nil
			}
		})
		c.producer.start()
		time.Sleep(30 * time.Second)
		require.NoError(t, liar.Close())
		time.Sleep(2 * time.Minute)
		for _, h := range c.signers[1:] {
			require.Empty(t, h.Awaited(), "it waits for the dead")
		}
		restartInTurn(func(*testing.T, *host) {})
		c.requireBlocksAt(c.signers[1])
	})
}

func TestALiarWithALostLockMakesNoRunningNetworkWaitForADeadGateway(t *testing.T) {
	withholdLostPledge(t, ledger.NewestRuleVersion)
}

func TestBelowVersionFourALiarWithALostLockMakesNoRunningNetworkWaitForADeadGateway(t *testing.T) {
	if knownbug.Expect(t, "it waits for the dead") {
		return
	}
	withholdLostPledge(t, beforeTheWindow)
}

// Every signer says that it is ready, so the manual allows the restart of any one.
func TestARestartBesideASignerWithNoLinkToTheGatewayStopsNoReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		for h, other := range map[*host]*host{c.signers[0]: c.gateway, c.gateway: c.signers[0]} {
			h.config.Connect = func(handler peer.Handler) (peer.Network, error) {
				w := &wall{Handler: handler, beyond: other.key()}
				w.Network = c.plug(h.key(), w)
				return w, nil
			}
		}
		c.start()
		c.confirm(0)
		c.awaitBlocks(10)
		require.True(t, c.signers[0].caughtUp() && c.gateway.current())
		c.signers[1].stop()
		time.Sleep(5 * time.Second)
		require.True(t, c.gateway.current(), "too few signers vouch for the gateway")
	})
}
