package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

func TestASignerChargesNoProducerWithAnOutageOfOtherSigners(t *testing.T) {
	for _, away := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := runningCluster(t, 1, 1, 1, 1)
			signer, leader := c.signers[3], c.producer
			if !leader.State().Leading {
				leader = c.standby
			}
			before := len(signer.FailedTurns())
			stopAll(c.signers[:away]...)
			leader.stop()
			time.Sleep(30 * time.Second)
			startAll(c.signers[:away]...)
			c.until("the turn has failed", func() bool { return len(signer.FailedTurns()) > before })
			require.Len(t, signer.FailedTurns()[before].Missing, away)
		})
	}
}

func TestADeadKeeperIsNamedBeforeASmallDiskIsFullAndAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ballastBytes := newCluster(t, 1), new(atomic.Uint64)
		c.genesis.Settings.Gateways = append(c.genesis.Settings.Gateways, ledger.Member{Name: "dead", Key: ledger.Key{0xff}})
		signer := c.signers[0]
		require.NoError(t, signer.config.FS.MkdirAll("data", 0o700))
		signer.config.FS = fillingDisk{signer.config.FS, ballastBytes}
		c.start()
		time.Sleep(140 * c.genesis.BlockInterval())
		named := func() bool { c.takeAllForFinal(); return signer.DiskOutlook().Keepers == `it waits for ["dead"]` }
		c.until("the keeper is named", named)
		require.False(t, signer.lacksRoom())

		free, total := signer.Chain().DiskSpace()
		ballastBytes.Store(free - total/8)
		c.until("the signer is full", signer.lacksRoom)
		c.until("the keeper is still named", named)
	})
}

func TestASignerDialsAListedGatewayThatHasNotDialledIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Settings.Gateways[0].Address = "gateway:1" }, 1)
		script := c.signers[0].openScripted()
		network := &wanting{Network: script.Network}
		script.Network = network
		c.signers[0].wantMembers()
		require.Contains(t, network.members, peer.Member{Key: c.gateway.key(), Fallback: "gateway:1"})
		c.signers[0].Node.config.Peers = []peer.Member{{Key: c.gateway.key()}}
		c.signers[0].wantMembers()
		require.Contains(t, network.members, peer.Member{Key: c.gateway.key(), Fallback: "gateway:1"}, "its config names it with no address")
	})
}

func TestAGatewayGetsAnOldHeadAndItsPathFromASigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1)
		c.until("there are some blocks", func() bool { return c.gateway.Chain().Tip().Height > 5 })
		stopAll(c.producer, c.standby)
		top, err := c.gateway.Chain().Signed(5)
		require.NoError(t, err)
		signed, path, err := c.gateway.FetchAncestor(t.Context(), 2, &top.Head)
		require.NoError(t, err)
		hash := signed.Hash()
		require.NoError(t, ledger.CheckMerklePath(top.History, ledger.LeafHash(hash[:]), 2, 5, path))
	})
}

func TestAChangeThatIsOfferedBeforeItsNoticeTakesEffectByItself(t *testing.T) {
	forEachNewcomer(t, func(a *admission) {
		notice, change := ledger.Tie(a.notice, a.change)
		require.NoError(a.t, a.gateway.OfferSwitch(a.keys.Approve(a.genesis.ChainID(), 2, change.Signers, change.Settings)))
		a.gateway.stop()
		a.gateway.start()
		a.notice = a.keys.Approve(a.genesis.ChainID(), 1, nil, notice.Settings)
		a.until("the gateway is back", a.gateway.caughtUp)
		a.giveNotice()
		a.mine(ledger.FinalDepth + 1)
		a.until("the newcomer is a member", func() bool { return a.epoch() == 2 })
	})
}
