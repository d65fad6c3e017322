package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/node/service"
)

func init() {
	register(&Drill{
		Name: "bitcoin", About: "A real Bitcoin node reorgs 3 deep, and its RPC breaks in the middle",
		Script: brokenBitcoinReorg, RealTime: true, Tune: func(config *Config) { config.Network.Base = service.Bitcoin },
	})
}

// brokenBlocks is how many blocks must be signed while no node can read the base chain.
const brokenBlocks = 5

func brokenBitcoinReorg(r *Run) {
	if !r.Net.Manifest().Bitcoin {
		r.Must(errors.New("this drill needs --base bitcoin"))
	}
	r.AwaitBaseBlocks(reorgDepth)
	r.Scene("a reorg with a broken RPC", Unnoticed, func() {
		halt := r.steadyWithAnchor()
		before, known := r.Status(), r.orphaned()
		broken := r.Inject("break_rpc depth=%d", reorgDepth)
		r.Prove(broken.Counts["base_blocks_orphaned"] == reorgDepth && broken.Counts["anchors_dropped"] > 0, "the reorg did only %v", broken.Counts)

		r.AwaitBlocks(brokenBlocks)
		r.Prove(r.Status().Base == before.Base, "a gateway read the new fork through the broken RPC")
		r.Require(r.Status().AnchoredHeight == before.AnchoredHeight, "half a fork changed what is anchored")
		cut := r.Heal(broken).Counts["replies_cut"]
		mended := time.Now()
		r.Prove(cut > 0, "no reply was cut")
		r.Figure("replies_cut", float64(cut), "", 0)

		r.Await("the new fork", func() bool { return r.Status().Base.Height > before.Base.Height })
		r.Time("new_fork_read", time.Since(mended), 0)
		r.Heal(halt)
		r.awaitAdoption(known)
		if before.Turn.Base == before.Base.Hash { // unless a hand-off had just taken over
			r.Await("the tenure that led to be adopted", func() bool {
				return slices.ContainsFunc(r.Tenures(), func(t api.Tenure) bool { return t.Turn == before.Turn && t.Adopted })
			})
		}
		r.Await(fmt.Sprintf("block %d to be anchored again", before.Height), func() bool { return r.Status().AnchoredHeight >= before.Height })
		r.Time("anchored_again", time.Since(mended), 0)
		r.Require(r.Block(before.Height).Hash == before.Hash, "block %d changed in the reorg", before.Height)
	})
	r.Scene("a reorg with a whole one", Unnoticed, func() {
		r.AwaitBaseBlocks(1)
		r.orphanTenures("second")
	})
}
