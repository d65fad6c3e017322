package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// maxHeldInMemory bounds the rival blocks of one height that keep their drafts.
	// Any others are still on disk, and are executed again if they are wanted.
	maxHeldInMemory = 4
	// recentBlocks are kept in memory, for those who follow the tip.
	recentBlocks = 4
	// recommitWindow is how far back Commit recognises a block that it already has.
	recommitWindow = 256
)

var errWrongBody = errors.New("its transfers are not the ones in its header")

// A heldBlock is valid, on disk, and executed on top of a view.
type heldBlock struct {
	on    *tipView
	hash  ledger.Hash
	block *ledger.Block
	draft *accounts.Draft
}

type heldBlocks struct {
	mu     sync.Mutex
	blocks []*heldBlock // oldest first
}

func (h *heldBlocks) find(on *tipView, hash ledger.Hash) *heldBlock {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.blocks, func(b *heldBlock) bool { return b.on == on && b.hash == hash }); i >= 0 {
		return h.blocks[i]
	}
	return nil
}

func (h *heldBlocks) add(b *heldBlock) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.blocks = slices.DeleteFunc(h.blocks, func(old *heldBlock) bool { return old.block.Height < b.block.Height })
	if len(h.blocks) == maxHeldInMemory {
		h.blocks = slices.Delete(h.blocks, 0, 1)
	}
	h.blocks = append(h.blocks, b)
}

// Hold checks that a block extends the tip, and returns once it is safely on
// disk. The caller has checked the signatures of its transfers, and must not
// change it afterwards.
//
// If the caller has applied the transfers to a draft, finished or not, passing it
// saves doing so again; a draft that turns out not to fit is ignored. An error is
// ErrInvalid, ErrStale, or else a failure of this machine.
func (c *Chain) Hold(b *ledger.Block, executed *accounts.Draft) error {
	return c.hold(b, executed, b.MatchesRoot)
}

// HoldHashed is Hold for a caller that has already computed the Merkle root of b.Transfers, while receiving
// them.
func (c *Chain) HoldHashed(b *ledger.Block, executed *accounts.Draft, transferRoot ledger.Hash) error {
	return c.hold(b, executed, func() bool { return int(b.Count) == len(b.Transfers) && b.TransferRoot == transferRoot })
}

func (c *Chain) hold(b *ledger.Block, executed *accounts.Draft, matchesRoot func() bool) error {
	began, v, hash := time.Now(), c.view.Load(), b.Hash()
	if b.Height != v.tip.Height+1 || v.missing {
		return ErrStale
	}
	err := c.CheckRules(v.tip)
	if err != nil {
		return err
	}
	if held := c.held.find(v, hash); held != nil && (held.block == b || matchesRoot()) {
		return nil
	}
	if err := v.checkShape(b); err != nil {
		return err
	}
	// The block is written while it is checked. An invalid one on disk does no harm,
	// because every block is checked again when it is read back.
	written := make(chan error, 1)
	go func() { written <- c.Store(b) }()
	draft, err := v.check(b, executed, matchesRoot)
	if writeErr := <-written; writeErr != nil {
		return writeErr
	}
	if c.view.Load() != v {
		return ErrStale // whatever err says, it may come from reading a later state
	}
	if err != nil {
		return err
	}
	c.held.add(&heldBlock{on: v, hash: hash, block: b, draft: draft})
	c.metrics.hold.Observe(time.Since(began).Seconds())
	return nil
}

// checkShape makes the checks that cost next to nothing.
func (v *tipView) checkShape(b *ledger.Block) error {
	if size, limit := ledger.TransferBytes(b.Transfers), v.tip.Settings.MaxBlockBytes; uint64(size) > limit {
		return invalid(b.Height, fmt.Errorf("its transfers take %d bytes; the limit is %d", size, limit))
	}
	return v.checkLink(&b.Head)
}

