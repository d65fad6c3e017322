package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// What a gateway holds as an outage ends says little of its backlog, since wallets that were turned away come back over the next
// seconds. Nor is that backlog served in the order of its coming: what is owed goes first. So with a window, a gateway that they
// crowd gives the aftermath the ceiling that it would give a backlog as old as the outage (see heldover.go), and counts a spare
// transfer's wait from the outage's end. Winners decline meanwhile, because an election in a drain voids large blocks.
//
// Invariant: a producer cannot earn the ceiling by leaving transfers out. They must have waited in the outage, or have come faster
// than the promise. Nor can it feign an outage by its dates, since the node must itself have been without a quorum.

// An outage is a gap between the dates of two blocks.
type outage struct {
	length  time.Duration
	endedAt time.Time
	backlog time.Duration // the wait that it is taken to have left at this gateway, until that has gone

	awayAt   time.Time // when this node was last without a quorum, or was coming back
	awayFrom time.Time // when it saw the last block before that, or zero if it has started since
}

func (pm *pacemaker) isAway() bool { return !pm.rules.isActive() || pm.inOutage() }

func (pm *pacemaker) noteAbsence() {
	if o := &pm.outage; pm.isAway() {
		if pm.now.Sub(o.awayAt) > pm.timing.Drain {
			o.awayFrom = pm.watch.signedAt
		}
		o.awayAt = pm.now
	}
}

// noteOutage is told of a tip that is about to replace the view's.
func (pm *pacemaker) noteOutage(tip *ledger.Tip) {
	o := &pm.outage
	gap := tip.Time().Sub(pm.tip.Time()) - time.Duration(tip.Height-pm.tip.Height)*pm.waitLimit()
	if pm.tip.Window() == 1 || pm.tip.Height == 0 || gap <= pm.outageLeft() || pm.now.Sub(o.awayAt) > pm.timing.Drain {
		return
	}
	// A node that is catching up also meets outages of long ago.
	o.length, o.endedAt = min(gap, pm.now.Sub(o.awayFrom), pm.timing.Memory), pm.now.Add(min(tip.Time().Sub(pm.now), 0))
}

// followAftermath keeps track of whether the last outage has left this gateway a backlog. A wait that began after the outage is
// no sign of one, since a censor causes that too.
func (pm *pacemaker) followAftermath(e Waited, calm bool) {
	switch o := &pm.outage; {
	case e.WithinPromise && calm:
		o.backlog = 0
	case !e.WithinPromise && pm.sinceOutage() < pm.timing.Drain:
		o.backlog = o.length
	default:
		o.backlog = min(max(o.backlog, e.Longest-pm.sinceOutage()), o.length)
	}
}

// outageLeft is the most by which the last outage can still raise a gateway's ceiling.
func (pm *pacemaker) outageLeft() time.Duration { return pm.leftOf(pm.outage.length) }

func (pm *pacemaker) leftOf(wait time.Duration) time.Duration {
	return max(wait-pm.fallenAfter(min(pm.sinceOutage(), 2*pm.timing.Memory)), 0)
}

func (pm *pacemaker) sinceOutage() time.Duration { return pm.now.Sub(pm.outage.endedAt) }

// isAftermath reports whether a gateway's waits are put down to the last outage. Light blocks have no backlog to clear.
func (pm *pacemaker) isAftermath(e Waited) bool {
	left, wait := pm.leftOf(pm.outage.backlog), max(e.Longest-e.Spare, min(e.Longest, pm.sinceOutage()))
	return left > 0 && pm.tipIsBusy() && !pm.hasHeldTooLong(wait) && wait <= left+pm.complaintLimit()+pm.votesAllowed()
}

// mayBeDraining is for a node that cannot see the gateways' waits.
func (pm *pacemaker) mayBeDraining() bool {
	return pm.sinceOutage() < pm.outageLeft() && pm.tipIsBusy()
}
