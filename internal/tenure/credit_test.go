package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// complaints has gateways complain at every heartbeat of a span, while the acting producer makes a block in each second.
func (o *observer) complaints(span time.Duration, gateways ...ledger.Key) {
	for beat := range span/tenure.DefaultTiming.Heartbeat + 1 {
		if beat > 0 {
			o.passes(tenure.DefaultTiming.Heartbeat)
		}
		if beat%4 == 0 {
			o.signsOwn()
		}
		for _, gateway := range gateways {
			o.complaint(gateway)
		}
	}
}

func (o *observer) handOff() { o.enter(o.handOffs() + 1) }

// lap has gateways complain, each time for a span, until the winner and so many standing producers have lost their turns.
func (o *observer) lap(producers int, span time.Duration, gateways ...ledger.Key) {
	o.t.Helper()
	o.enter(0)
	for range 1 + producers {
		o.complaints(span, gateways...)
		require.Equal(o.t, "backlog", o.cause())
		o.handOff()
	}
}

// swamp is a lap after which the gateways have accused every standing producer. The last of those keeps its turn.
func (o *observer) swamp(gateways ...ledger.Key) {
	o.t.Helper()
	o.lap(len(standing)-1, time.Second, gateways...)
	o.complaints(time.Second, gateways...)
}

func TestAGatewayThatHasComplainedOfEveryStandingProducerIsNotHeededAlone(t *testing.T) {
	o := newObserver(t)
	o.swamp(listed[0])
	o.complaints(28*time.Second, listed[0])
	require.Empty(t, o.cause())
	o.elect(bidder)
	o.complaints(28*time.Second, listed[0])
	require.Empty(t, o.cause(), "the winner has lost its tenure")
	o.complaint(listed[1])
	require.Equal(t, "backlog", o.cause(), "its wallets have moved, and wait there too")
}

func TestAGatewayIsHeededAgainAfterAMinuteOfSilenceOrOfComplaints(t *testing.T) {
	memory := tenure.DefaultTiming.Memory
	for name, pass := range map[string]func(*observer){
		"silence":    func(o *observer) { o.leads(memory + blockInterval) },
		"complaints": func(o *observer) { o.complaints(memory, listed[0]) },
	} {
		o := newObserver(t)
		o.swamp(listed[0])
		pass(o)
		o.complaint(listed[0])
		require.Equal(t, "backlog", o.cause(), name)
	}
}

func TestAGatewayThatNeverStopsComplainingCostsOneLapInAMinuteAtMost(t *testing.T) {
	const minutes = 4
	o := newObserver(t)
	o.swamp(listed[0])
	before := o.handOffs()
	for end := o.now.Add(minutes * time.Minute); o.now.Before(end); {
		if o.complaints(time.Second, listed[0]); o.cause() != "" {
			o.handOff()
		}
	}
	require.GreaterOrEqual(t, int(o.handOffs()-before), minutes-1)
	require.LessOrEqual(t, int(o.handOffs()-before), minutes*len(standing))
}

// The first standing producer is honest, and the others starve a gateway in every lap.
func TestAGatewayThatOneProducerServesIsAlwaysHeeded(t *testing.T) {
	eachStall := map[string]func(*observer){
		"its complaint crosses the honest block": func(o *observer) {
			o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height - 1, WaitedMillis: 1 << 20})
			o.handOff()
		},
		"it sees the next producer's block first": func(o *observer) {
			o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height + 1, WaitedMillis: 1 << 20})
			o.handOff()
		},
		"the honest producer is cut off": func(o *observer) {
			o.wait(waitLimit)
			for range 4 {
				o.wait(tenure.DefaultTiming.Heartbeat)
				o.complaint(listed[0])
			}
			o.handOff()
		},
		"the next producer makes no block": func(o *observer) {
			o.handOff()
			o.passes(time.Second)
			for range 4 {
				o.passes(tenure.DefaultTiming.Heartbeat)
				o.complaint(listed[0])
			}
		},
	}
	for name, stall := range eachStall {
		o := newObserver(t)
		o.lap(0, time.Second, listed[0])
		for range 3 {
			o.signsOwn()
			stall(o)
			for range len(standing) - 1 {
				o.complaints(0, listed[0])
				require.Equal(t, "backlog", o.cause(), name)
				o.complaints(time.Second, listed[0])
				o.handOff()
			}
		}
	}
}

