package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// An election that opened at once would void the blocks whose pledges are on their way, and its winner would then wait a round
// trip for signers' locks. So where a window is in flight, producers hold the mandate back while the turn is handed over:
//
//  1. The acting producer stops sealing, and sends the mandate to the winner alone. It follows the last proposal on that link.
//  2. Signers that have asked for the election send their pledges to the winner too.
//  3. Whichever of the two first has a pledge certificate of the last proposal opens the turn. The winner builds on that block at once.
//  4. Signers lock on that certificate before they leave the old turn, whose locks are still counted.
//
// Invariant: none of this bears on safety, and no producer holds a mandate back for over half of the slack.

// A handOver is the mandate of an election, or of a hand-off for which the producer is not to blame, that this producer is holding back.
type handOver struct {
	mandate *ledger.Mandate
	until   time.Time
	yielded bool // the acting producer has made its last proposal, and the winner knows it
}

// misledMemories is how many times Timing.Memory a winner takes no producer's word, once one has hidden a lock from it.
const misledMemories = 10

// admit takes a new mandate that has been checked. It is from this node if it was made here.
func (m *Machine) admit(from ledger.Key, mandate *ledger.Mandate) {
	if from == m.self && mandate.Turn.Elected() && m.handsOn() {
		return // signers are asking for the hand-off, which voids the election
	}
	yields := m.isActing(from) && mandate.Producer().Key == m.self
	if !m.canHandOver(mandate) || from != m.self && !yields { // anyone else who tells of it has opened it
		m.open(mandate)
		return
	}
	if !m.isHeldBack(mandate.Turn) {
		until := m.now.Add(m.timing.Slack / 2)
		if earlier := m.handOver; earlier.mandate != nil {
			if until = earlier.until; earlier.mandate.Turn.After(mandate.Turn) {
				return
			}
		}
		m.handOver = handOver{mandate: mandate, until: until}
	}
	m.handOver.yielded = m.handOver.yielded || yields
}

func (m *Machine) canHandOver(next *ledger.Mandate) bool {
	if m.role != Producer || m.tip.Window() == 1 || !m.inForce() || !m.pacemaker.eligible(next.Producer().Key) {
		return false
	}
	if next.Turn.Elected() {
		return next.Turn.Rung() == m.mandate.Turn.Rung() && (m.pacemaker.cause() == ledger.CauseNone || m.isBeingHandedOn())
	}
	successor, _ := m.nextHandOff()
	return !next.Turn.After(successor) && (m.isBeingHandedOn() || IsForfeit(next) && m.blocksFlow())
}

func (m *Machine) isHeldBack(turn ledger.Turn) bool {
	return m.handOver.mandate != nil && m.handOver.mandate.Turn == turn
}

// continueHandOver opens a mandate that is held back, once that is due.
func (m *Machine) continueHandOver() {
	h := &m.handOver
	if h.mandate == nil {
		return
	}
	if l := m.lead; l != nil && l.sealingOn == nil && !h.yielded {
		h.yielded = true
		if winner := h.mandate.Producer().Key; winner != m.self {
			s := m.status()
			s.Mandate, s.Reply = h.mandate, true
			m.sendTo(winner, s)
		}
	}
	if h.yielded && m.isDrained() || !m.now.Before(h.until) || !m.canHandOver(h.mandate) {
		m.open(h.mandate)
	}
}

// isDrained reports whether the turn's last proposal is under a certificate, and is held here.
func (m *Machine) isDrained() bool {
	last := m.window.highest(func(b *block) bool { return b.proposal != nil })
	return len(m.window.pending) == 0 && (last == nil || last.backed && last.isHeld())
}

// knowsLocks reports whether a winner that is about to enter its turn need not wait for signers' reports. The acting producer
// could have shown them a later block, and so cost the winner that turn. It cannot do that often.
func (m *Machine) knowsLocks(next *ledger.Mandate) bool {
	return m.isHeldBack(next.Turn) && m.handOver.yielded && m.isDrained() && m.now.Sub(m.misledAt) > misledMemories*m.timing.Memory
}

// awaitsHandOver reports whether this signer has asked for an election that may be handed over.
func (m *Machine) awaitsHandOver() bool {
	r := m.election.ready
	return m.tip.Window() > 1 && r != nil && r.Epoch == m.epoch() && m.opens(r.Turn)
}