// check makes the costly checks side by side, and returns the finished draft.
func (v *tipView) check(b *ledger.Block, executed *accounts.Draft, matchesRoot func() bool) (*accounts.Draft, error) {
	var headErr error
	var whole bool
	var checks sync.WaitGroup
	checks.Go(func() { headErr = v.tip.CheckNext(&b.Head) })
	checks.Go(func() { whole = matchesRoot() })
	draft, err := v.execute(b, executed)
	checks.Wait()
	switch {
	case headErr != nil:
		return nil, invalid(b.Height, headErr)
	case !whole:
		return nil, invalid(b.Height, errWrongBody)
	}
	return draft, err
}

func (v *tipView) execute(b *ledger.Block, executed *accounts.Draft) (*accounts.Draft, error) {
	if executed != nil && v.state.Owns(executed) && executed.Settings() == v.tip.Settings &&
		executed.Height() == b.Height && executed.Transfers() == len(b.Transfers) {
		if root, err := executed.FinishAs(&b.Head); err == nil && root == b.StateRoot {
			return executed, nil
		}
	}
	draft, applyErr := apply(v.state, v.tip, b)
	// Only Finish can tell a transfer that fails from a state that has moved on.
	switch root, err := draft.FinishAs(&b.Head); {
	case errors.Is(err, accounts.ErrStale) || draft.Height() != b.Height:
		return nil, ErrStale
	case err != nil || applyErr != nil:
		return nil, invalid(b.Height, errors.Join(applyErr, err))
	case root != b.StateRoot:
		return nil, invalid(b.Height, errors.New("its state root is wrong"))
	}
	return draft, nil
}

func apply(state *accounts.State, tip *ledger.Tip, b *ledger.Block) (*accounts.Draft, error) {
	draft := state.Draft(tip.Genesis, tip.Settings)
	draft.Reserve(2 * len(b.Transfers))
	if applied, err := draft.ApplyAll(b.Transfers); err != nil {
		return draft, fmt.Errorf("transfer %d: %w", applied, err)
	}
	return draft, nil
}

// Store puts blocks on disk together, which spares an fsync for each. Each counts
// as held once its parent is the tip, if it is valid then. As for Hold, the caller
// has checked the signatures of their transfers.
func (c *Chain) Store(blocks ...*ledger.Block) error {
	if next := c.Tip().Height + 1; len(blocks) > 0 && blocks[0].Height >= next {
		defer c.writeTimer.begin(next)()
	}
	records := make([]store.LogRecord, len(blocks))
	for i, b := range blocks {
		records[i] = store.LogRecord{Height: b.Height, Hash: b.Hash(), Pieces: b.Pieces}
	}
	return c.bodies.Append(records...)
}

// Held returns a block that is held for the height after the tip, or nil. Held
// blocks survive a restart.
func (c *Chain) Held(hash ledger.Hash) *ledger.Block {
	if held := c.findHeld(c.view.Load(), hash); held != nil {
		return held.block
	}
	return nil
}

func (c *Chain) findHeld(v *tipView, hash ledger.Hash) *heldBlock {
	if held := c.held.find(v, hash); held != nil || v.missing || c.CheckRules(v.tip) != nil {
		return held
	}
	b, err := c.readBody(v.tip.Height+1, hash)
	if err != nil || v.checkShape(b) != nil {
		return nil
	}
	draft, err := v.check(b, nil, b.MatchesRoot)
	if err != nil {
		return nil
	}
	held := &heldBlock{on: v, hash: hash, block: b, draft: draft}
	c.held.add(held)
	return held
}

// Commit makes a held block the tip, and returns once that would survive a power
// loss. The caller has verified the certificate. Committing a recent block again
// does nothing; any other block that is not held gives ErrStale.
func (c *Chain) Commit(hash ledger.Hash, certificate ledger.Certificate) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	began, v := time.Now(), c.view.Load()
	held := c.findHeld(v, hash)
	if held == nil {
		if _, ok := c.heightOf(hash); ok {
			return nil
		}
		return fmt.Errorf("block %s is not held: %w", hash.Short(), ErrStale)
	}
	return c.commit(v, held, certificate, began)
}

