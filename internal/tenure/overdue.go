package tenure

import "time"

// With a window of heights, most of a wallet's wait is the quorum's votes, and not the wait for a block. So a gateway first takes
// off what the producer does not answer for, and complains of the rest at a shorter limit. For example, with 50 ms blocks and a
// slack of 1 s, it complains of a transfer that a block leaves out after 550 ms, or that is unconfirmed for any reason after 1.3 s.
//
// The first kind needs a second gateway's complaint, since one stalled link looks the same. The second kind is enough alone, so
// it is what bounds a censor. A complaint's wait says which it is: the producer's part if that is below the longer limit, or else all.

// complaintLimit is the least wait of which a gateway complains.
func (pm *pacemaker) complaintLimit() time.Duration {
	if pm.tip.Window() == 1 {
		return pm.waitLimit()
	}
	return pm.tip.BlockInterval() + pm.timing.Slack/2
}

// votesAllowed is the most that is taken off a wait for the votes. It is capped, because a producer can slow the votes down by
// keeping its blocks from some signers. Signers that are slow by themselves allow for the rest.
func (pm *pacemaker) votesAllowed() time.Duration { return pm.timing.Slack * 3 / 4 }

// countedWait returns the producer's part of the wait in a complaint that has just been noted, or 0 if that needs a second.
// A gateway that is more than a trip behind the chain has caused that much of the wait itself.
func (pm *pacemaker) countedWait(c *Complaint) time.Duration {
	if pm.tip.Window() == 1 {
		return c.Waited()
	}
	behind := max(time.Duration(min(pm.tip.Height-c.Height, pm.tip.Window()))*pm.tip.BlockInterval()-pm.timing.Slack/4, 0)
	switch part := c.Waited() - pm.votesAllowed(); {
	case part >= pm.complaintLimit():
		return part - behind
	case len(pm.tip.Settings.Gateways) > 1 && pm.complainersSince(pm.now.Add(-2*pm.timing.Heartbeat)) < 2:
		return 0
	}
	return c.Waited() - behind
}

// producersPart returns the wait for a complaint, given the longest at this gateway.
func (pm *pacemaker) producersPart(longest time.Duration) time.Duration {
	wait := longest - pm.lostSince(pm.now.Add(-longest)) - pm.excessDistance()
	if pm.tip.Window() == 1 {
		return wait
	}
	if longest > pm.complaintLimit() && pm.tip.Settings.Gateways.Has(pm.self) {
		pm.probe()
	}
	votes := pm.timeOnVotes()
	pm.followBacklog(wait, votes)
	if pm.isCatchingUp() {
		votes = pm.votesAllowed()
	}
	if wait = pm.lessHeldOver(wait) - pm.quorumsPart(); wait > pm.complaintLimit()+pm.bulkAllowance()+pm.votesAllowed() {
		return wait
	}
	return wait - votes
}

// inFlightFor is the age of the acting turn's oldest proposal that is not signed, or 0.
func (pm *pacemaker) inFlightFor() time.Duration {
	if at := pm.rules.oldestProposalAt(); !at.IsZero() {
		return pm.now.Sub(at)
	}
	return 0
}

// timeOnVotes is how long blocks are taking from their proposal to their signature. No transfer waits for the votes of empty
// blocks, such as those of a producer that hears nothing.
func (pm *pacemaker) timeOnVotes() time.Duration {
	if at := pm.rules.newestProposalAt(); !at.IsZero() && pm.carriesNothing() {
		return pm.now.Sub(at)
	}
	return max(pm.watch.signedAt.Sub(pm.parentAt), pm.inFlightFor())
}

// carriesNothing reports whether the tip and the acting turn's proposals are all empty.
func (pm *pacemaker) carriesNothing() bool { return pm.tip.Count == 0 && pm.rules.proposedCount() == 0 }
