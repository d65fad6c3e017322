package drill

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/node/service"
)

func init() {
	register(&Drill{
		Name: "lost-data", About: "Every node loses power and its folder data; payments must resume from the buckets and the votes, with nothing lost",
		Script: lostData, Tune: quickChain,
		InSimulation: func(config *Config) {
			config.Network.Producers, config.Load.Traffic.Rate = 1, 10
			config.Network.BlockInterval, config.Network.BaseInterval, config.Window = 100*time.Millisecond, 2*time.Second, 2*time.Second
		},
	})
}

// afterLostData is how soon payments must resume, with no command.
const afterLostData = 60 * time.Second

func lostData(r *Run) {
	r.Prove(!r.Network.BucketsInData, "the drill needs buckets that outlive the nodes' data")
	members := slices.Concat(r.named("signer"), r.named("producer"), r.named("gateway"))
	r.awaitDropping(archive.SegmentBlocks) // so that the first blocks are only in the buckets
	r.Scene("every data", Outage, func() {
		shown := r.Status()
		kill := r.Inject("kill nodes=%s", strings.Join(members, ","))
		for _, name := range members {
			config, err := service.LoadConfig(r.node(name).ConfigFile())
			r.Must(err)
			r.Must(os.RemoveAll(config.Data))
		}
		r.Resume(kill, afterLostData)
		r.Require(r.Block(shown.Height).Hash == shown.Hash, "block %d has been replaced", shown.Height)
	})
	r.Scene("every transfer", Targets{}, func() {
		gateway := r.Net.Manifest().Gateways[0]
		r.awaitWhole(gateway)
		r.requireAllServed(gateway, r.Status().FinalHeight, someReceipts)
	})
}
