package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A lying gateway could complain of each honest producer in turn, to bring its accomplice back in every lap. So one
// gateway's word does not pass the job to a producer that has lately failed for all to see. If that producer is in truth the
// only honest one, the gateway's wallets move to another, and two gateways' word passes nobody over.

// Under load a failure also leaves a backlog that takes several blocks to clear, and gateways complain of each producer that
// inherits it. So for Timing.Drain that backlog is put down to the failure, and does not bring the failed producer back.

// fewestToPassOver is how many gateways must be listed. With fewer, the only other one may be the liar.
const fewestToPassOver = 3

// failures is which standing producers have lately failed on more than one gateway's word.
type failures struct {
	at   map[ledger.Key]time.Time
	last ledger.Key

	// The last producer that lost its turn to a complaint. The first complaint can end a turn before the others arrive.
	ousted     ledger.Key
	oustedAt   time.Time
	first, tip uint64 // the heights between which complaints are of that turn
}

// noteCause follows the first cause on a rung.
func (m *Machine) noteCause() {
	w := &m.watch
	w.blamed = m.mandate
	// Liars can open an election just before a deadline, or in a backlog, that its winner inherits.
	w.unfair = m.mandate.Turn != w.began && w.firstBlock == 0 && (w.cause == ledger.CauseBacklog || m.now.Sub(w.enteredAt) < m.timing.Slack)
}

// noteFailure follows the end of a rung.
func (m *Machine) noteFailure() {
	w, f := &m.watch, &m.failures
	if m.inForce() && m.lapFailed() { // that is an outage, in which only a hostile producer can keep its record clean
		clear(f.at)
		return
	}
	if !m.inForce() || w.blamed == nil || w.unfair || !m.tip.Settings.Standing.Has(w.blamed.Producer().Key) {
		return
	}
	switch cause := w.cause; {
	case cause == ledger.CausePassedOver, cause == ledger.CauseCensored:
	case cause == ledger.CauseResigned && w.awaitsFirst: // as every producer does once when it starts
	case cause == ledger.CauseBacklog:
		if !w.inherits && !m.inWakeOfFailure() {
			f.ousted, f.oustedAt, f.first, f.tip = w.blamed.Producer().Key, m.now, w.firstBlock, m.tip.Height
			m.secondOusting()
		}
	default:
		f.last = w.blamed.Producer().Key
		f.at[f.last] = m.now
	}
}

// secondOusting counts the last ousting as a failure if a second gateway complained at about that time.
func (m *Machine) secondOusting() {
	f := &m.failures
	if m.tip.Producer == f.ousted { // its last block may be signed after its turn has ended
		f.tip = m.tip.Height
	}
	var gateways int
	for _, r := range m.complaints.credit {
		if f.first <= r.height && r.height <= f.tip && f.oustedAt.Sub(r.heardAt) <= 2*m.timing.Heartbeat {
			gateways++
		}
	}
	if m.now.Sub(f.oustedAt) <= 2*m.timing.Heartbeat && gateways > 1 {
		f.last, f.at[f.ousted] = f.ousted, m.now
	}
}

func (m *Machine) inWakeOfFailure() bool {
	return m.now.Sub(m.failures.at[m.failures.last]) < m.timing.Drain
}

func (m *Machine) failedLately(producer ledger.Key) bool {
	return len(m.tip.Settings.Gateways) >= fewestToPassOver && m.now.Sub(m.failures.at[producer]) < m.timing.Memory
}

// passesOver reports whether to end a hand-off as it opens. It is called while the watch is still that of the rung before.
func (m *Machine) passesOver(next *ledger.Mandate) bool {
	cause, producer := m.watch.cause, next.Producer().Key
	onWord := cause == ledger.CauseBacklog || cause == ledger.CausePassedOver || cause == ledger.CauseNone && m.complainers() > 0
	// With two in the ring, the job would go straight back to the producer that gateways complain of.
	returnsTooSoon := m.inWakeOfFailure() && producer == m.failures.last && m.lap() > 2
	unwanted := m.complainers() <= 1 && m.failedLately(producer) || returnsTooSoon
	sound := func(p ledger.Member) bool { return m.eligible(p.Key) && p.Key != producer && !m.failedLately(p.Key) }
	// A winner that signers saw fail has used up its place in the ring, if that comes next.
	succeedsItself := m.isActing(producer) && m.mandate.Turn.Elected() && m.failures.at[producer].Equal(m.now)
	return (onWord && unwanted || succeedsItself) && !next.Turn.Elected() && slices.ContainsFunc(m.tip.Settings.Standing, sound)
}
