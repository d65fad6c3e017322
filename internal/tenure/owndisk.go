package tenure

import "time"

// A signer does not blame the producer for its own disk. A hand-off needs the word of a quorum, and so does a block. So if
// every quorum has a slow disk in it, turns last long enough for a block, and if one has none, they end as soon as ever.
const (
	// syncsPerBlock is how many syncs a signer is allowed for one block, which is one more than it takes.
	syncsPerBlock = 6
	// slowestSync is the most that counts. A disk that takes longer hangs, and no block need wait for it.
	slowestSync = 10 * time.Second
)

// saved takes the time that the last vote record took to reach the disk.
func (pm *pacemaker) saved(took time.Duration) {
	if pm.role != Signer {
		return
	}
	pm.saves = [2]time.Duration{took, pm.saves[0]}
	pm.watch.heardAt = pm.watch.heardAt.Add(took) // heartbeats that came meanwhile are still unread
}

// diskAllowance is how much longer a block may take at this signer. The slack allows for a usual disk. One slow save counts
// for nothing, since the process may only have been paused.
func (pm *pacemaker) diskAllowance() time.Duration {
	return syncsPerBlock * max(min(pm.saves[0], pm.saves[1], slowestSync)-pm.timing.Slack/8, 0)
}
