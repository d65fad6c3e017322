package tenure

import (
	"maps"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Under load, the backlog that a failure leaves is more than one block can take. Each hand-off costs time, so
// to depose the successor for the rest would only leave the next one more. A successor may therefore keep the job while it
// works the backlog off.
//
// Invariant: that makes no wallet wait longer than the successor could have by idling through its grace. So hostile
// producers in a row still add one grace each to the longest wait. But new transfers queue behind the backlog, and after a
// long outage a hostile successor could keep them waiting for nearly as long. So the excuse ends after Timing.Drain.

// drainParts is how fast an inherited wait must fall: by one part in so many of the time that passes.
const drainParts = 8

// An inheritance is one gateway's backlog, as the rung's own producer found it.
type inheritance struct {
	oldest  time.Time     // since when the oldest transfer had been waiting
	allowed time.Duration // its wait at the end of the grace
}

// noteInheritance follows a complaint. Only those from before the hand-off's first block say what it inherits.
func (pm *pacemaker) noteInheritance(from ledger.Key, c *Complaint) {
	if w := &pm.watch; pm.tip.Window() == 1 && pm.mandate.Turn == w.began && !w.began.Elected() && w.firstBlock == 0 && pm.now.Before(w.graceUntil) {
		oldest := pm.now.Add(-c.Waited())
		pm.complaints.inherited[from] = inheritance{oldest, w.graceUntil.Sub(oldest)}
	}
}

// isDraining reports whether a complaint is of an inherited backlog that the acting producer is working off.
func (pm *pacemaker) isDraining(from ledger.Key, c *Complaint) bool {
	w := &pm.watch
	found, inherited := pm.complaints.inherited[from]
	if !inherited || w.firstBlock == 0 || !pm.backlogIsShared() || pm.rungHasHad(pm.timing.Drain) {
		return false
	}
	// A busy block may not have reached this gateway's oldest transfer yet. An idle one ends the grace at once.
	served := c.Height < w.firstBlock || pm.tip.Count > 0 && pm.tipIsBusy() || pm.now.Add(-c.Waited()).Sub(found.oldest) > pm.timing.Heartbeat
	return served && c.Waited() < found.allowed-max(pm.now.Sub(w.graceUntil), 0)/drainParts
}

// rungHasHad reports whether a time that the rung was given is up. It ends early with the last block that fits in it, since a
// hand-off just after a block voids no proposal, and leaves the successor a stream to carry over.
func (pm *pacemaker) rungHasHad(given time.Duration) bool {
	return latest(pm.now, pm.watch.signedAt.Add(pm.tip.BlockInterval())).Sub(pm.watch.climbedAt) > given
}

// backlogIsShared reports whether several gateways have lately complained. One alone could invent a backlog, to keep winners out.
func (pm *pacemaker) backlogIsShared() bool {
	return pm.complainersSince(pm.now.Add(-pm.timing.Drain)) > 1
}

// forgetDrained follows a block. A gateway that was not complaining just before one has no backlog left.
func (pm *pacemaker) forgetDrained() {
	c, shared := &pm.complaints, pm.backlogIsShared()
	maps.DeleteFunc(c.inherited, func(gateway ledger.Key, _ inheritance) bool {
		r := c.credit[gateway]
		return !shared || r == nil || pm.now.Sub(r.heardAt) > pauseBeats*pm.timing.Heartbeat
	})
	if !shared {
		clear(c.overworkedBy)
	}
	if len(c.inherited) == 0 && pm.complainers() < 2 {
		pm.watch.inherits = false
	}
}
