package gateway

import (
	"context"
	"encoding/hex"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// quickBlocks has the longest slack, so that a busy machine outlasts few of the gateway's waits.
func quickBlocks(g *ledger.Genesis) {
	g.Settings.SetPace(ledger.Pace{IntervalMillis: 50, SlackMillis: uint32(ledger.MaxSlack.Milliseconds())})
}

func TestAQuickBlockWakesOnlyThoseWhoseTransfersItHas(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).open()
	s.wakeups.sweepsDue = 1 // as if one were timed, so none comes
	paid, passedOver := s.pay(0, 1, 0), s.pay(2, 1, 0)
	eventOf := func(t ledger.Transfer) (found interface{ HasFired() bool }) {
		s.eventually(func() bool { // as a waiter does, if a new view of the base chain has just replaced the state
			event := s.eventAfter(s.now(), []*lookup{{id: t.ID(s.chainID)}})
			found = event
			return event != nil
		})
		return found
	}
	due, early, stale := eventOf(paid), eventOf(passedOver), s.now()
	s.seal(paid)
	s.eventually(due.HasFired)
	require.False(t, early.HasFired())
	require.Nil(t, s.eventAfter(stale, nil), "a block that has come wakes nobody again")
	now := s.now()
	s.wakeFor(now, &state{tip: now.tip, view: now.view, caughtUp: now.caughtUp, cutOff: true})
	require.NotSame(t, early, eventOf(passedOver))
	s.eventually(early.HasFired)
}

func TestWithQuickBlocksEveryWaitStillEnds(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).open()
	wait := func(request func() answer) func() answer {
		s.awaitWaiters(0)
		defer s.awaitWaiters(1)
		return later(request)
	}
	first, last := s.pay(0, 1, 0), s.pay(2, 1, 0)
	reply := wait(func() answer {
		return s.post("/v1/transfers/batch"+longWait, api.BatchRequest{Transfers: []string{hex.EncodeToString(first), hex.EncodeToString(last)}})
	})
	s.seal(last)
	s.seal(first)
	require.Equal(t, api.Confirmed, as[api.BatchReply](reply()).Results[0].Status)
	require.True(t, s.askedSoon.Load())

	reply = wait(func() answer { return s.send(s.pay(3, 1, 0), longWait) })
	s.seal(s.pay(3, 2, 0))
	require.Equal(t, api.Rejected, as[api.Result](reply()).Status, "though no block follows its rival's")

	reply = wait(func() answer { return s.send(first, "?wait=anchored&timeout=5m") })
	s.anchor(1)
	require.Equal(t, api.Anchored, as[api.Result](reply()).Status)

	reply = wait(func() answer { return s.send(s.pay(4, 1, 0), longWait) })
	s.stop()
	require.Equal(t, api.Pending, as[api.Result](reply()).Status)
}

func TestWithQuickBlocksAPaymentThatIsSentAgainSecondsLaterGetsItsProof(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	for range history.RecentBlocks + 1 {
		s.seal()
	}
	s.settle().seal()
	require.Contains(t, string(s.send(paid, "?proof=true").body), `"receipt"`)
}

func TestEveryRefusalThatMayPassSaysThatItsGatewayIsCutOff(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		s := newLapsed(t, cutOff)
		unfunded := s.pay(200, 1, 0)
		for _, got := range []answer{s.send(unfunded, longWait), s.get("/v1/accounts/" + key(0).String()), s.get("/v1/blocks")} {
			require.True(t, got.Retry)
			require.Equal(t, cutOff, got.CutOff, got.Detail)
		}
		batch := as[api.BatchReply](s.post("/v1/transfers/batch", api.BatchRequest{Transfers: []string{hex.EncodeToString(unfunded)}}))
		require.Equal(t, cutOff, batch.Results[0].Reason == api.ReasonCutOff)
		require.False(t, s.get("/v1/transfers/nonsense").CutOff)
	}
}

