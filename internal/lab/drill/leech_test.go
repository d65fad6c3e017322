package drill

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// A siege is a network in which all but the seven heaviest signers are mute, and may fetch blocks that they have.
type siege struct {
	signers, rate, linkMbit, producerMbit int
	faults                                []string
	plainTransfers                        bool // in place of those with refs, which are 15% longer
}

// A toll is what a siege cost.
type toll struct {
	blocks, handOffs uint64
	longestGap       time.Duration
	oldestTip        time.Duration // about the longest that a payment waited
	replyBytes       float64       // that the first producer queued while its turn lasted
}

const (
	siegeLength  = 16 * time.Second
	lightestMute = "mute_signers weight_share=0.3 pick=lightest"
)

// play ends the drill with the siege, and so has no audit: a network that has fallen behind takes minutes to simulate.
func (s siege) play(t *testing.T) (paid toll) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	d := swampedSigners()
	d.MinSigners, d.Script = s.signers, func(r *Run) {
		r.Steady()
		r.AwaitBlocks(1)
		producer := r.acting()
		began, before := time.Now(), r.Net.Statuses(r.ctx, producer)[producer]
		for _, fault := range s.faults {
			r.Inject("%s", fault)
		}
		for time.Since(began) < siegeLength {
			r.SleepUntil(time.Now().Add(100 * time.Millisecond))
			queued := r.counter(r.node(producer).URL, `quillway_peer_sent_bytes_total{lane="calls"}`)
			now := r.Net.Statuses(r.ctx, producer)[producer]
			paid.blocks, paid.handOffs = now.Height-before.Height, uint64(now.Turn.Attempt-before.Turn.Attempt)
			paid.oldestTip = max(paid.oldestTip, time.Since(now.SealedAt))
			if paid.handOffs == 0 {
				paid.replyBytes = queued
			}
		}
		paid.longestGap = r.watch.longestGap(began)
		r.Say("the siege cost %+v", paid)
		end()
	}
	config := simulated(t, d, 1)
	config.Load.Traffic.Rate, config.Network.LinkMbit, config.Network.ProducerMbit = s.rate, s.linkMbit, s.producerMbit
	config.Load.PlainTransfers = s.plainTransfers
	defer os.RemoveAll(config.Network.Dir) // which a failure would keep
	_, err := d.Run(ctx, config)
	require.Error(t, ctx.Err(), "the drill ended before the siege did: %v", err)
	return paid
}

// Heavy signers need about 4 Mbit/s here, or 4.6 with refs. They have half as much again, as operators are told to provide.
func TestLiarsWhoFetchFromHeavySignersDoNotHoldBlocksUp(t *testing.T) {
	for name, s := range map[string]siege{"plain": {linkMbit: 6, plainTransfers: true}, "refs": {linkMbit: 7}} {
		s.signers, s.rate, s.producerMbit, s.faults = 14, 1000, 250, []string{lightestMute + " tactic=leech"}
		t.Run(name, func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				paid := s.play(t)
				require.True(t, paid.handOffs == 0 && paid.longestGap < relaysMute.P99, "fetching held blocks up: %+v", paid)
			})
		})
	}
}

// The liars are mute, so a quorum needs a signer whose disk is slow, and blocks stay unsigned for over a second.
// Seven liars on 13 Mbit/s have as much of the producer's uplink each as 137 have on 250.
func TestLiarsWhoFetchWhileTheRationIsLiftedCostTheProducerNoTurn(t *testing.T) {
	const rationBytes = 13e6 // for the whole siege
	devnettest.Simulate(t, func(t *testing.T) {
		faults := []string{lightestMute + " tactic=ambush", "slow_disk count=1 pick=heaviest delay_ms=225"}
		paid := siege{signers: 14, rate: 1000, linkMbit: 1000, producerMbit: 13, faults: faults}.play(t)
		require.Greater(t, paid.replyBytes, rationBytes, "the ration was never lifted")
		require.Zero(t, paid.handOffs)
		require.Less(t, paid.longestGap, relaysMute.P99)
	})
}

// With this disk, blocks are signed at about the moment when the ration would be lifted, so it may or may not be.
func TestLiarsWhoFetchAsTheRationIsAboutToBeLiftedCostTheProducerNoTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole network")
	}
	devnettest.Simulate(t, func(t *testing.T) {
		faults := []string{lightestMute + " tactic=ambush", "slow_disk count=1 pick=heaviest delay_ms=150"}
		paid := siege{signers: 14, rate: 1000, linkMbit: 1000, producerMbit: 13, faults: faults}.play(t)
		require.Zero(t, paid.handOffs)
		require.Less(t, paid.longestGap, relaysMute.P99)
	})
}

// Behind the backlog of an outage, the least window is over 5 s of the heaviest signer's uplink, which is longer than a turn.
func TestOnTheThinnestLinksHandOffsEndAfterAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole network")
	}
	devnettest.Simulate(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		defer end()
		var blocks uint64
		var first time.Duration
		d := swampedSigners()
		d.MinSigners, d.Script = 14, func(r *Run) {
			r.Steady()
			producer := r.acting()
			pause := r.Inject("pause role=signer weight_share=0.5 pick=heaviest %s", untilHealed)
			r.SleepUntil(time.Now().Add(15 * time.Second))
			r.Heal(pause)
			height := func() uint64 { return r.Net.Statuses(r.ctx, producer)[producer].Height }
			before := height()
			for began := time.Now(); blocks < 8 && time.Since(began) < 90*time.Second; blocks = height() - before {
				if r.SleepUntil(time.Now().Add(250 * time.Millisecond)); blocks == 0 {
					first = time.Since(began)
				}
			}
			r.Say("%d blocks have come, the first within %s", blocks, first)
			end()
		}
		config := simulated(t, d, 1)
		config.Load.Traffic.Rate, config.Network.LinkMbit, config.Network.ProducerMbit = 700, 5, 12
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		_, err := d.Run(ctx, config)
		require.Error(t, ctx.Err(), "the drill ended early: %v", err)
		require.GreaterOrEqual(t, blocks, uint64(8))
		require.Less(t, first, 12*time.Second, "producers found out what fits by losing turns")
	})
}
