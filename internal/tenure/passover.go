package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A lying gateway could complain of each honest producer in turn, to bring its accomplice back in every lap. So one
// gateway's word does not pass the job to a producer that has lately failed for all to see. If that producer is in truth the
// only honest one, the gateway's wallets move to another, and two gateways' word passes nobody over.

// fewestToPassOver is how many gateways must be listed. With fewer, the only other one may be the liar.
const fewestToPassOver = 3

// failures is which standing producers have lately failed on more than one gateway's word.
type failures struct {
	at map[ledger.Key]time.Time

	// The last producer that lost its turn to a complaint. The first complaint can end a turn before the others arrive.
	ousted   ledger.Key
	oustedAt time.Time
}

// noteCause follows the first cause on a rung.
func (m *Machine) noteCause() {
	w := &m.watch
	w.blamed = m.mandate
	// Liars can open an election just before a deadline that its winner inherits.
	w.unfair = m.mandate.Turn != w.began && w.firstBlock == 0 && m.now.Sub(w.enteredAt) < m.timing.Slack
}

// noteFailure follows the end of a rung.
func (m *Machine) noteFailure() {
	w, f := &m.watch, &m.failures
	if !m.inForce() || w.blamed == nil || w.unfair || !m.tip.Settings.Standing.Has(w.blamed.Producer().Key) {
		return
	}
	switch w.cause {
	case ledger.CausePassedOver, ledger.CauseCensored:
	case ledger.CauseBacklog:
		f.ousted, f.oustedAt = w.blamed.Producer().Key, m.now
		m.secondOusting()
	default:
		f.at[w.blamed.Producer().Key] = m.now
	}
}

// secondOusting counts the last ousting as a failure if a second gateway complained at about that time.
func (m *Machine) secondOusting() {
	f := &m.failures
	if m.now.Sub(f.oustedAt) <= m.timing.Heartbeat && m.complainersSince(f.oustedAt.Add(-2*m.timing.Heartbeat)) > 1 {
		f.at[f.ousted] = m.now
	}
}

func (m *Machine) failedLately(producer ledger.Key) bool {
	return len(m.tip.Settings.Gateways) >= fewestToPassOver && m.now.Sub(m.failures.at[producer]) < m.timing.Memory
}

// passesOver reports whether to end a hand-off as it opens. It is called while the watch is still that of the rung before.
func (m *Machine) passesOver(next *ledger.Mandate) bool {
	onWord := m.watch.cause == ledger.CauseBacklog || m.watch.cause == ledger.CausePassedOver
	sound := func(p ledger.Member) bool { return m.eligible(p.Key) && !m.failedLately(p.Key) }
	return onWord && m.complainers() <= 1 && !next.Turn.Elected() &&
		m.failedLately(next.Producer().Key) && slices.ContainsFunc(m.tip.Settings.Standing, sound)
}
