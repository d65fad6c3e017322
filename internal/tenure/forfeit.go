package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A base block ends the tenure before it, even if its own winner cannot lead. In a window of one, that winner's turn opens, fails,
// and goes to the ring. With a window, signers wait a while for the winner's word, and then ask for that same hand-off directly. It
// is handed over as an election is, so no block is voided. The winner is still elected if it answers later.
//
// Invariant: a producer that is not standing keeps the job for no longer than winnerSlacks after the next base block. A standing one
// keeps it beyond that only while the next in the ring could not lead either, since a hand-off would then cost wallets a wait
// and lead only to another standing producer.

// winnerSlacks is how many slacks an election waits for its winner. That is enough for a restart.
const winnerSlacks = 3

// hasAwaitedWinner reports whether the base tip has opened no turn for so long, for want of its winner's word.
func (m *Machine) hasAwaitedWinner(span time.Duration) bool {
	e := &m.elections
	return m.awaitsWinner() && m.elects(m.base) && !m.pacemaker.climbedSince(e.wonAt) && m.now.Sub(e.wonAt) >= span
}

func (m *Machine) successor() ledger.Key {
	turn, ring := m.nextHandOff()
	return ring.Of(turn).Key
}

// probeSuccessor begins a slack early, so that the answer is there when the wait ends.
func (m *Machine) probeSuccessor() {
	if m.votes() && m.hasAwaitedWinner((winnerSlacks-1)*m.timing.Slack) {
		m.sendTo(m.successor(), &Probe{})
	}
}

// winnerForfeits reports whether to ask for the hand-off in place of the election.
func (m *Machine) winnerForfeits() bool {
	if !m.hasAwaitedWinner(winnerSlacks*m.timing.Slack) || m.isActing(m.successor()) {
		return false
	}
	if !m.tip.Settings.Standing.Has(m.mandate.Producer().Key) {
		return m.pacemaker.hasStandby()
	}
	return m.now.Sub(m.elections.successorAnsweredAt) <= m.timing.Slack/2 && !m.pacemaker.isBehind(m.successor())
}

// IsForfeit reports whether a mandate is a hand-off for which its signers had no cause but a base block.
func IsForfeit(mandate *ledger.Mandate) bool {
	return !mandate.Turn.Elected() && mandate.Cause == ledger.CauseElected
}
