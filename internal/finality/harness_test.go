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

const patience = time.Minute

// A world is an honest story, and a base chain that is mined only when a test says so.
type world struct {
	t        testing.TB
	honest   *chaintest.Story
	miner    *simchain.Chain
	follower *base.Follower
}

func newWorld(t testing.TB) *world { return newWorldOn(t, nil) }

func newWorldOn(t testing.TB, mempool simchain.Backend) *world {
	w := &world{t: t, honest: chaintest.New(t, simchain.NewGenesis(time.Hour), 2)}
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
	require.Eventually(t, condition, patience, 200*time.Microsecond)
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

// A court is one node's rules, with a clock that moves only when a test says so.
type court struct {
	*world
	chain  *chain.Chain
	docket *docket
	now    time.Time
	unread bool // its base chain is not Current
}

// court returns a node that has committed the honest story up to a height.
func (w *world) court(height uint64) *court {
	c := &court{world: w, chain: w.honest.Open(vfs.NewMem()), now: time.Unix(1, 0)}
	w.honest.Tell(c.chain, height)
	c.docket = newDocket(w.honest.Genesis, c.chain, record{})
	c.view()
	return c
}

func (c *court) hear(h hearing) *View {
	h.now, h.fork, h.current = c.now, c.follower.Fork(), !c.unread
	return c.docket.hear(h)
}

func (c *court) view() *View { return c.hear(hearing{}) }

// show gives the judge the heads of these stories, and the links of rivals, until it has no use for them.
func (c *court) show(stories ...*chaintest.Story) *View {
	for range 2 * len(stories) {
		for _, s := range stories {
			for _, want := range c.hear(hearing{heads: s.Heads()}).Wanted {
				if want.From == 0 && want.Height <= s.Height() {
					link := linkIn(c.t, s, want.Height, want.AncestorHeight)
					link.BaseHeight = want.BaseHeight
					c.hear(hearing{links: []Link{*link}})
				}
			}
		}
	}
	return c.view()
}

func linkIn(t testing.TB, s *chaintest.Story, height, ancestorHeight uint64) *Link {
	link, err := NewLink(s.Chain(), height, ancestorHeight)
	require.NoError(t, err)
	return link
}

func (c *court) report(a ledger.Anchor) *View {
	return c.hear(hearing{reports: []report{{ledger.Key{7}, a}}})
}

func (c *court) wait(d time.Duration) *View {
	c.view()
	c.now = c.now.Add(d)
	return c.view()
}

func (c *court) admits(s *chaintest.Story, height uint64) bool {
	return c.view().gate.admits(height, s.Hash(height))
}

// restart keeps only what the judge saves.
func (c *court) restart() *View {
	var saved record
	require.NoError(c.t, codec.Decode(codec.Encode(&c.docket.record.final), &saved.final))
	require.NoError(c.t, codec.Decode(codec.Encode(&c.docket.record.findings), &saved.findings))
	c.docket = newDocket(c.honest.Genesis, c.chain, saved)
	return c.view()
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
