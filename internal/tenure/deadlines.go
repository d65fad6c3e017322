package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// No block is dated after the deadline of one of its transfers, so the signed chain alone says whether a payment was in time.
// But a date can be old: the block was sealed as an outage began, or its producer holds dates back. So signers also go by
// their clocks, in the one vote that they are free to withhold. A clock can then delay a payment, and never change an answer.
//
// Invariant: each honest signer that pledged for a new block saw its proposal at most a grace after the block's earliest
// deadline, and pledged at most checkingGraces after, by its own clock or by that of another honest signer.

// checkingGraces leaves a slow signer time to check a block that was proposed in time.
const checkingGraces = 3

func (m *Machine) deadlineGrace() time.Duration { return max(ledger.DeadlineGrace, m.timing.Slack) }

// isOverdue reports whether a block is too late for a deadline. One that a quorum has pledged may be locked, and
// is finished whatever its date.
//
// A signer whose clock is fast would refuse every short payment. So it gives way to the clocks of 40% of the weight, which is
// more than may lie, as it does for a date that seems early.
func (m *Machine) isOverdue(b *block, deadlineMillis uint64) bool {
	if b.pledged != nil || deadlineMillis == 0 {
		return false
	}
	late := m.now.Sub(time.UnixMilli(int64(deadlineMillis))) + min(0, m.clockOffset(overSixtyPercent, true, 0))
	return late-m.now.Sub(b.seenAt) > m.deadlineGrace() || late > checkingGraces*m.deadlineGrace()
}

// refusesOverdue is isOverdue for a signer that is about to pledge. It asks the others for their clocks, once for each block.
// The producer hears its clock too, in case that is the one that is slow.
func (m *Machine) refusesOverdue(b *block) bool {
	isOverdue := m.isOverdue(b, b.deadlineMillis)
	if isOverdue && !b.askedClocks {
		b.askedClocks = true
		m.tellClock(m.peersWhere(func(peer ledger.Key) bool { return m.isActing(peer) || m.isSigner(peer) }), false)
	}
	return isOverdue
}

// leastDeadline keeps deadlines from stopping the chain. Signers may refuse each block as overdue, because they are slow or their
// clocks disagree. The next block then takes only deadlines that a quorum's clocks will not have reached by the end of its turn.
// That is once a whole lap of turns has failed, or at once if the quorum needs fast signers that too few can correct. Otherwise it is 0.
func (m *Machine) leastDeadline() uint64 {
	absent := m.absentWeight()
	latest := m.clockOffset(func(weight, total uint64) bool { return !m.signers().IsQuorum(total - absent - weight) }, false, 0)
	uncorrected := m.clockOffset(func(weight, total uint64) bool { return overSixtyPercent(absent+weight, total) }, false, 0)
	if !m.lapFailed() && min(latest, uncorrected) <= m.deadlineGrace() {
		return 0
	}
	return uint64(m.now.Add(latest + m.pacemaker.stretched(m.timing.Slack) - m.deadlineGrace()).UnixMilli())
}

func (m *Machine) absentWeight() (weight uint64) {
	for _, s := range m.signers().Signers {
		if !m.reaches(s.Key) {
			weight += s.Weight
		}
	}
	return weight
}
