package tenure

import "time"

// A hand-off adds to the backlog that led to it, so a gateway that blamed the successor for that backlog would end one turn after
// another. With a window, it therefore holds a successor only to a ceiling: the wait that the hand-off found, and the longer of the
// two limits in overdue.go. The ceiling then falls, slowly at first. A producer that works the backlog off stays below it.
//
// If the backlog outlasts a turn of every standing producer, the fault is not theirs, since one of them is honest. The network is
// overloaded, or this gateway is. The ceiling then begins higher, and falls at half the pace.
//
// Invariant: until an honest producer has failed to clear a gateway's backlog, each turn adds at most the longer limit to its wait.
// And however long the backlog, no turn keeps a payment waiting for longestHold without a complaint: see hold.go.
// See inherit.go and overwork.go, which do this at the signers in a window of one.

// heldOver is a gateway's record of a backlog that a hand-off found. It is zero once that has gone.
type heldOver struct {
	wait     time.Duration // beyond what the blocks in flight should serve
	handOffs int           // since the backlog began
}

// holdOver follows the entry to a rung.
func (pm *pacemaker) holdOver() {
	c := &pm.complaints
	c.heldOver = heldOver{c.lastWait, c.heldOver.handOffs + 1}
}

// followBacklog takes the gateway's longest wait, and how long the votes are taking.
func (pm *pacemaker) followBacklog(wait, votes time.Duration) {
	c := &pm.complaints
	c.lastWait = wait - min(pm.inFlightFor(), pm.votesAllowed())
	gone := wait-min(votes, pm.votesAllowed()) <= pm.complaintLimit()*3/4
	switch {
	case pm.watch.provedAt.IsZero(): // what the last turn's blocks serve is no credit to this one
		if c.heldOver.wait = min(c.heldOver.wait, wait-pm.onRung()); gone {
			c.heldOver.handOffs = min(c.heldOver.handOffs, 1)
		}
	case gone:
		c.heldOver = heldOver{}
	}
}

func (pm *pacemaker) onRung() time.Duration { return pm.now.Sub(pm.watch.climbedAt) }

// isHeldOver reports whether a hand-off's backlog is still an excuse. Only heavy blocks can need longer than Timing.Drain.
func (pm *pacemaker) isHeldOver() bool {
	return pm.complaints.heldOver.handOffs > 0 && (pm.onRung() < pm.timing.Drain || pm.tipIsBusy())
}

// isCatchingUp reports whether the producer is spared the shorter limit, which its first blocks cannot meet under load.
func (pm *pacemaker) isCatchingUp() bool {
	serves := pm.rules.proposedCount() > 0 || !pm.watch.provedAt.IsZero() && pm.tip.Count > 0
	return pm.isHeldOver() && serves && (pm.onRung() < pm.timing.Drain || pm.heldOverPart() > 0)
}

// lessHeldOver returns the part of a wait that is not put down to the turns before this rung.
func (pm *pacemaker) lessHeldOver(wait time.Duration) time.Duration {
	onRung := pm.onRung()
	if !pm.isHeldOver() || pm.hasHeldTooLong(wait) {
		return min(wait, onRung+onRung/drainParts)
	}
	return min(wait-pm.heldOverPart(), onRung+onRung/drainParts-pm.overloadPart())
}

// heldOverPart is by how much the ceiling is above the longer limit. It falls by an eighth of the time that passes, and after
// Timing.Drain ever faster, so that a hostile producer cannot keep a long outage's waits up for minutes.
func (pm *pacemaker) heldOverPart() time.Duration {
	since := pm.onRung()
	if pm.overloadPart() > 0 {
		since /= 2
	}
	return max(pm.complaints.heldOver.wait+pm.overloadPart()-pm.fallenAfter(since), 0)
}

func (pm *pacemaker) fallenAfter(since time.Duration) time.Duration {
	return time.Duration(float64(since/drainParts) * max(float64(since)/float64(pm.timing.Drain), 1))
}

// overloadPart is what an overload adds to the ceiling. The hand-off that completes a lap is to the producer that had the job as
// the backlog began, or else to the last that is untried. So either it is honest, or an honest one has had its turn.
// It lasts for the longest slack, so that no producer keeps the job for good.
func (pm *pacemaker) overloadPart() time.Duration {
	if pm.complaints.heldOver.handOffs < max(pm.lap(), 2) || pm.onRung() >= pm.maxSlack() {
		return 0
	}
	return 3*pm.waitLimit() - pm.complaintLimit() - pm.votesAllowed()
}
