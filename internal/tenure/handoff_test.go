package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const blockInterval = 2 * time.Second // of ledgertest's genesis

var (
	waitLimit = tenure.DefaultTiming.WaitLimit(blockInterval)
	bidderKey = ledgertest.Key("bidder")
	bidder    = ledger.KeyOf(bidderKey)
	standing  = []ledger.Key{{'s', 1}, {'s', 2}, {'s', 3}}
	listed    = []ledger.Key{{'g', 1}, {'g', 2}}
)

// judge is a signer in a network with three standing producers and two listed gateways. Every base
// block ranks a mere bidder first, so attempts 1 to 3 are the standing producers' and 4 is the bidder's.
type judge struct {
	*subject
	base byte // of the present tenure
}

func newJudge(t *testing.T, change ...func(*subject)) *judge {
	s := activeSigner(t, append(change, func(s *subject) {
		genesis := s.signers.Genesis()
		genesis.Settings.Standing, genesis.Ranking = nil, ledger.Ranking{{Key: bidder}}
		for _, key := range standing {
			genesis.Settings.Standing = append(genesis.Settings.Standing, ledger.Member{Key: key})
			genesis.Ranking = append(genesis.Ranking, ledger.Producer{Key: key})
		}
		genesis.Settings.Gateways = ledger.Members{{Key: listed[0]}, {Key: listed[1]}}
		keys := s.config.Crypto.(tenure.Keys)
		keys.ChainID = genesis.ChainID()
		s.chainID, s.config.Tip, s.config.Crypto = keys.ChainID, genesis.Tip(), keys
	})...)
	for _, key := range append([]ledger.Key{bidder}, standing...) {
		s.step(tenure.Connected{Peer: key})
	}
	return &judge{subject: s}
}

func (j *judge) turn(attempt uint32) ledger.Turn {
	return ledger.Turn{Work: ledger.WorkOf(1 + uint64(j.base)), Base: ledger.Hash{j.base}, Attempt: attempt}
}

func (j *judge) enter(attempt uint32) {
	m := j.mandate(attempt)
	m.Turn = j.turn(attempt)
	m.Certificate = j.certify(m.Statement())
	j.effects = nil
	j.hear(j.signer(1), &tenure.Status{Mandate: m})
}

func (j *judge) acting() ledger.Key { return j.State().Mandate.Producer().Key }

// signs has a block of this mandate's turn signed.
func (j *judge) signs(m *ledger.Mandate) {
	head := j.signers.Next(j.config.Tip).Head
	head.Turn, head.Producer, head.Mandate = m.Turn, m.Producer().Key, m
	j.advance(head)
}

func (j *judge) signsOwn() { j.signs(j.State().Mandate) }

// passes lets time go by, with heartbeats from the acting producer.
func (j *judge) passes(span time.Duration) {
	for ; span > 0; span -= tenure.DefaultTiming.Heartbeat {
		j.now = j.now.Add(min(span, tenure.DefaultTiming.Heartbeat))
		j.hear(j.acting(), &tenure.Heartbeat{Turn: j.State().Mandate.Turn})
	}
}

func (j *judge) complaint(from ledger.Key) {
	j.hear(from, &tenure.Complaint{Height: j.config.Tip.Height, WaitedMillis: uint32(waitLimit.Milliseconds())})
}

// ousts reports whether a gateway's complaint ends a hand-off that has had its block.
func (j *judge) ousts(attempt uint32, gateways ...ledger.Key) bool {
	j.enter(attempt)
	j.signsOwn()
	j.passes(time.Millisecond)
	for _, gateway := range gateways {
		j.complaint(gateway)
	}
	return j.cause() == "backlog"
}

// cause is what the signer has given for a hand-off since it entered the turn, or "".
func (j *judge) cause() string {
	j.t.Helper()
	var cause string
	for _, r := range sent[*tenure.Ready](j.subject) {
		if r.Turn.Attempt > 0 {
			require.Equal(j.t, j.turn(j.State().Mandate.Turn.Attempt+1), r.Turn, "it climbs more than one rung")
			cause = r.Cause.String()
		}
	}
	return cause
}

