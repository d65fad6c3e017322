package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Signers cannot see what a producer leaves out, so they ask what wallets are getting: a listed
// gateway complains while one of its transfers has waited too long. One clock thus covers throttling,
// censoring and limping alike.

// complaints is what a node knows of listed gateways' backlogs.
type complaints struct {
	heardAt  time.Time                 // the last, of any turn
	gateways []ledger.Key              // that have complained of this turn
	accused  map[ledger.Key]ledger.Key // in this tenure: the producer whose hand-off each gateway ended by its word alone
	suspect  ledger.Key                // the last producer that had its chance
	graceAt  time.Time                 // when the acting producer's grace began

	// At a gateway:
	cutOffAt time.Time     // when it was last in an outage
	owed     time.Duration // the longest wait then
	sentAt   time.Time
}

// waited complains if this is a listed gateway, and its oldest executable transfer has waited too long.
func (m *Machine) waited(e Waited) {
	c := &m.complaints
	if m.recovery.phase != Active || m.inOutage() {
		c.cutOffAt, c.owed = m.now, e.Longest
	}
	if e.Longest <= m.waitLimit() || !m.tip.Settings.Gateways.Has(m.self) ||
		m.draining(e.Longest) || m.now.Sub(c.sentAt) < m.timing.Heartbeat {
		return
	}
	c.sentAt = m.now
	listens := func(peer ledger.Key) bool { return m.isSigner(peer) || m.tip.Settings.Standing.Has(peer) }
	m.send(m.peersWhere(listens), &Complaint{Height: e.Height, WaitedMillis: uint32(min(e.Longest, time.Hour).Milliseconds())})
}

// inOutage reports whether this gateway has neither a quorum nor blocks. Links alone prove nothing,
// since liars can close theirs at will. The pause must be longer than a producer can make and keep its job.
func (m *Machine) inOutage() bool {
	return !m.reachesQuorum() && m.now.Sub(m.watch.signedAt) > 2*m.waitLimit()
}

// draining excuses the backlog of an outage: at first in any case, and then while its longest wait
// falls by two seconds a second. A hand-off would only have the backlog sent and checked again.
func (m *Machine) draining(longest time.Duration) bool {
	late := m.now.Sub(m.complaints.cutOffAt) - m.timing.Drain
	return late < 0 || late < m.complaints.owed && longest < m.complaints.owed+m.timing.Drain-2*late
}

func (m *Machine) waitLimit() time.Duration { return m.timing.WaitLimit(m.tip.Genesis.BlockInterval()) }

// onComplaint takes a listed gateway's word, which nobody can check. A liar must not pass the job round
// the honest producers and back to its accomplice, and yet two hostile producers must not use up an
// honest gateway's word and then starve it. So once its word alone has ended a hand-off, it ends another
// producer's only for a standing one that has not had a turn in this tenure, or after Timing.Memory.
func (m *Machine) onComplaint(from ledger.Key, complaint *Complaint) {
	c := &m.complaints
	if !m.inForce() || !m.tip.Settings.Gateways.Has(from) {
		return
	}
	if complaint.Height >= m.tip.Height {
		c.heardAt = m.now
	}
	if !m.answersFor(complaint.Waited(), complaint.Height) {
		return
	}
	if !slices.Contains(c.gateways, from) {
		c.gateways = append(c.gateways, from)
	}
	accused, spent := c.accused[from]
	untried := m.mandate.Ranking[min(int(m.mandate.Turn.Attempt)+1, len(m.mandate.Ranking)):]
	if !spent || accused == m.mandate.Producer().Key || len(c.gateways) > 1 ||
		slices.ContainsFunc(untried, m.eligibleStanding) || m.now.Sub(m.watch.enteredAt) > m.timing.Memory {
		m.blame(m.mandate.Turn, ledger.CauseBacklog)
	}
}

// answersFor reports whether the acting producer is to blame for something that has waited so long,
// as seen from a tip of this height. A hand-off first gets one block of its own, or time enough for one,
// so that complaints alone can never stop blocks. So does a standing winner, or the backlog that it
// inherits could hand the job back to whoever ran that up. Any other winner is to blame at once, or
// bidders could pass a backlog from one to the next; and so is the suspect, which has had its time.
func (m *Machine) answersFor(waited time.Duration, height uint64) bool {
	extra := (m.stretched(m.timing.Slack) - m.timing.Slack) * 3 / 4
	w, producer := &m.watch, m.mandate.Producer()
	switch {
	case waited < m.waitLimit()+extra || height+1 < m.tip.Height || !m.hasStandby():
		return false
	case m.mandate.Turn.Attempt == 0 && (!m.isStanding(producer) || producer.Key == m.complaints.suspect):
		return true
	default:
		age := m.now.Sub(m.complaints.graceAt) - extra
		return age > m.waitLimit() || age > 0 && w.firstBlock > 0 && height >= w.firstBlock
	}
}

// onLoneWord reports whether one gateway of several is all that this signer has against the turn.
func (m *Machine) onLoneWord() bool {
	return m.watch.cause == ledger.CauseBacklog && len(m.complaints.gateways) == 1 && len(m.tip.Settings.Gateways) > 1
}

// closeComplaints ends those against the current turn, as the next one opens.
func (m *Machine) closeComplaints(next ledger.Turn) {
	c := &m.complaints
	if m.onLoneWord() && m.mandate.Turn.Attempt > 0 {
		c.accused[c.gateways[0]] = m.mandate.Producer().Key
	}
	if next.Base != m.mandate.Turn.Base {
		clear(c.accused)
	}
	if m.hadItsChance(next) {
		c.suspect = m.mandate.Producer().Key
	}
	c.gateways = nil
}

// hadItsChance reports whether the turn that is ending made a block, took a whole slack, or was a
// hand-off that failed. Liars can hold an election back to cut an honest turn short, and that must
// not clear the producer before it.
func (m *Machine) hadItsChance(next ledger.Turn) bool {
	w, turn := &m.watch, m.mandate.Turn
	failed := turn.Attempt > 0 && next.Base == turn.Base
	return w.fault != ledger.CausePassedOver && (w.firstBlock > 0 || m.now.Sub(w.enteredAt) > m.timing.Slack || failed)
}
