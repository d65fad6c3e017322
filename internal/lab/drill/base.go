package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
)

func init() {
	register(
		&Drill{Name: "calm", About: "Peak load and no fault, for a minute", Script: calm, Tune: func(config *Config) {
			atPeak(config)
			config.Load.Traffic.Duration = time.Minute
		}},
		&Drill{Name: "reorg", About: "Two base reorgs, 3 deep, one upon the other, at peak load", Script: reorg, Tune: atPeak},
	)
}

func calm(r *Run) {
	if r.Load.Traffic.Duration > 0 {
		r.Window = r.Load.Traffic.Duration
	}
	r.Scene("calm", Targets{Gap: Unnoticed.Gap, P99: 2500 * time.Millisecond}, func() {})
}

const reorgDepth = 3

func reorg(r *Run) {
	// Each base block that is to be orphaned gets a whole tenure under load.
	r.AwaitBaseBlocks(reorgDepth)
	r.SleepUntil(time.Now().Add(r.Network.BaseInterval * 3 / 4))
	r.Scene("two reorgs", Unnoticed, func() {
		r.orphanTenures("first")
		r.orphanTenures("second")
	})
}

// orphanTenures reorgs the base chain, and returns as soon as the blocks that
// lost their tenures are adopted and anchored again.
func (r *Run) orphanTenures(which string) {
	halt := r.Steady()
	r.Await("an anchor that the reorg will drop", func() bool {
		status := r.Status()
		if !slices.ContainsFunc(r.baseBlocks(), func(b api.BaseBlock) bool {
			return !b.Orphaned && b.Height+reorgDepth > status.Base.Height && len(b.Anchors) > 0
		}) {
			r.Heal(halt)
			r.AwaitBaseBlocks(1)
			halt = r.Steady()
			return false
		}
		return true
	})
	before, known := r.Status(), r.orphaned()
	f := r.Inject("reorg depth=%d", reorgDepth)
	r.Heal(halt)
	r.Prove(f.Counts["base_blocks_orphaned"] == reorgDepth && f.Counts["anchors_dropped"] > 0, "the reorg did only %v", f.Counts)

	var orphans []api.Tenure
	r.Await("the orphaned tenures to be adopted", func() bool {
		orphans = slices.DeleteFunc(r.orphaned(), func(t api.Tenure) bool {
			return slices.ContainsFunc(known, func(k api.Tenure) bool { return k.Turn == t.Turn })
		})
		return len(orphans) > 0 && !slices.ContainsFunc(orphans, func(t api.Tenure) bool { return !t.Adopted })
	})
	r.Time(which+"_adopted", time.Since(time.UnixMilli(f.BeganMs)), 0)
	last := orphans[0].LastHeight
	r.Await(fmt.Sprintf("block %d to be anchored again", last), func() bool { return r.Status().AnchoredHeight >= last })
	r.Time(which+"_anchored_again", time.Since(time.UnixMilli(f.BeganMs)), 0)
	r.Require(r.Block(before.Height).Hash == before.Hash, "block %d changed in the reorg", before.Height)

	var blocks, transfers float64
	for _, tenure := range orphans {
		for height := tenure.FirstHeight; height <= tenure.LastHeight; height++ {
			blocks, transfers = blocks+1, transfers+float64(r.Block(height).TransferCount)
		}
	}
	r.Figure(which+"_blocks_adopted", blocks, "", 0)
	r.Figure(which+"_transfers_adopted", transfers, "", 0)
}

// orphaned returns the latest tenures whose base blocks have lost, newest first.
func (r *Run) orphaned() []api.Tenure {
	return slices.DeleteFunc(r.Tenures(), func(t api.Tenure) bool { return !t.Orphaned })
}
