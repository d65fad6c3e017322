package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	baseInterval = 20 * time.Second
	// longAgo is how many base blocks ago the old signers retired.
	longAgo = 60
)

// newDatedWorld is for simulated time. Its blocks are dated from now on, one every block interval.
func newDatedWorld(t *testing.T) *world {
	time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)))
	return newWorldOf(t, chaintest.New(t, simchain.NewGenesis(baseInterval), 2))
}

// A heldSource is an honest base node 20 ms away. While it is held, its replies lie unread, as they do in a pause.
type heldSource struct {
	base.Source
	held atomic.Bool
}

func (s *heldSource) travel(ctx context.Context) {
	for wait.For(ctx, 20*time.Millisecond) && s.held.Load() {
	}
}

func (s *heldSource) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	defer s.travel(ctx)
	return s.Source.Tip(ctx, known)
}

func (s *heldSource) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	defer s.travel(ctx)
	return s.Source.Block(ctx, hash)
}

// A strandedSource is a base node that has lost its peers. It answers with the last tip that it saw, until it finds them again.
type strandedSource struct {
	base.Source
	last  *base.Block
	found atomic.Bool
}

func (*strandedSource) Mines() bool { return false }

func (s *strandedSource) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	if s.found.Load() {
		return s.Source.Tip(ctx, known)
	}
	wait.For(ctx, time.Second)
	return s.last.Height, s.last.Hash, ctx.Err()
}

// sleeper starts a node at a height, lets it judge the base chain, and then cuts it off from its source.
func (w *world) sleeper(height uint64) (*node, *heldSource) {
	source, own := &heldSource{Source: w.miner.Source("node")}, w.honest.Open(vfs.NewMem())
	w.honest.Tell(own, height)
	n := w.nodeOn(source, own, false).start()
	eventually(w.t, func() bool { return n.tracker.View().Settled })
	source.held.Store(true)
	time.Sleep(2 * base.MaxTipWait) // so that the reply which waits is from before all that follows
	return n, source
}

func (w *world) mineEmpty(blocks int) {
	for range blocks {
		w.mine()
	}
}

// retireLongAgo anchors a switch, and lets time pass while the base chain grows at its usual pace.
func (w *world) retireLongAgo(a ledger.Anchor, baseBlocks int) {
	w.mine(a)
	for range baseBlocks {
		time.Sleep(baseInterval)
		w.mine()
	}
}

// catchesUp waits, in simulated time, until a node has the honest chain up to a height, and no alarm.
func (n *node) catchesUp(height uint64, limit time.Duration) {
	n.world.t.Helper()
	for began := time.Now(); n.chain.Tip().Height < height && time.Since(began) < limit; {
		time.Sleep(100 * time.Millisecond)
	}
	require.False(n.world.t, n.tracker.View().Halted, "alarms: %v", n.tracker.View().Alarms)
	require.Equal(n.world.t, height, n.chain.Tip().Height, "stalled: %v", n.Stalled())
	require.Equal(n.world.t, n.world.honest.Hash(height), n.chain.Tip().Hash)
}

// After the shorter time its base tip is not yet too old, so only the age of its reading protects it.
func TestRetiredKeysCanNeitherForkNorHaltANodeThatWasPausedOrCutOff(t *testing.T) {
	for _, baseBlocks := range []int{2*ledger.FinalDepth + 1, longAgo} {
		synctest.Test(t, func(t *testing.T) {
			w := newDatedWorld(t)
			w.mine(w.honest.Grow(2).Anchor(2))
			rival, forged := w.honest.Grow(3).Branch(3).Grow(4), w.honest.Grow(4).Branch(4).Grow(7)
			w.honest.Grow(5).Switch().Grow(8)
			n, source := w.sleeper(4)
			w.retireLongAgo(w.honest.Anchor(6), baseBlocks)

			n.tracker.Rival(n.link(w.holder(rival, 4).respond), rival.Anchor(4))
			n.Heard(n.link(w.holder(forged, 7).respond), 7)
			time.Sleep(time.Second)
			source.held.Store(false)
			time.Sleep(3 * time.Second)
			n.Heard(n.link(w.holder(w.honest, 8).respond), 8)
			n.catchesUp(8, time.Minute)
		})
	}
}

