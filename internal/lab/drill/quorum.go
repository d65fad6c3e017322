package drill

import (
	"slices"
	"time"
)

// In these drills every producer is honest and a quorum is up, but only just: each signer that works is needed.

var (
	// relaysMute is a second over the p99 of a calm network in five regions.
	relaysMute = Targets{P99: 3600 * time.Millisecond}
	// signersSlow is for a quorum that needs signers at the end of a bad link.
	signersSlow = Targets{P99: 4500 * time.Millisecond}
)

func init() {
	inRegionsAtPeak := func(config *Config) {
		atPeak(config)
		config.Network.Regions = true
	}
	register(
		&Drill{
			Name: "mute-relays", About: "30% of weight relays nothing and votes for nothing: the lightest, the heaviest, and by region",
			// A producer sends to a smaller audience directly.
			Script: muteRelays, Weights: sevenHeavyManyLight, MinSigners: 24,
			Tune: func(config *Config) {
				inRegionsAtPeak(config)
				config.Network.Signers = 42
			},
		},
		&Drill{
			Name: "slow-signers", About: "28% of weight is dead, and 15% that every quorum needs is on a slow and lossy link, through elections",
			Script: slowSigners, Weights: inGroups(28, 19, 19, 19, 15), MinSigners: 5,
			Tune: func(config *Config) {
				inRegionsAtPeak(config)
				config.Network.Signers = 10
			},
		},
	)
}

// sevenHeavyManyLight makes the lightest 30% of the weight most of the signers.
func sevenHeavyManyLight(signers int) []uint64 {
	return slices.Concat(divide(70, 7), divide(30, signers-7))
}

func muteRelays(r *Run) {
	r.Scene("calm", Unnoticed, func() {})
	for _, pick := range []string{"lightest", "heaviest", "region"} {
		r.Scene("30% are mute, picked by "+pick, relaysMute, func() {
			end := time.Now().Add(r.Window)
			mute := r.Inject("mute_signers weight_share=0.3 pick=%s", pick)
			r.Figure("signers_mute", float64(len(mute.Victims)), "", 0)
			r.awaitDeed(mute, "chunks_dropped")
			r.AwaitBlocks(5)
			r.SleepUntil(end)
			r.Heal(mute)
		})
	}
}

func slowSigners(r *Run) {
	dead := r.Inject("kill weight_share=0.28 pick=heaviest")
	slow := r.Inject("slow weight_share=0.15 pick=lightest delay_ms=300 loss_percent=2")
	r.Prove(!slices.ContainsFunc(slow.Victims, func(name string) bool { return slices.Contains(dead.Victims, name) }),
		"the slow signers are among the dead")
	for _, scene := range []string{"through an election", "through another"} {
		r.Scene(scene, signersSlow, func() {
			r.SleepUntil(time.Now().Add(r.Window / 4))
			r.mine()
			r.AwaitBlocks(3)
		})
	}
	r.Heal(slow)
	r.Restart(dead)
}
