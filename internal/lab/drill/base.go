package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/node/service"
)

func init() {
	register(
		&Drill{Name: "calm", About: "Peak load and no fault, for a minute", Script: calm, Tune: func(config *Config) {
			atPeak(config)
			config.Load.Traffic.Duration = time.Minute
		}},
		&Drill{Name: "reorg", About: "Two base reorgs, 3 deep, one upon the other, at peak load", Script: reorg, Tune: atPeak},
		&Drill{Name: "late-commit", About: "Commitments land late, so that a tenure is extended; also a dead producer's", Script: lateCommit},
		&Drill{Name: "withhold", About: "Base blocks are hidden and then shown at once; also while the producer is silent", Script: withhold},
		&Drill{
			Name: "split-base", About: "Signers see different base tips; also while the producer is dead",
			Script: splitBase, Weights: quarters, MinSigners: 4,
		},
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

// steadyWithAnchor is Steady, at a base tip where a reorg would drop an anchor and orphan a tenure. A hand-off names no base
// block, so there is none to orphan while the winners are passed over.
func (r *Run) steadyWithAnchor() (halt fault.Report) {
	halt = r.Steady()
	r.Await("an anchor and a tenure that the reorg will take", func() bool {
		status := r.Status()
		if !r.winnerHasBlock() || !slices.ContainsFunc(r.baseBlocks(), func(b api.BaseBlock) bool {
			return !b.Orphaned && b.Height+reorgDepth > status.Base.Height && len(b.Anchors) > 0
		}) {
			r.Heal(halt)
			r.AwaitBaseBlocks(1)
			halt = r.Steady()
			return false
		}
		return true
	})
	return halt
}

// orphanTenures reorgs the base chain, and returns as soon as the blocks that
// lost their tenures are adopted and anchored again.
func (r *Run) orphanTenures(which string) {
	halt := r.steadyWithAnchor()
	before, known := r.Status(), r.orphaned()
	f := r.Inject("reorg depth=%d", reorgDepth)
	r.Heal(halt)
	r.Prove(f.Counts["base_blocks_orphaned"] == reorgDepth && f.Counts["anchors_dropped"] > 0, "the reorg did only %v", f.Counts)

	orphans := r.awaitAdoption(known)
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

// awaitAdoption waits until there are orphaned tenures beyond those known, and all of them are adopted.
func (r *Run) awaitAdoption(known []api.Tenure) (orphans []api.Tenure) {
	r.Await("the orphaned tenures to be adopted", func() bool {
		orphans = slices.DeleteFunc(r.orphaned(), func(t api.Tenure) bool {
			return slices.ContainsFunc(known, func(k api.Tenure) bool { return k.Turn == t.Turn })
		})
		return len(orphans) > 0 && !slices.ContainsFunc(orphans, func(t api.Tenure) bool { return !t.Adopted })
	})
	return orphans
}

// orphaned returns the latest tenures whose base blocks have lost, newest first.
func (r *Run) orphaned() []api.Tenure {
	return slices.DeleteFunc(r.Tenures(), func(t api.Tenure) bool { return !t.Orphaned })
}

func lateCommit(r *Run) {
	const blocks = 2
	late := func(meanwhile func()) {
		halt := r.Steady()
		first := r.Status().Base.Height + 1
		r.Inject("late_commit blocks=%d", blocks)
		r.Heal(halt)
		meanwhile()
		r.Await("the late commitments to land", func() bool { return r.Status().Base.Height >= first+blocks })
		r.Prove(slices.ContainsFunc(r.baseBlocks(), func(b api.BaseBlock) bool {
			return b.Height > first && slices.ContainsFunc(b.Commitments, func(c api.Commitment) bool { return c.Late })
		}), "no commitment landed late")
	}
	r.Scene("the tenure is extended", Unnoticed, func() { late(func() {}) })
	r.Scene("a dead producer's tenure is extended", HandOff, func() {
		var kill fault.Report
		late(func() { kill = r.Inject("kill role=producer pick=current") })
		r.Restart(kill)
	})
}

func withhold(r *Run) {
	const blocks = 2
	hidden := func(meanwhile func()) {
		halt := r.Steady()
		tip := r.Status().Base.Height
		r.Inject("withhold blocks=%d", blocks)
		r.Heal(halt)
		meanwhile()
		r.Await("the hidden base blocks", func() bool { return r.Status().Base.Height >= tip+blocks })
		// Had the first been shown when it was mined, its winner would have had a tenure.
		r.Prove(!slices.ContainsFunc(r.Tenures(), func(t api.Tenure) bool { return t.BaseHeight != nil && *t.BaseHeight == tip+1 }),
			"base block %d had a tenure", tip+1)
	}
	r.Scene("shown at once", Unnoticed, func() { hidden(func() {}) })
	r.Scene("and the producer is silent", HandOff, func() {
		hidden(func() { r.Heal(r.replaced(r.Inject("silence_producer"))) })
	})
}

func splitBase(r *Run) {
	split := func(shares string, meanwhile func()) {
		halt := r.Steady() // so that the forks stay one block deep, and the split's end decides
		f := r.Inject("split_base split=%s for_ms=%d", shares, (10 * r.Net.Genesis.BlockInterval()).Milliseconds())
		r.Await("signers to see different base tips", func() bool {
			return r.baseTipOf(f.Sides[0].Nodes[0]) != r.baseTipOf(f.Sides[1].Nodes[0])
		})
		meanwhile()
		r.Heal(f)
		r.Heal(halt)
		r.AwaitBaseBlocks(1)
	}
	r.Scene("two halves", Unnoticed, func() { split("0.5,0.5", func() {}) })
	r.Scene("a quorum sees the fork that loses", Unnoticed, func() { split("0.3,0.7", func() {}) })
	r.Scene("two halves, and the producer dies", HandOff, func() {
		split("0.5,0.5", func() { r.Restart(r.replaced(r.Inject("kill role=producer pick=current"))) })
	})
}

func (r *Run) baseTipOf(signer string) string {
	var state service.State
	r.Await(signer+" to answer", func() bool { return call(r.ctx, r.node(signer).URL+"/state", nil, &state) == nil })
	return state.BaseHash.String()
}
