package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// signsSlowly has a block of the present turn heard of now, and signed after a span.
func (o *observer) signsSlowly(span time.Duration) {
	m, head := o.State().Mandate, o.signers.Next(o.config.Tip).Head
	head.Turn, head.Producer, head.Mandate = m.Turn, m.Producer().Key, m
	o.hear(o.signer(1), o.proof(ledger.KindLock, 0, head))
	o.passes(span)
	o.advance(head)
}

func TestAProducersNextProposalIsDueAnIntervalAfterItsLast(t *testing.T) {
	slack := tenure.DefaultTiming.Slack
	for name, c := range map[string]struct {
		signing, lateAfter time.Duration
		elected            bool
	}{
		"a usual block":           {time.Second, blockInterval + slack/4 - time.Second, false},
		"a block that took long":  {3 * time.Second, slack / 2, false},
		"its predecessor's block": {time.Second, blockInterval + slack/4, true},
	} {
		o := newObserver(t)
		o.enter(0)
		o.signsSlowly(c.signing)
		if c.elected {
			o.elect(standing[0])
		}
		o.passes(c.lateAfter)
		require.Empty(t, o.cause(), name)
		o.passes(time.Millisecond)
		require.Equal(t, "late", o.cause(), name)
	}
}

func TestHoldingAnElectionBackDoesNotLengthenItsWinnersGrace(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.leads(blockInterval)
	o.passes(blockInterval)
	o.elect(bidder)
	o.hear(o.signer(1), o.proof(ledger.KindLock, 0, o.block(0))) // so it is not late
	o.passes(tenure.DefaultTiming.Slack/4 + time.Millisecond)
	o.complaint(listed[0])
	require.Equal(t, "backlog", o.cause())
}