func TestAStoppingGatewayTakesNoRequestAndLetsItsWaitsEnd(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).open()
	paid := s.pay(0, 1, 0)
	reply := later(func() answer { return s.send(paid, longWait) })
	s.awaitWaiters(1)
	go func() { _ = s.Server().Shutdown(context.Background()) }() // it has no deadline
	stopped := later(func() answer {
		s.Drain()
		s.stopFollowing()
		return answer{}
	})
	s.eventually(func() bool {
		response, err := s.client.Get(s.url + "/healthz")
		return err != nil || response.Body.Close() != nil
	})
	time.Sleep(200 * time.Millisecond) // in which a drain that waited for nothing would end
	s.seal(paid)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	stopped()
}

func TestADrainGivesAWaitAsLongAsAPaymentShouldTake(t *testing.T) {
	t.Parallel()
	s := newWorld(t, func(g *ledger.Genesis) { g.Settings.SetPace(ledger.Pace{SlackMillis: 2000}) }).open()
	paid := s.pay(0, 1, 0)
	reply := later(func() answer { return s.send(paid, longWait) })
	s.awaitWaiters(1)
	s.eventually(func() bool { return s.outbox.Backlog() > 0 })
	began := time.Now()
	s.Drain()
	require.GreaterOrEqual(t, time.Since(began), tenure.WaitLimit(s.now().tip))
	s.seal(paid)
	reply()
}

func TestMoneyThatIsOnItsWayIsSpentWithNoRetry(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).openOn(vfs.NewMem(), func(g *Gateway) { g.fundsWait = func(*ledger.Tip) time.Duration { return time.Hour } })
	spend := s.pay(0, 1, 0, func(p *ledger.Payment) { p.Amount = openingBalance + 5 })
	require.Equal(t, api.CodeInsufficientFunds, s.send(spend, "").Code, "one that will not wait is told at once")
	require.Equal(t, api.CodeInsufficientFunds, s.send(spend, "?wait=confirmed&timeout=10ms").Code)
	reply := later(func() answer { return s.send(spend, longWait) })
	s.awaitWaiters(1)
	s.seal()
	require.Zero(t, s.outbox.Len())
	s.seal(s.pay(2, 0, 0))
	s.eventually(func() bool { return s.outbox.Len() > 0 })
	s.seal(spend)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
}

func TestAPaymentWhoseFundsNeverComeIsRefusedLongBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	s := newWorld(t, quickBlocks).open()
	began := time.Now()
	require.Equal(t, api.CodeInsufficientFunds, s.send(s.pay(200, 1, 0), longWait).Code)
	require.WithinRange(t, time.Now(), began.Add(longestFundsWait), began.Add(time.Minute))
}

func TestWithAShortSlackAGatewayThatIsCutOffHoldsAReadForOneRound(t *testing.T) {
	t.Parallel()
	s := newWorld(t, func(g *ledger.Genesis) { g.Settings.SetPace(ledger.Pace{SlackMillis: 1000}) }).open()
	s.isolate(true)
	req, lately := &request{Gateway: s.Gateway}, &standing.View{VouchedAt: time.Now().Add(time.Hour)}
	require.Equal(t, 500*time.Millisecond, req.patienceFor(standing.Unheard, standing.Need{Present: true}, lately, s.now()))
}

// Several blocks have come together, and the gateway has yet to show them.
func TestAFinalReceiptDoesNotWaitForNewBlocksToBeShown(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	paid := s.pay(0, 1, 0)
	s.seal(paid)
	s.anchor(ledger.FinalDepth)
	s.settle().isolate(true)
	shown := s.now()
	s.stopFollowing()
	s.seal()
	s.seal()
	req := s.newRequest(&front.Request{})
	req.inline = true // so it cannot wait
	l := &lookup{id: paid.ID(s.chainID)}
	req.advance(l)
	require.NotNil(t, l.entry, l.refusal)
	require.Same(t, shown, s.now())
}

func TestAGatewayIsNotLeftBehindByBlocksThatItHas(t *testing.T) {
	tip := newWorld(t).chain.Tip()
	for _, s := range []*state{{tip: tip, cutOff: true, movedAt: time.Now()}, {tip: tip}} { // the second is after a stall
		require.False(t, s.leftBehind(3, 3))
		require.True(t, s.leftBehind(3, 2))
	}
}
