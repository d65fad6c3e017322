package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var drift = tenure.DefaultTiming.Drift

// withTipAhead has the machine start with its clock so far before the date of its tip.
func withTipAhead(ahead time.Duration) func(*subject) {
	return func(s *subject) { s.now = s.config.Tip.Time().Add(-ahead) }
}

func (s *subject) dated(attempt uint32, date time.Time) ledger.Head {
	head := s.block(attempt)
	head.TimeMillis = uint64(date.UnixMilli())
	return head
}

func (s *subject) justAfterTip() time.Time { return s.config.Tip.Time().Add(time.Millisecond) }

// hurry plays a producer that proposes each block at the moment when the last is signed. It returns how many blocks
// the signer pledged for in a span of time.
func (s *subject) hurry(span time.Duration, date func() time.Time) (blocks int) {
	for end := s.now.Add(span); s.now.Before(end); blocks++ {
		require.Less(s.t, blocks, 100)
		head := s.dated(0, date())
		s.effects = nil
		s.offer(s.proposal(0, head, nil))
		for waited := time.Duration(0); !s.voted(ledger.KindPledge, head); waited += tenure.DefaultTiming.Tick {
			require.Less(s.t, waited, blockInterval, "a block is held up beyond when it is due")
			s.wait(tenure.DefaultTiming.Tick)
		}
		s.advance(head)
	}
	return blocks
}

func TestADateFollowsTheClockOrWaitsForIt(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		tipAhead, rise time.Duration
		attempt        uint32
		pledged        bool
	}{
		"waiting for real time":                 {time.Hour, ms, 0, true},
		"pushed further ahead":                  {time.Hour, 2 * ms, 0, false},
		"pushed further ahead in a hand-off":    {time.Hour, 2 * ms, 1, false},
		"standing":                              {time.Hour, 0, 0, false},
		"as far ahead as clocks may differ":     {0, drift, 0, true},
		"further ahead":                         {0, drift + ms, 0, false},
		"as far behind as clocks may differ":    {-drift - ms, ms, 0, true},
		"held back further":                     {-drift - 2*ms, ms, 0, true},
		"behind, and rising by an interval":     {-time.Hour, blockInterval, 0, true},
		"behind, and rising by less":            {-time.Hour, blockInterval - ms, 0, true},
		"behind, and the first of its hand-off": {-time.Hour, ms, 1, true},
	} {
		s := activeSigner(t, withTipAhead(c.tipAhead))
		head := s.dated(c.attempt, s.config.Tip.Time().Add(c.rise))
		s.offer(s.proposal(c.attempt, head, nil))
		require.Equal(t, c.pledged, s.voted(ledger.KindPledge, head), name)
	}
}

func TestNoDatesMakeBlocksComeFaster(t *testing.T) {
	const span = time.Minute
	for _, ahead := range []time.Duration{0, 20 * time.Second, time.Hour} {
		s := activeSigner(t, withTipAhead(ahead))
		blocks := s.hurry(span, func() time.Time {
			if s.now.After(s.justAfterTip()) {
				return s.now
			}
			return s.justAfterTip()
		})
		require.InDelta(t, int((span+drift)/blockInterval), blocks, 1, "with the tip %s ahead", ahead)
	}
}

func TestOnlyANewBlockInTheSameTurnWaitsForItsPace(t *testing.T) {
	for _, pledgedBefore := range []bool{false, true} {
		s := activeSigner(t, withTipAhead(time.Hour))
		s.hurry(drift, s.justAfterTip)
		head, proof := s.dated(1, s.justAfterTip()), (*tenure.Proof)(nil)
		if pledgedBefore {
			head = s.dated(0, s.justAfterTip())
			proof = s.proof(ledger.KindPledge, 0, head)
		}
		s.offer(s.proposal(1, head, proof))
		require.True(t, s.voted(ledger.KindPledge, head))
	}
}

func TestABurstOfOldBlocksMakesASignerLateByOneIntervalAtMost(t *testing.T) {
	for _, proposed := range []bool{false, true} {
		s := activeSigner(t, withTipAhead(time.Hour))
		for range 20 {
			head := s.dated(0, s.justAfterTip())
			if proposed { // it was paused, and now reads what was sent meanwhile
				s.offer(s.proposal(0, head, nil))
			}
			s.advance(head)
		}
		head := s.dated(0, s.justAfterTip())
		s.offer(s.proposal(0, head, nil))
		require.Equal(t, !proposed, s.voted(ledger.KindPledge, head))
		s.wait(blockInterval)
		require.True(t, s.voted(ledger.KindPledge, head))
	}
}

func TestASignerWhoseClockRunsSlowHoldsNoBlockUp(t *testing.T) {
	s := activeSigner(t, withTipAhead(time.Hour))
	s.hurry(drift, s.justAfterTip) // which uses up all its allowance
	s.wait(blockInterval + time.Millisecond)
	for range 100 {
		head := s.dated(0, s.justAfterTip())
		s.offer(s.proposal(0, head, nil))
		require.True(t, s.voted(ledger.KindPledge, head))
		s.advance(head)
		s.wait(blockInterval - time.Millisecond)
	}
}

func TestAProducerKeepsTheIntervalWhileDatesReturnToRealTime(t *testing.T) {
	s := newSubject(t, tenure.Producer, withTipAhead(5*blockInterval))
	s.comeBack()
	s.askForTurn(0, 1, 2, 3)
	for height := range 8 {
		began := s.now
		for len(asked[tenure.Seal](s)) == height {
			require.Less(t, s.now.Sub(began), blockInterval+blockInterval/16)
			s.wait(5 * time.Millisecond)
		}
		require.GreaterOrEqual(t, s.now.Sub(began), blockInterval)
		date := time.UnixMilli(int64(asked[tenure.Seal](s)[height].TimeMillis))
		if height < 4 {
			require.Equal(t, s.justAfterTip(), date)
		} else {
			require.Equal(t, s.now, date)
		}
		s.advance(s.dated(0, date))
	}
}

func TestAProducerWhoseClockIsAheadDoesNotMakeUpForOldDates(t *testing.T) {
	s := newSubject(t, tenure.Producer, withTipAhead(-time.Hour))
	s.comeBack()
	s.askForTurn(0, 1, 2, 3)
	s.hear(s.signer(1), &tenure.Status{Mandate: s.mandate(1)})
	s.wait(blockInterval / 2)
	s.hearsClocks(s.justAfterTip().Sub(s.now), 1, 2, 3)
	s.effects = nil
	s.advance(s.dated(1, s.justAfterTip()))
	s.wait(blockInterval - time.Millisecond)
	require.Empty(t, asked[tenure.Seal](s))
	s.wait(time.Millisecond)
	require.NotEmpty(t, asked[tenure.Seal](s))
}
