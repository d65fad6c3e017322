package tenure

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// The pacemaker is the policy for replacing a producer: it decides when a turn has failed, and why. It bears only on how soon
// blocks flow. Whatever it decides, the voting rules sign one chain.
//
// It sees no block, vote or record. The rules tell it what has happened and ask for its judgement, mostly through the methods
// in this file, and never touch its fields. Its timeouts are in watch.go, heads.go, owndelay.go, arrears.go and probe.go; its gateways' complaints
// in backlog.go, overdue.go, heldover.go, hold.go, aftermath.go, credit.go, inherit.go and overwork.go; and who is passed over in passover.go, behind.go and decline.go.
type pacemaker struct {
	*view
	rules pacedRules

	watch      watch
	complaints complaints
	failures   failures
	setbacks   setbacks
	lag        lag
	outage     outage
	slack      time.Duration // grows by an eighth of each rung that makes no block, and falls to twice what a block needed
	votesTook  time.Duration // about the longest that a recent block has taken, from its proposal to its signature
	heldUpAt   time.Time     // when a block last took far longer than that
	congestion congestion
	own        ownDelays
	probes     probes
	behindAt   map[ledger.Key]time.Time // when each connected peer last showed a tip that is far behind
	approvedAt time.Time                // when it heard of an approved switch that no block has carried yet
	leftOut    omission                 // the first of a lap: see lapLeftOut
}

// pacedRules is all that the pacemaker may ask of the rules.
type pacedRules interface {
	isActive() bool
	isLeading() bool
	// awaitsProposal reports whether no block is on its way to being signed, so that only the producer can make progress.
	awaitsProposal() bool
	// proposedCount is how many transfers the acting turn has proposed that are not yet signed.
	proposedCount() uint32
	// hasRoomForProposal reports whether the acting turn's next proposal would be in the window, and no hand-over is due.
	hasRoomForProposal() bool
	// knowsPledged reports whether a block above the tip has a pledge certificate.
	knowsPledged() bool
	// lacksSigned reports whether a block above the tip has a signature certificate.
	lacksSigned() bool
	// oldestProposalAt is when the acting turn's lowest unsigned block was first heard of, or zero if it has none.
	oldestProposalAt() time.Time
	newestProposalAt() time.Time
	proposedTwice(producer ledger.Key) bool
	holdsDatesBack() bool

	send(to []ledger.Key, message Message)
	// hurry has this node seal its next block early, if it leads.
	hurry()
	forgetReadies()
	secondLoss()
}

func newPacemaker(v *view, rules pacedRules) pacemaker {
	pm := pacemaker{
		view: v, rules: rules,
		complaints: complaints{
			cutOffAt: v.now, early: map[ledger.Key]*Complaint{}, credit: map[ledger.Key]*credit{}, inherited: map[ledger.Key]inheritance{},
			overworkedBy: map[ledger.Key]bool{},
		},
		failures: failures{at: map[ledger.Key]time.Time{}}, behindAt: map[ledger.Key]time.Time{}, outage: outage{awayAt: v.now},
	}
	pm.caughtUp()
	return pm
}

// caughtUp starts the timeouts afresh.
func (pm *pacemaker) caughtUp() { pm.watch.restart(pm.now) }

// recalled takes the turn that the node found on its disk.
func (pm *pacemaker) recalled(turn ledger.Turn) { pm.watch.began = turn }

// heardFrom takes any message or new link as a sign of life.
func (pm *pacemaker) heardFrom(peer ledger.Key) {
	if pm.isActing(peer) {
		pm.watch.heardAt = pm.now
	}
}

// proposed notes a sound proposal of the acting turn, and whether it is of an earlier turn's block that fills the window.
func (pm *pacemaker) proposed(inheritsFullWindow bool) {
	w := &pm.watch
	w.awaitsRoom = w.awaitsRoom || inheritsFullWindow && w.awaitsFirst && pm.tip.Window() > 1
	w.awaitsFirst, w.headDueFrom = false, pm.now
}

// lockedOn notes this signer's lock on a block that was sealed in some turn.
func (pm *pacemaker) lockedOn(turn ledger.Turn) {
	if w := &pm.watch; turn == pm.mandate.Turn && w.lockedAt.IsZero() {
		w.lockedAt = pm.now
	}
}

// resigned takes the acting producer's word that it leads no longer.
func (pm *pacemaker) resigned() {
	pm.watch.resigned = true
	pm.blame(pm.mandate.Turn, ledger.CauseResigned)
}

// checked takes this node's speed, if it could tell.
func (pm *pacemaker) checked(speed uint32) { pm.complaints.speed = cmp.Or(speed, pm.complaints.speed) }

func (pm *pacemaker) approved(e Approved) {
	switch {
	case e.Epoch != pm.epoch()+1:
	case e.Waits:
		pm.approvedAt = time.Time{}
	case pm.approvedAt.IsZero():
		pm.approvedAt = pm.now
	}
}

// switched follows a switch block.
func (pm *pacemaker) switched() {
	pm.forgetFormerMembers()
	pm.approvedAt = time.Time{}
}

