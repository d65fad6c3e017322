package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const winnersWait = 3 * ledger.DefaultSlack

// asksAfter has blocks flow while some producers say that they could lead, and returns the first ready within a span.
func (o *observer) asksAfter(span time.Duration, able ...ledger.Key) (*tenure.Ready, time.Duration) {
	o.effects = nil
	for began := o.now; o.now.Sub(began) < span; {
		o.passes(quickInterval)
		for _, key := range able {
			o.hear(key, &tenure.Probe{Reply: true})
		}
		if o.signsOwn(); len(sent[*tenure.Ready](o.subject)) > 0 {
			return sent[*tenure.Ready](o.subject)[0], o.now.Sub(began)
		}
	}
	return nil, span
}

func TestAnElectionWaitsAWhileForAWinnerThatCannotLeadAndThenGoesToTheRing(t *testing.T) {
	for name, c := range map[string]struct {
		rung        uint32 // on rung 0 the acting producer is not standing
		able        []ledger.Key
		opensNoTurn bool
	}{
		"after an outsider":                     {0, standing, false},
		"after an outsider, whoever comes next": {0, nil, false},
		"after a standing producer":             {1, standing, false},
		"the next in the ring is down too":      {1, []ledger.Key{standing[0], standing[2]}, true},
	} {
		o := newQuickObserver(t)
		o.enter(c.rung)
		o.base++
		o.step(tenure.BaseMoved{Turn: o.turn(0), Ranking: ledger.Ranking{{Key: winner}}})
		ready, after := o.asksAfter(2*winnersWait, c.able...)
		if c.opensNoTurn {
			require.Nil(t, ready, name)
			continue
		}
		require.InDelta(t, winnersWait, after, float64(quickInterval), name)
		require.Equal(t, o.turn(c.rung+1), ready.Turn, name)
		require.Equal(t, ledger.CauseElected, ready.Cause, name)

		o.handOff()
		ready, _ = o.asksAfter(2*winnersWait, standing...)
		require.Nil(t, ready, "%s: one base block opened two turns", name)
		o.step(tenure.Connected{Peer: winner})
		ready, _ = o.asksAfter(winnersWait, winner)
		require.True(t, ready.Turn.Elected(), "%s: the winner has come back", name)
	}
}

func TestABaseBlockOpensATurnThoughNeitherItsWinnerNorTheNextInTheRingCanLead(t *testing.T) {
	if knownbug.Expect(t, "the standing producer kept the job") {
		return
	}
	o := newQuickObserver(t)
	o.enter(1)
	o.base++
	o.step(tenure.BaseMoved{Turn: o.turn(0), Ranking: ledger.Ranking{{Key: winner}}})
	ready, _ := o.asksAfter(2*winnersWait, standing[0], standing[2])
	require.NotNil(t, ready, "the standing producer kept the job")
}

func TestAForfeitIsHandedOverOnlyWhileBlocksFlow(t *testing.T) {
	type story struct {
		cause ledger.Cause
		idle  time.Duration
	}
	eachCase(t, map[string]story{
		sound: {ledger.CauseElected, 0}, "the producer has failed": {ledger.CauseBacklog, 0}, "heads have stopped": {ledger.CauseElected, ledger.DefaultSlack / 2},
	}, func(t *testing.T, c story, isSound bool) {
		s, _ := watchingProducer(t, winnerKey)
		s.wait(c.idle)
		next := s.mandate(1)
		for signer := 1; signer < 4; signer++ {
			ready := s.ready(signer, next)
			ready.Cause = c.cause
			s.hear(s.signer(signer), ready)
		}
		require.Equal(t, isSound, len(s.told(next)) == 0)
		s.wait(ledger.DefaultSlack / 2)
		require.Equal(t, next.Turn, s.State().Mandate.Turn)
	})
}
