package tenure_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	winnerKey = ledgertest.Key("winner")
	winner    = ledger.KeyOf(winnerKey)
)

// election is the mandate of a later base block than turn's.
func (s *subject) election(work uint64, of ledger.Key) *ledger.Mandate {
	m := &ledger.Mandate{Turn: ledger.Turn{Work: ledger.WorkOf(work)}, Ranking: ledger.Ranking{{Key: of}}, Signers: s.signers.Set.Hash()}
	m.Certificate = s.certify(m.Statement())
	return m
}

func (s *subject) askFor(m *ledger.Mandate) {
	for signer := 1; signer < 4; signer++ {
		s.hear(s.signer(signer), s.ready(signer, m))
	}
}

// told lists those who have been sent a mandate.
func (s *subject) told(m *ledger.Mandate) (peers []ledger.Key) {
	for _, send := range asked[tenure.Send](s) {
		if status, is := send.Message.(*tenure.Status); is && status.Mandate != nil && status.Mandate.Turn == m.Turn {
			peers = append(peers, send.To...)
		}
	}
	return peers
}

// watchingProducer is a producer with a key of its own, which has seen turn 0 sign a window of blocks and propose two more.
func watchingProducer(t *testing.T, key ed25519.PrivateKey) (*subject, []ledger.Head) {
	s := newSubject(t, tenure.Producer, withAWindow, func(s *subject) {
		s.config.Self, s.config.Crypto = ledger.KeyOf(key), tenure.Keys{ChainID: s.chainID, Node: key}
	})
	s.comeBack()
	for range quickWindow {
		s.advance(s.block(0))
	}
	heads := s.branch(0, 2)
	s.propose(0, heads...)
	s.deliver(heads...)
	return s, heads
}

func TestTheActingProducerStopsAndOpensAnElectionOnceItsLastBlockIsPledged(t *testing.T) {
	s := quickProducer(t, 0)
	s.step(tenure.Connected{Peer: winner})
	s.hearReports(0, nil)
	first := s.sealing(0)
	s.wait(quickInterval)
	next := s.election(2, winner)
	s.askFor(next)
	require.Empty(t, s.told(next), "a seal is under way")
	last := s.sealing(0, first)
	require.Equal(t, []ledger.Key{winner}, s.told(next))

	s.deliver(first, last)
	s.hear(s.signer(1), s.proof(ledger.KindPledge, 0, first))
	s.wait(quickInterval)
	require.Empty(t, asked[tenure.Seal](s))
	require.True(t, s.State().Leading)
	s.hear(s.signer(1), s.proof(ledger.KindPledge, 0, last))
	require.Equal(t, next.Turn, s.State().Mandate.Turn)
	require.Contains(t, s.told(next), s.signer(0))
}

func TestAWinnerThatIsHandedOverToNeedsNoReportsUnlessItWasMisledBefore(t *testing.T) {
	s, heads := watchingProducer(t, winnerKey)
	next := s.election(2, winner)
	s.askFor(next)
	s.hear(producer, &tenure.Status{Mandate: next})
	require.False(t, s.State().Leading)
	s.now = s.now.Add(quickInterval + quickInterval/8)
	for signer := 1; signer < 4; signer++ {
		s.hear(s.signer(signer), s.vote(signer, statement(ledger.KindPledge, 0, heads[1])))
	}
	require.Equal(t, heads[1].Hash(), sent[*tenure.Proposal](s)[0].Pledged.Hash)
	require.Equal(t, heads[1].Hash(), asked[tenure.Seal](s)[0].Parent.Hash)

	s.hear(s.signer(1), &tenure.Status{Tip: s.config.Tip.Anchor(), Mandate: next, Refusing: true})
	s.hear(s.signer(1), &tenure.Status{Mandate: s.election(3, producer)})
	s.effects = nil
	s.hear(producer, &tenure.Status{Mandate: s.election(4, winner)})
	require.True(t, s.State().Leading)
	require.Empty(t, sent[*tenure.Proposal](s))
}

func TestAProducerThatDoesNotHandOverCannotPutAnElectionOff(t *testing.T) {
	for _, key := range []ed25519.PrivateKey{winnerKey, ledgertest.Key("standby")} {
		s, heads := watchingProducer(t, key)
		s.step(tenure.Connected{Peer: winner})
		next := s.election(2, winner)
		s.askFor(next)
		s.hear(producer, s.proof(ledger.KindPledge, 0, heads[1]))
		for waited := time.Duration(0); waited < tenure.DefaultTiming.Slack/2; waited += quickInterval {
			require.Empty(t, s.told(next))
			s.propose(0, s.branch(0, 1, heads...)...)
			heads = append(heads, s.branch(0, 1, heads...)...)
			s.askFor(next)
			s.wait(quickInterval)
		}
		require.Equal(t, next.Turn, s.State().Mandate.Turn)
	}
}

func TestASignerFinishesItsLocksOfATurnThatIsHandedOver(t *testing.T) {
	s := activeSigner(t, withAWindow)
	heads := s.branch(0, 2)
	s.propose(0, heads...)
	s.deliver(heads...)
	s.hear(winner, &tenure.Status{Mandate: s.election(2, winner), Pledged: s.proof(ledger.KindPledge, 0, heads[1])})
	require.Equal(t, []uint64{1, 2}, s.heights(ledger.KindLock))
	for signer := 1; signer < 3; signer++ {
		s.hear(s.signer(signer), s.vote(signer, statement(ledger.KindLock, 0, heads[1])))
	}
	require.Equal(t, []uint64{1, 2}, s.heights(ledger.KindSign))
}

func TestEveryBaseBlockOpensATurnAndSignersPledgeToItsWinnerToo(t *testing.T) {
	for name, c := range map[string]struct {
		rules  func(*subject)
		winner ledger.Key
	}{
		"it leads":        {withAWindow, producer},
		"another":         {withAWindow, winner},
		"a window of one": {func(*subject) {}, producer},
	} {
		s := activeSigner(t, c.rules)
		s.step(tenure.Connected{Peer: winner})
		s.advance(s.block(0))
		s.step(tenure.BaseMoved{Turn: ledger.Turn{Work: ledger.WorkOf(2)}, Height: 1, Ranking: ledger.Ranking{{Key: c.winner}}})
		s.hear(c.winner, &tenure.Probe{Reply: true})
		s.advance(s.block(0))
		require.NotEmpty(t, sent[*tenure.Ready](s), name)

		s.effects = nil
		s.propose(0, s.block(0))
		pledge := slices.IndexFunc(asked[tenure.Send](s), func(e tenure.Send) bool { _, is := e.Message.(*tenure.Vote); return is })
		require.Equal(t, c.winner == winner, slices.Contains(asked[tenure.Send](s)[pledge].To, winner), name)
	}
}
