package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// handOff is the mandate by which the winner's key follows turn 0.
func (s *subject) handOff() *ledger.Mandate {
	m := &ledger.Mandate{Turn: turn(1), Ranking: ledger.Ranking{{Key: winner}}, Signers: s.signers.Set.Hash()}
	m.Certificate = s.certify(m.Statement())
	return m
}

func (s *subject) saidResigned() bool {
	return slices.ContainsFunc(sent[*tenure.Heartbeat](s), func(h *tenure.Heartbeat) bool { return h.Resigned })
}

// leadingBesideAStandby has sealed one block.
func leadingBesideAStandby(t *testing.T) (*subject, ledger.Head) {
	s := newSubject(t, tenure.Producer, withAWindow, func(s *subject) {
		genesis := s.signers.Genesis()
		genesis.BlockIntervalMillis = uint64(quickInterval.Milliseconds())
		genesis.Settings.Standing = append(genesis.Settings.Standing, ledger.Member{Key: winner})
		s.found(genesis)
	})
	s.comeBack()
	s.askForTurn(0, 1, 2, 3)
	s.hearReports(0, nil)
	return s, s.sealing(0)
}

func TestAProducerThatLeavesMakesBlocksUntilItsTurnIsHandedOver(t *testing.T) {
	s, first := leadingBesideAStandby(t)
	s.step(tenure.Connected{Peer: winner})
	s.step(tenure.Leave{})
	require.True(t, s.saidResigned())
	s.wait(quickInterval)
	last, next := s.sealing(0, first), s.handOff()
	s.askFor(next)
	require.Equal(t, []ledger.Key{winner}, s.told(next))

	s.deliver(first, last)
	s.hear(s.signer(1), s.proof(ledger.KindPledge, 0, last))
	require.Equal(t, next.Turn, s.State().Mandate.Turn)
	s.advance(first)
	require.False(t, s.State().HasLeft, "peers may need its last block from it")
	s.advance(last)
	require.True(t, s.State().HasLeft)
}

func TestAStopThatMeetsAnElectionMakesOneNewTurn(t *testing.T) {
	for _, stopsFirst := range []bool{true, false} {
		s, last := leadingBesideAStandby(t)
		s.step(tenure.Connected{Peer: winner})
		election, next := s.election(2, winner), s.handOff()
		if stopsFirst {
			s.step(tenure.Leave{})
			s.askFor(election)
			require.Empty(t, s.told(election))
			s.askFor(next)
		} else {
			s.askFor(election)
			s.step(tenure.Leave{})
			s.wait(tenure.DefaultTiming.Heartbeat)
			next = election
		}
		require.Equal(t, stopsFirst, s.saidResigned())
		require.Equal(t, turn(0), s.State().Mandate.Turn)
		require.False(t, s.State().HasLeft)
		s.deliver(last)
		s.hear(s.signer(1), s.proof(ledger.KindPledge, 0, last))
		require.Equal(t, next.Turn, s.State().Mandate.Turn)
	}
}

func TestAResignationDoesNotMakeAProducerOpenAnElectionEarly(t *testing.T) {
	for _, resignsFirst := range []bool{true, false} {
		s, _ := watchingProducer(t, winnerKey)
		resigned := &tenure.Heartbeat{Turn: turn(0), Resigned: true}
		if resignsFirst {
			s.hear(producer, resigned)
		}
		s.askFor(s.election(2, winner))
		s.hear(producer, resigned)
		s.wait(quickInterval / 2)
		require.False(t, s.State().Leading)
		s.wait(tenure.DefaultTiming.Slack / 2)
		require.True(t, s.State().Leading, "a hostile producer puts the election off")
	}
}

func TestAProducerThatNobodyCouldFollowLeavesOnceItsBlocksAreSigned(t *testing.T) {
	s, first := leadingBesideAStandby(t)
	s.step(tenure.Leave{})
	s.wait(time.Second)
	require.False(t, s.saidResigned() || s.State().HasLeft)
	s.advance(first)
	require.True(t, s.State().HasLeft)
}

func TestAHandOffIsHeldBackOnlyForAProducerThatHasResignedAndIsOnTime(t *testing.T) {
	type story struct {
		resigns bool
		stalls  time.Duration
	}
	eachCase(t, map[string]story{sound: {true, 0}, "it has not resigned": {false, 0}, "its blocks have stopped": {true, time.Second}}, func(t *testing.T, c story, isSound bool) {
		s, heads := watchingProducer(t, winnerKey)
		for waited := time.Duration(0); waited < c.stalls; waited += quickInterval {
			s.wait(quickInterval)
		}
		s.propose(0, s.branch(0, 1, heads...)...)
		s.hear(producer, &tenure.Heartbeat{Turn: turn(0), Resigned: c.resigns})
		s.askFor(s.handOff())
		require.Equal(t, !isSound, s.State().Leading)
	})
}

func TestAProducerToWhichATurnIsBeingHandedStaysToTakeIt(t *testing.T) {
	s, _ := watchingProducer(t, winnerKey)
	s.askFor(s.election(2, winner))
	s.step(tenure.Leave{})
	require.False(t, s.State().Leading || s.State().HasLeft)
}

func TestNobodyStaysForBlocksThatNoQuorumCouldSign(t *testing.T) {
	s := activeSigner(t, withAWindow)
	s.propose(0, s.branch(0, 2)...)
	s.step(tenure.Disconnected{Peer: s.signer(1)})
	s.step(tenure.Disconnected{Peer: s.signer(2)})
	s.step(tenure.Leave{})
	require.True(t, s.State().HasLeft)
}

func TestANodeSettlesForAWindowOfBlocksOrUntilNoneCome(t *testing.T) {
	s := activeSigner(t, withAWindow)
	for range quickWindow {
		require.True(t, s.State().Settling)
		s.advance(s.block(0))
	}
	require.False(t, s.State().Settling)

	s = activeSigner(t, withAWindow)
	s.wait(tenure.WaitLimit(s.config.Tip))
	require.False(t, s.State().Settling)
}

func TestASignerThatLeavesStaysUntilTheBlocksThatItPledgedForAreSigned(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 2)
	s.propose(0, heads...)
	s.deliver(heads...)
	require.False(t, s.State().HasLeft)
	s.step(tenure.Leave{})
	s.advance(heads[0])
	require.False(t, s.State().HasLeft)
	s.advance(heads[1])
	require.True(t, s.State().HasLeft)
}
