package node

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// slowAccounts holds up the chain's Open as it looks for the balances.
type slowAccounts struct {
	vfs.FS
	loaded <-chan struct{}
}

const slowBalances = "balances.bin"

func (s slowAccounts) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if name == slowBalances {
		<-s.loaded
	}
	return s.FS.Open(name, options...)
}

// startSlowly starts a node that has blocks and no snapshot. It is still opening until the result is called.
func (h *host) startSlowly() (finish func()) {
	loaded, started := make(chan struct{}), make(chan struct{})
	h.config.FS, h.config.Balances = slowAccounts{h.config.FS, loaded}, slowBalances
	go func() {
		defer close(started)
		h.start()
	}()
	finish = sync.OnceFunc(func() {
		close(loaded)
		<-started
	})
	h.cluster.t.Cleanup(finish)
	return finish
}

func (c *cluster) allBut(h *host) []*host {
	return slices.DeleteFunc(c.hosts(), func(other *host) bool { return other == h })
}

func (c *cluster) hasShunned(key ledger.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.shunned, key)
}

func TestAColdStartGoesOnWhileASignerLoadsItsAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		stopAll(c.hosts()...)

		slow := c.signers[0]
		finish := slow.startSlowly()
		startAll(c.allBut(slow)...)
		c.confirm(1)
		for _, h := range c.allBut(slow) {
			c.until("it ends its links with those who ask no more", func() bool { return c.hasShunned(h.key()) })
		}

		finish()
		c.signers[1].stop()
		c.confirm(2)
	})
}

func TestASignerWritesNothingOfItsSwitchesUntilItHasOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		reversed := &ledger.SignerSet{Generation: 1, Signers: slices.Clone(c.keys.Set.Signers)}
		slices.Reverse(reversed.Signers)
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, reversed, &c.genesis.Settings)))
		slow := c.signers[0]
		c.until("the signers have changed", func() bool { return len(slow.Chain().Switches()) > 0 })
		c.awaitBlocks(2)
		stopAll(c.hosts()...)
		disk, path := slow.config.FS, slow.config.testimonyPath()
		require.NoError(t, disk.Remove(path))

		slow.startSlowly()
		startAll(c.allBut(slow)...)
		c.confirm(1)
		_, err := disk.Stat(path)
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestOldDisksWaitForTheBlocksOfASignerThatLoadsItsAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := runningCluster(t, 1, 1, 1, 1)
		slow := c.signers[0]
		c.standby.stop()
		putBack := takeImages(c.allBut(slow)...)
		c.confirm(1)
		c.awaitBlocks(3)
		slow.stop()
		putBack()
		kept := slow.Chain().Tip()

		finish := slow.startSlowly()
		startAll(c.allBut(slow)...)
		time.Sleep(time.Minute)
		for _, h := range c.allBut(slow) {
			require.False(t, h.caughtUp())
			require.Less(t, h.Chain().Tip().Height, kept.Height)
		}

		finish()
		c.until("the gateway has the forgotten payment", func() bool { return c.gateway.nonce() == 2 })
	})
}

func TestASignerWhoseDiskIsInDoubtAnswersOnlyOnceItHasOpened(t *testing.T) {
	for name, spoil := range map[string]func(c *cluster, h *host){
		"its votes are gone": func(_ *cluster, h *host) { h.config.VotesDir = "empty" },
		"its last blocks are gone": func(c *cluster, h *host) {
			require.NoError(c.t, h.config.FS.Remove("data/chain/bodies/000000000032.log"))
		},
		"its peers have later votes of its own": func(c *cluster, h *host) {
			putBack := takeImages(h)
			startAll(c.hosts()...)
			c.confirm(1)
			c.signers[1].stop() // so that every certificate needs it
			c.awaitBlocks(3)
			stopAll(c.hosts()...)
			putBack()
		},
		"its blocks below the tip have later votes of its own": func(c *cluster, h *host) {
			votes := h.config.VotesDir
			h.config.VotesDir = "unmounted"
			startAll(c.hosts()...)
			c.until("it votes again", h.caughtUp)
			c.signers[1].stop()
			c.awaitBlocks(3)
			c.signers[1].start()
			c.until("the other is back", c.signers[1].caughtUp)
			h.stop()
			c.awaitBlocks(3)
			h.config.VotesDir = "empty"
			h.start()
			height := c.gateway.Chain().Tip().Height
			c.until("it has the blocks that were signed without it", func() bool { return h.Chain().Tip().Height >= height })
			stopAll(c.hosts()...)
			h.config.VotesDir = votes
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := runningCluster(t, 1, 1, 1, 1)
				c.standby.stop()
				c.awaitBlocks(20)
				c.awaitBlocks(15) // into the second file
				stopAll(c.hosts()...)
				slow := c.signers[0]
				spoil(c, slow)

				finish := slow.startSlowly()
				startAll(c.allBut(slow)...)
				requireWaitFor(slow, c.signers[2:]...)
				finish()
				c.confirm(c.gateway.nonce())
			})
		})
	}
}

// warnings keeps the messages that a node logs at that level.
type warnings struct {
	slog.Handler
	seen sync.Map
}

func (*warnings) Enabled(_ context.Context, level slog.Level) bool { return level == slog.LevelWarn }

func (w *warnings) Handle(_ context.Context, r slog.Record) error {
	w.seen.Store(r.Message, true)
	return nil
}

// The signer was down for the last blocks, and so stays wary for a moment after it has had its witnesses.
func TestOnlyASignerThatHasNoActiveWitnessesWarnsThatItNoLongerWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, 1, 1, 1, 1)
		c.start()
		c.confirm(0)
		dead, excused, lagging := c.signers[0], c.signers[1:4], c.signers[4]
		lagging.stop()
		c.awaitBlocks(3)
		stopAll(c.hosts()...)
		logs := map[*host]*warnings{}
		for _, h := range c.signers {
			logs[h] = &warnings{Handler: slog.DiscardHandler}
			h.config.Log = slog.New(logs[h])
		}
		startAll(c.allBut(dead)...)
		requireWaitFor(dead, c.signers[1:]...)
		stopWaiting(excused...)
		time.Sleep(tenure.DefaultTiming.Wary - time.Second)
		lagging.stop()
		lagging.start()
		c.confirm(1)
		for _, h := range c.signers {
			_, warned := logs[h].seen.Load("no longer waiting for members that may know of later blocks")
			require.Equal(t, slices.Contains(excused, h), warned)
		}
	})
}
