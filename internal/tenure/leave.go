package tenure

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A node that is told to stop first hands its work over, so that a restart costs wallets nothing.
//
// A signer stays until the blocks for which it has pledged are signed. A producer that leads says in its heartbeat that it has
// resigned, and goes on making blocks. Signers ask for the hand-off as they would for any resignation, and vote meanwhile. Where a
// window is in flight, the mandate is then handed over like an election's (handover.go). The producer stays until its own last
// block is signed, since its peers may need that from it.
//
// Invariant: none of this bears on safety, and no other node waits for one that is leaving. The caller bounds how long it stays.

// Leave says that the node is about to stop. State.HasLeft then says when it may.
type Leave struct{}

func (Leave) apply(m *Machine) {
	m.departure = &departure{owed: m.record.last(ledger.KindPledge).Height}
	if m.lead != nil && len(m.lead.proposals) > 0 {
		m.departure.owed = m.lead.proposals[len(m.lead.proposals)-1].Head.Height
	}
}

type departure struct {
	owed      uint64          // the height of the last block that this node must see signed
	announced *ledger.Mandate // the last turn that it has offered to hand on
}

// handsOn reports whether this producer leads a turn that it wants another to take over. If a winner is already doing so, a
// hand-off would only end that one's turn as it began.
func (m *Machine) handsOn() bool {
	isElecting := m.handOver.mandate != nil && m.handOver.mandate.Turn.Elected()
	return m.departure != nil && m.lead != nil && !isElecting && m.pacemaker.hasStandby()
}

// continueLeaving follows this node's proposals of a step. It also leads the turns that the ring gives it meanwhile.
func (m *Machine) continueLeaving() {
	if !m.handsOn() && !m.isHandingOver() {
		return
	}
	d := m.departure
	if n := len(m.lead.proposals); n > 0 {
		d.owed = m.lead.proposals[n-1].Head.Height
	}
	if d.announced != m.mandate {
		d.announced = m.mandate
		m.heartbeat()
	}
}

// isBeingHandedOn reports whether the acting producer is leaving. A hostile one gains nothing by saying that it is:
// a mandate is held back only while its blocks come on time, and no gateway complains.
func (m *Machine) isBeingHandedOn() bool {
	return (m.handsOn() || m.pacemaker.hasResigned()) && m.blocksFlow()
}

func (m *Machine) blocksFlow() bool {
	pm, patience := &m.pacemaker, m.timing.Slack/4
	last := m.window.highest(func(b *block) bool { return b.proposal != nil })
	return last != nil && m.now.Sub(last.seenAt) < m.tip.BlockInterval()+2*patience && pm.overdue() < patience && pm.complainers() == 0
}

// hasLeft is true at once if no block could be signed anyway, as when a whole network is stopped.
func (m *Machine) hasLeft() bool {
	if m.departure == nil {
		return false
	}
	return !m.isActive() || m.anchors.Halted || !m.pacemaker.reachesQuorum() || m.tip.Height >= m.departure.owed && !m.handsOn() && !m.isHandingOver() && !m.isAboutToLead()
}

// isHandingOver reports whether this producer is leaving, and the next turn's mandate has been made.
func (m *Machine) isHandingOver() bool {
	return m.departure != nil && m.lead != nil && m.handOver.mandate != nil
}

// isAboutToLead reports whether a turn is on its way to this producer, which then does better to take it and hand it on.
func (m *Machine) isAboutToLead() bool {
	electsIt := func(r ready) bool {
		return r.Turn.Elected() && m.opens(r.Turn) && len(r.Ranking) > 0 && r.Ranking[0].Key == m.self
	}
	for _, readies := range m.readies {
		if slices.ContainsFunc(readies, electsIt) {
			return true
		}
	}
	return m.handOver.mandate != nil && m.handOver.mandate.Producer().Key == m.self
}

// isSettling reports whether a node that has caught up would still cost a wait if the others had to rely on it. Until a window
// of blocks has passed, it lacks the streams that began without it, and a producer resigns a turn that it may have led before.
// While no blocks come, there is nothing to wait for.
func (m *Machine) isSettling() bool {
	return m.role != Gateway && m.isActive() && m.tip.Height < m.recovery.height+m.tip.Window() &&
		m.now.Sub(m.pacemaker.signedAt()) < m.timing.WaitLimit(m.tip.BlockInterval())
}
