package tenure

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// later reports whether mandate a comes after b, where nil is before all.
func later(a, b *ledger.Mandate) bool {
	if a == nil || b == nil {
		return a != nil
	}
	return a.Epoch > b.Epoch || a.Epoch == b.Epoch && a.Turn.After(b.Turn)
}

// inForce reports whether a turn is open. None is at the genesis, or just after a switch block.
func (m *Machine) inForce() bool { return m.mandate != nil && m.mandate.Epoch == m.signers().Epoch }

// opens reports whether a mandate from the present signer set for this turn would be entered.
func (m *Machine) opens(turn ledger.Turn) bool {
	return later(&ledger.Mandate{Epoch: m.signers().Epoch, Turn: turn}, m.mandate) && !m.tip.Turn.After(turn)
}

func (m *Machine) onMandate(from ledger.Key, mandate *ledger.Mandate) {
	switch {
	case mandate.Epoch != m.signers().Epoch || mandate.Signers != m.signers().Hash() || !m.opens(mandate.Turn):
	case m.certified(mandate.Statement(), mandate.Certificate):
		m.enter(mandate)
	default:
		m.distrust(from)
	}
}

// enter leaves the current turn for a later one, whether or not the node has seen its base block.
func (m *Machine) enter(mandate *ledger.Mandate) {
	m.standDown()
	m.updateCause()
	if m.inForce() && m.watch.cause != healthy {
		m.watch.gaveUpOn(m.mandate.Producer().Key, m.baseWork())
	}
	m.watch.turnEntered(m.now, m.timing.Gather)
	m.mandate = mandate
	m.abandon(m.next.proposed)
	m.next.proposal, m.next.proposed, m.next.refusing = nil, nil, false
	m.next.cast = slices.DeleteFunc(m.next.cast, func(v *Vote) bool { return v.Kind != ledger.KindSign })
	m.forgetVotes(func(s slot) bool { return s.kind != ledger.KindSign })
	clear(m.early)
	m.reportAgain()
}

// reportAgain tells a new producer this signer's tip and lock, until it proposes.
func (m *Machine) reportAgain() {
	if m.votes() && m.inForce() && (m.watch.awaitsFirst || m.next.refusing) {
		m.sendTo(m.mandate.Producer().Key, m.status())
	}
}

func (m *Machine) onHeartbeat(from ledger.Key, h *Heartbeat) {
	switch {
	case !m.inForce() || h.Turn != m.mandate.Turn:
		m.sendTo(from, m.status()) // one of us is behind, and an exchange puts that right
	case h.Resigned && from == m.mandate.Producer().Key:
		m.blame(h.Turn, ledger.CauseResigned)
	}
}

func (m *Machine) moveBase(base BaseMoved) {
	if m.base == nil || m.base.Turn != base.Turn {
		m.base, m.watch.baseAt = &base, m.now
	}
}

func (m *Machine) baseWork() ledger.Work {
	if m.base == nil {
		return ledger.Work{}
	}
	return m.base.Turn.Work
}

// request is a ready that this signer is repeating.
type request struct {
	ready  Ready
	sentAt time.Time
}

// askForTurns says ready up two ladders of attempts: that of the base tip if it is above the
// current turn, and that of the current turn if there is cause to end it.
func (m *Machine) askForTurns() {
	changed := m.updateCause()
	if !m.votes() || m.recovery.phase != Active || !changed && m.now.Sub(m.watch.askedAt) < m.timing.Tick/2 {
		return
	}
	m.watch.askedAt = m.now
	cause := m.watch.cause
	if m.base != nil && m.opens(m.base.Turn) {
		m.climb(m.base.Turn, m.base.Ranking, m.watch.baseAt, cause)
	}
	switch tenure := m.tip.Tenure; {
	case m.inForce() && cause != healthy:
		next := m.mandate.Turn
		next.Attempt++
		m.climb(next, m.mandate.Ranking, m.watch.causeAt, cause)
	case !m.inForce() && tenure != nil && m.opens(tenure.Turn):
		// A new signer set takes up the turn that the chain records, which all of it agrees on.
		m.climb(tenure.Turn, tenure.Ranking, m.watch.causeAt, cause)
	}
	maps.DeleteFunc(m.asked, func(_ ledger.Statement, r *request) bool { return m.now.Sub(r.sentAt) > m.timing.Fresh })
}