func (j *judge) mine() {
	j.step(tenure.BaseMoved{Turn: ledger.Turn{Work: ledger.WorkOf(9), Base: ledger.Hash{9}}, Ranking: ledger.Ranking{{Key: bidder}}})
}

func (j *judge) elects() bool {
	return slices.ContainsFunc(sent[*tenure.Ready](j.subject), func(r *tenure.Ready) bool { return r.Turn.Attempt == 0 })
}

func TestOneClockJudgesTheProducer(t *testing.T) {
	timing := tenure.DefaultTiming
	for cause, c := range map[string]struct {
		after time.Duration
		pass  func(*judge, time.Duration)
	}{
		"silent": {timing.Slack / 2, func(j *judge, span time.Duration) { j.wait(span) }},
		"late":   {blockInterval + timing.Slack/4, (*judge).passes},
		"stuck": {blockInterval + timing.Slack, func(j *judge, span time.Duration) {
			j.hear(j.signer(1), j.proof(ledger.KindLock, 0, j.block(0)))
			j.passes(span)
		}},
	} {
		j := newJudge(t)
		j.enter(0)
		j.signsOwn()
		c.pass(j, c.after)
		require.Empty(t, j.cause())
		c.pass(j, time.Millisecond)
		require.Equal(t, cause, j.cause())
	}
}

func TestAComplaintIsFinalAndGoesToEveryRankedProducer(t *testing.T) {
	j := newJudge(t)
	j.enter(0)
	j.wait(tenure.DefaultTiming.Slack)
	j.signsOwn()
	j.effects = nil
	j.passes(tenure.DefaultTiming.Heartbeat)
	require.Equal(t, "silent", j.cause())
	for _, send := range asked[tenure.Send](j.subject) {
		if _, isReady := send.Message.(*tenure.Ready); isReady {
			require.Subset(t, send.To, append([]ledger.Key{bidder}, standing...))
		}
	}
}

func TestOnlyTheActingProducerCanResign(t *testing.T) {
	j := newJudge(t)
	j.enter(0)
	j.hear(standing[0], &tenure.Heartbeat{Turn: j.turn(0), Resigned: true})
	require.Empty(t, j.cause())
	j.hear(bidder, &tenure.Heartbeat{Turn: j.turn(0), Resigned: true})
	require.Equal(t, "resigned", j.cause())
}

func TestAnElectionWaitsForABlockOfTheTurnItself(t *testing.T) {
	j := newJudge(t)
	j.enter(0)
	earlier := j.State().Mandate
	j.enter(1)
	j.mine()
	j.signs(earlier)
	require.False(t, j.elects())
	j.signsOwn()
	require.True(t, j.elects())
}

func TestAnElectionWaitsNoLongerOnceAHandOffToEveryProducerHasFailed(t *testing.T) {
	j := newJudge(t)
	j.enter(4)
	j.mine()
	require.False(t, j.elects())
	require.Equal(t, "passed_over", j.cause())
	j.enter(5)
	require.True(t, j.elects())
	j.enter(8)
	j.passes(tenure.DefaultTiming.Heartbeat)
	require.Empty(t, j.cause(), "a bidder is still passed over")
}

func TestAWinnerAnswersAtOnceForAListedGatewaysBacklog(t *testing.T) {
	limit := uint32(waitLimit.Milliseconds())
	eachCase(t, map[string]func(*judge){
		sound:               func(j *judge) { j.complaint(listed[0]) },
		"from a stranger":   func(j *judge) { j.complaint(stranger) },
		"within the limit":  func(j *judge) { j.hear(listed[0], &tenure.Complaint{Height: 2, WaitedMillis: limit - 1}) },
		"two blocks behind": func(j *judge) { j.hear(listed[0], &tenure.Complaint{Height: 0, WaitedMillis: limit}) },
		"with no standby": func(j *judge) {
			for _, key := range standing {
				j.step(tenure.Disconnected{Peer: key})
			}
			j.complaint(listed[0])
		},
	}, func(t *testing.T, complain func(*judge), isSound bool) {
		j := newJudge(t)
		j.enter(0)
		j.signsOwn()
		j.enter(1) // so the winner is not the suspect
		j.signsOwn()
		j.base++
		j.enter(0)
		complain(j)
		require.Equal(t, isSound, j.cause() == "backlog")
	})
}

