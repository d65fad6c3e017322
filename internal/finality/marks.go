package finality

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Marks returns those of the fork's newest base blocks, newest first, that the block after a tip could bring.
//
// A mark depends only on its fork and on the tip's final height, which counts though a reorg has dropped its anchor. It does
// not depend on FinalHeight, since nodes differ in which dropped forks they have seen.
func (v *View) Marks(tip *ledger.Tip, most int) (marks []ledger.Mark) {
	lowest := max(tip.Mark.BaseHeight, tip.Genesis.Base.Height) + 1
	for height := v.Fork.Tip().Height; height >= lowest && height+uint64(most) > v.Fork.Tip().Height; height-- {
		if block := v.Fork.At(height); block != nil {
			final := max(v.finalAt(height), tip.Mark.Final)
			marks = append(marks, ledger.Mark{BaseHeight: height, BaseHash: block.Hash, Anchored: max(v.anchoredAt(height), final), Final: final})
		}
	}
	return slices.DeleteFunc(marks, func(mark ledger.Mark) bool { return !tip.TakesMark(mark) })
}

func (v *View) anchoredAt(baseHeight uint64) uint64 {
	return heightOf(v.validAnchors[:countThrough(v.validAnchors, baseHeight)])
}

func (v *View) finalAt(baseHeight uint64) uint64 {
	if baseHeight < ledger.FinalDepth {
		return 0
	}
	return v.anchoredAt(baseHeight - ledger.FinalDepth + 1)
}

// bearsOut reports whether this node's own reading of the base chain gives a mark's heights, at the mark's base height. It may
// do so on a rival fork: two blocks that are found at once mostly have the same anchors, and the tie lasts until the next.
func (v *View) bearsOut(mark ledger.Mark) bool {
	return mark == (ledger.Mark{}) ||
		v.Fork.At(mark.BaseHeight) != nil && v.FinalHeight >= mark.Final && max(v.anchoredAt(mark.BaseHeight), mark.Final) == mark.Anchored
}

// A markWait says since when the chain's mark has been FinalDepth base blocks behind this node's fork.
type markWait struct {
	mark   ledger.Mark
	height uint64 // of the tip then
	since  time.Time
}

// markAlarm returns the alarm for a chain that grows while its mark stands still. A stall, a burst of base blocks and a node
// that is catching up do not raise it.
func (r *rules) markAlarm() (Alarm, bool) {
	const patienceBlocks, patience = 10, 30 * time.Second
	mark := r.tip.Mark
	marked := max(mark.BaseHeight, r.genesis.Base.Height)
	if !r.tip.Settings.Has(ledger.SignedStatus) || !r.current || !r.holdsAllAnchored() || r.fork.Tip().Height < marked+ledger.FinalDepth {
		r.unmarked = markWait{}
		return Alarm{}, false
	}
	if r.unmarked.since.IsZero() || r.unmarked.mark != mark {
		r.unmarked = markWait{mark, r.tip.Height, r.now}
	}
	return Alarm{FinalityLags, fmt.Sprintf("the signers have certified no base block after %d, though this node has %d, so nothing new becomes "+
			"anchored or final. Check the signers' base nodes: 70%% of the weight must read the base chain", marked, r.fork.Tip().Height)},
		r.tip.Height >= r.unmarked.height+patienceBlocks && r.now.Sub(r.unmarked.since) > patience
}

// A MarkFollower remembers keptForks that reorgs have dropped, since the chain's mark is a block or two late. If blocks have
// gone on for droppedForkServes with no newer mark, the signers are not reading the base chain, and the old one's anchors are gone.
const (
	keptForks         = 4
	droppedForkServes = 10 * time.Second
	leastServedBlocks = 5
)

type recentFork struct {
	*View        // the last of it
	until uint64 // if a reorg has dropped it: the last tip under which it serves
}

// A MarkFollower cuts a node's Views back to the mark of its newest head. Every gateway that has that head and its base
// block then shows the same statuses, anchors and depths, however much further each has read. The zero value is ready for use.
type MarkFollower struct {
	forks []recentFork // the newest last
	mark  ledger.Mark
	cut   *View // as last returned
	borne bool
}