// climb says ready for the first attempt, and for one more after each timeout since the given
// time, up to one lap of the ranking. Lower rungs are repeated too, so signers that began to climb
// at different times still meet.
func (m *Machine) climb(first ledger.Turn, ranking ledger.Ranking, since time.Time, cause ledger.Cause) {
	wait := m.timing.Attempt
	if cause == healthy {
		wait = max(wait, 2*m.tip.Genesis.BlockInterval()) // a successor waits for a block boundary
	}
	waitsOn, elapsed := m.worthWaitingOn(first, ranking), m.now.Sub(since)
	for rung := range uint32(len(ranking)) {
		turn := first
		turn.Attempt += rung
		m.sayReady(turn, ranking, cause)
		if waitsOn[rung] {
			if elapsed -= wait; elapsed < 0 {
				return
			}
			wait = m.timing.Attempt
		}
	}
}

// worthWaitingOn says which rungs get a timeout of their own. Producers that are unreachable,
// convicted or lately failed get none, but never are all the reachable ones passed over.
func (m *Machine) worthWaitingOn(first ledger.Turn, ranking ledger.Ranking) (waitsOn [ledger.MaxRanking]bool) {
	reachable, unconvicted := -1, -1
	for rung := len(ranking) - 1; rung >= 0; rung-- {
		attempt := first.Attempt + uint32(rung)
		producer := ranking.At(attempt).Key
		if _, connected := m.findPeer(producer); !connected {
			continue
		}
		if reachable = rung; m.court.convicted[producer] {
			continue
		}
		unconvicted = rung
		waitsOn[rung] = !m.latelyFailed(producer, attempt == 0, first.Work)
	}
	switch {
	case slices.Contains(waitsOn[:], true):
	case unconvicted >= 0:
		waitsOn[unconvicted] = true
	case reachable >= 0:
		waitsOn[reachable] = true
	}
	return waitsOn
}

// heir is the producer that signers would wait on next, other than the acting one. It is only a
// guess, by this node's own links and clocks, and zero if there is nobody.
func (m *Machine) heir() ledger.Key {
	first, ranking := m.mandate.Turn, m.mandate.Ranking
	first.Attempt++
	if m.base != nil && m.opens(m.base.Turn) {
		first, ranking = m.base.Turn, m.base.Ranking
	}
	for rung, waits := range m.worthWaitingOn(first, ranking) {
		if producer := ranking.At(first.Attempt + uint32(rung)).Key; waits && producer != m.mandate.Producer().Key {
			return producer
		}
	}
	return ledger.Key{}
}

// latelyFailed reports whether this signer gave up on the producer's last turn. Winning a base
// block since then earns it another chance, but not in the middle of a stall.
func (m *Machine) latelyFailed(producer ledger.Key, winner bool, work ledger.Work) bool {
	stalled := m.watch.cause != healthy
	if stalled && m.inForce() && producer == m.mandate.Producer().Key {
		return true
	}
	failedAt, failed := m.watch.failed[producer]
	return failed && (stalled || !winner || work.Compare(failedAt) <= 0)
}

func (m *Machine) sayReady(turn ledger.Turn, ranking ledger.Ranking, cause ledger.Cause) {
	ready := Ready{Turn: turn, Ranking: ranking, Signers: m.signers().Hash(), Cause: cause}
	statement := ready.Statement()
	r := m.asked[statement]
	switch {
	case r == nil:
		ready.Signature = m.crypto.Vote(statement)
	case r.ready.Cause == cause && m.now.Sub(r.sentAt) < m.timing.Repeat:
		return
	default:
		ready.Signature = r.ready.Signature
	}
	m.asked[statement] = &request{ready, m.now}
	m.sendTo(ranking.At(turn.Attempt).Key, &ready)
}
