package tenure

import "time"

// With a window of heights, most of a wallet's wait is the quorum's votes, and not the wait for a block. So a gateway first takes
// off what the producer does not answer for, and complains of the rest at a shorter limit. For example, with 50 ms blocks and a
// slack of 1 s, it complains of a transfer that a block leaves out after 550 ms, or that is unconfirmed for any reason after 1.3 s.

// heldOver is the wait that a hand-off found at this gateway, beyond what the blocks in flight should serve.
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
	c.lastWait = wait - min(pm.inFlightFor(), pm.timing.Slack*3/4)
	votes := pm.timeOnVotes()
	onRung := pm.now.Sub(pm.watch.climbedAt)
	if pm.watch.provedAt.IsZero() { // what the last turn's blocks serve is no credit to this one
		c.heldOver.wait = min(c.heldOver.wait, wait-onRung)
	} else if wait-votes <= pm.complaintLimit()*3/4 {
		c.heldOver = heldOver{} // the backlog has gone
	}
	return min(wait-pm.heldOverPart(), onRung+onRung/drainParts) - votes
}

// inFlightFor is the age of the acting turn's oldest proposal that is not signed, or 0.
func (pm *pacemaker) inFlightFor() time.Duration {
	if at := pm.rules.oldestProposalAt(); !at.IsZero() {
		return pm.now.Sub(at)
	}
	return 0
}

// timeOnVotes is how long blocks are taking from their proposal to their signature. It is capped, because a producer can
// slow the votes down by keeping its blocks from some signers. Signers that are slow by themselves allow for the rest.
func (pm *pacemaker) timeOnVotes() time.Duration {
	return min(max(pm.watch.signedAt.Sub(pm.parentAt), pm.inFlightFor()), pm.timing.Slack*3/4)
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
