package chain

import (
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxHeldDepth = 2 * ledger.MaxWindow
	// maxRivalsInMemory bounds the blocks of one height that keep their drafts.
	// Any others are still on disk, and are executed again if they are wanted.
	maxRivalsInMemory = 4
)

// MostBytesInFlight bounds the transfers above the signed tip. A producer keeps to it, and other nodes build on no branch
// that has more, until some of that is committed.
func MostBytesInFlight(settings *ledger.Settings) int { return 2 * int(settings.MaxBlockBytes) }

// A footing is what a block is built on: the tip, or a held block.
type footing struct {
	*headState
	state *accounts.State
	draft *accounts.Draft // nil for the tip
}

func (f footing) nextDraft() *accounts.Draft {
	if f.draft != nil {
		return f.draft.Next(f.tip.Settings)
	}
	return f.state.Draft(f.tip.Genesis, f.tip.Settings)
}

// A heldBlock is valid, and executed on top of the tip or of another. Its footing's tip has no certificate.
type heldBlock struct {
	footing
	block *ledger.Block
	bytes int // of its transfers
	write *blockWrite
}

// heldBlocks is the tree of blocks above the tip.
//
// Invariant: each one's parent is the tip or an earlier one, and its write began after its parent's. The log saves in order,
// so a block that is on disk has all its ancestors there.
type heldBlocks struct {
	mu        sync.Mutex
	on        *tipView
	blocks    []*heldBlock
	certified []*ledger.Signed    // which wait for their parents, or for the disk
	checking  map[ledger.Hash]int // by how many calls of Hold
	changed   chan struct{}       // closed at the next change; nil if nobody waits for that
}

// find needs mu.
func (h *heldBlocks) find(hash ledger.Hash) *heldBlock {
	if i := slices.IndexFunc(h.blocks, func(b *heldBlock) bool { return b.tip.Hash == hash }); i >= 0 {
		return h.blocks[i]
	}
	return nil
}

// branch returns the blocks from above the tip up to one, or nil.
func (h *heldBlocks) branch(hash ledger.Hash) []*heldBlock {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.branchLocked(hash)
}

func (h *heldBlocks) branchLocked(hash ledger.Hash) (branch []*heldBlock) {
	for _, b := range slices.Backward(h.blocks) {
		if b.tip.Hash == hash {
			branch, hash = append(branch, b), b.block.Parent
		}
	}
	slices.Reverse(branch)
	return branch
}

// footingOf reports whether a block can be built on another now. A switch changes who signs and what is valid, so nothing is built
// on it until it is committed, and its own parent must be the tip.
func (h *heldBlocks) footingOf(parent ledger.Hash, switches bool) (footing, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if v := h.on; v.tip.Hash == parent {
		return footing{headState: v.headState, state: v.state}, !v.missing
	}
	branch := h.branchLocked(parent)
	if len(branch) == 0 {
		return footing{}, false
	}
	last := branch[len(branch)-1]
	hasRoom := len(branch) < maxHeldDepth && bytesOf(branch) <= MostBytesInFlight(last.tip.Settings)
	return last.footing, hasRoom && !switches && last.block.Switch == nil
}

func bytesOf(branch []*heldBlock) (bytes int) {
	for _, b := range branch {
		bytes += b.bytes
	}
	return bytes
}

// stands reports whether a footing is still in the tree. If not, whatever was worked out on it may come from a later state.
func (h *heldBlocks) stands(f footing) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.standsLocked(f)
}

func (h *heldBlocks) standsLocked(f footing) bool {
	return f.state == h.on.state && (f.tip.Hash == h.on.tip.Hash || h.find(f.tip.Hash) != nil)
}

// add returns the block as the tree has it, or nil if its parent has gone.
func (h *heldBlocks) add(parent footing, b *heldBlock) *heldBlock {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.standsLocked(parent) {
		return nil
	} else if known := h.find(b.tip.Hash); known != nil {
		return known
	}
	rivals := slices.DeleteFunc(slices.Clone(h.blocks), func(other *heldBlock) bool { return other.tip.Height != b.tip.Height })
	h.blocks = append(h.blocks, b)
	if len(rivals) >= maxRivalsInMemory {
		h.blocks = slices.DeleteFunc(h.blocks, func(other *heldBlock) bool { return other == rivals[0] })
	}
	h.prune()
	return b
}

