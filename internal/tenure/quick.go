package tenure

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Across the world a block takes 0.4 s from its seal to its certificate, of which the three votes are two thirds. Where that is
// longer than the interval, nothing but the votes should keep blocks apart. So the producer proposes a block while its parent
// is still being signed, and signers have it at hand when its height comes. They vote at one height at a time, as ever.
// journal/quick-blocks.md has the figures.

// A proposalAhead is for the height after next.
type proposalAhead struct {
	ordered   bool // its seal, which the builder may ignore
	proposal  *Proposal
	offeredAt time.Time
}

// IsQuick reports whether a calm network's votes may take as long as an interval.
func IsQuick(interval, slack time.Duration) bool { return interval <= slack/4 }

func (m *Machine) blocksAreQuick() bool { return IsQuick(m.tip.BlockInterval(), m.timing.Slack) }

// aheadAt returns when the block after the proposed one is due, if it may be proposed before that one is signed.
//
// Invariant: the turn cannot open again at that height, so its producer never proposes there twice. A quorum has entered the
// turn, and would tell a producer that had forgotten it. A switch reopens turns only from its own block's on, and that
// block is either the decided one, or follows a tip of this turn.
func (m *Machine) aheadAt() (at time.Time, waiting bool) {
	l, b, turn := m.lead, m.next.proposed, m.mandate.Turn
	if !m.blocksAreQuick() || l.ahead.ordered || b == nil || b.head == nil || b.head.Turn != turn || b.head.Switch != nil {
		return time.Time{}, false
	}
	firm := b.pledged != nil && b.pledged.Turn == turn && (m.tip.Turn == turn || m.next.holds(m.next.decided))
	// A block that an election cuts short must be signed in the winner's turn, before the winner's own.
	if !firm || m.pacemaker.switchIsDue() || m.elects(m.base) {
		return time.Time{}, false
	}
	interval := m.tip.BlockInterval()
	due := earliest(m.paceAt(m.proposedTip(), l.offeredAt, true), l.offeredAt.Add(interval/16)).Add(interval)
	// The parent has two votes to go, and a stripe takes as long as one and a half. A block that was sealed any sooner would only
	// wait at the signers. Where that matters, three votes take about an interval.
	return latest(due, b.pledgedAt.Add(interval/6)), true
}

// proposedTip is the tip as it will be once the proposed block is signed, but for the certificate.
func (m *Machine) proposedTip() *ledger.Tip {
	return m.tip.After(ledger.Signed{Head: *m.next.proposed.head})
}

func (m *Machine) sealAhead() {
	m.lead.ahead = proposalAhead{ordered: true}
	m.emit(m.sealOn(m.proposedTip()))
}

// sealedAhead proposes a block whose parent is not yet the tip. If the tip has moved meanwhile, the usual seal brings the block again.
func (m *Machine) sealedAhead(head ledger.Head, chunks uint32) {
	l := m.lead
	if l == nil || !l.ahead.ordered || l.ahead.proposal != nil || head.Turn != m.mandate.Turn || head.Parent != m.next.proposed.hash {
		return
	}
	l.ahead.proposal, l.ahead.offeredAt = &Proposal{Head: head, Chunks: chunks}, m.now
	m.broadcast(l.ahead.proposal)
}

// proposedAhead returns the proposal that this producer has already made for the next height, or nil.
func (m *Machine) proposedAhead() *Proposal {
	if p := m.lead.ahead.proposal; p != nil && p.Head.Height == m.tip.Height+1 {
		return p
	}
	return nil
}

// followAhead follows a new tip. A producer whose proposal does not fit that tip may make no other, and so resigns.
func (m *Machine) followAhead() {
	m.lead.ahead.ordered = false
	if p := m.proposedAhead(); p != nil && p.Head.Parent != m.tip.Hash {
		m.standDown()
	}
}

// votesAreTheLimit reports whether the next block may be waiting for this one's certificate. Signatures then go to the tellers
// too, who bring it one trip sooner than the producer does.
func (m *Machine) votesAreTheLimit() bool {
	b := m.next.proposed
	return m.blocksAreQuick() && b != nil && m.now.Sub(b.seenAt) > m.tip.BlockInterval()/2
}

// noteBaseAtDecision has signers of quick blocks ask for an election with their last vote on a block, since the next is
// already due. They first give the producer time to hear of the base block, and to stop proposing ahead.
func (m *Machine) noteBaseAtDecision() {
	if m.blocksAreQuick() && len(m.early) == 0 && m.now.Sub(m.elections.wonAt) >= m.timing.Gather/2 {
		m.noteBase()
	}
}

// electionWaitsForDecision reports whether a new tip leaves the election to noteBaseAtDecision. That has a limit, or a
// producer could put elections off by always proposing ahead.
func (m *Machine) electionWaitsForDecision() bool {
	return m.blocksAreQuick() && m.now.Sub(m.elections.wonAt) < m.timing.Slack/2
}
