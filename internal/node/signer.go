package node

import (
	"context"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// openSigner adds the parts that only a signer has.
func (n *Node) openSigner() {
	n.parts = append(n.parts, n.offers.Vouch, n.heedOperators, n.keepRecent)
	n.openMarks()
}

func (n *Node) reportProgress(r blocks.Report) {
	if m := n.rules().Mandate; m != nil {
		if frame := r.Frame(m.Turn, n.chain.Tip(), n.self); frame != nil {
			n.network.Send(m.Producer().Key, peer.Votes, frame)
		}
	}
}

// keepLocked copies the block of a new lock. A signer with no room tries no copy, since the chain has the block too:
// it must be able to sign the change that unlists a dead gateway, and no producer may stop it with a large block.
func (n *Node) keepLocked(lock *tenure.Proof) error {
	if lock == nil || n.locked.IsLast(lock.Hash) || n.lacksRoom() {
		return nil
	}
	block := n.chain.Held(lock.Hash)
	if block == nil {
		return nil
	}
	if !n.locked.HasRoom(block) {
		n.log.Warn("the folder votes has no room for a copy of a locked block; give it room for two blocks", "height", lock.Height)
		return nil
	}
	if err := n.recent.Save(); err != nil { // the copy takes the place of an older one
		return err
	}
	return n.locked.Keep(block)
}

// copyAhead has the copy of a proposed block written while the block is held and pledged for.
func (n *Node) copyAhead(block *ledger.Block) {
	if block.Height == n.chain.Tip().Height+1 && !n.lacksRoom() {
		n.locked.Begin(block)
	}
}

// lockedCopy returns a block that was copied beside the votes, or nil.
func (n *Node) lockedCopy(hash ledger.Hash) *ledger.Block {
	if n.votes.record.Lock != nil {
		return n.locked.Find(hash)
	}
	return nil
}

// fetchBlock finds a block for the next height that the chain does not hold.
func (n *Node) fetchBlock(ctx context.Context, hash ledger.Hash, head *ledger.Head, hint ledger.Key) (*ledger.Block, error) {
	if block := n.lockedCopy(hash); block != nil {
		return block, nil
	}
	return n.syncer.FetchBlock(ctx, hash, head, hint)
}
