package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func (c *cluster) awaitBlocks(count uint64) {
	c.t.Helper()
	height := c.gateway.Chain().Tip().Height + count
	c.until("blocks are signed", func() bool { return c.gateway.Chain().Tip().Height >= height })
}

// One of four signers loses its disk, and sits out the next block as it must. That block happens to be a switch
// that drops another signer.
func TestASignerThatSatOutASwitchBlockVotesInTheNewSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		wiped := c.signers[0]
		wiped.wipe()
		wiped.start()
		c.until("it sits out", func() bool { return wiped.State().Phase == tenure.SittingOut })

		three := &ledger.SignerSet{Generation: 1, Signers: slices.Clone(c.keys.Set.Signers[:3])}
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, three, &c.genesis.Settings)))
		c.awaitBlocks(1)
		require.NotNil(t, c.gateway.Chain().Tip().Switch)
		c.requireBlocksAt(c.gateway)
	})
}

// slowOpening keeps a node from getting its accounts, as a download of 40 million does.
type slowOpening struct {
	peer.Network
	slow *atomic.Bool
}

func (s slowOpening) Call(ctx context.Context, to ledger.Key, request []byte, limit int) ([]byte, error) {
	for s.slow.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	return s.Network.Call(ctx, to, request, limit)
}

// Two of four signers lose their disks, ten blocks apart. The first has been up and connected all that time.
func TestDisksThatAreLostTenBlocksApartNeedNoOperator(t *testing.T) {
	for name, switched := range map[string]bool{"under the founders": false, "after a switch": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1, 1, 1, 1)
				c.start()
				c.confirm(0)
				if switched {
					reversed := &ledger.SignerSet{Generation: 1, Signers: slices.Clone(c.keys.Set.Signers)}
					slices.Reverse(reversed.Signers)
					require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, reversed, &c.genesis.Settings)))
					c.until("the signers have changed", func() bool { return c.gateway.Chain().Tip().Switch != nil })
				}
				postAnchor(t, c.baseChain, c.gateway.Chain().Tip().Anchor())
				c.awaitBlocks(2)

				first, second := c.signers[0], c.signers[1]
				var slow atomic.Bool
				slow.Store(true)
				first.wipe()
				first.config.Connect = func(handler peer.Handler) (peer.Network, error) {
					return slowOpening{c.plug(first.key(), handler), &slow}, nil
				}
				first.start()
				c.awaitBlocks(10)
				require.True(t, first.Chain().NeedsSnapshot())

				second.wipe()
				second.start()
				slow.Store(false)
				c.requireBlocksAt(c.gateway)
			})
		})
	}
}

// The signer starts once with the disk of its votes not mounted, and votes on a new journal. It is away for the last blocks, so
// its tip's certificate does not have its signature. Then the disk is back.
func TestAnOldJournalIsExposedByBlocksBelowTheTip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		h := c.signers[0]
		h.stop()
		before := h.config
		h.config.VotesDir = "unmounted"
		h.start()
		c.until("it votes again", h.caughtUp)
		c.signers[1].stop() // so that its votes are needed
		c.awaitBlocks(3)
		c.signers[1].start()
		c.until("the other has caught up", c.signers[1].caughtUp)
		h.stop()
		c.awaitBlocks(3)
		c.producer.stop()
		time.Sleep(aWhile)

		h.start()
		c.until("it has the last blocks", h.caughtUp)
		h.stop()

		h.config = before
		h.start()
		time.Sleep(aWhile)
		require.Equal(t, tenure.SittingOut, h.State().Phase)
	})
}

// The operators found a new network with the nodes that they have, and empty each data folder as the node tells them to.
func TestVotesOfAnotherChainAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newCluster(t, 1, 1)
		old.start()
		old.awaitBlocks(2)
		stopAll(old.hosts()...)
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Name = "again" }, 1, 1)
		disk := old.signers[1].config.FS
		require.NoError(t, disk.Remove(disk.PathJoin("votes", "journal"))) // its guard would still refuse the new chain's first heights
		for i, h := range []*host{c.signers[0], c.signers[1], c.producer} {
			config := h.config
			config.FS, config.Dir = old.hosts()[i].config.FS, "empty"
			_, err := Open(config)
			require.ErrorContains(t, err, "give a new network new nodes")
		}
		old.start() // they are left whole
		require.False(t, old.signers[0].votes.record.Lost)
	})
}

func TestVotesThatWereNeverUsedServeAnyChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mistaken := newCluster(t, 1, 1).signers[0]
		mistaken.start()
		mistaken.stop()
		c := newClusterWith(t, func(g *ledger.Genesis) { g.Name = "meant" }, 1, 1)
		c.signers[0].config.FS, c.signers[0].config.Dir = mistaken.config.FS, "empty"
		c.start()
		c.confirm(0)
	})
}
