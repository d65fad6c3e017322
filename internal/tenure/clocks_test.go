package tenure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestATurnEndsAsSoonAsItsDatesFallWellBehind(t *testing.T) {
	limit := 2*drift + tenure.DefaultTiming.Slack
	for behind, cause := range map[time.Duration]ledger.Cause{limit: ledger.CauseNone, limit + time.Millisecond: ledger.CauseLate} {
		o := newObserver(t, withTipAhead(-behind-blockInterval))
		o.enter(0)
		o.signsOwn()
		require.Empty(t, o.cause(), "its producer has yet to hear of the signers' clocks")
		o.passes(blockInterval)
		o.signsOwn()
		require.Equal(t, behind, o.now.Sub(o.config.Tip.Time()))
		require.Equal(t, cause, o.State().Trouble)
	}
}

func (s *subject) hearsClocks(ahead time.Duration, signers ...int) {
	for _, i := range signers {
		s.hear(s.signer(i), &tenure.Clock{Millis: uint64(s.now.Add(ahead).UnixMilli())})
	}
}

func TestOnlyTheRecentWordOfFortyPercentMakesASignerAcceptALaterDate(t *testing.T) {
	for name, c := range map[string]struct {
		signers        []int
		since, further time.Duration
		pledged        bool
	}{
		"half of the weight": {[]int{1, 2}, time.Minute, drift, true},
		"a quarter":          {[]int{1}, 0, 0, false},
		"beyond their word":  {[]int{1, 2}, 0, drift + time.Millisecond, false},
		"long ago":           {[]int{1, 2}, time.Minute + time.Millisecond, 0, false},
	} {
		s := activeSigner(t)
		s.hearsClocks(time.Hour, c.signers...)
		s.wait(c.since)
		head := s.dated(0, s.now.Add(time.Hour+c.further))
		s.offer(s.proposal(0, head, nil))
		require.Equal(t, c.pledged, s.voted(ledger.KindPledge, head), name)
	}
}

func TestAProducerDatesByTheTimeThatOverSixtyPercentHaveReached(t *testing.T) {
	for name, c := range map[string]struct {
		signers      []int
		ahead, dated time.Duration
	}{
		"three quarters are ahead": {[]int{1, 2, 3}, time.Minute, time.Minute},
		"half are ahead":           {[]int{1, 2}, time.Minute, 0},
		"half are behind":          {[]int{1, 2}, -time.Minute, -time.Minute},
		"a quarter is behind":      {[]int{1}, -time.Minute, 0},
	} {
		s := newSubject(t, tenure.Producer, withTipAhead(-time.Hour))
		s.comeBack()
		s.hearsClocks(c.ahead, c.signers...)
		s.wait(time.Hour)
		s.askForTurn(0, 1, 2, 3)
		s.wait(blockInterval)
		seal := asked[tenure.Seal](s)[0]
		require.Equal(t, c.dated, seal.ClockOffset, name)
		require.WithinDuration(t, s.now.Add(c.dated), time.UnixMilli(int64(seal.TimeMillis)), blockInterval, name)
	}
}

func TestASignerReportsItsClockOnlyForADateThatIsFarFromItOrWhenAsked(t *testing.T) {
	for off, reports := range map[time.Duration]int{drift: 0, -drift: 0, drift + time.Millisecond: 1, -drift - time.Millisecond: 1} {
		s := activeSigner(t, withTipAhead(-time.Hour))
		s.offer(s.proposal(0, s.dated(0, s.now.Add(off)), nil))
		s.hear(s.signer(1), &tenure.Clock{Reply: true})
		s.hear(stranger, &tenure.Clock{})
		require.Len(t, sent[*tenure.Clock](s), reports)
		s.hearsClocks(0, 1)
		require.Equal(t, &tenure.Clock{Millis: uint64(s.now.UnixMilli()), Reply: true}, sent[*tenure.Clock](s)[reports])
	}
}

