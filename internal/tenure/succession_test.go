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

// widerSet is the four founders and six newcomers, all of one weight. Three founders are 75% of the old
// set and 30% of this one.
func widerSet(founders *ledgertest.Signers) *ledgertest.Signers {
	newcomers := ledgertest.NewSigners(1, 1, 1, 1, 1, 1, 1)
	return &ledgertest.Signers{
		Set:  &ledger.SignerSet{Generation: 1, Signers: slices.Concat(founders.Set.Signers, newcomers.Set.Signers)},
		Keys: slices.Concat(founders.Keys, newcomers.Keys), Secrets: slices.Concat(founders.Secrets, newcomers.Secrets),
	}
}

// deceiveBelowASwitch has a node that starts at block 0 hear a false answer, and then catch up to the switch in
// block 1. Founder 3 lies: it has gathered two honest founders' votes for block 2, which no quorum of the new
// set has cast, added its own, and numbered the three as the old set did.
func deceiveBelowASwitch(s *subject, kind ledger.Kind) (second ledger.Head) {
	founders, wider := s.signers, widerSet(s.signers)
	first := s.block(0)
	founders.SwitchTo(s.chainID, &first, wider.Set)
	signed := s.signedUpTo(first)
	afterSwitch := s.config.Tip.After(ledger.Signed{Head: first, Certificate: signed.Tip.Certificate})
	second = wider.Next(afterSwitch).Head
	require.NoError(s.t, afterSwitch.CheckNext(&second))

	thirty := s.proof(kind, 0, second, 1, 2, 3)
	require.Error(s.t, wider.Set.Verify(s.chainID, thirty.Statement, thirty.Certificate))
	lie := tenure.Status{Tip: signed.Tip, Decided: thirty}
	if kind == ledger.KindSign {
		lie = tenure.Status{Tip: ledger.Anchor{Height: second.Height, Hash: second.Hash(), Certificate: thirty.Certificate}}
	}
	s.step(tenure.Anchored{Settled: true})
	s.answers(lie, 3)
	s.advance(first)

	s.signers = wider
	s.answers(signed, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	s.requirePhase(tenure.Active)
	s.hold(second)
	return second
}

func TestASignerTakesNoOldSetsLockCertificateAcrossASwitch(t *testing.T) {
	s := newSubject(t, tenure.Signer)
	second := deceiveBelowASwitch(s, ledger.KindLock)
	require.False(t, s.voted(ledger.KindSign, second), "it has spent its one signature on a block that only 30% of the weight locked")
}

func TestAGatewayTakesNoOldSetsSignatureCertificateAcrossASwitch(t *testing.T) {
	s := newSubject(t, tenure.Gateway, func(s *subject) {
		s.config.Self, s.config.Crypto = stranger, tenure.Keys{ChainID: s.chainID, Node: ledgertest.Key("stranger")}
	})
	deceiveBelowASwitch(s, ledger.KindSign)
	for _, commit := range asked[tenure.Commit](s) {
		if commit.Height == 2 {
			require.NoError(t, s.signers.Set.Verify(s.chainID, ledger.Signing(2, commit.Hash), commit.Certificate),
				"it confirms a block that only 30% of the weight signed")
		}
	}
}

// The old set's numbering is read as the new set's, so a retired key's vote passes for this signer's own.
func TestRetiredKeysCannotMakeASignerLoseItsVotes(t *testing.T) {
	heirs := ledgertest.NewSigners(1, 1, 1, 1, 1)
	s := newSubject(t, tenure.Signer, func(s *subject) {
		s.config.Self, s.config.Crypto = heirs.Set.Signers[1].Key, tenure.Keys{ChainID: s.chainID, Node: heirs.Keys[1], Secret: heirs.Secrets[1]}
	})
	first := s.block(0)
	s.signers.SwitchTo(s.chainID, &first, heirs.Set)
	s.step(tenure.Anchored{Settled: true, Needed: 50, Covered: 50})
	s.answers(tenure.Status{Decided: s.proof(ledger.KindLock, 0, ledger.Head{Header: ledger.Header{Height: 2}})}, 3)
	s.advance(first)
	require.False(t, s.config.Record.Lost, "its journal is whole, and it has never voted")
}

// succession is a chain whose block 1 hands over to four heirs of equal weight.
type succession struct {
	t        *testing.T
	heirs    *ledgertest.Signers
	genesis  *ledger.Tip
	switched *ledger.Tip
}

func newSuccession(t *testing.T) *succession {
	s := newSubject(t, tenure.Signer)
	n := &succession{t: t, heirs: ledgertest.NewSigners(1, 1, 1, 1, 1), genesis: s.config.Tip}
	first := s.block(0)
	s.signers.SwitchTo(s.chainID, &first, n.heirs.Set)
	n.switched = n.genesis.After(s.signers.Sign(s.chainID, first))
	return n
}

// heir starts the rules of one heir, on a disk with this tip and this journal.
func (n *succession) heir(i int, tip *ledger.Tip, record tenure.VoteRecord) *subject {
	return newSubject(n.t, tenure.Signer, func(s *subject) {
		s.signers, s.config.Tip, s.config.Record, s.now = n.heirs, tip, record, n.switched.Time().Add(2*time.Second)
		s.config.Self, s.config.Crypto = n.heirs.Set.Signers[i].Key, tenure.Keys{ChainID: s.chainID, Node: n.heirs.Keys[i], Secret: n.heirs.Secrets[i]}
	})
}

// proposal is an honest producer's new block 2.
func (n *succession) proposal(s *subject, attempt uint32) *tenure.Proposal {
	mandate := &ledger.Mandate{Turn: turn(attempt), Ranking: n.genesis.Genesis.Ranking, Epoch: 1, Signers: n.heirs.Set.Hash()}
	mandate.Certificate = n.heirs.Certify(s.chainID, mandate.Statement())
	head := n.heirs.Next(n.switched).Head
	head.Turn, head.Mandate = mandate.Turn, mandate
	head.Extras = head.HashExtras()
	require.NoError(n.t, n.switched.CheckNext(&head))
	return s.signedBy(producerKey, &tenure.Proposal{Mandate: *mandate, Head: head})
}

// relayQuery passes one machine's newest query to another, and the answer back.
func relayQuery(asker, asked *subject) {
	queries := sent[*tenure.Query](asker)
	asked.hear(asker.config.Self, queries[len(queries)-1])
	if answers := sent[*tenure.Answer](asked); len(answers) > 0 {
		asker.hear(asked.config.Self, answers[len(answers)-1])
	}
}

// showIfCast shows a certificate to some machines, if the honest ones among its signers have really cast that vote.
func showIfCast(kind ledger.Kind, p *tenure.Proposal, voters []*subject, signers []int, shownTo ...*subject) bool {
	for _, s := range voters {
		if !s.voted(kind, p.Head) {
			return false
		}
	}
	for _, s := range shownTo {
		s.show(s.proof(kind, p.Mandate.Turn.Attempt, p.Head, signers...), p.Head)
	}
	return true
}

// Of four equal signers, one lies. One loses its votes, and knows it. One starts on an empty data folder with its
// journal whole, which the guide calls safe. One is merely slow. All of it happens just after a change of signers.
func TestASignerThatLostItsVotesSitsOutTheFirstBlockOfANewSet(t *testing.T) {
	const lost, emptied, slow, liar = 0, 1, 2, 3
	n := newSuccession(t)
	start := func(i int, record tenure.VoteRecord) *subject {
		s := n.heir(i, n.switched, record)
		s.step(tenure.Anchored{Settled: true})
		for other := range 4 {
			if other != i {
				s.answers(tenure.Status{Tip: n.switched.Anchor()}, other)
			}
		}
		s.requirePhase(tenure.Active)
		return s
	}

	// Block 2 is locked by a quorum. Only one honest signer hears of that, and signs.
	x, a := start(lost, tenure.VoteRecord{}), start(emptied, tenure.VoteRecord{})
	one, early := n.proposal(x, 0), []int{lost, emptied, liar}
	x.offer(one)
	a.offer(one)
	require.True(t, showIfCast(ledger.KindPledge, one, []*subject{x, a}, early, x, a))
	require.True(t, showIfCast(ledger.KindLock, one, []*subject{x, a}, early, x))
	require.True(t, x.voted(ledger.KindSign, one.Head))

	// The two accidents. The honest answers are the rules' own.
	x, a = n.heir(lost, n.switched, tenure.VoteRecord{Lost: true}), n.heir(emptied, n.genesis, a.config.Record)
	b := n.heir(slow, n.genesis, tenure.VoteRecord{})
	x.step(tenure.Anchored{Settled: true})
	relayQuery(x, a)
	relayQuery(x, b)
	x.answers(tenure.Status{}, liar)

	// The slow one catches up, and the next turn's producer hears only from those who have no lock.
	b, a = start(slow, tenure.VoteRecord{}), start(emptied, a.config.Record)
	other, late := n.proposal(x, 1), []int{lost, slow, liar}
	x.offer(other)
	b.offer(other)
	forked := showIfCast(ledger.KindPledge, other, []*subject{x, b}, late, x, b) &&
		showIfCast(ledger.KindLock, other, []*subject{x, b}, late, x, b) &&
		showIfCast(ledger.KindSign, other, []*subject{x, b}, late)
	if !forked {
		return
	}
	t.Error("an honest signer has signed two blocks at height 2")
	a.show(a.proof(ledger.KindLock, 0, one.Head, early...), one.Head) // which the liar kept
	if a.voted(ledger.KindSign, one.Head) {
		t.Errorf("%s and %s each have 75%% of the signatures, with 25%% of the weight lying", one.Head.Hash().Short(), other.Head.Hash().Short())
	}
}

// reweighed is the same signers as a new set.
func reweighed(s *subject) *ledger.SignerSet {
	return &ledger.SignerSet{Generation: s.config.Tip.Signers.Generation + 1, Signers: s.signers.Set.Signers}
}

func TestASignerThatLostItsVotesBeforeASwitchBlockWasSignedNeedNotSitOutAnother(t *testing.T) {
	for name, c := range map[string]struct {
		needed uint64 // by the anchors
		skips  bool   // from below H to the switch block
		then   tenure.Phase
	}{
		"it was sitting out":           {then: tenure.Active},
		"it was catching up":           {skips: true, then: tenure.Active},
		"the old set may have retired": {needed: 2, skips: true, then: tenure.SittingOut},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSubject(t, tenure.Signer, lostVotes)
			first := s.block(0)
			s.step(tenure.Anchored{Settled: true, Needed: c.needed})
			s.answers(s.signedUpTo(first), 1, 2, 3)
			if c.skips {
				s.config.Tip = s.config.Tip.After(ledger.Signed{Head: first})
			} else {
				s.advance(first)
			}
			second := s.block(0)
			s.signers.SwitchTo(s.chainID, &second, reweighed(s))
			s.advance(second)
			s.requirePhase(c.then)
		})
	}
}

