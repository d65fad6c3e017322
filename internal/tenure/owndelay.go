package tenure

import (
	"slices"
	"time"
)

// A node does not blame the producer for its own delays: a slow disk, a host that pauses it, or its distance from the signers.
// A hand-off needs the word of a quorum, and so does a block. So if every quorum has a slow signer in it, turns last long
// enough for a block, and if one has none, they end as soon as ever. A producer can cause none of these delays.
const (
	// syncsPerBlock is how many syncs a signer is allowed for one block, which is one more than it takes.
	syncsPerBlock = 6
	// slowestSync is the most that counts. A disk that takes longer hangs, and no block need wait for it.
	slowestSync = 10 * time.Second
	// votesPerBlock is how many times a block waits for a signer's message to cross the network.
	votesPerBlock = 3
)

// ownDelays is what a node has measured of itself.
type ownDelays struct {
	saves     [2]time.Duration // how long the last two took
	crawl     time.Duration    // the quicker of them, when both were last slow
	crawledAt time.Time        // and when that was
	saving    time.Duration    // since the last step
	deafUntil time.Time        // it may not have read what came during a slow one
	pauses    []pause          // that ended within the longest slack, oldest first
	starved   []pause          // likewise: see Starved
	arrears   []pause          // likewise, but the last may end later: see arrears.go
	roundTrip time.Duration    // see Distance
}

// A pause is a time in which the rules should have run, and did not.
type pause struct{ from, to time.Time }

// saved takes the time that the last vote record took to reach the disk.
func (pm *pacemaker) saved(took time.Duration) {
	if pm.role != Signer {
		return
	}
	pm.own.saves, pm.own.saving = [2]time.Duration{took, pm.own.saves[0]}, pm.own.saving+took
	pm.watch.heardAt = pm.watch.heardAt.Add(took) // heartbeats that came meanwhile are still unread
	if took > pm.timing.Slack/8 {
		pm.own.deafUntil = pm.now.Add(took + pm.timing.Tick) // and so are heads
	}
	if both := min(took, pm.own.saves[1], slowestSync); both > pm.timing.Slack/8 {
		pm.own.crawl, pm.own.crawledAt = both, pm.now.Add(took)
	}
}

// diskAllowance is how much longer a block may take at this signer. The slack allows for a usual disk. One slow save counts
// for nothing, since the process may only have been paused. With a window, the backlog of a slow disk takes a while to go after that.
func (pm *pacemaker) diskAllowance() time.Duration {
	sync := min(pm.own.saves[0], pm.own.saves[1], slowestSync)
	if pm.tip.Window() > 1 && pm.now.Sub(pm.own.crawledAt) < pm.forgivenAfter() {
		sync = pm.own.crawl
	}
	allowance := syncsPerBlock * max(sync-pm.timing.Slack/8, 0)
	if pm.tip.Window() > 1 {
		return 2 * allowance // each of its syncs may first wait for another block's
	}
	return allowance
}

// woke notes a pause if the step that is about to be taken is over a tick late.
func (pm *pacemaker) woke(now time.Time) {
	own, due := &pm.own, pm.now.Add(pm.timing.Tick)
	own.pauses = slices.DeleteFunc(own.pauses, func(p pause) bool { return now.Sub(p.to) > pm.maxSlack() })
	if due = due.Add(own.saving); now.Sub(due) > pm.timing.Tick {
		own.pauses = append(own.pauses, pause{due, now})
	}
	own.saving = 0
}

// pausedSince is for how long this node has been paused since some time.
func (pm *pacemaker) pausedSince(since time.Time) time.Duration {
	return pm.spentIn(pm.own.pauses, since)
}

// spentIn is how much of the time since a moment has passed in some spells.
func (pm *pacemaker) spentIn(spells []pause, since time.Time) (spent time.Duration) {
	for _, p := range spells {
		spent += max(earliest(p.to, pm.now).Sub(latest(p.from, since)), 0)
	}
	return spent
}

// awakeSince is the time since a moment, less this node's pauses and arrears.
func (pm *pacemaker) awakeSince(since time.Time) time.Duration {
	return pm.now.Sub(since) - pm.lostSince(since)
}

// excessDistance is how much farther this node is from a quorum than the slack allows for. Liars can make it no more than the
// distance to the farthest honest signer, whose vote they can make everyone wait for anyway.
func (pm *pacemaker) excessDistance() time.Duration {
	return min(max(pm.own.roundTrip-pm.timing.Slack/4, 0), pm.timing.Slack)
}

// voteAllowance is how much longer this signer's votes for one block may take.
func (pm *pacemaker) voteAllowance() time.Duration {
	return pm.diskAllowance() + votesPerBlock*pm.excessDistance()
}
