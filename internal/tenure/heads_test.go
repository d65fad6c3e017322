package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var headLimit = quickInterval + tenure.DefaultTiming.Slack/4

func TestAMissingHeadIsLateThoughBlocksAreInFlight(t *testing.T) {
	eachCase(t, map[string]func(*observer){
		sound:                func(o *observer) { o.proposes(quickWindow - 1) },
		"the window is full": func(o *observer) { o.proposes(quickWindow) },
		"a switch is due":    func(o *observer) { o.proposes(1); o.step(tenure.Approved{Epoch: 1}) },
		"an election is being handed over": func(o *observer) {
			o.step(tenure.BaseMoved{Turn: ledger.Turn{Work: ledger.WorkOf(2)}, Ranking: ledger.Ranking{{Key: standing[0]}}})
			o.hear(standing[0], &tenure.Probe{Reply: true})
			o.signsOwn()
			o.proposes(1)
		},
		"nobody could take over": func(o *observer) {
			o.proposes(1)
			for _, key := range standing {
				o.step(tenure.Disconnected{Peer: key})
			}
		},
	}, func(t *testing.T, before func(*observer), isSound bool) {
		o := newQuickObserver(t)
		o.passes(quickInterval)
		before(o)
		o.passes(headLimit)
		require.Empty(t, o.cause())
		o.passes(time.Millisecond)
		require.Equal(t, isSound, o.cause() == "late")
	})
}

func TestASignerAsksForAHandOffOnlyWhileAHeadIsMissing(t *testing.T) {
	o := newQuickObserver(t)
	o.proposes(1)
	o.passes(headLimit + time.Millisecond)
	require.Equal(t, "late", o.cause())
	o.proposes(2)
	o.effects = nil
	o.passes(headLimit)
	require.Empty(t, o.cause())
}

func TestATurnThatEndsForAMissingHeadIsReportedAsLate(t *testing.T) {
	o := newQuickObserver(t)
	o.proposes(1)
	o.passes(headLimit + time.Millisecond)
	o.handOff()
	require.Equal(t, ledger.CauseLate, asked[tenure.Ended](o.subject)[0].Cause)
}

func TestReadiesForMissingHeadsDoNotAddUpOverTime(t *testing.T) {
	for cause, lasts := range map[ledger.Cause]bool{ledger.CauseLate: false, ledger.CauseStuck: true} {
		s := newSubject(t, tenure.Producer, withAWindow)
		s.comeBack()
		say := func(signer int) {
			r := s.ready(signer, s.mandate(1))
			r.Cause = cause
			s.hear(s.signer(signer), r)
		}
		say(1)
		s.wait(tenure.DefaultTiming.Resend + time.Millisecond)
		say(2)
		say(3)
		require.Equal(t, lasts, s.State().Mandate != nil)
		say(1)
		require.NotNil(t, s.State().Mandate)
	}
}

func TestASuccessorWaitsForEverySignerOnlyIfTheLastTurnWasStillProposing(t *testing.T) {
	for _, proposing := range []bool{false, true} {
		s := newSubject(t, tenure.Producer, withAWindow)
		s.comeBack()
		s.askForTurn(1, 1, 2, 3)
		report := &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(1)}
		if p := s.proposal(0, s.block(0), nil); proposing {
			report.Offer = &tenure.Offer{Statement: p.Statement(), Signature: p.Signature}
		}
		for signer := 1; signer < 4; signer++ {
			s.hear(s.signer(signer), report)
		}
		s.wait(2*tenure.DefaultTiming.Gather - time.Millisecond)
		require.Equal(t, proposing, len(asked[tenure.Seal](s)) == 0)
		s.wait(time.Millisecond)
		require.Len(t, asked[tenure.Seal](s), 1)
	}
}

func TestAProducerSpreadsItsBlocksOverTheTimeThatVotesTake(t *testing.T) {
	for votes, spacing := range map[time.Duration]time.Duration{
		time.Second: quickInterval, 3200 * time.Millisecond: 450 * time.Millisecond, time.Minute: 563 * time.Millisecond, // an outage counts as twice the slack
	} {
		s := quickProducer(t, 0)
		s.hearReports(0, nil)
		first := s.sealing(0)
		s.now = s.now.Add(votes)
		s.advance(first)
		s.sealing(0)
		s.wait(spacing - 2*time.Millisecond)
		require.Empty(t, asked[tenure.Seal](s), votes)
		s.wait(2 * time.Millisecond)
		require.Len(t, asked[tenure.Seal](s), 1, votes)
	}
}

func TestAllTheBlocksThatAnOutageHeldUpSpreadTheNextNoMoreThanOneDoes(t *testing.T) {
	s := quickProducer(t, 0)
	s.hearReports(0, nil)
	var held []ledger.Head
	for range 3 {
		held = append(held, s.sealing(0, held...))
		s.step(tenure.Checked{Head: held[len(held)-1], Valid: true})
		s.wait(quickInterval)
	}
	s.effects = nil
	held = append(held, s.branch(0, 1, held...)[0])
	s.step(tenure.Sealed{Head: held[3]})
	s.now = s.now.Add(time.Minute)
	for _, head := range held {
		s.advance(head)
	}
	s.sealing(0)
	s.wait(563 * time.Millisecond)
	require.Len(t, asked[tenure.Seal](s), 1)
}

func TestASignerMissesNoHeadUntilItHasReadWhatCameDuringASlowSave(t *testing.T) {
	o := newQuickObserver(t)
	o.proposes(1)
	o.Saved(headLimit + time.Millisecond)
	o.wait(headLimit + time.Millisecond)
	require.Empty(t, o.cause())
	o.passes(tenure.DefaultTiming.Tick + time.Millisecond)
	require.Equal(t, "late", o.cause())
}
