package tenure_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const farBehind uint64 = 65

// newObserverAhead is some blocks into a winner's tenure.
func newObserverAhead(t *testing.T) *observer {
	o := newObserver(t)
	o.enter(0)
	for range farBehind {
		o.signsOwn()
	}
	return o
}

func (o *observer) hearsLag(blocks uint64, producers ...ledger.Key) {
	for _, key := range producers {
		o.hear(key, &tenure.Status{Tip: ledger.Anchor{Height: o.config.Tip.Height - blocks}, Reply: true})
	}
}

func TestAProducerThatIsFarBehindIsPassedOver(t *testing.T) {
	eachCase(t, map[string]func(*observer){
		sound:              func(o *observer) { o.hearsLag(farBehind, standing[0]) },
		"a little behind":  func(o *observer) { o.hearsLag(farBehind-1, standing[0]) },
		"it has caught up": func(o *observer) { o.hearsLag(farBehind, standing[0]); o.hearsLag(0, standing[0]) },
		"long ago":         func(o *observer) { o.hearsLag(farBehind, standing[0]); o.leads(tenure.DefaultTiming.Drain) },
		"all are behind":   func(o *observer) { o.hearsLag(farBehind, standing...) },
	}, func(t *testing.T, tell func(*observer), isSound bool) {
		o := newObserverAhead(t)
		tell(o)
		o.handOff()
		require.Equal(t, standing[0], o.acting())
		require.Equal(t, isSound, o.cause() == "passed_over")
	})
}

func TestAnElectionWaitsForAWinnerThatIsFarBehind(t *testing.T) {
	o := newObserverAhead(t)
	o.hearsLag(farBehind, bidder)
	o.mine()
	o.signsOwn()
	require.False(t, o.elects())
	o.hearsLag(0, bidder)
	o.signsOwn()
	require.True(t, o.elects())
}

func TestAProducerThatHasCaughtUpFromFarBehindSaysSo(t *testing.T) {
	s := newSubject(t, tenure.Producer)
	for range farBehind {
		s.advance(s.block(0))
	}
	s.step(tenure.Anchored{Settled: true})
	s.answers(tenure.Status{Tip: s.config.Tip.Anchor()}, 1, 2)
	last := s.answer(3, tenure.Status{Tip: s.config.Tip.Anchor()})
	s.effects = nil
	s.hear(s.signer(3), last)
	s.requirePhase(tenure.Active)
	require.NotEmpty(t, sent[*tenure.Status](s))
}