func withWeights(weights ...uint64) func(*subject) {
	return func(s *subject) {
		s.signers = ledgertest.NewSigners(0, weights...)
		genesis, keys := s.signers.Genesis(), s.config.Crypto.(tenure.Keys)
		keys.ChainID = genesis.ChainID()
		s.chainID, s.config.Tip, s.config.Crypto = keys.ChainID, genesis.Tip(), keys
	}
}

func TestLessThanFortyPercentCannotMakeASignerAcceptALaterDate(t *testing.T) {
	for fast, pledged := range map[uint64]bool{39: false, 40: true} {
		s := activeSigner(t, withWeights(30, 20, fast-20, 70-fast))
		s.hearsClocks(time.Hour, 1, 2)
		head := s.dated(0, s.now.Add(time.Hour))
		s.offer(s.proposal(0, head, nil))
		require.Equal(t, pledged, s.voted(ledger.KindPledge, head), fast)
	}
}

func TestASignerWhoseClockIsRightAgainSaysSoOnceToAll(t *testing.T) {
	s := activeSigner(t, withTipAhead(-time.Hour))
	for _, off := range []time.Duration{-time.Minute, 0, 0} {
		head := s.dated(0, s.now.Add(off))
		s.offer(s.proposal(0, head, nil))
		s.advance(head, 1, 2, 3)
		s.wait(blockInterval)
	}
	reports := slices.DeleteFunc(asked[tenure.Send](s), func(send tenure.Send) bool { _, is := send.Message.(*tenure.Clock); return !is })
	require.Len(t, reports, 2)
	require.Equal(t, reports[0].To, reports[1].To)
	require.Equal(t, &tenure.Clock{Millis: uint64(s.now.Add(-2 * blockInterval).UnixMilli()), Reply: true}, reports[1].Message)
}

func TestAFastReadingIsForgottenOnceItsSignerMayHaveRestarted(t *testing.T) {
	s := newSubject(t, tenure.Producer, withTipAhead(-time.Hour))
	s.comeBack()
	s.hearsClocks(time.Hour, 1, 2, 3)
	s.step(tenure.Connected{Peer: s.signer(1)})
	s.askForTurn(0, 1, 2, 3)
	s.wait(blockInterval)
	require.Zero(t, asked[tenure.Seal](s)[0].ClockOffset)
}

// The second date is from a producer that is as fast as the signer.
func TestASignerTakesItsReadingBackWhenItsClockIsSetThoughTheLastDateSuitedIt(t *testing.T) {
	s := activeSigner(t, withTipAhead(-2*time.Hour))
	for _, off := range []time.Duration{-time.Hour, 0} {
		head := s.dated(0, s.now.Add(off))
		s.offer(s.proposal(0, head, nil))
		s.advance(head, 1, 2, 3)
		s.wait(blockInterval)
	}
	s.now = s.now.Add(-time.Hour)
	s.step(tenure.Resumed{Nonce: ledger.Hash{9}})
	reports := slices.DeleteFunc(asked[tenure.Send](s), func(send tenure.Send) bool { _, is := send.Message.(*tenure.Clock); return !is })
	require.Len(t, reports, 3)
	require.Subset(t, reports[2].To, reports[1].To)
	require.Equal(t, &tenure.Clock{Millis: uint64(s.now.UnixMilli()), Reply: true}, reports[2].Message)

	s = activeSigner(t)
	s.step(tenure.Resumed{Nonce: ledger.Hash{9}})
	require.Empty(t, sent[*tenure.Clock](s), "nobody holds a reading of this one")
}

func TestTheClockOfASignerThatHasGoneHelpsNoLaterDate(t *testing.T) {
	s := activeSigner(t)
	s.hearsClocks(time.Hour, 1, 2)
	s.step(tenure.Disconnected{Peer: s.signer(1)})
	head := s.dated(0, s.now.Add(time.Hour))
	s.offer(s.proposal(0, head, nil))
	require.False(t, s.voted(ledger.KindPledge, head))
}

