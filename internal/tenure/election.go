package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// elections is what a node knows of base blocks' tenures.
type elections struct {
	last    ledger.Turn // the latest that has opened, as on rung 0
	lostAt  time.Time   // when its winner lost the turn on one gateway's word, which nobody can check, or zero
	returns int         // how often it has opened again

	wonAt      time.Time // when the base tip came
	answeredAt time.Time // when its winner last said that it could lead

	successorAnsweredAt time.Time // when the next in the ring did: see forfeit.go

	due  *BaseMoved // the base tip, as it was when this rung last allowed an election
	rung uint32     // of due
}

// maxReturnSteps bounds how often the wait for a winner's return is multiplied.
const maxReturnSteps = 6

// fedAtOnce is a block whose transfers reach a winner in good time, even on links that have been idle.
const fedAtOnce = 1 << 14

// noteElection follows a mandate that is about to be entered.
func (m *Machine) noteElection(next *ledger.Mandate) {
	e := &m.elections
	if !next.Turn.Elected() {
		e.due = nil
	}
	switch election := next.Turn.OnRung(0); {
	case election.After(e.last):
		e.last, e.lostAt, e.returns = election, time.Time{}, 0
	case !m.inForce():
	case next.Turn.Elected() && election == e.last:
		e.lostAt, e.returns = time.Time{}, min(e.returns+1, maxReturnSteps)
	case m.mandate.Turn.Elected() && (!m.pacemaker.blamesActing() || m.pacemaker.cause() == ledger.CauseBacklog):
		e.lostAt = m.now
		m.secondLoss()
	}
}

// reopenElection follows a switch block, whose turn the new epoch takes up. A winner that had taken over from that turn is owed its own again.
func (m *Machine) reopenElection() {
	if m.mandate != nil && m.mandate.Turn.Elected() && m.mandate.Turn.After(m.tip.Turn) {
		m.elections.last = m.tip.Turn.OnRung(0)
	}
}

// noteBase follows a new tip. Signers then ask for an election together, just after a block, so that its winner has
// a whole interval for the next one.
//
// Invariant: no winner takes a standing producer's place in the ring, because an election waits until the rung has made a block,
// gateways have had time to complain of that, and the backlog that it inherited has gone. The one exception is in ringIsLost.
func (m *Machine) noteBase() {
	if m.pacemaker.allowsElection(m.electionWait()) && m.winnerIsFed() && !m.pacemaker.isBehind(m.winner()) {
		m.elections.due, m.elections.rung = m.base, m.rung()
	}
}

func (m *Machine) moveBase(base *BaseMoved) {
	if m.base == nil || m.base.Turn != base.Turn {
		m.elections.wonAt, m.elections.answeredAt = m.now, time.Time{}
	}
	m.base = base
	m.probeWinner()
}

// probeWinner asks whether a winner could lead. With a window, signers wait for its word: to elect one that is dead, mute or
// restarting would stop a producer that works, and leave a gap that is many blocks long.
func (m *Machine) probeWinner() {
	if m.votes() && m.tip.Window() > 1 && m.elects(m.base) {
		m.sendTo(m.rankingOf(m.base).At(0).Key, &Probe{})
	}
}

// couldLead reports whether this producer would make blocks at once in a new turn.
func (m *Machine) couldLead() bool {
	return m.isActive() && m.departure == nil && (m.lead != nil || !m.isSettling() && !m.pacemaker.trails()) && !m.pacemaker.declines()
}

// awaitsWinner reports whether an election is put off for its winner, which can thus delay no turn but its own. One that was
// down as it won may have come back far behind, and would be passed over as its turn opened.
func (m *Machine) awaitsWinner() bool {
	return m.tip.Window() > 1 && m.inForce() && !m.pacemaker.ringIsLost() &&
		(m.now.Sub(m.elections.answeredAt) > m.timing.Slack/2 || m.pacemaker.isBehind(m.winner()))
}

// winnerIsFed reports whether gateways have had time to send the winner what is waiting. One that is neither standing nor
// acting hears from them only once it has won. Under load its first block would be short, and cost it the turn.
func (m *Machine) winnerIsFed() bool {
	winner := m.winner()
	return m.tip.Count <= fedAtOnce || m.tip.Settings.Standing.Has(winner) || winner == m.mandate.Producer().Key ||
		m.now.Sub(m.elections.wonAt) >= m.timing.Slack
}

// electionWait is how long gateways have to complain of a hand-off's first block, before an election. A winner that returns waits four times as long each time, since
// it may be starving the one gateway that complains.
func (m *Machine) electionWait() time.Duration {
	if m.base == nil || m.base.Turn != m.elections.last {
		return m.timing.Slack / 2
	}
	return m.waitLimit() << (2 * m.elections.returns)
}

func (m *Machine) askForElection() {
	e := &m.elections
	if !m.inForce() || m.pacemaker.ringIsLost() {
		e.due, e.rung = m.base, m.rung()
	}
	switch {
	case e.rung == m.rung() && m.elects(e.due) && !m.awaitsWinner():
		m.sayReady(&m.election, e.due.Turn.OnRung(e.rung), m.rankingOf(e.due), ledger.CauseElected)
	case m.winnerForfeits() && m.pacemaker.wantsHandOff() == ledger.CauseNone && m.pacemaker.allowsElection(m.timing.Slack/2):
		m.askForHandOff(&m.election, ledger.CauseElected)
	case m.election.ready != nil && !m.election.ready.Turn.Elected():
		m.election = request{}
	}
}

// elects reports whether a base block's winner is owed a turn.
func (m *Machine) elects(base *BaseMoved) bool {
	if base == nil {
		return false
	}
	turn := base.Turn.OnRung(m.rung())
	return m.opens(turn) && turn != m.tip.Turn &&
		(base.Turn.After(m.elections.last) || m.inForce() && (m.pacemaker.ringIsLost() || base.Turn == m.elections.last && !m.elections.lostAt.IsZero()))
}

// secondLoss keeps the last winner from returning if a second gateway complained about when it lost its turn. A later
// complaint says nothing of the winner: it may be of the delay that a liar's hand-off caused.
func (m *Machine) secondLoss() {
	if e := &m.elections; m.now.Sub(e.lostAt) <= 2*m.timing.Heartbeat && m.pacemaker.complainersSince(e.lostAt.Add(-m.waitLimit())) > 1 {
		e.lostAt = time.Time{}
	}
}

func (m *Machine) rung() uint32 {
	if m.inForce() {
		return m.mandate.Turn.Rung()
	}
	return m.tip.Turn.Rung()
}

func (m *Machine) rankingOf(base *BaseMoved) ledger.Ranking {
	return base.Ranking.WithStanding(m.tip.Settings.Standing, base.Height)
}

// winner is the producer that has won the base tip and is owed a turn, or zero. Signers can hold an
// election back, so it may take over at any time.
func (m *Machine) winner() ledger.Key {
	if !m.elects(m.base) {
		return ledger.Key{}
	}
	if first := m.rankingOf(m.base).At(0); m.pacemaker.eligible(first.Key) {
		return first.Key
	}
	return ledger.Key{}
}
