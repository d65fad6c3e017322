package finality

import (
	"slices"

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

// BearsOut reports whether this node's own reading of the base chain gives a mark's heights.
func (v *View) BearsOut(mark ledger.Mark) bool {
	if mark == (ledger.Mark{}) {
		return true
	}
	block := v.Fork.At(mark.BaseHeight)
	return block != nil && block.Hash == mark.BaseHash && v.FinalHeight >= mark.Final && max(v.anchoredAt(mark.BaseHeight), mark.Final) == mark.Anchored
}

// keptForks is how many forks that reorgs have dropped a MarkFollower remembers. The chain's mark is only a block or two late.
const keptForks = 4

// A MarkFollower cuts a node's Views back to the mark of its newest head. Every gateway that has that head and its base
// block then shows the same statuses, anchors and depths, however much further each has read. The zero value is ready for use.
type MarkFollower struct {
	forks []*View // the last View of each recent fork, the newest last
	mark  ledger.Mark
	cut   *View // as last returned
	borne bool
	// unmarked is the last View that was shown before SignedStatus. It may be ahead of the first marks.
	unmarked *View
}

// Follow returns the latest View as it is to be shown under a tip, and whether that has all of the tip's mark. If not, it has
// as much as this node's own reading bears out, so that not even every signer's key can make a block final here.
func (f *MarkFollower) Follow(latest *View, tip *ledger.Tip) (_ *View, whole bool) {
	last := len(f.forks) - 1
	switch {
	case last >= 0 && f.forks[last] == latest && f.mark == tip.Mark && f.cut != nil:
		return f.cut, f.borne
	case last >= 0 && latest.Fork.Contains(f.forks[last].Fork.Tip().Hash):
		f.forks[last] = latest
	default:
		f.forks = append(f.forks[max(0, last+1-keptForks):], latest)
	}
	if !tip.HasSignedStatus() {
		f.unmarked = latest
		return latest, true
	}
	source := latest
	i := slices.IndexFunc(f.forks, func(v *View) bool { return v.BearsOut(tip.Mark) })
	if i >= 0 {
		source = f.forks[i]
	}
	if source = source.through(tip); f.unmarked != nil && f.unmarked.Fork.Tip().Height > source.Fork.Tip().Height {
		source = f.unmarked
	} else {
		f.unmarked = nil
	}
	f.mark, f.cut, f.borne = tip.Mark, latest.showing(source), i >= 0
	return f.cut, f.borne
}

// through returns the statuses of v that go no further than a tip's mark.
func (v *View) through(tip *ledger.Tip) *View {
	mark := tip.Mark
	cut := &View{Fork: v.Fork, FinalHeight: min(v.FinalHeight, mark.Final)}
	if fork := v.Fork.Through(max(mark.BaseHeight, tip.Genesis.Base.Height)); fork != nil {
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
