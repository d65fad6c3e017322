package gateway

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// impatient returns once a gateway has given up waiting for its base node, and so refuses at once.
func (s *site) impatient() *site {
	s.eventually(func() bool { return !s.now().lacksAt.IsZero() })
	s.eventually(func() bool { return s.now().staysOutdated(s.standing(), allHeights) })
	return s
}

// statusesOf returns the status, or else the refusal, that each way to ask about a transfer in block 1 gives.
func (s *site) statusesOf(paid ledger.Transfer, seen ...string) (got []string) {
	for _, a := range []answer{s.about(paid, "", seen...), s.send(paid, "", seen...), s.get("/v1/blocks/1", seen...)} {
		if a.Code != "" {
			got = append(got, a.Code)
		} else {
			got = append(got, as[struct{ Status string }](a).Status)
		}
	}
	return got
}

func thrice(status string) []string { return []string{status, status, status} }

func TestAStatusRisesWithTheBlockThatBringsItsMark(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.marksWait = true
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	for _, step := range []struct {
		act           func()
		before, after string
	}{
		{func() { s.anchor(1) }, api.Confirmed, api.Anchored},
		{func() { s.reorg(1) }, api.Anchored, api.Confirmed},
		{func() { s.anchor(ledger.FinalDepth - 1) }, api.Confirmed, api.Anchored},
		{func() { s.mine(1) }, api.Anchored, api.Final},
	} {
		step.act()
		require.Equal(t, thrice(step.before), s.settle().statusesOf(paid))
		s.seal()
		require.Equal(t, thrice(step.after), s.statusesOf(paid))
	}
}

func TestAGatewayThatLacksAMarksBaseBlockGivesNoLowerStatus(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, paid := w.open(), w.pay(0, 1, 0)
	w.seal(paid)
	seen := s.settle().about(paid, "").seen
	s.cutOff()
	s.baseStuck.Store(true)
	w.anchor(1)
	s.catchUp()
	require.Equal(t, thrice(api.CodeBehind), s.impatient().statusesOf(paid))
	require.Equal(t, thrice(api.CodeBehind), s.statusesOf(paid, seen))
	require.Equal(t, api.CodeBehind, s.get("/v1/status").Code)
	s.level.Store(true)
	s.unsure.Store(true)
	require.Equal(t, api.CodeBehind, s.send(paid, "").Code, "nor in a stall")
	s.unsure.Store(false)

	fresh := w.pay(0, 1, 1)
	reply := later(func() answer { return s.send(fresh, longWait) })
	s.awaitWaiters(1)
	w.seal(fresh)
	s.catchUp()
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status, "payments go on")
	require.EqualValues(t, 2, as[api.Account](s.get("/v1/accounts/"+key(0).String())).Nonce)

	s.baseStuck.Store(false)
	s.eventually(func() bool { return s.now().lacksAt.IsZero() })
	require.Equal(t, thrice(api.Anchored), s.statusesOf(paid))
}

func TestAGatewayThatStartsWithABaseNodeThatLagsServesAllButTheStatusesThatItLacks(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, paid := w.openWith(vfs.NewMem(), func(p *parts) { p.baseStuck.Store(true) }), w.pay(0, 1, 0)
	s.cutOff()
	w.seal(paid)
	w.anchor(ledger.FinalDepth)
	s.catchUp()
	require.Equal(t, thrice(api.CodeBehind), s.settle().impatient().statusesOf(paid))
	require.Equal(t, api.Confirmed, as[api.Block](s.get("/v1/blocks/2")).Status)
}

func TestEverySignersKeyCannotMakeAGatewaySayFinal(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	s.anchor(1)
	s.marksWait = true
	s.mine(1)
	forged := s.newestMark()
	forged.Final = 1
	b := s.draft()
	s.signers.SetMark(s.genesis.ChainID(), &b.Head, forged)
	s.commit(b)
	require.Equal(t, thrice(api.CodeBehind), s.settle().impatient().statusesOf(paid))
	require.Equal(t, api.Anchored, as[api.Transfer](s.about(paid, "?allow_stale=true")).Status)
}

