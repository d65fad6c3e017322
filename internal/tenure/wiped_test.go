package tenure_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// wipedBeforeASwitch returns a signer that pledged for three blocks in turn 1, which no other signer heard of, and then lost its votes.
// Block 1 is then signed as a switch block of turn 0, and the new epoch comes to turn 1.
func wipedBeforeASwitch(t *testing.T, switching func(*subject, ledger.Head) ledger.Head) *subject {
	s := activeSigner(t, withAWindow)
	s.propose(1, s.branch(1, 3)...)
	require.Equal(t, []uint64{1, 2, 3}, s.heights(ledger.KindPledge))
	s.config.Record = tenure.VoteRecord{Lost: true}
	s.restart()
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{}, 1, 2, 3)
	s.requirePhase(tenure.SittingOut)
	s.advance(switching(s, s.block(0)), 1, 2, 3)
	second := s.inEpoch(1)
	s.offer(second)
	require.False(t, s.voted(ledger.KindPledge, second.Head), "it pledged twice")
	return s
}

func TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSettings(t *testing.T) {
	s := wipedBeforeASwitch(t, (*subject).switching)
	for s.config.Tip.Height < 2*quickWindow-1 {
		s.requirePhase(tenure.SittingOut)
		s.advance(s.block(2), 1, 2, 3)
	}
	s.requirePhase(tenure.Active)
}

// It does not wait, since the new set may need its vote.
func TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSigners(t *testing.T) {
	s := wipedBeforeASwitch(t, func(s *subject, head ledger.Head) ledger.Head {
		head.SetSwitch(s.signers.Approve(s.chainID, 1, reweighed(s), s.config.Tip.Settings))
		s.signers.Set = head.Switch.Signers
		return head
	})
	s.requireFenceOfTwoRungs()
}

// Only the widest window's top height is above its fence, and no block of this turn can have that.
func TestAWipedSignerThatIsFencedOutOfTheWidestWindowTellsTheProducerAtOnce(t *testing.T) {
	s := activeSigner(t, func(s *subject) {
		genesis := s.signers.Genesis()
		genesis.BlockIntervalMillis = uint64(ledger.DefaultSlack.Milliseconds() / ledger.MaxWindow)
		s.found(genesis)
		s.config.Record.Fence = tenure.Fence{Turn: won.Turn, Height: ledger.MaxWindow - 1}
	})
	s.offer(s.proposal(0, s.block(0), nil))
	require.True(t, slices.ContainsFunc(sent[*tenure.Status](s), func(s *tenure.Status) bool { return s.Refusing }))
}

// pledgesIn reports whether the signer pledges for a new block in some turn of the present epoch.
func (s *subject) pledgesIn(turn ledger.Turn) bool {
	p := s.inEpoch(0)
	p.Mandate.Turn = turn
	p.Mandate.Certificate = s.certify(p.Mandate.Statement())
	p.Head.Turn, p.Head.Mandate = turn, new(p.Mandate)
	p.Head.Extras = p.Head.HashExtras()
	s.effects = nil
	s.offer(s.signedBy(producerKey, p))
	return len(s.heights(ledger.KindPledge)) > 0
}

func (s *subject) requireFenceOfTwoRungs() {
	s.requirePhase(tenure.Active)
	for _, turn := range []ledger.Turn{won.Turn, won.Turn.HandOff(), won.Turn.OnRung(1), won.Turn.OnRung(2)} {
		require.False(s.t, s.pledgesIn(turn), "turn %s", turn)
	}
	require.True(s.t, s.pledgesIn(won.Turn.OnRung(2).HandOff()), "the set may need it")
}

func (s *subject) slowing(head ledger.Head) ledger.Head {
	slower := *s.config.Tip.Settings
	slower.SetPace(ledger.Pace{IntervalMillis: 2000})
	head.SetSwitch(&ledger.Switch{Epoch: 1, Settings: &slower})
	return head
}

// losesVotesAfterBlocksSlowDown has the signer come back just after such a switch, and sit one block out.
func (s *subject) losesVotesAfterBlocksSlowDown() {
	s.advance(s.slowing(s.block(0)), 1, 2, 3)
	s.config.Record, s.config.FormerReach = tenure.VoteRecord{Lost: true}, func() uint64 { return quickWindow }
	s.restart()
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{Tip: s.config.Tip.Anchor()}, 1, 2, 3)
	s.advance(s.inEpoch(0).Head, 1, 2, 3)
}

func TestAWipedSignerCastsNoSecondVoteAfterBlocksBecomeSlower(t *testing.T) {
	wipedBeforeASwitch(t, (*subject).slowing).requireFenceOfTwoRungs()

	s := activeSigner(t, withAWindow)
	s.losesVotesAfterBlocksSlowDown()
	s.requireFenceOfTwoRungs()
}

// It may have voted on rung 3 of the old epoch, of which the new one's answers say nothing.
func TestASignerThatIsWipedAfterBlocksBecomeSlowerCastsNoSecondVoteThreeRungsUp(t *testing.T) {
	if knownbug.Expect(t, "it may have pledged twice") {
		return
	}
	s := activeSigner(t, withAWindow)
	s.losesVotesAfterBlocksSlowDown()
	require.False(t, s.pledgesIn(ledger.Turn{}.OnRung(3)), "it may have pledged twice")
}
