package chain

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/sys/growing"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A headState is all that must be remembered of a chain of heads in order to extend
// it, and to find things in it. It never changes.
type headState struct {
	tip      *ledger.Tip
	history  history       // of blocks 0 to the tip
	switches []switchBlock // rising
}

// A switchBlock keeps its hash because the heads after it cannot be repaired
// without it, so it must be recognisable without them.
type switchBlock struct {
	height         uint64
	hash           ledger.Hash
	changesSigners bool
}

// Code implements codec.Value.
func (s *switchBlock) Code(c *codec.Codec) {
	c.U64(&s.height)
	s.hash.Code(c)
	c.Bool(&s.changesSigners)
}

// switchesBelow counts the switch blocks below a height, and reports whether it is one itself.
func (h *headState) switchesBelow(height uint64) (int, bool) {
	return slices.BinarySearchFunc(h.switches, height, func(s switchBlock, h uint64) int { return cmp.Compare(s.height, h) })
}

func genesisHeadState(genesis *ledger.Genesis) *headState {
	tip := genesis.Tip()
	return &headState{tip: tip, history: history{}.with(tip.Hash)}
}

// checkLink checks all that can be told of the next head without checking a signature.
func (h *headState) checkLink(next *ledger.Head) error {
	if err := h.tip.CheckLink(next); err != nil {
		return invalid(next.Height, err)
	}
	if next.History != h.history.root() {
		return invalid(next.Height, errors.New("its history root is wrong"))
	}
	return nil
}

// after returns the head state that ends with a head that has been checked.
func (h *headState) after(next ledger.Signed) *headState {
	after := &headState{tip: h.tip.After(next), switches: h.switches}
	after.history = h.history.with(after.tip.Hash)
	if next.Switch != nil {
		after.switches = append(slices.Clip(h.switches), switchBlock{next.Height, after.tip.Hash, next.ChangesSigners()})
	}
	return after
}

// withPeaksOnly is enough to extend, and not to prove anything. It leaves the room behind the upper nodes to the commit.
func (h *headState) withPeaksOnly() *headState {
	return &headState{tip: h.tip, history: history{size: h.history.size, peaks: h.history.peaks}}
}

// tileDepth splits the history tree. Nodes from this level up stay in memory, at
// a megabyte for each year of 2 s blocks; lower ones are recomputed from one
// segment of heads.
const tileDepth = 10

// A history is the RFC 6962 log of block hashes. It never changes.
type history struct {
	size  uint64
	peaks []ledger.Hash // of the complete subtrees along its right edge, largest first
	upper []ledger.Hash // every complete node from tileDepth up, in tlog's order; zero if wholly below first
	room  growing.Room  // of upper

	first uint64        // the lowest block whose hash is known, after SkipTo
	edge  []ledger.Hash // the peaks of the blocks below first
}

func (h history) with(block ledger.Hash) history {
	next := history{size: h.size + 1, peaks: slices.Clone(h.peaks), upper: h.upper, room: h.room, first: h.first, edge: h.edge}
	node := ledger.LeafHash(block[:])
	for level := 1; level <= bits.TrailingZeros64(next.size); level++ {
		last := len(next.peaks) - 1
		node, next.peaks = join(next.peaks[last], node), next.peaks[:last]
		if level >= tileDepth {
			next.upper, next.room = growing.Append(next.upper, next.room, node)
		}
	}
	next.peaks = append(next.peaks, node)
	return next
}

func (h history) root() ledger.Hash {
	root := h.peaks[len(h.peaks)-1]
	for _, peak := range slices.Backward(h.peaks[:len(h.peaks)-1]) {
		root = join(peak, root)
	}
	return root
}

func join(left, right ledger.Hash) ledger.Hash {
	return ledger.Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

// ProveHistory returns the path from a block to the history root in a later
// header. It is checked by
//
//	ledger.CheckMerklePath(later.History, ledger.LeafHash(hash[:]), height, later.Height, path)
func (c *Chain) ProveHistory(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	h := c.view.Load().history
	if height >= inHeaderAt || inHeaderAt > h.size {
		return nil, ErrNotFound
	}
	proof, err := tlog.ProveRecord(int64(inHeaderAt), int64(height), tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		nodes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			node, err := c.historyNode(h, index)
			if err != nil {
				return nil, err
			}
			nodes[i] = tlog.Hash(node)
		}
		return nodes, nil
	}))
	if err != nil {
		return nil, err
	}
	path := make([]ledger.Hash, len(proof))
	for i, node := range proof {
		path[i] = ledger.Hash(node)
	}
	return path, nil
}

func (c *Chain) historyNode(h history, index int64) (ledger.Hash, error) {
	level, n := tlog.SplitStoredHashIndex(index)
	return c.subtree(h, level, uint64(n))
}

// subtree returns the root over the n-th run of 2^level blocks.
func (c *Chain) subtree(h history, level int, n uint64) (ledger.Hash, error) {
	if node, known := h.onEdge(level, n); known {
		return node, nil
	}
	if level >= tileDepth {
		node := h.upper[tlog.StoredHashIndex(level-tileDepth, int64(n))]
		if node == (ledger.Hash{}) {
			return c.skippedNode(h, level, n)
		}
		return node, nil
	}
	if level == 0 {
		hash, err := c.AncestorHash(n)
		return ledger.LeafHash(hash[:]), err
	}
	return c.joinHalves(h, level, n)
}

func (c *Chain) joinHalves(h history, level int, n uint64) (ledger.Hash, error) {
	left, err := c.subtree(h, level-1, 2*n)
	if err != nil {
		return left, err
	}
	right, err := c.subtree(h, level-1, 2*n+1)
	return join(left, right), err
}
