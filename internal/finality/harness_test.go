package finality

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const timeout = time.Minute

// A world is an honest story, and a base chain that is mined only when a test says so.
type world struct {
	t        testing.TB
	honest   *chaintest.Story
	miner    *simchain.Chain
	follower *base.Follower
}

func newWorld(t testing.TB) *world { return newWorldOn(t, nil) }

func newWorldOn(t testing.TB, mempool simchain.Backend) *world {
	return newWorldFrom(t, simchain.NewGenesis(time.Hour), mempool)
}

func newWorldFrom(t testing.TB, origin ledger.BaseGenesis, mempool simchain.Backend) *world {
	w := &world{t: t, honest: chaintest.New(t, origin, 2)}
	var err error
	w.miner, err = simchain.Open(simchain.Config{Genesis: w.honest.Genesis, Backend: mempool})
	require.NoError(t, err)
	w.follower, err = base.Open(base.Config{FS: vfs.NewMem(), Dir: "base", Genesis: w.honest.Genesis, Source: w.miner.Source("node")})
	require.NoError(t, err)
	run(t, w.follower.Run)
	w.await()
	return w
}

// run runs something until the test ends, or the returned function is called.
func run(t testing.TB, task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := task(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, timeout, 200*time.Microsecond)
}

func (w *world) await() {
	eventually(w.t, func() bool { return w.follower.Current() && w.follower.Fork().Tip().Hash == w.miner.Tip().Hash })
}

// mine adds a base block with these anchors, in this order.
func (w *world) mine(anchors ...ledger.Anchor) {
	require.LessOrEqual(w.t, len(anchors), base.OpenPlaces)
	for _, a := range anchors {
		require.NoError(w.t, w.miner.Source("anyone").Post(w.t.Context(), a.Op(), 0))
	}
	require.NoError(w.t, w.miner.Mine(w.t.Context()))
	w.await()
}

// bury makes the anchors of the base tip final.
func (w *world) bury() {
	for range ledger.FinalDepth - 1 {
		w.mine()
	}
}

func (w *world) reorg(depth int) {
	_, err := w.miner.Reorg(w.t.Context(), depth)
	require.NoError(w.t, err)
	w.await()
}

// A testNode is one node's rules, with a clock that moves only when a test says so.
type testNode struct {
	*world
	chain  *chain.Chain
	rules  *rules
	now    time.Time
	unread bool // its base chain is not Current
}

// newNode returns a node that has committed the honest story up to a height.
func (w *world) newNode(height uint64) *testNode {
	n := &testNode{world: w, chain: w.honest.Open(vfs.NewMem()), now: time.Unix(1, 0)}
	w.honest.Tell(n.chain, height)
	n.rules = newRules(w.honest.Genesis, n.chain, trackerRecord{})
	n.view()
	return n
}

func (n *testNode) update(in input) *View {
	in.now, in.fork, in.current = n.now, n.follower.Fork(), !n.unread
	return n.rules.update(in)
}

func (n *testNode) view() *View { return n.update(input{}) }

// show gives the tracker the heads of these stories, and the links of rivals, until it has no use for them.
func (n *testNode) show(stories ...*chaintest.Story) *View {
	for range 2 * len(stories) {
		for _, s := range stories {
			for _, want := range n.update(input{heads: s.Heads()}).Wanted {
				if want.From == 0 && want.Height <= s.Height() {
					link := linkIn(n.t, s, want.Height, want.AncestorHeight)
					link.BaseHeight = want.BaseHeight
					n.update(input{links: []Link{*link}})
				}
			}
		}
	}
	return n.view()
}

func linkIn(t testing.TB, s *chaintest.Story, height, ancestorHeight uint64) *Link {
	link, err := NewLink(s.Chain(), height, ancestorHeight)
	require.NoError(t, err)
	return link
}

func (n *testNode) report(a ledger.Anchor) *View {
	return n.update(input{reports: []report{{ledger.Key{7}, a}}})
}

func (n *testNode) wait(d time.Duration) *View {
	n.view()
	n.now = n.now.Add(d)
	return n.view()
}

func (n *testNode) admits(s *chaintest.Story, height uint64) bool {
	return n.view().gate.admits(height, s.Hash(height))
}

// restart keeps only what the tracker saves.
func (n *testNode) restart() *View {
	var saved trackerRecord
	require.NoError(n.t, codec.Decode(codec.Encode(&n.rules.record.final), &saved.final))
	require.NoError(n.t, codec.Decode(codec.Encode(&n.rules.record.findings), &saved.findings))
	n.rules = newRules(n.honest.Genesis, n.chain, saved)
	return n.view()
}

func requireCalm(t testing.TB, v *View) {
	t.Helper()
	require.Empty(t, v.Alarms)
	require.False(t, v.Halted)
}

func requireAlarm(t testing.TB, v *View, kind AlarmKind, halted bool) {
	t.Helper()
	var kinds []AlarmKind
	for _, a := range v.Alarms {
		kinds = append(kinds, a.Kind)
	}
	require.Contains(t, kinds, kind)
	require.Equal(t, halted, v.Halted)
}

func requireHeights(t testing.TB, v *View, anchored, final uint64) {
	t.Helper()
	require.Equal(t, [2]uint64{anchored, final}, [2]uint64{v.AnchoredHeight, v.FinalHeight}, "anchored and final")
}

func requireRival(t testing.TB, v *View, a ledger.Anchor, verdict Verdict) {
	t.Helper()
	require.Len(t, v.Rivals, 1)
	require.Equal(t, a, v.Rivals[0].Anchor)
	require.Equal(t, verdict, v.Rivals[0].Verdict)
}
