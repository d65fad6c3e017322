package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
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

// The signer is always saving its votes. What is proposed during one save must be held during the next, or its pledge loses a sync.
func TestWorkOnABlockDoesNotWaitForASaveOfVotes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sync, saves, unshared = 300 * time.Millisecond, 30, 4
		c := newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = 100 }, 1, 1)
		c.signers[1].config.FS = withSlowSyncs(c.signers[1].config.FS, sync/4)
		highestHeld := func(h *host) uint64 {
			for height := h.Chain().Tip().Height; ; height++ {
				if _, isHeld := h.Chain().LikelyParent(height + 2); !isHeld {
					return height
				}
			}
		}
		var isSlow atomic.Bool
		var proposed uint64
		lags, signer := make(chan bool, saves), c.signers[0]
		signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "journal") && isSlow.Load() && len(lags) < cap(lags) {
				time.Sleep(sync / 2)
				lags <- highestHeld(signer) < proposed
				proposed = highestHeld(c.producer)
				time.Sleep(sync / 2)
			}
			return nil
		}))
		c.start()
		c.awaitBlocks(10)
		isSlow.Store(true)
		c.until("the saves are done", func() bool { return len(lags) == cap(lags) })
		isSlow.Store(false)
		for save := range cap(lags) {
			require.False(t, <-lags && save >= unshared, "at save %d", save)
		}
	})
}

func TestASignerVotesAgainAsSoonAsAStallOfItsDiskEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stall = 40 * time.Second
		c := newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = 100 }, 1)
		var endsAt atomic.Int64
		signer := c.signers[0]
		signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				time.Sleep(time.Until(time.Unix(0, endsAt.Load())))
			}
			return nil
		}))
		c.start()
		c.awaitBlocks(10)
		endsAt.Store(time.Now().Add(stall).UnixNano())
		time.Sleep(stall + 5*time.Second)
		require.Less(t, time.Since(c.gateway.Chain().Tip().Time()), time.Second)
	})
}

// A slowChecker takes its time over each proposal, as a signer does that is short of processor time. Other frames queue behind.
type slowChecker struct {
	peer.Handler
	takes *atomic.Int64
}

func (s slowChecker) Receive(from ledger.Key, frame []byte) {
	if frame[0] == frames.Proposal {
		time.Sleep(time.Duration(s.takes.Load()))
	}
	s.Handler.Receive(from, frame)
}

func TestBlocksAreSpacedOutWhileEachCostsMoreThanAnInterval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval, cost = 100 * time.Millisecond, 150 * time.Millisecond
		c := newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = uint64(interval.Milliseconds()) }, 1)
		signer, takes := c.signers[0], new(atomic.Int64)
		signer.config.Connect = func(handler peer.Handler) (peer.Network, error) {
			return c.plug(signer.key(), slowChecker{handler, takes}), nil
		}
		c.start()
		c.awaitBlocks(10)
		takes.Store(int64(cost))
		time.Sleep(10 * time.Second)
		require.Less(t, time.Since(c.gateway.Chain().Tip().Time()), ledger.MaxWindow*cost/3, "the window has filled")

		takes.Store(0)
		time.Sleep(time.Second)
		height := c.gateway.Chain().Tip().Height
		time.Sleep(20 * interval)
		require.InDelta(t, height+20, c.gateway.Chain().Tip().Height, 1)
	})
}
