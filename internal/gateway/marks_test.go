package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// These tests hold a network with marks to what others demand under ownReadings, where the scene differs too much to share one.

// missMark loses the site its base node, and then gives it the block whose mark tells of a change on the base chain.
func (s *site) missMark(change func()) {
	s.settle().stopBase()
	s.cutOff()
	change()
	s.catchUp()
	s.impatient()
}

func TestAGatewayThatLacksAMarksBaseBlockGivesItsStatusesOnlyAsStale(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, missed func(*world) }{
		"it was anchored":     {func(*world) {}, func(w *world) { w.anchor(1) }},
		"it became final":     {func(w *world) { w.anchor(1) }, func(w *world) { w.mine(ledger.FinalDepth) }},
		"its anchor was lost": {func(w *world) { w.anchor(1) }, func(w *world) { w.reorg(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s, paid := w.open(), w.pay(0, 1, 0)
			w.seal(paid)
			c.before(w)
			earlier := s.settle().about(paid, "").seen
			baseLags := func() bool { return as[api.Status](s.get(allowingStale("/v1/status"))).BaseLags }
			require.False(t, baseLags())

			s.missMark(func() { c.missed(w) })
			transfer := "/v1/transfers/" + s.id(paid)
			paths := []string{transfer, transfer + "/receipt", "/v1/blocks/1", "/v1/accounts/" + key(1).String() + "/transfers?to_height=1"}
			for _, seen := range []string{"", earlier, s.get("/healthz").seen} {
				for _, path := range paths {
					require.Equal(t, api.CodeBehind, s.get(path, seen).Code, path)
					require.NotEmpty(t, s.get(allowingStale(path), seen).header.Get(api.StaleHeader), path)
				}
				require.Equal(t, api.CodeBehind, s.about(paid, "?wait=confirmed", seen).Code)
				require.Equal(t, api.CodeBehind, s.send(paid, "", seen).Code)
				require.Equal(t, api.CodeBehind, s.send(paid, "?wait=final&timeout=10ms", seen).Code)
				require.Equal(t, api.Pending, as[api.Result](s.send(w.pay(0, 1, 1), "", seen)).Status)
			}
			require.True(t, baseLags())
			require.True(t, s.WaitsForBase(), "the doctor goes by this")
			s.unsure.Store(true)
			require.False(t, baseLags(), "that no quorum vouches matters more")
		})
	}
}

// A mark in a later block may have raised the status, so no answer that is marked as old will do.
func TestUnderMarksAPaymentWithNoTokenIsRefusedSoonWhileTheSignersAreSilent(t *testing.T) {
	t.Parallel()
	for _, knowsIt := range []bool{false, true} {
		t.Run(fmt.Sprint("it knows that: ", knowsIt), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s, payment := w.open(), w.pay(0, 1, 0)
			s.woken.Store(true)
			reply := later(func() answer { return s.send(payment, longWait) })
			s.awaitWaiters(1)
			s.woken.Store(!knowsIt)
			s.unsure.Store(knowsIt)
			w.seal(payment)
			began := time.Now()
			for _, got := range []answer{reply(), s.send(payment, "")} {
				require.Equal(t, api.CodeBehind, got.Code)
				require.True(t, got.Retry)
			}
			require.Less(t, time.Since(began), time.Minute, "it sat out the wait")
		})
	}
}

func TestAStreamEndsOnceItsGatewayShowsAnAnchorThatAMarkHasDropped(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.keepAlive = 20 * time.Millisecond })
	s.seal()
	s.anchor(1)
	require.False(t, s.saysNoNewsAfter("", func(s *site) {
		s.missMark(func() { s.reorg(1) })
		s.live = append(s.live, s)
	}))
}

func TestUnderMarksAReorgAndItsAdoptionShowInEventsAndTenures(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.marksWait = true
	next, _ := s.listen("", "")
	s.trade(1)
	s.anchor(1)
	s.trade(2)
	require.EqualValues(t, 1, dataOf[api.Anchor](t, next(api.EventAnchor)).Height)
	s.anchor(1)
	s.trade(1)
	require.EqualValues(t, 4, dataOf[api.Tenure](t, next(api.EventTenure)).FirstHeight)
	before := next(api.EventAnchor)
	require.EqualValues(t, 3, dataOf[api.Anchor](t, before).Height)

	s.reorg(2)
	s.trade(1) // which brings the mark, and adopts the orphaned blocks
	resumed, _ := s.listen("", before.id)
	for _, e := range []event{next(api.EventReorg), resumed(api.EventReorg)} {
		reorg := dataOf[api.Reorg](t, e)
		require.Equal(t, []uint64{2, 0}, []uint64{reorg.Depth, reorg.AnchoredHeight})
	}
	tenures := func(query string) (lines []string) {
		for _, x := range as[api.Tenures](s.settle().get("/v1/tenures" + query)).Tenures {
			lines = append(lines, fmt.Sprintf("%d-%d orphaned=%t adopted=%t", x.FirstHeight, x.LastHeight, x.Orphaned, x.Adopted))
		}
		return lines
	}
	require.Equal(t, []string{
		"5-5 orphaned=false adopted=false", "4-4 orphaned=true adopted=true", "2-3 orphaned=true adopted=true", "1-1 orphaned=false adopted=false",
	}, tenures(""))
	require.Equal(t, api.Confirmed, as[api.Block](s.get("/v1/blocks/3")).Status)

	s.anchor(ledger.FinalDepth)
	s.trade(1)
	require.Equal(t, []string{"2-3 orphaned=true adopted=true"}, tenures("?before=3&limit=1"))
	require.EqualValues(t, 5, dataOf[api.Anchor](t, next(api.EventFinal)).Height)
	forks := as[api.Base](s.get("/v1/base")).Blocks
	require.Len(t, slices.DeleteFunc(forks, func(b api.BaseBlock) bool { return !b.Orphaned }), 2)
}
