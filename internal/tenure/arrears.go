package tenure

import (
	"slices"
	"time"
)

// A node whose host keeps part of its processor time falls behind with blocks, though it answers every message at once. If the
// quorum needs it, another producer would be no quicker, and the hand-off would void what this node has worked on. So a node
// leaves out the time in which it is working off arrears, as it does its pauses.
//
// Invariant: a producer can make a node late with blocks, but cannot take its processor time away. So arrears excuse no more time
// than the host has kept within the longest slack, and on a host that keeps none they excuse nothing.

// finished follows a block that has been checked, so long after the node heard of it.
func (pm *pacemaker) finished(took time.Duration) {
	if took > pm.timing.Slack/2 {
		pm.noteArrears()
	}
}

// caughtUpTo follows a tip that the rules did not see through its votes.
func (pm *pacemaker) caughtUpTo(height uint64) {
	pm.lag.fetched = height
	pm.noteArrears()
}

// noteArrears begins a spell or lengthens one. The next block may be large, so it lasts for a slack.
func (pm *pacemaker) noteArrears() {
	own, spell := &pm.own, pause{pm.now.Add(-pm.timing.Slack / 2), pm.now.Add(pm.timing.Slack)}
	if own.arrears = pm.recent(own.arrears); len(own.arrears) > 0 && !own.arrears[len(own.arrears)-1].to.Before(spell.from) {
		own.arrears[len(own.arrears)-1].to = spell.to
	} else {
		own.arrears = append(own.arrears, spell)
	}
}

func (pm *pacemaker) starved(span time.Duration) {
	pm.own.starved = append(pm.recent(pm.own.starved), pause{pm.now.Add(-span), pm.now})
}

// recent drops the spells that ended over the longest slack ago.
func (pm *pacemaker) recent(spells []pause) []pause {
	return slices.DeleteFunc(spells, func(p pause) bool { return pm.now.Sub(p.to) > pm.maxSlack() })
}

// latelyStarved is how much of the longest slack the host has kept from this node, in pauses or in short spells.
func (pm *pacemaker) latelyStarved() time.Duration {
	return max(pm.latelyPaused(), pm.spentIn(pm.own.starved, pm.now.Add(-pm.maxSlack())))
}

// lostSince is how much of the time since a moment this node answers for itself.
func (pm *pacemaker) lostSince(since time.Time) time.Duration {
	lost := pm.pausedSince(since)
	if arrears := pm.spentIn(pm.own.arrears, since); arrears > lost {
		return max(lost, min(arrears, pm.latelyStarved()))
	}
	return lost
}

// isOverwhelmed reports whether this signer should leave probes unanswered, so that gateways and other signers find the quorum
// slow if it is needed. Its host must have kept as much time as they will then allow.
func (pm *pacemaker) isOverwhelmed() bool {
	arrears := pm.own.arrears
	return len(arrears) > 0 && pm.now.Before(arrears[len(arrears)-1].to) && pm.latelyStarved() >= pm.partAfter(pm.longestProbe())
}
