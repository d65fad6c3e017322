package tenure

import (
	"math"

	"github.com/tallyport/quillway/ledger"
)

// A signer that has lost its votes may have cast some above a switch block, on a branch that the switch left dead. The new epoch can
// come to the same turns and heights, and a second vote there would convict it. With no record to raise a Fence from, it goes by
// how far those votes can have reached.
//
// Invariant: they are within the old epoch's window of the switch block, and at most two rungs above the latest turn that a quorum
// of that epoch has told of. A quorum asked for their turn, and each of it had saved the turn before. Answers that come after the
// switch tell only of the new epoch's turns, so after a change to a narrower window the fence may be too low.

// A deadBranch is what the last switch block may have left behind.
type deadBranch struct {
	epoch uint64 // which that block began
	reach uint64 // the highest height
}

// noteSwitch is told of a tip that is about to replace m.tip.
func (m *Machine) noteSwitch(tip *ledger.Tip) {
	if tip.Switch != nil && tip.NextEpochNumber() == m.epoch()+1 {
		earlier := m.deadReach()
		m.dead = deadBranch{m.epoch() + 1, max(earlier, tip.Height-1+m.tip.Window())}
	}
}

// deadReach is the highest height at which an earlier epoch can have had a vote.
func (m *Machine) deadReach() uint64 {
	if m.dead.epoch != m.epoch() && m.formerReach != nil { // the node did not see the last epoch end
		m.dead = deadBranch{m.epoch(), m.formerReach()}
	}
	return m.dead.reach
}

// fenceLostVotes is for a signer whose sitting out a change of signers, or a narrower window, has cut short. If it is needed, that
// costs three hand-offs at most.
func (m *Machine) fenceLostVotes() {
	known := m.tip.Turn
	if m.mandate != nil && m.mandate.Turn.After(known) {
		known = m.mandate.Turn
	}
	last := ledger.Turn{}.OnRung(known.Rung() + 2)
	for i := range last.Work { // and so after every election on that rung
		last.Work[i] = math.MaxUint8
	}
	m.record.Fence.widen(last, m.deadReach(), m.tip.Height)
}