// The node's own base node is cut off with it, and goes on answering with the last tip that it saw.
func TestABaseNodeWithAnOldTipKeepsNoNodeTrustingRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		w.mine(w.honest.Grow(2).Anchor(2))
		rival, forged := w.honest.Grow(3).Branch(3).Grow(4), w.honest.Grow(4).Branch(4).Grow(7)
		w.honest.Grow(5).Switch().Grow(8)
		source := &strandedSource{Source: w.miner.Source("node"), last: w.miner.Tip()}
		startAt := func(height uint64) *node {
			own := w.honest.Open(vfs.NewMem())
			w.honest.Tell(own, height)
			return w.nodeOn(source, own, false).start()
		}
		running := startAt(4)
		eventually(t, func() bool { return running.tracker.View().Settled })
		w.retireLongAgo(w.honest.Anchor(6), longAgo)

		nodes := []*node{running, startAt(4), startAt(0)}
		for _, n := range nodes {
			n.tracker.Rival(n.link(w.holder(rival, 4).respond), rival.Anchor(4))
			n.Heard(n.link(w.holder(forged, 7).respond), 7)
		}
		time.Sleep(time.Minute)
		for _, n := range nodes {
			require.LessOrEqual(t, n.chain.Tip().Height, uint64(4), "it committed a block of the retired keys")
		}

		source.found.Store(true)
		time.Sleep(3 * time.Second)
		for _, n := range nodes {
			n.Heard(n.link(w.holder(w.honest, 8).respond), 8)
			n.catchesUp(8, time.Minute)
		}
	})
}

// Bitcoin goes an hour without a block every few days.
func TestANodeWithARecentBlockRestartsWhileTheBaseChainStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, chaintest.New(t, simchain.NewGenesis(baseInterval), 2)) // whose blocks are years younger
		w.relayed = true
		time.Sleep(time.Until(w.honest.Grow(8).Signed[8].Time()))
		n := w.holder(w.honest, 4).start()
		n.Heard(n.link(w.holder(w.honest, 8).respond), 8)
		n.catchesUp(8, time.Minute)
	})
}

// A block may be dated a few seconds ahead, and a node can restart in less.
func TestANodeRestartsBeforeTheDateOfItsLastBlockWhileTheBaseChainStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, chaintest.New(t, simchain.NewGenesis(baseInterval), 2))
		w.relayed = true
		time.Sleep(time.Until(w.honest.Grow(8).Signed[4].Time()) - 5*time.Second)
		n := w.holder(w.honest, 4).start()
		n.Heard(n.link(w.holder(w.honest, 8).respond), 8)
		n.catchesUp(8, time.Minute)
	})
}

// requireNoForkWhileStranded has retired keys offer a forged chain to a node whose base node was cut off before they retired.
// Meanwhile the base chain grows by so many blocks. The forger may mine some, for that base node alone.
func requireNoForkWhileStranded(t *testing.T, relayed bool, baseBlocks, forgerMines int) {
	w := newDatedWorld(t)
	forged := w.honest.Grow(4).Branch(4).Grow(7)
	stranded := newWorldOf(t, w.honest)
	stranded.relayed = relayed
	n := stranded.holder(w.honest, 4).start()
	eventually(t, func() bool { return n.tracker.View().Settled })
	w.retireLongAgo(w.honest.Grow(5).Switch().Anchor(6), baseBlocks)
	stranded.mineEmpty(forgerMines)
	n.Heard(n.link(w.holder(forged, 7).respond), 7)
	time.Sleep(10 * time.Second)
	require.EqualValues(t, 4, n.chain.Tip().Height, "it committed a block of the retired keys")
}

// The switch has been final for over six base intervals, but all that took under ten minutes.
func TestRetiredKeysCannotForkANodeWithAStrandedBaseNodeOnAQuickBaseChain(t *testing.T) {
	for _, baseBlocks := range []int{ledger.FinalDepth + 1, 3 * ledger.FinalDepth} {
		synctest.Test(t, func(t *testing.T) { requireNoForkWhileStranded(t, true, baseBlocks, 0) })
	}
}

func TestRetiredKeysCannotForkANodeByMiningForItsStrandedBaseNode(t *testing.T) {
	for _, forgerMines := range []int{1, ledger.FinalDepth - 1} {
		synctest.Test(t, func(t *testing.T) { requireNoForkWhileStranded(t, true, longAgo, forgerMines) })
		synctest.Test(t, func(t *testing.T) { requireNoForkWhileStranded(t, true, 2*ledger.FinalDepth+1, forgerMines) })
	}
}

// A rewoundSource is a simulator that can be put back to an old disk.
type rewoundSource struct{ strandedSource }

func (*rewoundSource) Mines() bool { return true }

