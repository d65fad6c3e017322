package finality

import (
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Peak returns the root over the n-th run of 2^level blocks, for an even n, if some block of the next run has a valid anchor.
// That block's path in the following anchor's link has the root, and links outlive the heads that they were made from.
func (tr *Tracker) Peak(level int, n uint64) (root ledger.Hash, known bool) {
	anchors := tr.View().validAnchors
	for i := firstCovering(anchors, (n+1)<<level); n%2 == 0 && i+1 < len(anchors) && anchors[i].height>>level == n+1; i++ {
		from, to := anchors[i], anchors[i+1]
		var link Link
		err := tr.links.Read(to.baseHeight, (*[32]byte)(&to.hash), func(r store.LogRecord) bool {
			return codec.Decode(r.Data, &link) == nil && link.Answers(Want{Height: to.height, Hash: to.hash, AncestorHeight: from.height})
		})
		if err == nil {
			return link.Path[siblingsBelow(level, from.height, to.height)], true
		}
	}
	return root, false
}

// siblingsBelow counts the hashes below a level in a leaf's path. The last node of a level has no sibling on its right.
func siblingsBelow(level int, leaf, leaves uint64) (count int) {
	for below := range level {
		if (leaf>>below)^1 <= (leaves-1)>>below {
			count++
		}
	}
	return count
}
