package blocks

import (
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// With quick blocks the rules may have one sealed before its parent is signed. The chain cannot hold such a block yet, so the
// builder keeps it until the rules order the same seal in the usual way, and answers that order with it.

// A sealedBlock is one that has yet to be written.
type sealedBlock struct {
	*ledger.Block
	draft  *accounts.Draft
	chunks uint32
}

// obey carries out an order to seal, unless it no longer fits the open block. A block that was held back, or that should carry
// a switch, is never sealed ahead: the first can still grow, and the second is judged on top of a signed parent.
func (b *Builder) obey(seal *tenure.Seal, tip *ledger.Tip, change *ledger.Switch, heldBack bool) (err error) {
	sealed := b.ahead
	if sealed == nil {
		history, known := b.chain.HistoryAfter(seal.Parent)
		switches := change != nil && change.Epoch == seal.Parent.NextEpochNumber()+1
		if !known || b.open.parent != seal.Parent.Hash || seal.Ahead && (heldBack || switches) {
			return nil
		}
		if sealed, err = b.close(seal, history, change); sealed == nil {
			return err
		}
	} else if seal.Ahead || sealed.Parent != seal.Parent.Hash || sealed.Parent != tip.Hash {
		return nil
	}
	b.report(tenure.Sealed{Head: sealed.Head, Chunks: sealed.chunks, Ahead: seal.Ahead})
	if b.ahead = sealed; !seal.Ahead {
		b.ahead = nil
		b.keeping.Go(func() error { return b.keep(sealed.Block, sealed.draft) })
	}
	return nil
}

// leadsOnFrom reports whether the open block still follows a tip, directly or by way of blocks that this builder has sealed.
func (b *Builder) leadsOnFrom(tip *ledger.Tip) bool {
	if a := b.ahead; a != nil && a.Height <= tip.Height {
		b.ahead = nil // it was signed before this node could hold it
	} else if a != nil {
		return a.Height == tip.Height+2 || a.Parent == tip.Hash
	}
	return b.open.height == tip.Height+2 || b.open.parent == tip.Hash
}
