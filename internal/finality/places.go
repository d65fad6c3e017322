package finality

import (
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
)

// counts reports whether the anchor that comes after this valid one is to be judged at all.
//
// Junk costs every node a pairing, so it gets only the open places, and a standing producer has a place that junk
// cannot take. That is not enough. A new standing producer is unknown until its switch block is anchored, and
// those that it replaces may be dead or hostile. So while finality lags, every signed anchor counts.
//
// Invariant: the answer depends only on the base chain and on the last valid anchor's head. Every node has seen
// that head, whether it judged by heads or by links, so all nodes count the same anchors.
func (valid validAnchor) counts(block *base.Block, a *base.Anchor) bool {
	return a.Open || valid.settings.Standing.Has(a.Producer) || valid.lagsAt(block)
}

// lagsAt reports whether a base block is the sixth or a later one since the anchor landed, or since its block was
// made. The first test does without dates, which may be wrong. The second keeps a hostile standing producer from
// hiding the lag with anchors of old blocks.
func (valid validAnchor) lagsAt(block *base.Block) bool {
	return block.Height >= valid.baseHeight+ledger.FinalDepth || valid.timeMillis < block.EarliestMillis
}

// lastOf returns the last of some valid anchors. If there is none, the genesis stands in for it.
func lastOf(genesis *ledger.Genesis, validAnchors []validAnchor) validAnchor {
	if len(validAnchors) == 0 {
		return validAnchor{baseHeight: genesis.Base.Height, timeMillis: genesis.TimeMillis, signers: genesis.Signers, settings: &genesis.Settings}
	}
	return validAnchors[len(validAnchors)-1]
}

// An anchorWait says when this node first saw a block with no anchor, by its own clock and by the base chain.
type anchorWait struct {
	height     uint64
	baseHeight uint64
	since      time.Time
}

// anchorsSwitches reports whether the last valid anchor is a switch block's, and landed lately. Each switch takes an anchor of
// its own, so later blocks wait for a run of them though every producer does its work.
func (r *rules) anchorsSwitches() bool {
	last, before := lastOf(r.genesis, r.validAnchors), lastOf(r.genesis, r.validAnchors[:max(len(r.validAnchors), 1)-1])
	return last.epoch > before.epoch && r.fork.Tip().Height < last.baseHeight+ledger.FinalDepth
}

// lagAlarm returns the alarm for a block that has waited for an anchor through six base blocks. Base blocks can
// come in a burst, so six usual intervals must have passed too. A node with anchors still to judge cannot tell.
//
// The block's date shows a wait that began before this node started. A producer may date its blocks ahead, though, so the
// node times the wait itself too.
func (r *rules) lagAlarm() (Alarm, bool) {
	oldest := heightOf(r.validAnchors) + 1
	if !r.current || r.next.baseHeight <= r.fork.Tip().Height || oldest > r.tip.Height {
		return Alarm{}, false
	}
	if r.unanchored.height < oldest {
		r.unanchored = anchorWait{r.tip.Height, r.fork.Tip().Height, r.now}
	}
	patience := time.Duration(ledger.FinalDepth) * r.genesis.BaseInterval()
	if r.oldestUnanchored == nil || r.oldestUnanchored.Height != oldest {
		r.oldestUnanchored, _ = r.chain.Signed(oldest) // without it, the node goes by its own timing
	}
	signed := r.oldestUnanchored
	lags := signed != nil && signed.TimeMillis < r.fork.Tip().EarliestMillis && r.now.Sub(signed.Time()) > patience ||
		r.fork.Tip().Height >= r.unanchored.baseHeight+ledger.FinalDepth && r.now.Sub(r.unanchored.since) > patience
	return Alarm{FinalityLags, fmt.Sprintf("block %d has had no anchor for %d base blocks or more, so nothing new becomes final and no "+
		"block is pruned. Check the standing producers, their funds and their base nodes", oldest, ledger.FinalDepth)}, lags && !r.anchorsSwitches()
}
