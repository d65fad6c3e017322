package tenure

import "github.com/tallyport/quillway/ledger"

// A producer that has just restarted is connected long before it can lead. So it is not given the job while its last status
// shows a tip that is far behind. It still counts as a standby, or a hostile producer could silence complaints by keeping its
// blocks from the others.

// farBehindBlocks is more than a producer lags while it fetches each block from the signers. One that is less far behind
// catches up sooner than a hostile successor would give the job back.
const farBehindBlocks = 4 * ledger.MaxWindow

func (v *view) isFarAbove(height uint64) bool {
	return height < v.tip.Height && v.tip.Height-height > farBehindBlocks
}

// told takes the tip in a peer's status.
func (pm *pacemaker) told(from ledger.Key, height uint64) {
	if delete(pm.behindAt, from); pm.reaches(from) && pm.isFarAbove(height) {
		pm.behindAt[from] = pm.now
	}
}

// isBehind reports whether a producer has lately been far behind. The next status that it sends may never come.
func (pm *pacemaker) isBehind(producer ledger.Key) bool {
	return pm.now.Sub(pm.behindAt[producer]) < pm.timing.Drain
}

// yieldsToFitter reports whether a producer is far behind, and a standing one that is not could take the turn.
func (pm *pacemaker) yieldsToFitter(producer ledger.Key) bool {
	return pm.isBehind(producer) && !pm.everyStanding(pm.isBehind)
}
