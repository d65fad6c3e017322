package drill

import (
	"time"

	"github.com/tallyport/quillway/internal/lab/liar"
)

// paddingSeconds of the load's own rate are what a slow server adds to one block: 50,000 transfers at the peak.
const paddingSeconds = 10

func init() {
	register(&Drill{
		Name: "slow-serving-producer", About: "The producer makes every node fetch its blocks, pads one, and leaves most callers waiting",
		Script: slowServingProducer, Weights: quarters, MinSigners: 4, Tune: withSpareGateway,
	})
}

func slowServingProducer(r *Run) {
	for _, scene := range []struct{ name, help string }{{"alone", ""}, {"with 30% of the weight and a listed gateway", helpers}} {
		r.Scene(scene.name, heldUp, func() {
			end, halt := time.Now().Add(r.Window), r.Steady()
			lie := r.Inject("hold_up tactic=%s padding=%d %s", liar.SlowServe, paddingSeconds*r.Load.Traffic.Rate, scene.help)
			r.awaitDeed(lie, "padded_blocks")
			r.AwaitBlocks(2)
			r.SleepUntil(end)
			r.Heal(lie)
			r.Heal(halt)
		})
	}
}
