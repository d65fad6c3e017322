package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// These are about what a hostile producer can leave behind in a window of heights, to cost an honest successor its turn.

func withTheWidestWindow(s *subject) {
	genesis := s.signers.Genesis()
	genesis.BlockIntervalMillis = uint64(ledger.MinBlockInterval.Milliseconds())
	s.found(genesis)
	require.EqualValues(s.t, ledger.MaxWindow, s.config.Tip.Window())
}

func TestTheTopOfAWideWindowIsOnlyForATurnsFirstNewBlock(t *testing.T) {
	const depth = ledger.MaxWindow - 2
	s := activeSigner(t, withTheWidestWindow)
	heads := s.branch(0, ledger.MaxWindow)
	s.propose(0, heads...)
	require.Len(t, s.heights(ledger.KindPledge), depth)

	s.deliver(heads[:depth]...)
	s.effects = nil
	s.hear(producer, s.proposal(1, heads[depth-1], s.proof(ledger.KindPledge, 0, heads[depth-1])))
	s.propose(1, s.branch(1, 2, heads[:depth]...)...)
	require.Equal(t, []uint64{depth, depth + 1}, s.heights(ledger.KindPledge))
}

func TestASuccessorWaitsForAReportedLockThoughAnOlderStatusFollows(t *testing.T) {
	s := quickProducer(t, 2)
	heads := s.branch(0, 2)
	s.hearReports(2, s.proof(ledger.KindPledge, 0, heads[1]))
	for signer := range 4 {
		s.hear(s.signer(signer), &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: s.mandate(0), Pledged: s.proof(ledger.KindPledge, 0, heads[0])})
	}
	s.deliver(heads[0])
	s.wait(2*tenure.DefaultTiming.Gather + tenure.DefaultTiming.Slack*3/8 - time.Millisecond)
	require.Empty(t, sent[*tenure.Proposal](s))
	s.wait(time.Millisecond)
	require.NotEmpty(t, sent[*tenure.Proposal](s), "the block may not exist")
}

// pledged is a certificate of the winner's turn.
func (o *observer) pledged(head ledger.Head) *tenure.Proof {
	said := ledger.Statement{Kind: ledger.KindPledge, Turn: o.turn(0), Height: head.Height, Hash: head.Hash()}
	return &tenure.Proof{Statement: said, Certificate: o.certify(said)}
}

func TestASuccessorHasTimeToFetchABlockThatMayBeLocked(t *testing.T) {
	timing := tenure.DefaultTiming
	for certified, allowed := range map[bool]time.Duration{false: 0, true: timing.Slack * 3 / 8} {
		o := newQuickObserver(t)
		if head := o.proposes(1)[0]; certified {
			o.hear(bidder, o.pledged(head))
		}
		o.handOff()
		o.passes(timing.Start + timing.Slack/4 + allowed)
		require.Empty(t, o.cause())
		o.passes(time.Millisecond)
		require.Equal(t, "late", o.cause())
	}
}

func TestASuccessorThatInheritsAFullWindowHasLongerToServeTheBacklog(t *testing.T) {
	key := ledgertest.Key("successor")
	for inherited, excused := range map[int]bool{quickWindow - 1: false, quickWindow: true} {
		o := newObserverOf(t, []ledger.Key{ledger.KeyOf(key), standing[1]}, withAWindow)
		o.enter(0)
		o.signsOwn()
		heads := o.proposes(inherited)
		o.handOff()
		last := heads[inherited-1]
		o.hear(o.acting(), o.signedBy(key, &tenure.Proposal{Mandate: *o.mandate(1), Head: last, Pledged: o.pledged(last)}))
		o.passes(grace - time.Millisecond)
		o.advance(heads[0])
		o.passes(quickInterval)
		o.complaint(listed[0])
		require.Equal(t, excused, o.cause() == "")
	}
}

func TestWithAWindowAFirstBlockDoesNotEndASuccessorsGrace(t *testing.T) {
	o := newQuickObserver(t)
	o.handOff()
	for began := o.now; o.now.Sub(began) <= grace; o.passes(quickInterval) {
		o.signsOwn()
		o.complaint(listed[0])
		require.Empty(t, o.cause())
	}
	o.complaint(listed[0])
	require.Equal(t, "backlog", o.cause())
}

func TestWithAWindowTheSlackGrowsOnlyOnceALapHasFailed(t *testing.T) {
	o := newQuickObserver(t)
	var turns []time.Duration
	for range len(standing) + 3 {
		o.handOff()
		began := o.now
		for o.cause() == "" {
			o.passes(10 * time.Millisecond)
		}
		turns = append(turns, o.now.Sub(began))
	}
	require.Equal(t, turns[0], turns[len(standing)])
	require.Greater(t, turns[len(turns)-1], turns[0])
}
