package tenure

import "github.com/tallyport/quillway/ledger"

// A turn's first proposal is a new block, or the block with the latest pledge certificate again. Each later one extends the last.

// blocksInFlight bounds the transfers that a producer can make a node take on at once, in blocks of the largest size.
const blocksInFlight = 2

func (m *Machine) onProposal(from ledger.Key, p *Proposal) {
	m.onMandate(from, &p.Mandate)
	if !m.inForce() || p.Mandate.Turn != m.mandate.Turn || p.Head.Height > m.horizon() {
		return
	}
	offer, producer := Offer{p.Statement(), p.Signature}, m.mandate.Producer().Key
	taken := m.window.proposed(offer.Height)
	switch {
	case taken != nil && taken.hash == offer.Hash:
	// The signature does not cover the chunk count or the pledge certificate, so only the producer
	// can be blamed for those; from anyone else, a proposal serves only as evidence.
	case from != producer || offer.Height <= m.tip.Height:
		m.compareOffers(from, &offer)
	case !m.crypto.Verify(producer, offer.Statement, offer.Signature):
		m.distrust(from)
	case taken != nil:
		m.noteOffer(producer, &offer)
	default:
		m.window.pending[offer.Height] = p
	}
}

// takeUpProposals considers those whose place in the window is known. A proposal is noted as evidence only then. After a switch
// below its height, its turn may open again for another producer, and whoever showed that one's proposal would be taken for a forger.
func (m *Machine) takeUpProposals() {
	pending := m.window.pending
	for height, top := m.tip.Height+1, m.top(); len(pending) > 0 && height <= top; height++ {
		if p := pending[height]; p != nil && (height == m.tip.Height+1 || m.mayGoAhead(p)) {
			delete(pending, height)
			if m.noteOffer(m.mandate.Producer().Key, &Offer{p.Statement(), p.Signature}) {
				m.consider(p)
			}
		}
	}
}

// mayGoAhead reports whether a proposal can be considered before its parent is signed. A switch block cannot.
//
// A new block's parent must be one that signers have judged: a proposal of this turn, or one under a certificate. Otherwise a
// pledge for the child would cover a block that its producer had withdrawn, or that is too late for its deadlines.
func (m *Machine) mayGoAhead(p *Proposal) bool {
	if p.Head.Switch != nil || p.Pledged != nil {
		return p.Head.Switch == nil
	}
	parent := m.window.find(p.Head.Height-1, p.Head.Parent)
	if parent == nil || parent.after == nil || parent.head.Switch != nil || parent.proposal == nil && !parent.backed {
		return false
	}
	count := uint64(p.Head.Count)
	for b := parent; b != nil; b = b.parent {
		count += uint64(b.head.Count)
	}
	return count <= blocksInFlight*m.tip.Settings.MaxBlockBytes/uint64(ledger.MinTransferBytes)
}

// tipBefore returns the tip as it will be when a block is the next, or nil if heads do not lead there.
func (m *Machine) tipBefore(head *ledger.Head) *ledger.Tip {
	if head.Height == m.tip.Height+1 {
		return m.tip
	}
	if parent := m.window.find(head.Height-1, head.Parent); parent != nil {
		return parent.after
	}
	return nil
}

// consider takes up a proposal of the current turn.
func (m *Machine) consider(p *Proposal) {
	producer, on := m.mandate.Producer().Key, m.tipBefore(&p.Head)
	var streamed *Proposal
	if p.Pledged == nil {
		streamed = p
		m.reportClock(&p.Head, on)
	}
	if !m.wellProposed(p, on) {
		m.refuseProposal(on != nil && on.Hash != p.Head.Parent)
		return
	}
	m.pacemaker.proposed(p.Pledged != nil && p.Head.Height >= m.top())
	b := m.want(p.Head.Height, p.Head.Hash(), producer, streamed)
	b.head, b.proposal = &p.Head, p
	if p.Pledged != nil {
		m.learn(p.Pledged, producer)
		m.back()
	}
	m.link()
}

// refuseProposal ends the turn. In a window, an honest producer's branch dies if an earlier turn's block is signed after all. It
// may not propose at those heights again, so it resigns as soon as it hears.
func (m *Machine) refuseProposal(isForeign bool) {
	cause := ledger.CauseInvalid
	if isForeign && m.tip.Window() > 1 {
		cause = ledger.CauseResigned
	}
	m.pacemaker.blame(m.mandate.Turn, cause)
}

// wellProposed checks the rules that hold for a proposal, as opposed to its block: the block is new
// in this turn, or was pledged by a quorum in an earlier one. Only then may its parent be unknown.
func (m *Machine) wellProposed(p *Proposal, parent *ledger.Tip) bool {
	if parent != nil && parent.CheckLink(&p.Head) != nil {
		return false
	}
	if p.Pledged == nil {
		return p.Head.Turn == m.mandate.Turn && p.Head.Producer == m.mandate.Producer().Key && m.wellDated(&p.Head, parent)
	}
	return p.Pledged.Kind == ledger.KindPledge && p.Pledged.Height == p.Head.Height && p.Pledged.Hash == p.Head.Hash() &&
		m.mandate.Turn.After(p.Pledged.Turn) && (m.window.hasPledged(p.Pledged.Statement) || m.certified(p.Pledged.Statement, p.Pledged.Certificate))
}
