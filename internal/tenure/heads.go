package tenure

import "time"

// With a window of heights a producer sends a head in every interval, so a missing head shows a failure long before the
// blocks in flight have been signed. But one lost packet looks the same. So unlike a cause, a missing head ends a turn only if a
// quorum misses it at the same time: a signer says ready only while it lasts, and producers forget such a ready soon.

// missesHead reports whether the producer has had room in the window for too long, and has proposed nothing. No head can
// come over a link that has closed, as those of a process that has died do.
func (pm *pacemaker) missesHead() bool {
	w := &pm.watch
	if pm.tip.Window() == 1 || !pm.inForce() || w.awaitsFirst || pm.switchIsDue() || !pm.rules.hasRoomForProposal() {
		w.headDueFrom = pm.now
		return false
	}
	limit := max(pm.tip.BlockInterval(), pm.spacing()) + pm.stretched(pm.timing.Slack)/4 + pm.diskAllowance() + pm.sealAllowance()
	return (pm.awakeSince(w.headDueFrom) > limit && pm.now.After(pm.own.deafUntil) || !pm.reaches(pm.mandate.Producer().Key)) && pm.hasStandby()
}

// spacing is the least time between two proposals, or 0 while the window has room for one in every interval. If the votes take
// longer than that, a producer that kept the interval would fill the window in a burst, and transfers would then wait for room.
// Blocks are also spaced out while they queue: see congestion.go.
func (pm *pacemaker) spacing() time.Duration {
	interval, heights := pm.tip.BlockInterval(), time.Duration(pm.depth())
	spacing := interval + min(pm.congestion.delay(max(interval, pm.timing.Slack/16)), pm.timing.Slack/8)
	if spread := pm.votesTook / heights; spread > interval {
		spacing = max(spacing, spread+spread/heights)
	}
	if heights == 1 || spacing == interval {
		return 0
	}
	return min(spacing, interval+pm.timing.Slack/2)
}

// timeVotes follows the signing of a block. The blocks that an outage held up say nothing of the next, so votesTook rises by steps, and
// all that were in flight together make only one.
func (pm *pacemaker) timeVotes(proposedAt time.Time) {
	took, most := pm.now.Sub(proposedAt), 2*max(pm.votesTook, pm.timing.Slack)
	if proposedAt.Before(pm.heldUpAt) {
		took = min(took, pm.votesTook)
	} else if took > most {
		took, pm.heldUpAt = most, pm.now
	}
	pm.votesTook = max(took, pm.votesTook/16*15)
}

// sealAllowance is for large blocks, which take a producer about as long to seal as they take this node to check.
func (pm *pacemaker) sealAllowance() time.Duration {
	if speed := pm.complaints.speed; speed > 0 {
		return time.Duration(pm.rules.proposedCount()) * time.Second / time.Duration(speed) / 2
	}
	return 0
}
