package tenure_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// These tests are of a network under rule version 1, where a later base block's election outranks every earlier hand-off.

var (
	lateHandOff  = ledger.Turn{Work: ledger.WorkOf(1), Attempt: 5}
	nextElection = ledger.Turn{Work: ledger.WorkOf(2), Base: ledger.Hash{2}}
)

func (s *subject) mandateOf(turn ledger.Turn) *ledger.Mandate {
	m := s.mandate(0)
	m.Turn = turn
	m.Certificate = s.certify(m.Statement())
	return m
}

// pledgedIn returns a block that was new in a turn, and its pledge certificate of that turn.
func (s *subject) pledgedIn(turn ledger.Turn) (ledger.Head, *tenure.Proof) {
	head := s.block(0)
	head.Turn, head.Mandate = turn, s.mandateOf(turn)
	head.Extras = head.HashExtras()
	said := ledger.Statement{Kind: ledger.KindPledge, Turn: turn, Height: head.Height, Hash: head.Hash()}
	return head, &tenure.Proof{Statement: said, Certificate: s.certify(said)}
}

// Two blocks have pledge certificates at one height, and the one of the election may have been decided. If attempts came
// first in the order, the other would count as later, and would free the signer from the lock that it saved.
func TestALockThatWasSavedUnderVersionOneKeepsItsPlaceInTheOrder(t *testing.T) {
	for locked, other := range map[ledger.Turn]ledger.Turn{nextElection: lateHandOff, lateHandOff: nextElection} {
		s := activeSigner(t)
		mine, lock := s.pledgedIn(locked)
		rival, pledged := s.pledgedIn(other)
		saved := codec.Encode(&tenure.VoteRecord{Mandate: mine.Mandate, Pledge: lock.Statement, Lock: lock})
		require.NoError(t, codec.Decode(saved, &s.config.Record))
		s.restart()
		s.comeBack()

		now := nextElection
		now.Attempt = 6
		s.offer(s.signedBy(producerKey, &tenure.Proposal{Mandate: *s.mandateOf(now), Head: rival, Pledged: pledged}))
		require.Equal(t, now, s.State().Mandate.Turn)
		require.Equal(t, locked == lateHandOff, s.voted(ledger.KindPledge, rival))
	}
}

func TestUntilTheSwitchASignerAsksForTheTurnsThatAnOlderProgramDoes(t *testing.T) {
	s := activeSigner(t, underTheFirstRules)
	m := s.mandateOf(lateHandOff)
	s.hear(s.signer(1), &tenure.Status{Mandate: m})
	s.step(tenure.BaseMoved{Turn: nextElection, Ranking: m.Ranking})
	for range 2 {
		head := s.signers.Next(s.config.Tip).Head
		head.Turn, head.Mandate = m.Turn, m
		s.advance(head)
		s.wait(blockInterval)
	}
	sixth := lateHandOff
	sixth.Attempt++
	for _, want := range []ledger.Turn{sixth, nextElection} {
		statement := s.mandateOf(want).Statement()
		require.True(t, slices.ContainsFunc(sent[*tenure.Ready](s), func(r *tenure.Ready) bool { return r.Statement() == statement }), want)
	}
}

func TestTheRingBeginsWithTheSwitchToVersionTwo(t *testing.T) {
	for last, first := range map[ledger.Turn]ledger.Turn{nextElection: nextElection, lateHandOff: lateHandOff.HandOff()} {
		s := activeSigner(t)
		settings := *s.config.Tip.Settings
		settings.RuleVersion++
		head := s.signers.Next(s.config.Tip).Head
		head.Turn, head.Mandate = last, s.mandateOf(last)
		head.SetSwitch(s.signers.Approve(s.chainID, 1, nil, &settings))
		s.advance(head)
		require.Equal(t, first, sent[*tenure.Ready](s)[0].Turn)
		require.False(t, last.After(first))
	}
}

// The new epoch takes up the turn in which its switch block was sealed, which may be older than the one in which it was signed.
func TestAWinnerThatGetsAnEarlierTurnsSwitchSignedKeepsItsTenure(t *testing.T) {
	ousted := nextElection
	ousted.Attempt++
	for acting, returns := range map[ledger.Turn]bool{nextElection: true, ousted: false} {
		s := activeSigner(t)
		head := s.block(0)
		head.SetSwitch(s.signers.Approve(s.chainID, 1, nil, s.config.Tip.Settings))
		s.step(tenure.BaseMoved{Turn: nextElection, Ranking: s.mandate(0).Ranking})
		s.hear(s.signer(1), &tenure.Status{Mandate: s.mandateOf(acting)})
		s.effects = nil
		s.advance(head)
		require.Equal(t, returns, slices.ContainsFunc(sent[*tenure.Ready](s), func(r *tenure.Ready) bool { return r.Turn == nextElection }))
	}
}