// beforeTip is told of a tip that is about to replace the view's, and may be many blocks on. It returns how overdue that was, for afterTip.
func (pm *pacemaker) beforeTip(tip *ledger.Tip) (overdue time.Duration) {
	overdue = pm.overdue()
	if at := pm.rules.oldestProposalAt(); !at.IsZero() {
		pm.timeVotes(at)
		if tip.Turn == pm.mandate.Turn { // a block that is proposed again may have had most of its votes already
			pm.congestion.sample(pm.now, tip.Producer, pm.now.Sub(at))
		}
	}
	if pm.now.Sub(pm.watch.signedAt) >= pm.waitLimit() {
		pm.complaints.resumed = tip.Height
	}
	pm.noteCarried(tip)
	pm.noteOutage(tip)
	pm.watch.signedAt = pm.now
	return overdue
}

// afterTip judges the new tip, once the rules have entered any turn that it shows.
func (pm *pacemaker) afterTip(overdue time.Duration) {
	if w := &pm.watch; w.awaitsRoom && !pm.mandate.Turn.Elected() { // only now can the turn propose a block of its own
		w.awaitsRoom, w.graceUntil = false, latest(w.graceUntil, pm.now.Add(pm.stretched(pm.timing.Slack)*3/4))
	}
	pm.watchBlock(overdue)
	pm.forgetDrained()
	pm.complaints.largest = max(pm.tip.Count, pm.complaints.largest/8*7)
	pm.replayComplaints()
}

// judge looks for a cause to end the rung, unless it has one.
func (pm *pacemaker) judge() {
	pm.noteLag()
	pm.noteAbsence()
	if overdue := pm.overdue(); pm.votes() && pm.rules.isActive() && pm.inForce() &&
		(overdue > pm.timing.Slack/3 && !pm.rules.awaitsProposal() || overdue > pm.timing.Slack/8 && pm.watch.awaitsFirst) {
		pm.probe()
	}
	if pm.watch.missesHead = pm.missesHead(); pm.watch.missesHead {
		pm.watch.missedHeadAt = pm.now
	}
	pm.forgive()
	if pm.watch.cause == ledger.CauseNone || !pm.inForce() {
		if pm.watch.cause = pm.findCause(); pm.watch.cause != ledger.CauseNone && pm.inForce() {
			pm.noteCause()
		}
	}
}

// cause is why the rung should end, as last judged.
func (pm *pacemaker) cause() ledger.Cause { return pm.watch.cause }

// wantsHandOff returns what this signer should say ready for at this moment, or CauseNone.
func (pm *pacemaker) wantsHandOff() ledger.Cause {
	if pm.watch.cause == ledger.CauseNone && pm.watch.missesHead {
		return ledger.CauseLate
	}
	return pm.watch.cause
}

// leaving follows a mandate that is about to be entered. If that is a hand-off just after a head was missing, a quorum missed it too.
func (pm *pacemaker) leaving(next *ledger.Mandate) {
	pm.noteSetback(next)
	w := &pm.watch
	if pm.inForce() && !next.Turn.Elected() && w.cause == ledger.CauseNone && pm.now.Sub(w.missedHeadAt) < pm.timing.Resend {
		w.cause = ledger.CauseLate
		pm.noteCause()
	}
}

// lacksHead is missesHead, as last judged.
func (pm *pacemaker) lacksHead() bool { return pm.watch.missesHead }

func (pm *pacemaker) hasFault() bool { return pm.watch.fault != ledger.CauseNone }

// isLastHope reports whether a failure would give the job straight back to a producer that gateways complain of.
func (pm *pacemaker) isLastHope() bool { return pm.watch.isLastHope }

func (pm *pacemaker) hasResigned() bool { return pm.watch.resigned }

func (pm *pacemaker) awaitsFirstProposal() bool { return pm.watch.awaitsFirst }

func (pm *pacemaker) switchIsDue() bool { return !pm.approvedAt.IsZero() }

// signedAt is when the node saw the tip signed, or caught up.
func (pm *pacemaker) signedAt() time.Time { return pm.watch.signedAt }

// climbedSince reports whether the rung began after some time.
func (pm *pacemaker) climbedSince(since time.Time) bool { return pm.watch.climbedAt.After(since) }

// allowsElection reports whether the rung has made a block, gateways have had so long to complain of that, and the backlog that
// it inherited has gone.
func (pm *pacemaker) allowsElection(wait time.Duration) bool {
	provedAt, drained := pm.watch.provedAt, len(pm.complaints.inherited) == 0
	return pm.inForce() && !provedAt.IsZero() && drained && (pm.mandate.Turn.Elected() || pm.now.Sub(provedAt) > wait)
}

// ringIsLost reports whether to lend this rung to the winner, because no standing producer is within reach, or because
// all have failed and a switch is waiting that may replace them. The lent rung is another producer's in each lap.
func (pm *pacemaker) ringIsLost() bool {
	reached := func(p ledger.Member) bool { return pm.reaches(p.Key) }
	return pm.lapFailed() && pm.failedRungs()%(pm.lap()+1) == 0 && (!pm.approvedAt.IsZero() || !slices.ContainsFunc(pm.tip.Settings.Standing, reached))
}

// ended says why the turn that is being left has ended.
func (pm *pacemaker) ended(next *ledger.Mandate) Ended {
	e := Ended{Producer: pm.mandate.Producer().Key, Next: next}
	switch {
	case !pm.inForce():
		e.Cause = ledger.CauseSwitched
	case pm.watch.blamed != nil: // which may be an earlier turn on this rung
		e.Producer, e.Cause, e.Complainers = pm.watch.blamed.Producer().Key, pm.watch.cause, pm.complaints.gateways
	}
	return e
}
