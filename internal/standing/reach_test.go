package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAGatewayIsCutOffOnlyIfTheChainCanGoOnWithoutIt(t *testing.T) {
	signers := ledgertest.NewSigners(0, 30, 1, 39, 30)
	tip, now := &ledger.Tip{Genesis: signers.Genesis(), Signers: signers.Set}, dawn
	tip.Settings = &ledger.Settings{Gateways: ledger.Members{{Key: self}, {Key: helper}}}
	for name, c := range map[string]struct {
		contact         Contact
		answering       int // the first so many signers
		inTouch, helped bool
		backlog         time.Duration
		stale, early    bool
		cutOff          bool
	}{
		"it reaches nobody":                 {cutOff: true},
		"the rest are a quorum":             {answering: 1, cutOff: true},
		"the rest are not":                  {answering: 2},
		"nobody has a producer":             {answering: 4, backlog: time.Minute},
		"nor is anybody kept waiting":       {answering: 4},
		"liars claim a producer":            {answering: 2, inTouch: true, backlog: time.Minute},
		"only it lacks the producer":        {answering: 4, inTouch: true, backlog: time.Minute, cutOff: true},
		"its transfers get in all the same": {answering: 4, inTouch: true},
		"it is only slow to commit":         {answering: 4, inTouch: true, backlog: time.Minute, contact: Contact{HeartbeatAt: now.Add(time.Hour)}},
		"another gateway brings it blocks":  {helped: true, contact: Contact{BlockAt: now.Add(time.Hour)}},
		"another gateway only says so":      {helped: true, cutOff: true},
		"its answers are old":               {answering: 4, stale: true, cutOff: true},
		"answers may be on their way":       {early: true},
		"a block has just come":             {contact: Contact{BlockAt: now.Add(time.Hour)}},
		"blocks come without its transfers": {answering: 2, inTouch: true, backlog: time.Minute, contact: Contact{BlockAt: now.Add(time.Hour)}, cutOff: true},
		"the producer has just failed":      {answering: 2, backlog: time.Minute, contact: Contact{BlockAt: now.Add(time.Hour)}},
		"a helper's blocks outweigh delay":  {helped: true, answering: 4, inTouch: true, backlog: time.Minute, contact: Contact{BlockAt: now.Add(time.Hour)}},
	} {
		s := reach{ticks: ticksToConclude + 1, reports: map[ledger.Key]heardReport{}}
		answered := now.Add(time.Hour)
		if c.stale {
			answered = now.Add(-2 * reportLife)
		}
		if c.early {
			s.ticks--
		}
		for _, signer := range signers.Set.Signers[:c.answering] {
			s.reports[signer.Key] = heardReport{Report: Report{InTouch: c.inTouch}, at: answered}
		}
		s.reports[helper] = heardReport{Report: Report{Forwards: c.helped}, at: now.Add(time.Hour)}
		detour, cutOff := s.conclude(now, GatewayFacts{Facts: Facts{Tip: tip, Contact: c.contact}, Waits: Waits{Overdue: c.backlog}})
		require.Equal(t, c.cutOff, cutOff, name)
		require.Equal(t, c.helped, detour == helper, name)
	}
}

func TestAGatewayThatIsNotListedKeepsToOneSponsorUntilThatFailsIt(t *testing.T) {
	tip, now := ledgertest.NewSigners(0, 1).Genesis().Tip(), dawn
	tip.Settings = &ledger.Settings{Gateways: ledger.Members{{Key: ledger.Key{1}}, {Key: ledger.Key{2}}, {Key: ledger.Key{3}}}}
	connected, patience := []ledger.Key{{9}, {1}, {2}}, tenure.DefaultTiming.WaitLimit(tip.Genesis.BlockInterval())
	var s sponsor
	first := s.choose(now, self, tip, connected, 0)
	now = now.Add(time.Hour)
	require.Equal(t, first, s.choose(now, self, tip, connected, patience))
	second := s.choose(now, self, tip, connected, patience+1)
	require.ElementsMatch(t, connected[1:], []ledger.Key{first, second})
	require.Equal(t, second, s.choose(now.Add(patience), self, tip, connected, time.Hour), "the next gets time of its own")
	require.Equal(t, first, s.choose(now, self, tip, []ledger.Key{first}, 0))
	require.Zero(t, s.choose(now, self, tip, connected[:1], 0))
}

// Its links have timed out and its transfers have aged, and its last block, from before the pause, had transfers.
func TestAGatewayThatWakesGetsTimeToReachASponsor(t *testing.T) {
	tip, listed, woke := ledgertest.NewSigners(0, 1).Genesis().Tip(), ledger.Key{1}, dawn.Add(time.Hour)
	tip.Settings, tip.Count = &ledger.Settings{Gateways: ledger.Members{{Key: listed}}}, 1
	var s sponsor
	s.choose(woke.Add(-time.Minute), self, tip, []ledger.Key{listed}, 0)
	for _, blockAfter := range []time.Duration{-7 * time.Second, time.Second, 3 * time.Second} {
		s.choose(woke.Add(max(blockAfter, 0)), self, tip, nil, time.Minute)
		require.Equal(t, blockAfter > relinkTime, s.isStranded(woke.Add(blockAfter), tip, woke.Add(blockAfter), time.Minute), blockAfter)
	}
}

