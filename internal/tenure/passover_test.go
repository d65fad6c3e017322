package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// newObserverOfThree has a third listed gateway, so that wallets always have an honest one to move to.
func newObserverOfThree(t *testing.T) *observer {
	o := newObserver(t)
	o.config.Tip.Settings.Gateways = append(o.config.Tip.Settings.Gateways, ledger.Member{Key: ledger.Key{'g', 3}})
	return o
}

// The second standing producer fails in some way. A lap later, a gateway complains of the first.
func TestOneGatewaysWordDoesNotPassTheJobToAProducerThatHasLatelyFailed(t *testing.T) {
	silent := func(o *observer) { o.wait(tenure.DefaultTiming.Slack); o.handOff() }
	for name, c := range map[string]struct {
		fail       func(*observer)
		later      time.Duration
		gateways   []ledger.Key
		onlyTwo    bool
		passedOver bool
	}{
		"it was silent": {fail: silent, gateways: listed[:1], passedOver: true},
		"a second gateway complained as its turn ended": {
			fail:     func(o *observer) { o.complaints(0, listed[0]); o.handOff(); o.complaint(listed[1]) },
			gateways: listed[:1], passedOver: true,
		},
		"a second complained later": {
			fail: func(o *observer) {
				o.complaints(0, listed[0])
				o.handOff()
				o.passes(time.Second)
				o.complaint(listed[1])
			},
			gateways: listed[:1],
		},
		"a second had complained only before its block": {
			fail:     func(o *observer) { o.complaint(listed[1]); o.complaints(0, listed[0]); o.handOff() },
			gateways: listed[:1],
		},
		"it resigned before it proposed": {
			fail:     func(o *observer) { o.hear(o.acting(), &tenure.Heartbeat{Turn: o.turn(2), Resigned: true}); o.handOff() },
			gateways: listed[:1],
		},
		"one gateway complained": {fail: func(o *observer) { o.complaints(0, listed[1]); o.handOff() }, gateways: listed[:1]},
		"it was elected just before a deadline": {
			fail: func(o *observer) {
				o.leads(blockInterval)
				o.elect(standing[1])
				o.wait(tenure.DefaultTiming.Slack - time.Millisecond)
				o.handOff()
			},
			gateways: listed[:1],
		},
		"it was over a minute ago": {fail: silent, later: tenure.DefaultTiming.Memory, gateways: listed[:1]},
		"two gateways complain":    {fail: silent, gateways: listed},
		"only two are listed":      {fail: silent, gateways: listed[:1], onlyTwo: true},
	} {
		o := newObserverOfThree(t)
		if c.onlyTwo {
			o = newObserver(t)
		}
		o.enter(2)
		c.fail(o)
		o.enter(4)
		o.leads(c.later + tenure.DefaultTiming.Drain + blockInterval)
		o.complaints(0, c.gateways...)
		require.Equal(t, "backlog", o.cause(), name)
		o.handOff()
		require.Equal(t, c.passedOver, o.cause() == "passed_over", name)
	}
}

// The backlog that a failure leaves takes its successors several blocks to clear, and every gateway complains of each.
func TestTheBacklogOfAFailureDoesNotBringTheFailedProducerBack(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.wait(tenure.DefaultTiming.Slack)
	o.complaints(0, listed...)
	for range 2 {
		for range len(standing) - 1 {
			o.handOff()
			o.complaints(time.Second, listed...)
			require.Equal(t, "backlog", o.cause())
		}
		o.handOff()
		require.Equal(t, "passed_over", o.cause())
	}
	o.handOff()
	o.leads(tenure.DefaultTiming.Drain)
	for range len(standing) - 1 {
		o.complaints(time.Second, listed...)
		require.Equal(t, "backlog", o.cause(), "that backlog was taken for an overload")
		o.handOff()
	}
	require.Empty(t, o.cause())
}

func TestNobodyIsPassedOverOnceAllHaveFailed(t *testing.T) {
	o := newObserverOfThree(t)
	o.enter(1)
	for range standing {
		o.wait(tenure.DefaultTiming.Slack)
		o.handOff()
	}
	o.complaints(0, listed[0])
	require.Equal(t, "backlog", o.cause())
	o.handOff()
	require.Empty(t, o.cause())
}

func TestAGatewayNeedNotAccuseAProducerThatHasLatelyFailedToGoUnheeded(t *testing.T) {
	o := newObserverOfThree(t)
	o.enter(3)
	o.wait(tenure.DefaultTiming.Slack)
	o.complaint(listed[0])
	o.handOff()
	o.complaints(time.Second, listed[0])
	require.Equal(t, "backlog", o.cause())
	o.handOff()
	o.complaints(10*time.Second, listed[0])
	require.Empty(t, o.cause())
}

func TestAWinnerThatSignersSawFailDoesNotSucceedItself(t *testing.T) {
	for cause, fail := range map[string]func(*observer){
		"passed_over": func(o *observer) { o.passes(waitLimit) },
		"":            func(o *observer) { o.complaint(listed[0]) },
	} {
		o := newObserver(t)
		o.elect(standing[0])
		o.signsOwn()
		fail(o)
		o.handOff()
		require.Equal(t, standing[0], o.acting())
		require.Equal(t, cause, o.cause())
	}
}

func TestFailuresInAnOutageAreForgotten(t *testing.T) {
	o := newObserverOfThree(t)
	o.enter(1)
	for range 2 {
		for range len(standing) - 1 {
			o.wait(2 * tenure.DefaultTiming.Slack)
			o.handOff()
		}
		o.handOff() // liars end the third's turn before this signer has a cause
	}
	o.complaints(0, listed[0])
	o.handOff()
	require.Empty(t, o.cause())
}