// Follow returns the latest View as it is to be shown under a tip, and whether that has all of the tip's mark. If not, it has
// as much as this node's own reading bears out, so that not even every signer's key can make a block final here.
func (f *MarkFollower) Follow(latest *View, tip *ledger.Tip) (_ *View, whole bool) {
	for len(f.forks) > 1 && f.forks[0].until < tip.Height {
		f.forks, f.cut = f.forks[1:], nil
	}
	last := len(f.forks) - 1
	switch {
	case last >= 0 && f.forks[last].View == latest && f.mark == tip.Mark && f.cut != nil:
		return f.cut, f.borne
	case last >= 0 && latest.Fork.Contains(f.forks[last].Fork.Tip().Hash):
		f.forks[last].View = latest
	default:
		if last >= 0 {
			f.forks[last].until = tip.Height + tip.BlocksIn(droppedForkServes, leastServedBlocks)
		}
		f.forks = append(f.forks[max(0, last+1-keptForks):], recentFork{View: latest})
	}
	if !tip.Settings.Has(ledger.SignedStatus) {
		return latest, true
	}
	source := latest
	if i := slices.IndexFunc(f.forks, func(v recentFork) bool { return v.Fork.Contains(tip.Mark.BaseHash) && v.bearsOut(tip.Mark) }); i >= 0 {
		source = f.forks[i].View
	}
	borne := source.bearsOut(tip.Mark)
	mark := tip.Mark
	if last := latest.lastUnmarked(tip.Genesis); last > mark.BaseHeight {
		source, mark = latest, ledger.Mark{BaseHeight: last, Anchored: latest.anchoredAt(last), Final: max(latest.finalAt(last), mark.Final)}
	}
	if source = source.through(mark, tip.Genesis); !borne {
		source.FinalHeight = min(source.FinalHeight, source.AnchoredHeight) // no receipt could prove more
	}
	f.mark, f.cut, f.borne = tip.Mark, latest.showing(source), borne
	return f.cut, f.borne
}

// lastUnmarked returns the last base block whose statuses some gateway may have given by its own reading, before the network
// switched to SignedStatus. The first marks can be older. No gateway shows an anchor of a block that it lacks, so the switch's own
// anchor is the bound, and every gateway finds the same one whenever it has started.
func (v *View) lastUnmarked(genesis *ledger.Genesis) uint64 {
	if genesis.Settings.Has(ledger.SignedStatus) {
		return 0
	}
	i := sort.Search(len(v.validAnchors), func(i int) bool { return v.validAnchors[i].settings.Has(ledger.SignedStatus) })
	if i == len(v.validAnchors) {
		return v.Fork.Tip().Height
	}
	return v.validAnchors[i].baseHeight - 1
}

// MarkSuffices reports whether gateways that have a tip all show its mark, and none its own reading. After a switch to
// SignedStatus that takes a mark of the base block with the switch's anchor, or of a later one.
func (v *View) MarkSuffices(tip *ledger.Tip) bool {
	marked := v.validAnchors[:countThrough(v.validAnchors, tip.Mark.BaseHeight)]
	return tip.Genesis.Settings.Has(ledger.SignedStatus) || len(marked) > 0 && marked[len(marked)-1].settings.Has(ledger.SignedStatus)
}

// through returns the statuses of v that go no further than a mark.
func (v *View) through(mark ledger.Mark, genesis *ledger.Genesis) *View {
	cut := &View{Fork: v.Fork, FinalHeight: min(v.FinalHeight, mark.Final)}
	if fork := v.Fork.Through(max(mark.BaseHeight, genesis.Base.Height)); fork != nil {
		cut.Fork = fork
	}
	cut.validAnchors = v.validAnchors[:min(countThrough(v.validAnchors, mark.BaseHeight), firstCovering(v.validAnchors, mark.Anchored+1))]
	cut.AnchoredHeight = heightOf(cut.validAnchors)
	return cut
}

// showing returns v, with its alarms, but with another View's fork and statuses.
func (v *View) showing(other *View) *View {
	shown := *v
	shown.Fork, shown.validAnchors, shown.AnchoredHeight, shown.FinalHeight = other.Fork, other.validAnchors, other.AnchoredHeight, other.FinalHeight
	return &shown
}
