package drill

import "time"

// hostileStripes plays the lies that are told in parcels. None of them may cost a turn: those of signers change nothing,
// and after those of a producer its blocks are fetched whole.
func hostileStripes() *Drill {
	return &Drill{
		Name: "hostile-stripes", Weights: sevenHeavyManyLight, MinSigners: 14,
		InSimulation: func(config *Config) { config.Network.Regions, config.Network.LinkMbit = true, 1000 },
		Script: func(r *Run) {
			halt := r.Steady()
			play := func(lie, deed string, targets Targets) {
				r.Scene(lie, targets, func() {
					began, told := time.Now(), r.Inject("%s", lie)
					r.awaitDeed(told, deed)
					r.AwaitBlocks(4)
					r.Heal(told)
					r.AwaitBlocks(2)
					r.Figure("hand_offs", float64(r.blocksSince(began).HandOffs), "", none)
				})
			}
			for _, tactic := range []string{"choosy", "at_seal"} {
				play("mute_signers weight_share=0.3 pick=lightest tactic="+tactic, "chunks_dropped", relaysMute)
			}
			for _, tactic := range []string{"equivocate", "miscode", "starve"} {
				play("bad_stripes tactic="+tactic, "parcels_spoilt", HandOff)
			}
			r.Heal(halt)
		},
	}
}