// CommitUnsaved is Hold and Commit for a disk that has no room: it saves only the head. The block is then skipped, as
// by a snapshot, but a restart goes back to before it.
func (c *Chain) CommitUnsaved(b *ledger.Block, certificate ledger.Certificate) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	began, v := time.Now(), c.view.Load()
	if v.missing || v.tip.Height+1 != b.Height {
		return ErrStale
	}
	if err := cmp.Or(c.CheckRules(v.tip), v.checkShape(b)); err != nil {
		return err
	}
	draft, err := v.check(b, nil, b.MatchesRoot)
	if err != nil {
		return err
	}
	c.firstBody.Store(b.Height + 1)
	return c.commit(v, &heldBlock{block: b, draft: draft}, certificate, began)
}

// commit needs writeMu.
func (c *Chain) commit(v *tipView, held *heldBlock, certificate ledger.Certificate, began time.Time) error {
	defer c.writeTimer.begin(held.block.Height)()
	signed, err := c.saveHead(ledger.Signed{Head: held.block.Head, Certificate: certificate})
	if err != nil {
		return err
	}
	// A crash from here on is made good by replay.
	next := &tipView{headState: c.withoutOldHeads(v.after(signed)), state: v.state}
	next.recent = append(slices.Clone(v.recent[max(0, len(v.recent)+1-recentBlocks):]), held.block)
	if err := v.state.Commit(held.draft, func() { c.publish(next) }); err != nil {
		return err
	}
	if ahead := c.ahead.Load(); ahead != nil && ahead.tip.Height <= signed.Height {
		c.ahead.Store(nil)
	}
	if c.schedule.due(next.tip, v.state.Len(), v.state.Stubs()) {
		c.snapshots.offer(next.headState, v.state)
	}
	c.metrics.commit.Observe(time.Since(began).Seconds())
	return nil
}

// KeepHeads has the chain refuse to replace a saved head up to a height, since wallets may have been told of it.
func (c *Chain) KeepHeads(height uint64) { c.confirmed.Store(height) }

// LastConfirmed returns the tip, or a higher block that KeepHeads covers and whose hash is known. It stands for every block below it.
func (c *Chain) LastConfirmed() (uint64, ledger.Hash) {
	confirmed, tip := c.confirmed.Load(), c.Tip()
	for height := confirmed; height > tip.Height; height-- {
		if hash, err := c.heads.Hash(height); err == nil {
			return height, hash
		}
	}
	return tip.Height, tip.Hash
}

// Forked is the error of a node that finds another block in place of one that it has confirmed.
func Forked(height uint64, signed, confirmed ledger.Hash) error {
	return fmt.Errorf("block %d is now signed as %s, but this node has confirmed %s there: the chain has forked. "+
		"Keep this node's data, and see \"rival_chain\" in the operators' guide", height, signed.Short(), confirmed.Short())
}

// writeHeads saves rising heads above the tip. It needs writeMu.
func (c *Chain) writeHeads(heads []*ledger.Signed) error {
	records, err := c.makeWayFor(heads)
	if err != nil {
		return err
	}
	return c.appendHeads(records)
}

// makeWayFor returns the records of heads that are about to be saved. Some may be there already,
// from AddHeads or from before damage set the tip back; if those are of another
// chain they go first, so that a height never has two. It needs writeMu.
func (c *Chain) makeWayFor(heads []*ledger.Signed) ([]store.LogRecord, error) {
	c.savedAhead = nil
	records := make([]store.LogRecord, 0, len(heads))
	for _, head := range heads {
		hash := head.Hash()
		switch saved, err := c.heads.Hash(head.Height); {
		case errors.Is(err, store.ErrMissing):
		case err != nil:
			return nil, err
		case saved != hash:
			if head.Height <= c.confirmed.Load() {
				return nil, Forked(head.Height, hash, saved)
			}
			c.ahead.Store(nil)
			if err := c.heads.DropFrom(head.Height); err != nil {
				return nil, err
			}
		}
		records = append(records, store.LogRecord{Height: head.Height, Hash: hash, Data: codec.Encode(head)})
	}
	return records, nil
}
