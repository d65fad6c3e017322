package drill

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tallyport/quillway/internal/node/service"
)

// anySize plays the worst failures and two cold starts. QUILLWAY_SIGNERS=200 gives it the full set, in five regions, which
// takes about 20 minutes and 7 GB. It needs idle cores, or a cold start is taken for a clock that has stopped.
func anySize() *Drill {
	size := func(config *Config) {
		config.Network.BaseInterval = 10 * time.Second
		if signers, err := strconv.Atoi(os.Getenv("QUILLWAY_SIGNERS")); err == nil {
			config.Network.Signers, config.Network.Regions = signers, true
		}
	}
	return &Drill{Name: "any-size", Weights: quarters, MinSigners: 4, InSimulation: size, Script: func(r *Run) {
		r.Scene("a silent producer", HandOff, func() {
			halt := r.Steady()
			r.Heal(r.replaced(r.Inject("silence_producer")))
			r.Heal(halt)
		})
		r.Scene("two blocks for two halves", Outage, func() { r.equivocateInPartition("0.5,0.5", partitionIntervals/3) })
		r.Scene("a reorg", Unnoticed, func() { r.orphanTenures("reorg") })
		r.Scene("every node loses power, and a quarter of the weight stays away", Outage, func() {
			away := r.Inject("kill weight_share=0.25")
			r.Heal(r.Inject("kill role=all"))
			healed := time.Now()
			r.stopWaitingFor(away.Victims)
			r.resumed(healed, 0)
			r.Restart(away)
		})
		r.Scene("every node loses power", Outage, func() { r.Resume(r.Inject("kill role=all"), afterRestart) })
	}}
}

// stopWaitingFor requires that signers are waiting for the dead, and has the operators of just over 30% of the weight end that.
func (r *Run) stopWaitingFor(dead []string) {
	set := r.Net.Genesis.Tip().Signers
	waiting := set.Total()
	for _, signer := range set.Signers {
		if set.IsQuorum(waiting) && !slices.Contains(dead, signer.Name) {
			r.Await(signer.Name+" to wait for the dead", func() bool {
				_, err := service.StopWaiting(r.ctx, r.configOf(signer.Name))
				return err == nil
			})
			waiting -= signer.Weight
		}
	}
}
