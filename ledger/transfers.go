package ledger

import (
	"sync"

	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/wide"
)

// TransferLeaves returns the Merkle leaves of transfers, signatures included.
func TransferLeaves(transfers []Transfer) []Hash {
	leaves := make([]Hash, len(transfers))
	var hasher wide.Hasher
	for i, t := range transfers {
		hasher.Add((*[32]byte)(&leaves[i]), leafPrefix, t)
	}
	hasher.Flush()
	return leaves
}

// TransferRoot is the root that a header holds for these transfers. It uses every core.
func TransferRoot(transfers []Transfer) Hash { return new(TransferTree).Root(transfers) }

// A TransferTree hashes a list of transfers while the list grows, so that little is left to do when
// its root is wanted. It is not safe for concurrent use.
type TransferTree struct {
	roots   []*Hash // of each whole run
	hashers sync.WaitGroup
}

// RunTransfers is the length of a run. It is a power of two, so each run of a block is a subtree of its transfer root.
const RunTransfers = 1024

// Grow takes all the transfers so far, and hashes the new ones in the background.
func (t *TransferTree) Grow(transfers []Transfer) {
	for rest := transfers[len(t.roots)*RunTransfers:]; len(rest) >= RunTransfers; rest = rest[RunTransfers:] {
		root, run := new(Hash), rest[:RunTransfers]
		t.roots = append(t.roots, root)
		t.hashers.Go(func() { *root = MerkleRoot(TransferLeaves(run)) })
	}
}

// Root takes all the transfers, those that Grow was given included.
func (t *TransferTree) Root(transfers []Transfer) Hash { return MerkleRoot(t.RunRoots(transfers)) }

// RunRoots is like Root, but returns the root of each run. The last run may be short.
func (t *TransferTree) RunRoots(transfers []Transfer) []Hash {
	t.Grow(transfers)
	roots := make([]Hash, len(t.roots), len(t.roots)+1)
	if rest := transfers[len(roots)*RunTransfers:]; len(rest) > 0 {
		roots = append(roots, MerkleRoot(TransferLeaves(rest)))
	}
	t.hashers.Wait()
	for i, root := range t.roots {
		roots[i] = *root
	}
	return roots
}

// TransferBytes is the size of the transfers laid end to end, which is what a block's limit counts.
func TransferBytes(transfers []Transfer) (size int) {
	for _, t := range transfers {
		size += len(t)
	}
	return size
}

// CodeTransfers codes a count and then the transfers end to end.
func CodeTransfers(c *codec.Codec, transfers *[]Transfer) {
	count := c.Length(len(*transfers), len(c.Rest())/minRowBytes)
	if !c.Decoding() {
		for _, t := range *transfers {
			c.Fixed(t)
		}
		return
	}
	*transfers = nil
	if count > 0 {
		*transfers = make([]Transfer, 0, count)
	}
	for range count {
		t, err := firstTransfer(c.Rest())
		if err != nil {
			c.Fail("transfer %d: %v", len(*transfers), err)
			return
		}
		*transfers = append(*transfers, c.Take(len(t)))
	}
}
