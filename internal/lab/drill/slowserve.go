package drill

import (
	"fmt"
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
	padding := fmt.Sprint("padding=", paddingSeconds*r.Load.Traffic.Rate)
	for _, scene := range []struct{ name, options, deed string }{
		{"one block is served slowly to all", "", "blocks_held_back"},
		{"a padded block, alone", padding, "padded_blocks"},
		{"a padded block, with 30% of the weight and a listed gateway", padding + " " + helpers, "padded_blocks"},
	} {
		r.Scene(scene.name, heldUp, func() {
			end, halt := time.Now().Add(r.Window), r.Steady()
			lie := r.Inject("hold_up tactic=%s %s", liar.SlowServe, scene.options)
			r.awaitDeed(lie, scene.deed)
			r.AwaitBlocks(2)
			r.SleepUntil(end)
			r.Heal(lie)
			r.Heal(halt)
		})
	}
}
