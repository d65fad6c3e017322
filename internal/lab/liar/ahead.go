package liar

import (
	"slices"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// With quick blocks the host proposes a block while its parent is unsigned, and does not hold it until later. A lie that waited
// for that would no longer come ahead. So these lies change only the head, or void the host's stream and start it again.

// forgeAhead returns the versions of a block whose parent the host holds, and has not yet seen signed.
func (l *Liar) forgeAhead(lie *Lie, p *tenure.Proposal, parent *ledger.Block) ([]version, error) {
	head := p.Head
	switch lie.Flaw {
	case "":
		twins := make([]version, len(lie.Sides))
		for side := range twins {
			twins[side] = l.withHead(p, head)
			head.TimeMillis++
		}
		return twins, nil
	case "bad_root":
		head.StateRoot[0] ^= 1
	case "omit_orphaned":
		head.Parent = parent.Parent
	case "replay":
		return l.replay(p, parent)
	default:
		return l.spoilAhead(lie, p, parent)
	}
	return []version{l.withHead(p, head)}, nil
}

// withHead proposes the host's transfers under another head. They can be fetched once the host holds them.
func (l *Liar) withHead(honest *tenure.Proposal, head ledger.Head) version {
	p := *honest
	p.Head = head
	return version{block: &ledger.Block{Head: head}, proposal: l.signed(&p), runs: func() *catchup.Runs {
		if body := l.chain().BlockByHash(honest.Head.Hash()); body != nil {
			return catchup.NewRuns(&ledger.Block{Head: head, Transfers: body.Transfers})
		}
		return nil
	}}
}

// replay spends the parent's transfers again. To a node that judged it before it had executed the parent, it would be valid.
// After an empty parent it has one transfer twice.
func (l *Liar) replay(p *tenure.Proposal, parent *ledger.Block) ([]version, error) {
	if parent == nil {
		return nil, errTooLate
	}
	block := &ledger.Block{Head: p.Head, Transfers: parent.Transfers}
	if len(block.Transfers) == 0 {
		block.Transfers = slices.Repeat(l.ownTransfers(1), 2)
	}
	block.StateRoot = parent.StateRoot
	return []version{l.propose(p, block, blocks.Payload(true, block.Transfers))}, nil
}

// spoilAhead makes a block of one flawed transfer.
func (l *Liar) spoilAhead(lie *Lie, p *tenure.Proposal, parent *ledger.Block) ([]version, error) {
	tip, _, draft := l.chain().Next()
	if tip.Hash == parent.Parent {
		if _, err := draft.ApplyAll(parent.Transfers); err != nil {
			return nil, err
		}
		if _, err := draft.FinishAs(&parent.Head); err != nil {
			return nil, err
		}
		draft = draft.Next(tip.Settings)
	}
	block := &ledger.Block{Head: p.Head}
	block.Transfers = []ledger.Transfer{l.flawedTransfer(lie.Flaw, draft, &block.Head, parent.TimeMillis)}
	_ = draft.Apply(block.Transfers[0]) // which takes a bad signature, and refuses an overdraft
	var err error
	if block.StateRoot, err = draft.Finish(l.self); err != nil {
		return nil, err
	}
	return []version{l.propose(p, block, blocks.Payload(true, block.Transfers))}, nil
}