func TestAGatewayThatGetsABlockIsAtOnceNoLongerCutOff(t *testing.T) {
	for _, keptWaiting := range []bool{false, true} {
		r := newRig(t, 1)
		r.facts.Contact = Contact{}
		r.timeTo(func() bool { return r.view.CutOff })
		r.facts.BlockAt, r.facts.KeptWaiting = r.now, keptWaiting
		r.commit(1)
		require.Equal(t, keptWaiting, r.view.CutOff, "blocks that leave its transfers behind prove nothing")
	}
}

func TestNoOneGatewayIsReliedOnForLong(t *testing.T) {
	facts, helping := newRig(t, 1).facts, heardReport{Report{Forwards: true}, dawn}
	s := reach{reports: map[ledger.Key]heardReport{{1}: helping, {2}: helping}}
	for ; s.ticks < 3*ticksPerDetour; s.ticks++ {
		detour, _ := s.conclude(dawn, facts)
		require.Equal(t, []ledger.Key{{1}, {2}, {1}}[s.ticks/ticksPerDetour], detour)
	}
}

// The helper hears the producer and brings blocks, but may have no sponsor other than this gateway, and so send its transfers back.
func TestADetourThroughAnUnlistedGatewayCountsOnlyWhileTransfersGetIn(t *testing.T) {
	r := newRig(t, 1)
	r.facts.HeartbeatAt = time.Time{}
	r.reports[helper] = Report{InTouch: true, Forwards: true}
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 0) }
	r.timeTo(func() bool { return r.view.Detour == helper })
	r.stays("its transfers get in", func() bool { return !r.view.CutOff })

	r.facts.Waits = Waits{Backlog: time.Minute, Overdue: time.Minute, KeptWaiting: true}
	require.LessOrEqual(t, r.timeTo(func() bool { return r.view.CutOff }), tick)
	r.stays("it goes on trying the detour", func() bool { return r.view.CutOff && r.view.Detour == helper })

	r.facts.Waits = Waits{}
	require.LessOrEqual(t, r.timeTo(func() bool { return !r.view.CutOff }), tick)
}

// The other gateway reaches signers and no producer. So it passes each block on, and offers no detour.
func TestAGatewayThatOnlyGetsBlocksThroughACutOffGatewayIsCutOffToo(t *testing.T) {
	r := newRig(t, 1)
	r.facts.HeartbeatAt = time.Time{}
	r.reports[helper] = Report{}
	r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, vouching(0), 0) }
	r.facts.Waits = Waits{Backlog: time.Minute, Overdue: time.Minute, KeptWaiting: true}
	require.LessOrEqual(t, r.timeTo(func() bool { return r.view.CutOff }), (ticksToConclude+1)*tick)
	r.stays("blocks keep coming", func() bool { return r.view.CutOff })

	r.facts.HeartbeatAt = forEver
	require.LessOrEqual(t, r.timeTo(func() bool { return !r.view.CutOff }), tick)
}

func TestAStrangerIsNoDetour(t *testing.T) {
	r := newRig(t, 1)
	r.facts.Contact = Contact{}
	for _, from := range []ledger.Key{stranger, helper} {
		require.Zero(t, r.view.Detour)
		r.step()
		for nonce := range r.survey.rounds {
			r.Receive(r.now, from, &Answer{Nonce: nonce, Report: Report{Forwards: true}})
		}
		r.run(tick)
	}
	require.Equal(t, helper, r.view.Detour)
}

func TestAGatewayOffersADetourOnlyIfItIsInTouchAndMayHelp(t *testing.T) {
	r := newRig(t, 1)
	listed, signer := r.config, Config{Self: r.signers[0]}
	unlisted := Config{Self: ledger.Key{6}, Gateway: true, Peers: []ledger.Key{helper}}
	facts := Facts{Tip: r.facts.Tip, Contact: Contact{dawn, dawn}}
	report := func(of Config, to ledger.Key) Report { return of.Answer(dawn, facts, to, &Question{}).Report }
	require.Equal(t, Report{InTouch: true, CatchingUp: true}, report(listed, helper))

	facts.CaughtUp = true
	require.True(t, report(listed, stranger).Forwards)
	require.True(t, report(unlisted, helper).Forwards)
	require.True(t, report(unlisted, listed.Self).Forwards)
	require.False(t, report(unlisted, stranger).Forwards)
	require.Equal(t, Report{InTouch: true}, report(signer, listed.Self))

	for _, facts.Contact = range []Contact{{HeartbeatAt: dawn}, {BlockAt: dawn}} {
		require.Equal(t, Report{}, report(listed, stranger))
	}
}
