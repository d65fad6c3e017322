package liar

import (
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// The flaws of a bad block that only a window of heights makes possible.
const (
	// noBody is a head whose transfers do not exist. Signers pledge for it, so it gets a certificate and can never be locked.
	noBody = "no_body"
	// forkWindow is a valid block on the signed tip, in a turn that should have begun with its predecessor's unsigned blocks.
	forkWindow = "fork_window"
)

// suits reports whether a bad block with this lie's flaw can take the place of a proposal.
func (l *Lie) suits(p *tenure.Proposal) bool {
	return l.Flaw != forkWindow && l.Flaw != noBody || (p.Pledged != nil) == (l.Flaw == forkWindow)
}

// misuseWindow returns nothing if the chain has moved on.
func (l *Liar) misuseWindow(lie *Lie, p *tenure.Proposal) []version {
	switch lie.Flaw {
	case noBody:
		hollow := *p
		hollow.Head.Count, hollow.Chunks = p.Head.Count+1, p.Chunks+1
		hollow.Head.TransferRoot[0] ^= 1
		return []version{{block: &ledger.Block{Head: hollow.Head}, proposal: l.signed(&hollow), runs: func() *catchup.Runs { return nil }}}
	case forkWindow:
		branch := l.chain().Branch(p.Head.Hash())
		if len(branch) == 0 {
			return nil
		}
		first := &tenure.Proposal{Mandate: p.Mandate, Head: branch[0].Head}
		rival, draft, err := l.rebuild(first, nil)
		if err == nil {
			rival.StateRoot, err = draft.Finish(l.self)
		}
		if err == nil {
			return []version{l.propose(first, rival, nil)}
		}
	}
	return nil
}