// Signer 0 was slow and has gone, and signer 1 is slow.
func TestAProducerDatesByTheSignersThatItReaches(t *testing.T) {
	for right, dated := range map[uint64]time.Duration{40: 0, 39: -time.Minute} {
		s := newSubject(t, tenure.Producer, withWeights(25, 75-right, 20, right-20), withTipAhead(-time.Hour))
		s.comeBack()
		s.hearsClocks(-time.Minute, 0, 1)
		s.step(tenure.Disconnected{Peer: s.signer(0)})
		s.askForTurn(0, 1, 2, 3)
		s.wait(blockInterval)
		require.Equal(t, dated, asked[tenure.Seal](s)[0].ClockOffset, right)
	}
}

// The producer and signer 1 are an hour slow. Signer 0 was right and has gone.
func TestASlowProducerKeepsRightDatesWhenARightSignerGoes(t *testing.T) {
	for right, dated := range map[uint64]time.Duration{40: time.Hour, 39: 0} {
		s := newSubject(t, tenure.Producer, withWeights(25, 75-right, 20, right-20), withTipAhead(-time.Hour))
		s.comeBack()
		s.hearsClocks(time.Hour, 0, 2, 3)
		s.step(tenure.Disconnected{Peer: s.signer(0)})
		s.askForTurn(0, 1, 2, 3)
		s.wait(blockInterval)
		require.Equal(t, dated, asked[tenure.Seal](s)[0].ClockOffset, right)
	}
}

// Signer 0 went before the producer started, and signers 2 and 3 are an hour ahead of it.
func TestAProducerTakesASignerThatIsDownToHaveReachedTheSignedDatesAndNoMore(t *testing.T) {
	for tipAhead, dated := range map[time.Duration]time.Duration{time.Hour: time.Hour, 10 * time.Second: 10 * time.Second, drift: 0, 2 * time.Hour: time.Hour} {
		s := newSubject(t, tenure.Producer, withTipAhead(tipAhead))
		s.comeBack()
		s.step(tenure.Disconnected{Peer: s.signer(0)})
		s.hearsClocks(time.Hour, 2, 3)
		s.askForTurn(0, 1, 2, 3)
		s.wait(2 * blockInterval)
		require.Equal(t, dated, asked[tenure.Seal](s)[0].ClockOffset, tipAhead)
	}
}

// The producer and signer 1 are an hour slow. Signer 0, which is right, went before the producer started, and the last date is old.
func TestASlowProducerThatStartsWhileARightSignerIsDownGivesRightDates(t *testing.T) {
	if knownbug.Expect(t, "the date is old") {
		return
	}
	s := newSubject(t, tenure.Producer, withTipAhead(-time.Hour))
	s.comeBack()
	s.step(tenure.Disconnected{Peer: s.signer(0)})
	s.hearsClocks(time.Hour, 2, 3)
	s.askForTurn(0, 1, 2, 3)
	s.wait(blockInterval)
	require.Equal(t, time.Hour, asked[tenure.Seal](s)[0].ClockOffset, "the date is old")
}

func TestAfterAFailedLapOnlyOverThirtyPercentHoldADateBack(t *testing.T) {
	for slow, dated := range map[uint64]time.Duration{30: 0, 31: -time.Minute} {
		s := newSubject(t, tenure.Producer, withWeights(25, slow, 50-slow, 25), withTipAhead(-time.Hour))
		s.comeBack()
		s.hearsClocks(-time.Minute, 1)
		s.askForTurn(uint32(2*len(s.config.Tip.Genesis.Ranking)), 0, 1, 2, 3)
		s.wait(blockInterval)
		require.Equal(t, dated, asked[tenure.Seal](s)[0].ClockOffset, slow)
	}
}
