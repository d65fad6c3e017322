package tenure

import "time"

// With a window of heights, most of a wallet's wait is the quorum's votes, and not the wait for a block. So a gateway first takes
// off what the producer does not answer for, and complains of the rest at a shorter limit. For example, with 50 ms blocks and a
// slack of 1 s, it complains of a transfer that a block leaves out after 550 ms, or that is unconfirmed for any reason after 1.3 s.

// heldOver is the wait that a hand-off found at this gateway. It is never less than a calm network's, since a successor
// may have to get the last turn's blocks signed before it can serve anyone.
type heldOver struct {
	wait time.Duration
	at   time.Time
}

// complaintLimit is the least wait of which a gateway complains.
func (pm *pacemaker) complaintLimit() time.Duration {
	if pm.tip.Window() == 1 {
		return pm.waitLimit()
	}
	return pm.tip.BlockInterval() + pm.timing.Slack/2
}

// producersPart returns what the acting producer answers for, of the longest wait at this gateway.
func (pm *pacemaker) producersPart(longest time.Duration) time.Duration {
	c := &pm.complaints
	wait := longest - pm.pausedSince(pm.now.Add(-longest)) - pm.excessDistance()
	if pm.tip.Window() == 1 {
		return wait
	}
	c.lastWait, wait = wait, wait-pm.timeOnVotes()
	// A successor's later blocks may have to wait for room in the window, until those that it inherited are signed.
	provedAt := pm.watch.provedAt
	if !provedAt.IsZero() && (pm.now.Sub(provedAt) > pm.timing.Slack || pm.mandate.Turn.Elected()) && wait <= pm.complaintLimit() {
		c.heldOver = heldOver{} // the backlog has gone
	}
	return wait - pm.heldOverPart()
}

// timeOnVotes is how long blocks are taking from their proposal to their signature. It is capped, because a producer can
// slow the votes down by keeping its blocks from some signers. Signers that are slow by themselves allow for the rest.
func (pm *pacemaker) timeOnVotes() time.Duration {
	took := pm.watch.signedAt.Sub(pm.parentAt)
	if at := pm.rules.oldestProposalAt(); !at.IsZero() {
		took = max(took, pm.now.Sub(at))
	}
	return min(took, pm.timing.Slack*3/4)
}

// heldOverPart is how much of a wait is still put down to the turns before this rung. It shrinks, so a successor keeps the job
// only while it works the backlog off, and for Timing.Drain at most. See inherit.go, which does the same in a window of one.
func (pm *pacemaker) heldOverPart() time.Duration {
	h := pm.complaints.heldOver
	if since := pm.now.Sub(h.at); since < pm.timing.Drain {
		return max(h.wait-since/drainParts, 0)
	}
	return 0
}
