package drill

import "slices"

func init() {
	register(
		&Drill{
			Name: "lying-signers", About: "39% of weight lies, with an equivocating producer and a partition; then 30% lies alone",
			// Beside 39% of liars, the honest weight splits into 31%, which makes a quorum, and 30%, which just fails to.
			Script: lyingSigners, Weights: inGroups(30, 9, 30, 30, 1), MinSigners: 5,
		},
		&Drill{
			Name: "no-quorum", About: "Just over 70% of weight goes on and just under stops, whatever the head count",
			Script: noQuorum, Weights: fewHeavyManyLight, MinSigners: 7,
		},
	)
}

func lyingSigners(r *Run) {
	r.Scene("39% back both versions across a partition", Outage, func() {
		p := r.lieAcrossPartition("0.5,0.5", 0.39)
		r.Sleep(partitionIntervals / 2)
		r.Heal(p.partition)
		r.Sleep(2)
		r.Heal(p.lie)
		r.Prove(r.Heal(p.accomplices).Counts["unchecked_votes"] > 0, "the liars cast no vote")
	})
	r.Scene("30% send bad votes and bad relays", Unnoticed, func() {
		liars := r.Inject("lying_signers weight_share=0.3")
		r.AwaitBlocks(10)
		counts := r.Heal(liars).Counts
		r.Prove(counts["forged_votes"] > 0 && counts["double_votes"] > 0 && counts["bad_chunks"] > 0, "the liars did only %v", counts)
		for _, liar := range liars.Victims {
			r.awaitEvidence(liar)
		}
	})
	r.Scene("30% lie, and the producer is silent", HandOff, func() {
		liars := r.Inject("lying_signers weight_share=0.3")
		halt := r.Steady()
		r.Heal(r.replaced(r.Inject("silence_producer")))
		r.Heal(halt)
		r.AwaitBlocks(2)
		r.Heal(liars)
	})
}

// fewHeavyManyLight gives three signers 70.5%, so that all the others can be
// lost, and yet the heaviest and the lightest together cannot.
func fewHeavyManyLight(signers int) []uint64 {
	return slices.Concat(divide(29.5, 1), divide(41, 2), divide(28.5, signers-4), divide(1, 1))
}

func noQuorum(r *Run) {
	const stoppedIntervals = 5
	r.Scene("most signers are killed, with under 30%", HandOff, func() {
		kill := r.Inject("kill weight_share=0.295 pick=lightest")
		r.Figure("signers_killed", float64(len(kill.Victims)), "", 0)
		r.AwaitBlocks(5)
		r.Restart(kill)
	})
	r.Scene("a few are killed, with over 30%", Outage, func() {
		kill := r.Inject("kill weight_share=0.305 pick=heaviest")
		r.Figure("signers_killed", float64(len(kill.Victims)), "", 0)
		r.Prove(kill.WeightShare > 0.3, "a quorum is left")
		r.Sleep(stoppedIntervals)
		r.Stopped(kill)
		r.Resume(kill, afterRestart)
	})
	r.Scene("just over 70% are cut off from the producer", GatewayLost, func() {
		partition := r.Inject("partition split=0.705,0.295 producer_side=1")
		r.AwaitBlocks(5)
		r.Heal(partition)
	})
	r.Scene("just under 70% are left with it", Outage, func() {
		partition := r.Inject("partition split=0.695,0.305 producer_side=0")
		r.Prove(partition.Sides[0].WeightShare < 0.7, "one side has a quorum")
		r.Sleep(stoppedIntervals)
		r.Stopped(partition)
		r.Resume(partition, afterPartition)
	})
}
