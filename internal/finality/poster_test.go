package finality

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// posts returns the heights that a schedule posts while some blocks come, one a second.
func (n *testNode) posts(s *schedule, blocks int) (heights []uint64) {
	for range blocks {
		next := n.chain.Tip().Height + 1
		n.honest.Grow(next).Tell(n.chain, next)
		view := n.wait(time.Second)
		if height, due := s.due(n.now, view, n.chain.Tip(), n.chain.Switches()); due {
			s.note(n.now, view, height, true)
			heights = append(heights, height)
		}
	}
	return heights
}

func (w *world) producer() ledger.Key { return w.honest.Genesis.Ranking[0].Key }

func TestTheNewestBlockWaitsWithoutFloodingTheBaseChain(t *testing.T) {
	w := newWorld(t)
	n, s := w.newNode(0), &schedule{key: w.producer(), spacing: 3 * time.Second}
	require.Equal(t, []uint64{1, 4, 7}, n.posts(s, 8))
	require.Len(t, n.posts(s, 60), maxPosts-3, "a base block that is long in coming costs no more than this")
	w.mine(w.honest.Anchor(7))
	require.Equal(t, []uint64{69}, n.posts(s, 2))
}

func TestAStandbyPostsOnlyWhenAnchorsStopLanding(t *testing.T) {
	w := newWorld(t)
	n, s := w.newNode(w.honest.Grow(1).Height()), &schedule{key: ledger.Key{1}, spacing: time.Second}
	w.mine(w.honest.Anchor(1))
	for range standbyBaseBlocks {
		require.Empty(t, n.posts(s, 2))
		w.mine()
	}
	require.Equal(t, []uint64{6}, n.posts(s, 5))
}

func TestASwitchBlockIsAnchoredFirstAndAgainAfterAReorg(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(2).Switch().Grow(4).Switch().Grow(7).Height())
	tr := w.judge(vfs.NewMem(), n.chain)
	run(t, tr.Run)
	run(t, Poster{Tracker: tr, Key: ledgertest.Key("producer"), Source: w.miner.Source("producer")}.Run)

	for range 2 {
		var landed []uint64
		eventually(t, func() bool {
			if v := tr.View(); v.Fork.Tip().Hash == w.miner.Tip().Hash && v.AnchoredHeight < 7 {
				w.mine()
			}
			return tr.View().AnchoredHeight == 7
		})
		for _, height := range []uint64{1, 4, 6} {
			cover, _ := tr.View().Cover(height)
			landed = append(landed, cover.Height)
		}
		require.Equal(t, []uint64{3, 5, 7}, landed)
		first, _ := tr.View().Cover(1)
		w.reorg(int(first.Depth))
		eventually(t, func() bool { return !tr.View().Fork.Contains(first.Base.Hash) })
	}
}

func TestASwitchBlockIsPostedBeforeAnyLaterOne(t *testing.T) {
	w := newWorld(t)
	n, s := w.newNode(w.honest.Grow(2).Switch().Grow(5).Height()), &schedule{key: w.producer(), spacing: time.Second}
	require.Equal(t, []uint64{3}, n.posts(s, 3))
}

// A producer that keeps winning could anchor one more block in each base block, and so hold finality back.
func TestAStandbyPostsWhenTheAnchorsThatLandAreStale(t *testing.T) {
	const blocksPerBase, baseBlocks = 10, 30
	w := newWorld(t)
	n, s := w.newNode(w.honest.Grow(1).Height()), &schedule{key: ledger.Key{1}, spacing: time.Second}
	for range baseBlocks {
		posted := n.posts(s, blocksPerBase)
		anchors := []ledger.Anchor{w.honest.Anchor(n.wait(0).Goal + 1)}
		for _, height := range posted {
			anchors = append(anchors, w.honest.Anchor(height))
		}
		w.mine(anchors...)
	}
	require.LessOrEqual(t, n.chain.Tip().Height-n.wait(0).AnchoredHeight, uint64((standbyBaseBlocks+2)*blocksPerBase))
}