// prune drops the blocks that no longer descend from the tip, and wakes those who wait for a change. It needs mu.
func (h *heldBlocks) prune() {
	all := h.blocks
	h.blocks = nil
	for _, b := range all {
		if b.state == h.on.state && (b.block.Parent == h.on.tip.Hash || h.find(b.block.Parent) != nil) {
			h.blocks = append(h.blocks, b)
		}
	}
	h.certified = slices.DeleteFunc(h.certified, func(head *ledger.Signed) bool { return head.Height <= h.on.tip.Height })
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

func (h *heldBlocks) certify(head *ledger.Signed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.certified = append(slices.DeleteFunc(h.certified, func(other *ledger.Signed) bool { return other.Height == head.Height }), head)
}

func (h *heldBlocks) certifiedChild(parent ledger.Hash) *ledger.Signed {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.certified, func(head *ledger.Signed) bool { return head.Parent == parent }); i >= 0 {
		return h.certified[i]
	}
	return nil
}

// beginCheck keeps a block that is already on disk from being read back and executed a second time.
func (h *heldBlocks) beginCheck(hash ledger.Hash) (end func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.checking == nil {
		h.checking = map[ledger.Hash]int{}
	}
	h.checking[hash]++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.checking[hash]--; h.checking[hash] == 0 {
			delete(h.checking, hash)
		}
	}
}

func (h *heldBlocks) get(hash ledger.Hash) (_ *heldBlock, isBeingChecked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.find(hash), h.checking[hash] > 0
}

// HeldChanged returns a channel that is closed when the tip next changes, or another block can be built on.
func (c *Chain) HeldChanged() <-chan struct{} {
	h := &c.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.changed
}

// LikelyParent returns the block that one of a height most likely extends: the tip, or else the last to be held just below.
func (c *Chain) LikelyParent(height uint64) (_ ledger.Hash, found bool) {
	h := &c.held
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range slices.Backward(h.blocks) {
		if b.tip.Height+1 == height {
			return b.tip.Hash, true
		}
	}
	return h.on.tip.Hash, h.on.tip.Height+1 == height
}

// After is Next for a child of the tip or of a held block. The draft is nil if no such child can be held at present. It reads
// no disk, since an invalid parent may be there, and would be executed again for each chunk of its children.
func (c *Chain) After(parent ledger.Hash) (*ledger.Tip, ledger.Hash, *accounts.Draft) {
	if f, ok := c.held.footingOf(parent, false); ok {
		if draft := f.nextDraft(); draft.Follows(&f.tip.Header) {
			return f.tip, f.history.root(), draft
		}
	}
	return nil, ledger.Hash{}, nil
}

// footingOf is that of heldBlocks, but reads the parent from the disk if need be.
func (c *Chain) footingOf(parent ledger.Hash, switches bool) (footing, bool) {
	if parent != c.Tip().Hash {
		c.findHeld(parent)
	}
	return c.held.footingOf(parent, switches)
}

// Held returns a block above the tip that is valid and on disk, with all its ancestors, or nil. Held blocks survive a restart.
func (c *Chain) Held(hash ledger.Hash) *ledger.Block {
	if held := c.findHeld(hash); held != nil && held.write.hasSucceeded() {
		return held.block
	}
	return nil
}

// Branch returns the valid blocks from above the tip up to one, or nil. The last of them may still be on their way to the disk.
func (c *Chain) Branch(hash ledger.Hash) (blocks []*ledger.Block) {
	c.findHeld(hash)
	for _, held := range c.held.branch(hash) {
		blocks = append(blocks, held.block)
	}
	return blocks
}

// InFlight returns the bytes of the transfers above the tip, up to a block. It reports whether that block is the tip, or is in
// memory on top of it.
func (c *Chain) InFlight(hash ledger.Hash) (bytes int, leadsOn bool) {
	h := &c.held
	h.mu.Lock()
	defer h.mu.Unlock()
	branch := h.branchLocked(hash)
	return bytesOf(branch), len(branch) > 0 || hash == h.on.tip.Hash
}

// findHeld checks a block that only the disk has, after its ancestors.
func (c *Chain) findHeld(hash ledger.Hash) *heldBlock {
	v := c.view.Load()
	if held, isBeingChecked := c.held.get(hash); held != nil || isBeingChecked || v.missing || c.CheckRules(v.tip) != nil {
		return held
	}
	for height := v.tip.Height + 1; height <= v.tip.Height+maxHeldDepth; height++ {
		if _, err := c.bodies.Hash(height); err != nil {
			break
		}
		if b, err := c.readBody(height, hash); err == nil {
			return c.holdSaved(b)
		}
	}
	return nil
}

func (c *Chain) holdSaved(b *ledger.Block) *heldBlock {
	parent, ok := c.footingOf(b.Parent, b.Switch != nil)
	if !ok || parent.checkShape(b) != nil {
		return nil
	}
	held, err := parent.check(b, nil, b.MatchesRoot)
	if err != nil {
		return nil
	}
	if last, _ := c.held.get(b.Parent); last != nil { // which may have been sent again, and be on its way to the disk
		held.write = last.write
	}
	return c.held.add(parent, held)
}