func TestAStandingWinnerAnswersAtOnceOnlyIfItWasTheLastToHaveItsChance(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*judge) // from the winner's own hand-off in the tenure before
		atOnce bool
	}{
		"it was cut short":             {func(j *judge) { j.passes(tenure.DefaultTiming.Slack) }, false},
		"it took its time":             {func(j *judge) { j.passes(tenure.DefaultTiming.Slack + 1) }, true},
		"it made a block":              {(*judge).signsOwn, true},
		"it failed, and was succeeded": {func(j *judge) { j.enter(4); j.enter(5) }, true},
		"its successor made a block":   {func(j *judge) { j.enter(5); j.signsOwn() }, false},
	} {
		j := newJudge(t)
		j.enter(3)
		winner := j.acting()
		c.before(j)

		j.base++
		m := j.mandate(0)
		m.Turn, m.Ranking = j.turn(0), ledger.Ranking{{Key: winner}, {Key: standing[0]}}
		m.Certificate = j.certify(m.Statement())
		j.effects = nil
		j.hear(j.signer(1), &tenure.Status{Mandate: m})
		j.complaint(listed[0])
		require.Equal(t, c.atOnce, j.cause() == "backlog", name)

		j.signsOwn()
		j.passes(tenure.DefaultTiming.Heartbeat)
		j.complaint(listed[0])
		require.Equal(t, "backlog", j.cause(), name)
	}
}

func TestABidderThatWinsInTheMiddleOfABacklogGetsNoVote(t *testing.T) {
	eachCase(t, map[string]time.Duration{sound: 2 * tenure.DefaultTiming.Heartbeat, "in a backlog": 0}, func(t *testing.T, since time.Duration, isSound bool) {
		j := newJudge(t)
		j.enter(1)
		j.complaint(listed[0])
		j.passes(since)
		j.base++
		j.enter(0)

		m, head := j.State().Mandate, j.block(0)
		head.Turn, head.Mandate = m.Turn, m
		head.Extras = head.HashExtras()
		j.hear(bidder, j.signedBy(bidderKey, &tenure.Proposal{Mandate: *m, Head: head}))
		j.hold(head)
		require.Equal(t, isSound, j.voted(ledger.KindPledge, head))
		require.Equal(t, isSound, j.cause() != "passed_over")
	})
}

func TestAHandOffAnswersForABacklogAfterItsOwnBlockOrTimeEnoughForOne(t *testing.T) {
	j := newJudge(t)
	j.enter(0)
	earlier := j.State().Mandate
	j.enter(1)
	j.passes(waitLimit / 2)
	j.signs(earlier) // which restarts the clock
	j.passes(waitLimit / 2)
	j.complaint(listed[0])
	require.Empty(t, j.cause())
	j.passes(time.Millisecond)
	j.complaint(listed[0])
	require.Equal(t, "backlog", j.cause())

	j.enter(2)
	j.signsOwn()
	j.passes(time.Millisecond)
	j.hear(listed[1], &tenure.Complaint{Height: j.config.Tip.Height - 1, WaitedMillis: 1 << 20})
	require.Empty(t, j.cause(), "the gateway had not seen its block")
	j.complaint(listed[1])
	require.Equal(t, "backlog", j.cause())
}

func TestOneGatewaysWordCannotPassTheJobRoundAndIsNeverUsedUp(t *testing.T) {
	spent := func() *judge {
		j := newJudge(t)
		require.True(t, j.ousts(1, listed[0]))
		require.True(t, j.ousts(2, listed[0]), "a standing producer has yet to have a turn")
		require.False(t, j.ousts(3, listed[0]))
		return j
	}
	require.True(t, spent().ousts(6, listed[0]), "it is the producer that the gateway last accused")

	j := spent()
	require.True(t, j.ousts(5, listed[1]))
	require.True(t, j.ousts(7, listed[0], listed[1]), "two gateways agree")

	j = spent()
	for range tenure.DefaultTiming.Memory / blockInterval {
		j.passes(blockInterval)
		j.signsOwn()
	}
	require.Empty(t, j.cause())
	j.complaint(listed[0])
	require.Equal(t, "backlog", j.cause())

	j = spent()
	j.enter(6)
	j.base++
	require.True(t, j.ousts(3, listed[0]), "a new tenure")
}

