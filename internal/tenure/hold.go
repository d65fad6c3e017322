package tenure

import (
	"time"

	"github.com/tallyport/quillway/internal/budget"
)

// A gateway cannot tell a long drain from a censor that fills its blocks, so every excuse for a backlog ends after longestHold.
// That is counted in slacks, but wallets' deadlines are in seconds, and go by blocks' dates. A transfer's clock stops as those
// near its deadline (see package pool), and the excuse must have ended by then.
//
// Invariant: at a pace that leaves room for it, no backlog excuses the wait in one rung of a payment with safeDeadline
// until its clock has stopped, however the producer dates its blocks.

const (
	// safeDeadline is the shortest that a producer must not be able to let run out unblamed.
	safeDeadline = 12 * time.Second
	// deadlineMargin is for a payment's way to the gateway, and for the error of the gateway's clock.
	deadlineMargin = time.Second
)

// A report is a gateway's longest wait, with the longestHold of that moment.
type report struct{ wait, hold time.Duration }

// longestHold leaves one slack of the longest for the hand-off. It keeps to safeDeadline only if a successor then has twice the
// wait of which one gateway may complain. With less, a drain's time would go into hand-offs.
func (pm *pacemaker) longestHold() time.Duration {
	bySlack, limit := pm.maxSlack()-pm.timing.Slack, pm.complaintLimit()
	if pm.tip.Window() > 1 {
		limit += pm.votesAllowed()
	}
	byDeadline := safeDeadline - deadlineMargin - budget.After(pm.tip).DeadlineLead()
	if byDeadline < 2*limit {
		return bySlack
	}
	return min(bySlack, byDeadline-pm.datedAhead())
}

// datedAhead is how much sooner deadlines come because of the tip's date. What signers would not allow is a clock's doing.
func (pm *pacemaker) datedAhead() time.Duration {
	if ahead := pm.tip.Time().Sub(pm.now); ahead > 0 && ahead <= pm.timing.Drift+deadlineMargin {
		return ahead
	}
	return 0
}

// hasHeldTooLong reports whether so much of a wait has passed on this rung, and since the last outage, that no backlog excuses it.
func (pm *pacemaker) hasHeldTooLong(wait time.Duration) bool {
	return min(wait, pm.onRung(), pm.sinceOutage()) >= pm.longestHold()
}

// withStoppedClocks judges the last wait again if dates have leapt ahead since. The very block that makes it too long may have
// stopped its clock. The outbox can see that block before the rules do, so the last wait is kept until they have.
func (pm *pacemaker) withStoppedClocks(e Waited) Waited {
	last, hold := pm.complaints.reported, pm.longestHold()
	if e.Height <= pm.tip.Height || e.Longest > last.wait {
		pm.complaints.reported = report{e.Longest, hold}
	}
	if hold < last.hold && pm.hasHeldTooLong(last.wait) {
		e.Longest = max(e.Longest, last.wait)
	}
	return e
}
