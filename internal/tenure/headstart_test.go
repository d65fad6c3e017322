package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const dueEarly = "the pocket is due before its time"

// rush has a block signed as soon as the signer pledges it, and returns how long that took.
func (s *subject) rush(attempt uint32, date time.Time) time.Duration {
	began, head := s.now, s.dated(attempt, date)
	s.effects = nil
	for s.offer(s.proposal(attempt, head, nil)); !s.voted(ledger.KindPledge, head); s.wait(tenure.DefaultTiming.Tick) {
		require.Less(s.t, s.now.Sub(began), blockInterval, "a block is held up beyond when it is due")
	}
	s.advance(head)
	return s.now.Sub(began)
}

func (s *subject) trueDate() time.Time {
	if s.now.After(s.justAfterTip()) {
		return s.now
	}
	return s.justAfterTip()
}

func (s *subject) oldestDate() time.Time { return s.config.Tip.Time().Add(blockInterval) }

func TestNoProducerCanEndAHoldEarly(t *testing.T) {
	const held = time.Minute
	for name, next := range map[string]func(s *subject, block uint32){
		"by hurrying":            func(s *subject, _ uint32) { s.rush(0, s.trueDate()) },
		"with quick hand-offs":   func(s *subject, block uint32) { s.rush(block, s.trueDate()) },
		"with an outage's dates": func(s *subject, _ uint32) { s.rush(0, s.oldestDate()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := activeSigner(t, withTipAhead(-2*held))
			next(s, 0)
			heldAt := s.now
			for block := range uint32(ledger.HoldDeadline(0, held, blockInterval)) {
				next(s, block+1)
			}
			require.GreaterOrEqual(t, s.now.Sub(heldAt), held, dueEarly)
		})
	}
}

// With liars' votes a producer needs only some of the honest signers for each block. Both of these pledge the hold.
func TestNoProducerCanEndAHoldEarlyByAskingSignersInTurn(t *testing.T) {
	const held = time.Minute
	pledging, skipped := activeSigner(t, withTipAhead(0)), activeSigner(t, withTipAhead(0))
	pledging.rush(0, pledging.trueDate())
	skipped.rush(0, skipped.trueDate())
	var took time.Duration
	for range ledger.HoldDeadline(0, held, blockInterval) {
		date := pledging.trueDate()
		waited := pledging.rush(0, date)
		skipped.wait(waited)
		skipped.advance(skipped.dated(0, date))
		pledging, skipped, took = skipped, pledging, took+waited
	}
	require.GreaterOrEqual(t, took, held, dueEarly)
}

func TestHandOffsWaitOnlyOnceTheHeadStartIsUsedUp(t *testing.T) {
	s := activeSigner(t, withTipAhead(0))
	const free = uint32(ledger.MaxHeadStart / blockInterval)
	for attempt := range free + 1 {
		require.Zero(t, s.rush(attempt, s.trueDate()))
	}
	require.Positive(t, s.rush(free+1, s.trueDate()))
}

func TestASignerThatCatchesUpKeepsTheHeadStart(t *testing.T) {
	const missed = 20
	s := activeSigner(t, withTipAhead(0))
	s.rush(0, s.trueDate())
	s.wait(missed * blockInterval)
	for range missed {
		s.advance(s.dated(0, s.oldestDate()))
	}
	require.Zero(t, s.rush(1, s.trueDate()))
}

func TestAnHonestProducerGivesTheHeadStartBack(t *testing.T) {
	s := leadingProducer(t, 0)
	next := func() time.Duration {
		began := s.now
		for s.effects = nil; len(asked[tenure.Seal](s)) == 0; {
			s.wait(5 * time.Millisecond)
		}
		head := s.dated(0, s.trueDate())
		s.step(tenure.Sealed{Head: head})
		s.advance(head)
		return s.now.Sub(began)
	}
	next()
	for range 2 {
		s.advance(s.dated(0, s.trueDate()))
	}
	for range 12 { // from 4 s ahead to 2.5 s
		require.Equal(t, blockInterval+blockInterval/16, next())
	}
	require.Equal(t, blockInterval, next())
}

func TestASignerThatRestartsGivesNoSecondHeadStart(t *testing.T) {
	if knownbug.Expect(t, dueEarly) {
		return
	}
	const held = time.Minute
	s := activeSigner(t, withTipAhead(0))
	s.rush(0, s.trueDate())
	heldAt := s.now
	for block := range uint32(ledger.HoldDeadline(0, held, blockInterval)) {
		if block == 20 {
			s.restartAtItsTip()
			s.comeBack()
		}
		s.rush(block+1, s.trueDate())
	}
	require.GreaterOrEqual(t, s.now.Sub(heldAt), held, dueEarly)
}
