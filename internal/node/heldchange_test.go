package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// shortBaseIntervals has six of them pass in 30 s.
func shortBaseIntervals(t *testing.T, ruleVersion uint32) *cluster {
	return newClusterWith(t, func(g *ledger.Genesis) { g.Base.IntervalMillis, g.Settings.RuleVersion = 5000, ruleVersion }, 1, 1)
}

// The simulator's clock is a minute behind the signers'.
func TestAChangeThatIsHeldForTheSimulatorsClockStaysHeldWhileTheSimulatorIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, down := shortBaseIntervals(t, datedRetirements), new(atomic.Bool)
		time.Sleep(time.Minute)
		o := newHandOverIn(t, c)
		for _, h := range append(o.signers, o.heir) {
			h.stop()
			h.config.Source = downSource{h.config.Source, down}
			h.start()
		}
		o.awaitBlocks(5)
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		o.requireCalm()
		down.Store(true)
		time.Sleep(30 * time.Second)
		require.False(t, o.switched(), "the change went through")
	})
}

func TestASimulatorThatIsDownHoldsUpNoChangeOfSignersIfItsClockWasRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, down := newHandOverIn(t, shortBaseIntervals(t, datedRetirements)), new(atomic.Bool)
		for _, h := range append(o.signers, o.heir) {
			h.stop()
			h.config.Source = downSource{h.config.Source, down}
			h.start()
		}
		o.awaitBlocks(2)
		down.Store(true)
		time.Sleep(time.Minute)
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		o.until("the set has changed", o.switched)
	})
}

// changeAfterARestartInAPause has signers restart once the simulator has mined nothing for twelve intervals. All clocks are right.
func changeAfterARestartInAPause(t *testing.T, ruleVersion uint32) {
	synctest.Test(t, func(t *testing.T) {
		o := newHandOverIn(t, shortBaseIntervals(t, ruleVersion))
		time.Sleep(time.Minute)
		stopAll(o.signers...)
		startAll(o.signers...)
		o.startHeir()
		o.awaitBlocks(5)
		require.NoError(t, o.gateway.OfferSwitch(o.change))
		o.until("the set has changed", o.switched)
	})
}

func TestARestartWhileTheSimulatorPausesHoldsUpNoChangeOfSigners(t *testing.T) {
	changeAfterARestartInAPause(t, ledger.NewestRuleVersion)
}

func TestBelowVersionFourARestartWhileTheSimulatorPausesHoldsUpNoChangeOfSigners(t *testing.T) {
	if knownbug.Expect(t, "gave up waiting until the set has changed") {
		return
	}
	changeAfterARestartInAPause(t, datedRetirements)
}