func TestTheSlackDoublesOnlyOnceEveryStandingProducerHasFailed(t *testing.T) {
	j := newJudge(t)
	givenHalfASlack := func(attempt uint32) string {
		j.enter(attempt)
		j.signsOwn()
		j.wait(tenure.DefaultTiming.Slack/2 + time.Millisecond)
		return j.cause()
	}
	for _, attempt := range []uint32{1, 5, 6, 7} { // the first fails twice
		require.Equal(t, "silent", givenHalfASlack(attempt))
	}
	require.Empty(t, givenHalfASlack(9))
	j.wait(tenure.DefaultTiming.Memory)
	require.Equal(t, "silent", givenHalfASlack(10))
}

func TestOneGatewaysWordBuysNobodyTime(t *testing.T) {
	j := newJudge(t)
	for attempt, gateway := range []ledger.Key{listed[0], listed[0], listed[1]} {
		require.True(t, j.ousts(uint32(1+attempt), gateway))
	}
	j.enter(5)
	j.wait(tenure.DefaultTiming.Slack/2 + time.Millisecond)
	require.Equal(t, "silent", j.cause())
}

func TestLeavingOutAnApprovedSwitchIsACause(t *testing.T) {
	j := newJudge(t)
	j.enter(0)
	j.step(tenure.Approved{Epoch: 1})
	j.passes(blockInterval)
	j.signsOwn()
	require.Empty(t, j.cause())
	j.passes(waitLimit - blockInterval)
	require.Equal(t, "censored", j.cause())
}

func TestOnlyAListedGatewayThatHasBeenInTouchComplainsOfALongWait(t *testing.T) {
	type gateway struct {
		key            ledger.Key
		inTouch, waits time.Duration
	}
	drain := tenure.DefaultTiming.Drain
	eachCase(t, map[string]gateway{
		sound:              {listed[0], drain, waitLimit + 1},
		"unlisted":         {stranger, drain, waitLimit + 1},
		"just back":        {listed[0], drain - 1, waitLimit + 1},
		"within the limit": {listed[0], drain, waitLimit},
	}, func(t *testing.T, g gateway, isSound bool) {
		j := newJudge(t, func(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, g.key })
		j.wait(g.inTouch)
		j.step(tenure.Waited{Longest: g.waits})
		require.Equal(t, isSound, len(sent[*tenure.Complaint](j.subject)) > 0)
	})
}

func TestAProducerResignsWhenALockThatItMissedHoldsItsProposalUp(t *testing.T) {
	s := leadingProducer(t, 1)
	s.wait(3 * time.Second)
	s.step(tenure.Sealed{Head: s.block(1)})
	refusal := &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(1), Refusing: true}
	s.wait(time.Second)
	s.hear(s.signer(1), refusal)
	require.True(t, s.State().Leading, "a refusal needs a lock to show for it")

	s.show(s.proof(ledger.KindPledge, 0, s.block(0)), s.block(0))
	s.hear(s.signer(1), refusal)
	require.False(t, s.State().Leading)
}

func TestAnyProducerMakesTheMandateAndTellsEveryone(t *testing.T) {
	s := newSubject(t, tenure.Producer)
	s.comeBack()
	m := s.mandate(1)
	m.Ranking = ledger.Ranking{{Key: ledger.KeyOf(ledgertest.Key("another"))}}
	for i := 1; i < 4; i++ {
		s.hear(s.signer(i), s.ready(i, m))
	}
	require.True(t, slices.ContainsFunc(sent[*tenure.Status](s), func(status *tenure.Status) bool { return status.Mandate != nil }))
}
