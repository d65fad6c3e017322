package catchup

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// If damage has set every node back, no peer has committed the blocks that follow. They may still be on this node's disk,
// above its tip. So a node turns to those copies once its peers have denied having them, and checks them
// as it would a peer's.

// A headSource returns an unchecked head above the tip, or nil.
type headSource func(height uint64) *ledger.Signed

// savedTrace returns the heads that lead to a block from a height on, as far as a source has them. The hash vouches for them.
func savedTrace(source headSource, height uint64, hash ledger.Hash, from uint64) (heads headList) {
	for bytes := 0; height >= max(from, 1) && len(heads) < maxHeads && bytes < maxHeadsBytes; height-- {
		saved := source(height)
		if saved == nil || saved.Hash() != hash {
			break
		}
		heads, hash, bytes = append(heads, saved.Head), saved.Parent, bytes+len(codec.Encode(saved))
	}
	slices.Reverse(heads)
	return heads
}

// ownNextHeads returns checked heads that follow the tip, of those that an anchor covers.
func (s *Syncer) ownNextHeads(tip *ledger.Tip) []*ledger.Tip {
	var heads []ledger.Signed
	last := min(s.tracker.View().Goal, tip.Height+maxHeads)
	for height := tip.Height + 1; height <= last; height++ {
		head := s.chain.SavedAboveTip(height)
		if head == nil || !s.tracker.Admits(height, head.Hash()) {
			break
		}
		heads = append(heads, *head)
	}
	if len(heads) == 0 {
		return nil
	}
	tips, _ := s.checkHeads(ledger.Key{}, tip, heads) // the caller goes on asking its peers
	return tips
}

// mayReplayBucket reports whether a gateway that finds no snapshot should stop waiting for one. A replay may take days, so
// one that is merely cut off must not begin it.
func (s *Syncer) mayReplayBucket() bool {
	if s.archive == nil || s.Stalled() == nil {
		return false
	}
	tip := s.chain.Tip()
	signers := s.tracker.View().Signers(tip)
	var reached uint64
	for _, key := range s.network.Connected() {
		if i, signs := signers.Index(key); signs {
			reached += signers.Signers[i].Weight
		}
	}
	top, _ := s.backupClaim()
	return top > tip.Height && signers.IsQuorum(reached)
}