// The node keeps its heavier fork, and so will not see what the simulator mines until that has caught up.
func TestASimulatorThatWentBackKeepsNoNodeTrustingRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		forged, own := w.honest.Grow(4).Branch(4).Grow(7), w.honest.Open(vfs.NewMem())
		w.honest.Tell(own, 4)
		source := &rewoundSource{strandedSource{Source: w.miner.Source("node"), last: w.miner.Tip()}}
		source.found.Store(true)
		w.mineEmpty(ledger.FinalDepth)
		n := w.nodeOn(source, own, false).start()
		eventually(t, func() bool { return n.tracker.View().Settled })
		source.found.Store(false)
		time.Sleep(longAgo * baseInterval)
		n.Heard(n.link(w.holder(forged, 7).respond), 7)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 4, n.chain.Tip().Height, "it committed a block of the retired keys")
	})
}

// The simulator has gone back, and its new fork has drawn level. The node keeps its own, which lacks the switch.
func TestASimulatorOnAnEqualForkKeepsNoNodeTrustingRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		forged, own := w.honest.Grow(4).Branch(4).Grow(7), w.honest.Open(vfs.NewMem())
		w.honest.Tell(own, 4)
		restored := newWorldOf(t, w.honest)
		source := &movedSource{}
		source.Store(w.miner)
		w.mineEmpty(longAgo + 1)
		n := w.nodeOn(source, own, false).start()
		eventually(t, func() bool { return n.tracker.View().Settled })
		source.Store(restored.miner)
		restored.retireLongAgo(w.honest.Grow(5).Switch().Anchor(6), longAgo)
		n.Heard(n.link(w.holder(forged, 7).respond), 7)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 4, n.chain.Tip().Height, "it committed a block of the retired keys")
	})
}

// A movedSource is whichever simulator runs at its address.
type movedSource struct{ atomic.Pointer[simchain.Chain] }

func (s *movedSource) Tip(ctx context.Context, known ledger.Hash) (uint64, ledger.Hash, error) {
	return s.Load().Source("node").Tip(ctx, known)
}

func (s *movedSource) HashAt(ctx context.Context, height uint64) (ledger.Hash, error) {
	return s.Load().Source("node").HashAt(ctx, height)
}

func (s *movedSource) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	return s.Load().Source("node").Block(ctx, hash)
}

func (*movedSource) Post(context.Context, []byte, uint64) error { return nil }

func (*movedSource) Mines() bool { return true }

// The node's machine was paused with all its clocks, so no time has passed for it. Its base node is still cut off.
func TestRetiredKeysCannotForkANodeWhoseClocksStoodStill(t *testing.T) {
	if knownbug.Expect(t, "it committed a block of the retired keys") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		forged, own := w.honest.Grow(4).Branch(4).Grow(7), w.honest.Open(vfs.NewMem())
		w.honest.Tell(own, 4)
		source := &strandedSource{Source: w.miner.Source("node"), last: w.miner.Tip()}
		n := w.nodeOn(source, own, false).start()
		eventually(t, func() bool { return n.tracker.View().Settled })
		w.settle(w.honest.Grow(5).Switch().Anchor(6))
		for range longAgo {
			w.mine()
		}
		n.Heard(n.link(w.holder(forged, 7).respond), 7)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 4, n.chain.Tip().Height, "it committed a block of the retired keys")
	})
}

func TestRetiredKeysCannotForkANodeByMiningSixBlocksForItsStrandedBaseNode(t *testing.T) {
	if knownbug.Expect(t, "it committed a block of the retired keys") {
		return
	}
	synctest.Test(t, func(t *testing.T) { requireNoForkWhileStranded(t, true, longAgo, ledger.FinalDepth) })
}

// requireBlocksAfterAnOutage stops both chains for long. The base chain then grows by so many blocks.
func requireBlocksAfterAnOutage(t *testing.T, relayed bool, baseBlocks int) {
	w := newDatedWorld(t)
	w.relayed = relayed
	n := w.holder(w.honest.Grow(8), 4).start()
	time.Sleep(longAgo * baseInterval)
	w.mineEmpty(baseBlocks)
	n.Heard(n.link(w.holder(w.honest, 8).respond), 8)
	n.catchesUp(8, time.Minute)
}

func TestBlocksGoOnAfterAnOutageWhileTheBaseChainStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireBlocksAfterAnOutage(t, false, 0) })
}

// Each block's date rises by one interval, as the signers demand, but every producer takes one and a half over it.
func TestDatesThatAreHeldBackStopNoNodeWhileTheSimulatorStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last, step = 250, 10
		w := newDatedWorld(t)
		n, peer := w.holder(w.honest.Grow(last), 0).start(), w.holder(w.honest, 0)
		key := n.link(peer.respond)
		for height := uint64(step); height <= last; height += step {
			time.Sleep(step * w.honest.Genesis.BlockInterval() * 3 / 2)
			w.honest.Tell(peer.chain, height)
			n.Heard(key, height)
			n.catchesUp(height, time.Minute)
		}
	})
}

