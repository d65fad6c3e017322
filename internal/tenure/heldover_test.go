package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	heavyRate = ledger.DefaultPromisedRate
	lightRate = heavyRate / 8
	foundWait = 20 * time.Second
	forGood   = 5 * time.Minute

	longestSlack = 8 * ledger.DefaultSlack
	longestHold  = safeDeadline - time.Second - quickInterval - ledger.DefaultSlack/2
)

// bears has the acting producer's blocks carry so many transfers a second, and returns how long it is until the gateway complains.
func (o *observer) bears(rate uint32, waitAfter func(time.Duration) time.Duration) time.Duration {
	began := o.now
	for o.now.Sub(began) < forGood {
		o.passes(quickInterval)
		if o.signsOf(rate / uint32(time.Second/quickInterval)); o.complainsOf(waitAfter(o.now.Sub(began))) {
			break
		}
	}
	return o.now.Sub(began)
}

// changing is a wait that goes from the one that a hand-off found, by so many seconds in a second.
func changing(by float64) func(time.Duration) time.Duration {
	return func(since time.Duration) time.Duration { return max(foundWait+time.Duration(by*float64(since)), 0) }
}

// findsBacklog hands the turn off while the gateway has a long wait.
func (o *observer) findsBacklog() {
	o.complainsOf(foundWait)
	o.handOff()
}

func TestASuccessorThatWorksABacklogOffIsNeverComplainedOf(t *testing.T) {
	o := newQuickGateway(t)
	o.findsBacklog()
	require.Equal(t, forGood, o.bears(heavyRate, changing(-1.25)))
}

func TestASuccessorAddsNoMoreThanTheLongerLimitToABacklog(t *testing.T) {
	for _, rate := range []uint32{heavyRate, lightRate} {
		o := newQuickGateway(t)
		o.findsBacklog()
		kept := o.bears(rate, changing(1))
		require.LessOrEqual(t, kept, loneLimit)
		require.GreaterOrEqual(t, kept, loneLimit-2*quickInterval, "its first blocks were held to the shorter limit")
	}
}

func TestASuccessorCannotKeepTheJobByWorkingABacklogOffSlowly(t *testing.T) {
	for rate, most := range map[uint32]time.Duration{heavyRate: longestSlack, lightRate: tenure.DefaultTiming.Drain} {
		o := newQuickGateway(t)
		o.findsBacklog()
		require.LessOrEqual(t, o.bears(rate, changing(-0.25)), most)
	}
}

// The wait is below longestHold, so only the ceiling's fall can end the turn.
func TestASuccessorCannotKeepTheJobByWorkingABacklogOffSlowlyThoughItIsShort(t *testing.T) {
	const wait = longestHold - time.Second
	o := newQuickGateway(t)
	o.complainsOf(wait)
	o.handOff()
	kept := o.bears(heavyRate, func(time.Duration) time.Duration { return wait })
	require.Greater(t, kept, tenure.DefaultTiming.Drain)
	require.LessOrEqual(t, kept, longestSlack)
}

func TestAnOverloadCostsOneLapAndThenFewHandOffs(t *testing.T) {
	o := newQuickGateway(t)
	o.complainsOf(0)
	for range len(standing) - 1 {
		o.findsBacklog()
		require.LessOrEqual(t, o.bears(heavyRate, changing(1)), loneLimit, "an honest producer may be untried")
	}
	o.findsBacklog()
	require.InDelta(t, 3*tenure.WaitLimit(o.config.Tip), o.bears(heavyRate, changing(1)), float64(2*quickInterval))
	o.findsBacklog()
	require.InDelta(t, longestHold, o.bears(heavyRate, changing(0)), float64(quickInterval), "it keeps the job for good")
}

func TestHoweverShortItsWaitsAnOverloadMovesTheJobInTheLongestSlack(t *testing.T) {
	for _, wait := range []time.Duration{loneLimit + time.Second, 3 * waitLimit, longestHold - time.Second} {
		o := newQuickGateway(t)
		for lap := range 3 * len(standing) {
			o.complainsOf(wait)
			o.handOff()
			kept := o.bears(heavyRate, func(time.Duration) time.Duration { return wait })
			require.LessOrEqual(t, kept, longestSlack+quickInterval, wait)
			require.True(t, lap < len(standing) || kept >= longestHold, "an honest producer was deposed after %v", kept)
		}
	}
}

// The censor fills its blocks, and works off whatever it found. It leaves one payment out.
func TestNoBacklogExcusesACensorForTheLongestSlack(t *testing.T) {
	for _, found := range []time.Duration{0, 3 * waitLimit, foundWait, 2 * time.Minute} {
		for handOffs := 1; handOffs <= len(standing)+1; handOffs++ {
			for _, comesAfter := range []time.Duration{0, longestHold / 2} {
				o := newQuickGateway(t)
				for range handOffs {
					o.complainsOf(found)
					o.handOff()
				}
				kept := o.bears(heavyRate, func(since time.Duration) time.Duration { return max(found-4*since, since-comesAfter, 0) })
				require.LessOrEqual(t, kept-comesAfter, longestHold+quickInterval, "%v after %d hand-offs", found, handOffs)
			}
		}
	}
}

func TestAHostileProducerCannotFeignAnOverloadThatAnHonestOneHasCleared(t *testing.T) {
	for _, deposedFirst := range []bool{false, true} {
		o := newQuickGateway(t)
		for range len(standing) {
			o.findsBacklog()
			o.bears(heavyRate, changing(1))
		}
		if deposedFirst { // by a lying gateway, just before its first block was signed
			o.findsBacklog()
		}
		require.False(t, o.complainsOf(quickInterval))
		o.findsBacklog()
		require.LessOrEqual(t, o.bears(heavyRate, changing(1)), loneLimit)
	}
}

func TestComplaintsDoNotEndASuccessorsGraceAsItsBacklogIsAboutToBeSigned(t *testing.T) {
	o := newQuickObserver(t)
	o.enter(1)
	o.passes(quickInterval)
	o.signsOf(heavyRate)
	head := o.signers.Next(o.config.Tip).Head
	head.Turn, head.Producer, head.Mandate = o.turn(1), o.acting(), nil
	head.Extras = head.HashExtras()
	pledge := ledger.Statement{Kind: ledger.KindPledge, Turn: head.Turn, Height: head.Height, Hash: head.Hash()}
	o.show(&tenure.Proof{Statement: pledge, Certificate: o.certify(pledge)}, head)
	require.NotEmpty(t, o.heights(ledger.KindLock))
	o.complaint(listed[0])
	o.complaint(listed[1])
	require.Empty(t, o.cause())
}
