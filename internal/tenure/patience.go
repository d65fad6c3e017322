package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A new producer waits for signers' locks before its first proposal, while signers wait for that proposal. Both sides take
// their deadlines from patience.
//
// Invariant: an honest producer proposes before signers find it late, whatever each node's slack has grown to. It counts on the
// least patience that a signer can have, and tells signers when it needs their allowance for a lock. Only a producer that has
// missed a lock counts on more, and after a turn that failed for another reason it counts on the least again.

// patience is how long a signer whose slack has grown to this waits for a turn's first proposal.
func (v *view) patience(slack time.Duration, allowsForLock bool) time.Duration {
	patience := v.timing.Start + slack/4
	if allowsForLock && v.tip.Window() > 1 {
		patience += v.lockWait(slack)
	}
	return patience
}

// lockWait is the time for fetching a block that a signer may be locked on. With a window that takes one round trip for the
// heads of the block's branch, and another for their transfers.
func (v *view) lockWait(slack time.Duration) time.Duration {
	if v.tip.Window() > 1 {
		return slack * 3 / 8
	}
	return slack / 8
}

// firstWaits returns how long after its turn opens a producer stops waiting for signers' reports, and for a block that one of
// them is locked on. Each leaves a fifth of the signers' patience for sealing and sending.
//
// Liars can always withhold their reports, and signers that have restarted or been cut off have seen no turn fail. So the
// producer counts on a longer slack only as often as it has just missed a lock.
func (m *Machine) firstWaits() (forReports, forLock time.Duration) {
	least := m.timing.Slack
	slack := min(m.pacemaker.stretched(least), least<<min(m.window.missedLocks, maxDoublings))
	grown := func(wait time.Duration, allowsForLock bool) time.Duration {
		return min(time.Duration(float64(wait)*float64(slack)/float64(least)), m.patience(slack, allowsForLock)*4/5)
	}
	gather := m.timing.Gather
	if m.tip.Window() > 1 {
		gather *= 2 // a round trip to the farthest signer, which a short slack's Gather is not
	}
	return grown(gather, false), grown(gather+m.lockWait(least), true)
}

// askForPatience shows signers the pledge certificate whose block this producer waits for. It may have been reported to nobody else.
func (m *Machine) askForPatience() {
	l := m.lead
	if l == nil || m.tip.Window() == 1 || len(l.proposals) > 0 || !m.now.Before(l.fetchUntil) || m.now.Before(l.asksAt) {
		return
	}
	if b := m.awaitedPledged(m.window.latestPledged(true)); b != nil {
		l.asksAt = m.now.Add(m.timing.Heartbeat)
		m.send(m.peersWhere(m.isSigner), b.pledged)
	}
}

// shown takes a certificate from the acting producer as its word that it waits for that block, even if this node knows the block
// to be dead. A hostile producer gains nothing, since it could as well propose and have the longer wait for a signed block.
func (pm *pacemaker) shown(from ledger.Key, proof *Proof) {
	if proof.Kind == ledger.KindPledge && pm.isActing(from) {
		pm.watch.awaitsLock = true
	}
}

// lockAllowance is how much later a turn's first proposal may come, because its producer may be fetching a locked block.
func (pm *pacemaker) lockAllowance(slack time.Duration) time.Duration {
	if w := &pm.watch; !w.awaitsFirst || pm.tip.Window() == 1 || !w.awaitsLock && !pm.rules.knowsPledged() {
		return 0
	}
	return pm.patience(slack, true) - pm.patience(slack, false) + pm.quorumsPart()/votesPerBlock
}