func TestOnlyAHandOffThatOpenedDuringAGatewaysComplaintsIsATrial(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	for range 2 * len(standing) {
		o.leads(tenure.DefaultTiming.Drain + blockInterval)
		o.handOff()
		o.complaints(time.Second, listed[0])
		require.Equal(t, "backlog", o.cause())
	}
}

func TestAProducerThatIsOutOfReachNeedNotBeAccused(t *testing.T) {
	o := newObserver(t)
	o.step(tenure.Disconnected{Peer: standing[2]})
	o.lap(1, time.Second, listed[0])
	o.complaints(time.Second, listed[0])
	require.Empty(t, o.cause())
	o.step(tenure.Connected{Peer: standing[2]})
	o.complaint(listed[0])
	require.Equal(t, "backlog", o.cause())
}

func TestAfterALapOfBriefComplaintsOnlyOneThatLastsIsHeeded(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	for range len(standing) {
		o.leads(blockInterval)
		o.complaint(listed[0])
		require.Equal(t, "backlog", o.cause())
		o.handOff()
	}
	o.leads(blockInterval)
	o.complaints(tenure.DefaultTiming.Heartbeat, listed[0])
	require.Empty(t, o.cause())
	o.complaints(tenure.DefaultTiming.Heartbeat, listed[0])
	require.Equal(t, "backlog", o.cause())
}

func TestInAnOverloadedNetworkTheJobMovesOnlyOnceInTheLongestSlack(t *testing.T) {
	o := newObserver(t)
	o.swamp(listed...)
	o.handOff()
	for range 2 * len(standing) {
		o.complaints(8*tenure.DefaultTiming.Slack-blockInterval, listed...)
		require.Empty(t, o.cause())
		o.complaints(time.Second, listed...) // no block can follow this one in time
		require.Equal(t, "backlog", o.cause())
		o.handOff()
	}

	o.leads(tenure.DefaultTiming.Drain + blockInterval)
	o.complaints(time.Second, listed...)
	require.Equal(t, "backlog", o.cause(), "the overload had passed")
}

func TestAnOverloadIsNoExcuseForBlocksThatAreNearlyEmpty(t *testing.T) {
	for count, cause := range map[uint32]string{8000: "", 100: "backlog"} {
		o := newObserver(t)
		o.swamp(listed...)
		o.handOff()
		for _, count := range []uint32{8000, count} {
			m, head := o.State().Mandate, o.signers.Next(o.config.Tip).Head
			head.Turn, head.Producer, head.Mandate, head.Count = m.Turn, m.Producer().Key, m, count
			o.advance(head)
		}
		o.complaint(listed[0])
		require.Equal(t, cause, o.cause())
	}
}

func TestAComplaintThatCameBeforeItsBlockCountsWithThatBlock(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height + 1, WaitedMillis: 1 << 20})
	require.Empty(t, o.cause())
	o.signsOwn()
	require.Equal(t, "backlog", o.cause())
}

func TestABlockThatAnOutageHeldUpAccusesNobody(t *testing.T) {
	o := newObserver(t)
	o.lap(len(standing)-1, time.Second, listed[0])
	o.signsOwn()
	o.hear(o.signer(1), o.proof(ledger.KindLock, 0, o.block(0))) // so it is not late
	o.passes(waitLimit)
	o.complaints(3*tenure.DefaultTiming.Heartbeat, listed[0])
	o.handOff()
	o.complaints(time.Second, listed[0])
	require.Equal(t, "backlog", o.cause())
}