// The new set may have no quorum without the heir, and the founder that is leaving has a reason to stop it.
func TestAnAnswerThatIsHeldBackUntilTheSwitchBlockMakesNoHeirSitOutAnother(t *testing.T) {
	n := newSuccession(t)
	s := newSubject(t, tenure.Signer, lostVotes, func(s *subject) {
		s.config.Self, s.config.Crypto = n.heirs.Set.Signers[0].Key, tenure.Keys{ChainID: s.chainID, Node: n.heirs.Keys[0], Secret: n.heirs.Secrets[0]}
	})
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	s.requirePhase(tenure.SittingOut)
	s.hear(s.signer(0), &tenure.Abstention{Nonce: s.config.Nonce, Status: tenure.Status{Tip: n.switched.Anchor()}})
	s.answers(tenure.Status{Tip: n.switched.Anchor()}, 0)
	s.step(tenure.Advanced{Tip: n.switched})
	s.requirePhase(tenure.Active)
}

func TestASignerThatLostItsVotesKeepsTheAnswersThatItGotBeforeItKnewTheSigners(t *testing.T) {
	n := newSuccession(t)
	s := newSubject(t, tenure.Signer, lostVotes, func(s *subject) {
		s.config.Self, s.config.Crypto = n.heirs.Set.Signers[0].Key, tenure.Keys{ChainID: s.chainID, Node: n.heirs.Keys[0], Secret: n.heirs.Secrets[0]}
	})
	s.signers = n.heirs
	for i := 1; i < 4; i++ {
		s.step(tenure.Connected{Peer: s.signer(i)})
		sends := asked[tenure.Send](s)
		require.IsType(t, &tenure.Query{}, sends[len(sends)-1].Message, "it asks peers that it does not know as signers")
		s.answers(tenure.Status{Tip: n.switched.Anchor()}, i)
	}
	s.step(tenure.Anchored{Settled: true})
	s.requirePhase(tenure.Asking)
	s.step(tenure.Advanced{Tip: n.switched})
	s.requirePhase(tenure.SittingOut)
}