func TestBlocksGoOnAfterAnOutageOnceBitcoinHasSixRecentBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireBlocksAfterAnOutage(t, true, ledger.FinalDepth) })
}

func TestBlocksGoOnAfterAnOutageWhileBitcoinStandsStill(t *testing.T) {
	if knownbug.Expect(t, "stalled") {
		return
	}
	synctest.Test(t, func(t *testing.T) { requireBlocksAfterAnOutage(t, true, 0) })
}

// The liar has true blocks that the node lacks, and gives one just before the node would lose touch.
func TestOldBlocksThatComeSlowlyKeepNoNodeTrustingRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		forged := w.honest.Grow(6).Branch(6).Grow(7)
		w.honest.Switch()
		n, _ := w.sleeper(1)
		liar := w.holder(forged, 1)
		key := n.link(liar.respond)
		for height := uint64(2); height <= 7; height++ {
			time.Sleep((ledger.FinalDepth - 1) * baseInterval)
			forged.Tell(liar.chain, height)
			n.Heard(key, height)
		}
		time.Sleep(time.Second)
		require.EqualValues(t, 2, n.chain.Tip().Height)
	})
}

// The node cannot tell that the switch has become final, so it cannot tell a rival from a retired set's forgery.
func TestAChainThatMakesBlocksNeedsNoBaseSourceAndIsNotHaltedByRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last = 150
		w := newDatedWorld(t)
		retired := w.honest.Grow(3).Branch(3).Grow(4)
		present := w.honest.Grow(5).Switch().Grow(last - 1).Branch(last - 1).Grow(last)
		w.honest.Grow(last)
		n, _ := w.sleeper(4)
		peer := w.holder(w.honest, 4)
		key := n.link(peer.respond)
		for height := uint64(10); height <= last; height += 10 {
			time.Sleep(time.Until(w.honest.Signed[height].Time()))
			w.honest.Tell(peer.chain, height)
			n.Heard(key, height)
			n.catchesUp(height, time.Second)
		}

		n.tracker.Rival(n.link(w.holder(retired, 4).respond), retired.Anchor(4))
		time.Sleep(10 * time.Second)
		require.Empty(t, n.tracker.View().Alarms)
		n.tracker.Rival(n.link(w.holder(present, last).respond), present.Anchor(last))
		time.Sleep(10 * time.Second)
		require.True(t, n.tracker.View().Halted, "a rival of the present signers halts it")
	})
}

// The node's disk is older than the shortcut's depth. It goes back to heads, and so forgets for a while the anchors
// that it had judged by their links, and the switch among them.
func TestRetiredKeysCanNeitherForkNorHaltANodeThatGoesBackToHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newDatedWorld(t)
		w.traceBlocks = 100
		w.mine(w.honest.Grow(2).Anchor(2))
		rival, forged := w.honest.Grow(3).Branch(3).Grow(4), w.honest.Grow(4).Branch(4).Grow(9)
		w.mine(w.honest.Grow(9).Switch().Anchor(10))
		w.mine(w.honest.Grow(20).Anchor(20))
		w.mineEmpty(longAgo)
		honest := w.holder(w.honest, 20).start()
		eventually(t, func() bool { return len(honest.tracker.Links(1, maxHeads, maxHeadsBytes)) == 3 })

		n := w.holder(w.honest, 4)
		n.linkAs(w.honest.Signers[20].Set.Signers[0].Key, func(ctx context.Context, r request) ([]byte, error) {
			if r.kind == kindTrace || r.kind == kindHeads {
				wait.For(ctx, 2*time.Second)
			}
			return honest.respond(ctx, r)
		})
		halter, forger := w.holder(rival, 4), w.holder(forged, 9)
		retired := n.linkAs(w.honest.Genesis.Signers.Signers[0].Key, func(ctx context.Context, r request) ([]byte, error) {
			switch {
			case r.kind == kindOffers:
				return codec.Encode(&offerList{}), nil
			case r.kind == kindTrace && r.hash == rival.Hash(4):
				return halter.respond(ctx, r)
			case r.kind == kindHeads || r.kind == kindRun:
				return forger.respond(ctx, r)
			}
			return hang(ctx, r)
		})
		var retraced atomic.Bool
		run(t, func(ctx context.Context) error {
			for wait.For(ctx, 10*time.Millisecond) {
				if view := n.tracker.View(); view.Settled && view.Goal < 10 {
					retraced.Store(true)
					n.tracker.Rival(retired, rival.Anchor(4))
					n.Heard(retired, 9)
				}
			}
			return nil
		})
		n.start().catchesUp(20, 10*time.Minute)
		require.True(t, retraced.Load())
	})
}
