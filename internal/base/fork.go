package base

import "github.com/tallyport/quillway/ledger"

// heldBlocks is how many of a fork's newest blocks stay in memory.
const heldBlocks = 64

// Fork is one base fork, from the origin to a tip. It never changes, so whoever holds one sees
// rankings, anchors and depths that belong together.
type Fork struct {
	store *store
	tip   *blockRecord
	held  []*Block // newest first
}

func newFork(s *store) (*Fork, error) {
	held, err := s.lineage(s.best, heldBlocks)
	return &Fork{store: s, tip: s.best, held: held}, err
}

// Tip returns the newest block.
func (f *Fork) Tip() *Block { return f.held[0] }

// At returns the block at a height, or nil outside the fork. An old block is read from disk; if
// that fails At returns nil too, and the Follower fetches a new copy and announces a new Fork.
func (f *Fork) At(height uint64) *Block {
	if height > f.tip.Height || height < f.store.origin.Height {
		return nil
	}
	if depth := f.tip.Height - height; depth < uint64(len(f.held)) {
		return f.held[depth]
	}
	if r := f.store.ancestor(f.tip, height); r != nil {
		return &r.Block
	}
	return nil
}

// Contains reports whether a block is on this fork.
func (f *Fork) Contains(hash ledger.Hash) bool {
	for _, b := range f.held {
		if b.Hash == hash {
			return true
		}
	}
	r := f.store.find(hash)
	return r != nil && f.has(&r.Block)
}

// MayHide reports whether a block with so much work may have seemed not to be on this fork only because a read failed.
func (f *Fork) MayHide(work ledger.Work) bool {
	return work.Compare(f.held[len(f.held)-1].Work) < 0 && f.store.isBroken()
}

func (f *Fork) has(b *Block) bool {
	if b == nil {
		return false
	}
	own := f.At(b.Height)
	return own != nil && own.Hash == b.Hash
}

// Shared returns the height of the last block that both forks hold.
func (f *Fork) Shared(other *Fork) uint64 {
	height := min(f.tip.Height, other.tip.Height)
	for height > f.store.origin.Height && !f.has(other.At(height)) {
		height--
	}
	return height
}

// Through returns the fork as it was when its tip had this height. Like At, it returns nil outside
// the fork, or if the disk fails.
func (f *Fork) Through(height uint64) *Fork {
	if height > f.tip.Height || height < f.store.origin.Height {
		return nil
	}
	tip := f.store.ancestor(f.tip, height)
	if tip == nil {
		return nil
	}
	if depth := f.tip.Height - height; depth < uint64(len(f.held)) {
		return &Fork{store: f.store, tip: tip, held: f.held[depth:]}
	}
	return &Fork{store: f.store, tip: tip, held: []*Block{&tip.Block}}
}