func TestAGatewayThatNoSignerVouchesForGivesANewClientOnlyWhatIsFinal(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	old, paid := s.pay(0, 1, 0), s.pay(0, 1, 1)
	s.seal(old)
	s.anchor(ledger.FinalDepth)
	s.seal(paid)
	seen := s.settle().about(paid, "").seen
	s.unsure.Store(true)
	require.Equal(t, thrice(api.Final), s.statusesOf(old))
	require.Equal(t, api.CodeBehind, s.about(paid, "").Code)
	require.Equal(t, api.CodeBehind, s.send(paid, "").Code)
	require.Equal(t, api.Confirmed, as[api.Transfer](s.about(paid, "", seen)).Status)
}

// Liars with 39% are all the signers that a gateway reaches. They give it the payment's block, and say that there is no later one.
func TestLiarsAndAPartitionGetNoLowerStatusForAPayment(t *testing.T) {
	t.Parallel()
	for _, looksNew := range []bool{false, true} {
		w := newWorld(t)
		s, other, paid := w.open(), w.open(), w.pay(0, 1, 0)
		s.cutOff()
		w.seal(paid)
		if !looksNew {
			s.catchUp()
		}
		w.anchor(ledger.FinalDepth)
		require.Equal(t, thrice(api.Final), other.settle().statusesOf(paid))

		s.level.Store(true)
		s.woken.Store(looksNew) // its clocks stood still, so it takes itself for current
		s.unsure.Store(!looksNew)
		reply := later(func() answer { return s.send(paid, longWait) })
		if looksNew {
			s.awaitWaiters(1)
			s.catchUpTo(1)
		}
		require.Equal(t, api.CodeBehind, reply().Code)

		s.unsure.Store(true)
		s.woken.Store(false)
		batch := as[api.BatchReply](s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(paid), hex.EncodeToString(w.pay(2, 1, 0))}}))
		require.Equal(t, api.CodeBehind, batch.Results[0].Code)
		require.Equal(t, api.Pending, batch.Results[1].Status, "it still takes payments")
	}
}

func TestAStreamTellsOfAnchorsReorgsAndFinalityAsMarksDo(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	next, _ := s.listen("", "")
	s.trade(1)
	s.anchor(1)
	anchored := next(api.EventAnchor)
	require.EqualValues(t, 1, dataOf[api.Anchor](t, anchored).Height)
	s.reorg(1)
	resumed, _ := s.listen("", anchored.id)
	for _, e := range []event{next(api.EventReorg), resumed(api.EventReorg)} {
		reorg := dataOf[api.Reorg](t, e)
		require.Equal(t, []uint64{1, 0}, []uint64{reorg.Depth, reorg.AnchoredHeight})
	}
	height := s.world.chain.Tip().Height
	s.anchor(ledger.FinalDepth)
	require.Equal(t, height, dataOf[api.Anchor](t, next(api.EventFinal)).Height)
}

func TestAStreamEndsOnceItsGatewayStaysWithoutAMarksBaseBlock(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.keepAlive = 20 * time.Millisecond })
	s.seal()
	require.False(t, s.saysNoNewsAfter("", func(s *site) {
		s.cutOff()
		s.baseStuck.Store(true)
		s.anchor(1)
		s.catchUp()
		s.impatient().live = append(s.live, s)
	}))
}

func TestNoStatusFallsAsANetworkSwitchesToMarks(t *testing.T) {
	t.Parallel()
	s := newWorld(t, ownReadings).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	s.anchor(ledger.FinalDepth)
	s.eventually(func() bool { return s.now().finalHeight() == 1 })
	settings, b := s.genesis.Settings, s.draft()
	settings.RuleVersion = ledger.SignedStatus.Since()
	b.SetSwitch(s.signers.Approve(s.genesis.ChainID(), 1, nil, &settings))
	s.commit(b)
	s.seal()
	require.Equal(t, thrice(api.Final), s.settle().statusesOf(paid))
	s.mine(1)
	require.EqualValues(t, 1, s.now().tip.Mark.Final)
	require.Equal(t, thrice(api.Final), s.statusesOf(paid))
}
