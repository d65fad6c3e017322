package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var won = tenure.BaseMoved{Turn: ledger.Turn{Work: ledger.WorkOf(2)}, Height: 1, Ranking: ledger.Ranking{{Key: winner}}}

func TestWithAWindowAnElectionWaitsUntilItsWinnerAnswers(t *testing.T) {
	s := activeSigner(t, withAWindow)
	s.step(tenure.Connected{Peer: winner})
	s.advance(s.block(0))
	s.step(won)
	for began := s.now; s.now.Sub(began) < 4*tenure.DefaultTiming.Slack; s.wait(quickInterval) {
		s.hear(producer, &tenure.Heartbeat{Turn: turn(0)})
		s.hear(producer, &tenure.Probe{Reply: true})
		s.advance(s.block(0))
	}
	require.Empty(t, sent[*tenure.Ready](s))
	require.NotEmpty(t, sent[*tenure.Probe](s))
	s.hear(winner, &tenure.Probe{Reply: true})
	require.Equal(t, won.Turn, sent[*tenure.Ready](s)[0].Turn)
}

func TestAnElectionWaitsForAWinnerThatHasComeBackFarBehind(t *testing.T) {
	s := activeSigner(t, withAWindow)
	s.advance(s.block(0))
	s.step(won)
	for range 5 * ledger.MaxWindow {
		s.advance(s.block(0))
	}
	s.step(tenure.Connected{Peer: winner})
	s.hear(winner, &tenure.Status{})
	s.hear(winner, &tenure.Probe{Reply: true})
	require.Empty(t, sent[*tenure.Ready](s))
	s.hear(winner, &tenure.Status{Tip: s.config.Tip.Anchor()})
	require.Equal(t, won.Turn, sent[*tenure.Ready](s)[0].Turn)
}

func TestAWinnerAnswersOnlyIfItCouldLeadAtOnce(t *testing.T) {
	type story struct {
		fetched, blocks int // since it came back: those that catching up brought, and those that it then followed
		leaves          bool
	}
	eachCase(t, map[string]story{
		sound: {1, quickWindow, false}, "it has just come back": {0, 1, false}, "it is leaving": {0, quickWindow, true},
		"it is still catching up": {3 * quickWindow, 0, false}, "it has only just caught up": {quickWindow, quickWindow - 1, false},
	}, func(t *testing.T, c story, isSound bool) {
		s := newSubject(t, tenure.Producer, withAWindow, func(s *subject) {
			s.config.Self, s.config.Crypto = winner, tenure.Keys{ChainID: s.chainID, Node: winnerKey}
		})
		s.comeBack()
		for range c.fetched {
			s.advance(s.block(0))
		}
		for range c.blocks {
			s.follow(s.block(0))
		}
		if s.step(won); c.leaves {
			s.step(tenure.Leave{})
		}
		s.hear(s.signer(1), &tenure.Probe{})
		require.Equal(t, isSound, len(sent[*tenure.Probe](s)) > 0)
	})
}

// answersProbe has some signers reply to the node's last probe.
func (o *observer) answersProbe(signers ...int) {
	probes := sent[*tenure.Probe](o.subject)
	for _, i := range signers {
		o.hear(o.signer(i), &tenure.Probe{Serial: probes[len(probes)-1].Serial, Reply: true})
	}
}

func TestAGatewayTakesASlowQuorumOffAWaitButOnlySoMuchAndNotForLong(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	for roundTrip, excused := range map[time.Duration]time.Duration{slack / 3: 0, slack/3 + slack/4: 2 * slack, time.Minute: 8 * (slack*2/3 - slack/3)} {
		o := newQuickGateway(t)
		o.slowPeers = true
		o.complainsOf(2 * quickLimit)
		o.answersProbe(1, 1, 2) // which are no quorum
		o.wait(roundTrip)
		o.answersProbe(3)
		require.False(t, o.complainsOf(quickLimit+excused), roundTrip)
		require.True(t, o.complainsOf(quickLimit+excused+time.Millisecond), roundTrip)

		o.wait(tenure.DefaultTiming.Drain)
		o.complainsOf(2 * quickLimit)
		o.answersProbe(1, 2, 3)
		o.wait(tenure.DefaultTiming.Heartbeat)
		require.True(t, o.complainsOf(quickLimit+time.Millisecond), roundTrip)
	}
}

func TestASignerWaitsLongerForABlockOnlyWhileNoQuorumAnswersItsProbes(t *testing.T) {
	for _, answers := range []bool{false, true} {
		o := newQuickObserver(t)
		o.slowPeers = !answers
		o.proposes(quickWindow)
		began := o.now
		for o.cause() == "" {
			o.passes(quickInterval)
		}
		require.Equal(t, "stuck", o.cause())
		require.Equal(t, answers, o.now.Sub(began) <= 2*quickInterval+tenure.DefaultTiming.Slack)
		require.Less(t, o.now.Sub(began), 4*tenure.DefaultTiming.Slack)
	}
}

func TestWithAWindowASuccessorWaitsForASlowQuorumsLocks(t *testing.T) {
	s := newSubject(t, tenure.Producer, withAWindow)
	s.comeBack()
	s.askForTurn(1, 1, 2, 3)
	report := &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(1)}
	s.hear(s.signer(1), report)
	s.hear(s.signer(2), report)
	s.wait(tenure.DefaultTiming.Slack)
	require.Empty(t, asked[tenure.Seal](s))
	s.hear(s.signer(3), report)
	require.Len(t, asked[tenure.Seal](s), 1)
}
