package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
)

var errWrongBody = errors.New("its transfers are not the ones in its header")

// Hold checks that a block extends the tip or a held block, and returns once it is safely on
// disk. The caller has checked the signatures of its transfers, and must not
// change it afterwards.
//
// If the caller has applied the transfers to a draft, finished or not, passing it
// saves doing so again; a draft that turns out not to fit is ignored. An error is
// ErrInvalid, ErrStale, or else a failure of this machine.
func (c *Chain) Hold(b *ledger.Block, executed *accounts.Draft) error {
	return c.beginHold(b, executed, b.MatchesRoot)()
}

// BeginHold is Hold for a caller that has already computed the Merkle root of b.Transfers. It returns once the block has been
// checked, and can be built on if it is valid. The function that it returns waits for the disk, and gives Hold's answer.
func (c *Chain) BeginHold(b *ledger.Block, executed *accounts.Draft, transferRoot ledger.Hash) (finish func() error) {
	return c.beginHold(b, executed, func() bool { return int(b.Count) == len(b.Transfers) && b.TransferRoot == transferRoot })
}

// AwaitParent returns nil once Hold can judge a block, or can say that the chain has gone past it. It fails only if ctx ends.
func (c *Chain) AwaitParent(ctx context.Context, head *ledger.Head) error {
	if head.Height > c.Tip().Height+1 {
		c.findHeld(head.Parent) // only once, since it may be invalid
	}
	for {
		changed := c.HeldChanged()
		if head.Height <= c.Tip().Height+1 {
			return nil
		} else if _, ok := c.held.footingOf(head.Parent, head.Switch != nil); ok {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Chain) beginHold(b *ledger.Block, executed *accounts.Draft, matchesRoot func() bool) (finish func() error) {
	began := time.Now()
	held, write, err := c.admit(b, executed, matchesRoot, nil)
	return func() error {
		if writeErr := write.wait(); writeErr != nil {
			return writeErr
		} else if err != nil {
			return err
		} else if !c.held.stands(held.footing) {
			return ErrStale
		}
		c.metrics.hold.Observe(time.Since(began).Seconds())
		return nil
	}
}

// HoldRun is Hold for consecutive blocks whose transfers are known to match their headers. They share one write, which
// only Commit waits for. It returns how many of the first it has held, or has found the tip to have passed.
//
// None but the last may take the branch past MostBytesInFlight, and a switch block must come alone.
func (c *Chain) HoldRun(blocks []*ledger.Block) (int, error) {
	var unsaved []*ledger.Block
	for _, b := range blocks {
		if held, _ := c.held.get(b.Hash()); held == nil && b.Height > c.Tip().Height {
			defer c.held.beginCheck(b.Hash())()
			unsaved = append(unsaved, b)
		}
	}
	var write *blockWrite
	if len(unsaved) > 0 {
		write = c.beginStore(unsaved...)
	}
	for i, b := range blocks {
		shared := write
		if !slices.Contains(unsaved, b) {
			shared = nil
		}
		if _, own, err := c.admit(b, nil, func() bool { return true }, shared); err != nil && b.Height > c.Tip().Height {
			return i, cmp.Or(write.wait(), own.wait(), err)
		}
	}
	return len(blocks), nil
}

// admit puts a valid block in the tree, and writes it unless a write that has it has begun. It may write an invalid one.
func (c *Chain) admit(b *ledger.Block, executed *accounts.Draft, matchesRoot func() bool, write *blockWrite) (*heldBlock, *blockWrite, error) {
	hash := b.Hash()
	parent, ok := c.footingOf(b.Parent, b.Switch != nil)
	switch v := c.view.Load(); {
	case b.Height <= v.tip.Height || v.missing:
		return nil, nil, ErrStale
	case !ok && b.Height > v.tip.Height+1:
		return nil, nil, ErrStale
	case !ok: // it is judged as the tip's child, whatever it names as its parent
		parent = footing{headState: v.headState, state: v.state}
	}
	if err := c.CheckRules(parent.tip); err != nil {
		return nil, nil, err
	}
	if held, _ := c.held.get(hash); held != nil && (held.block == b || matchesRoot()) {
		return held, held.write, nil
	}
	if err := parent.checkShape(b); err != nil {
		return nil, nil, err
	}
	// The block is written while it is checked. An invalid one on disk does no harm,
	// because every block is checked again when it is read back.
	defer c.held.beginCheck(hash)()
	if write == nil {
		write = c.beginStore(b)
	}
	held, err := parent.check(b, executed, matchesRoot)
	if err == nil {
		held.write = write
		held = c.held.add(parent, held)
	}
	if err == nil && held == nil || err != nil && !c.held.stands(parent) {
		err = ErrStale
	}
	return held, write, err
}

// checkShape makes the checks that cost next to nothing.
func (f footing) checkShape(b *ledger.Block) error {
	if size, limit := ledger.TransferBytes(b.Transfers), f.tip.Settings.MaxBlockBytes; uint64(size) > limit {
		return invalid(b.Height, fmt.Errorf("its transfers take %d bytes; the limit is %d", size, limit))
	}
	return f.checkLink(&b.Head)
}

// check makes the costly checks side by side.
func (f footing) check(b *ledger.Block, executed *accounts.Draft, matchesRoot func() bool) (*heldBlock, error) {
	var headErr error
	var whole bool
	var checks sync.WaitGroup
	checks.Go(func() { headErr = f.tip.CheckNext(&b.Head) })
	checks.Go(func() { whole = matchesRoot() })
	draft, err := f.execute(b, executed)
	checks.Wait()
	switch {
	case headErr != nil:
		return nil, invalid(b.Height, headErr)
	case !whole:
		return nil, invalid(b.Height, errWrongBody)
	case err != nil:
		return nil, err
	}
	after := footing{headState: f.withPeaksOnly().after(ledger.Signed{Head: b.Head}), state: f.state, draft: draft}
	return &heldBlock{footing: after, block: b, bytes: ledger.TransferBytes(b.Transfers)}, nil
}

func (f footing) execute(b *ledger.Block, executed *accounts.Draft) (*accounts.Draft, error) {
	if executed != nil && f.state.Owns(executed) && executed.Settings() == f.tip.Settings &&
		executed.Follows(&f.tip.Header) && executed.Transfers() == len(b.Transfers) {
		if root, err := executed.FinishAs(&b.Head); err == nil && root == b.StateRoot {
			return executed, nil
		}
	}
	draft := f.nextDraft()
	applyErr := apply(draft, b)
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

func apply(draft *accounts.Draft, b *ledger.Block) error {
	draft.Reserve(2 * len(b.Transfers))
	if applied, err := draft.ApplyAll(b.Transfers); err != nil {
		return fmt.Errorf("transfer %d: %w", applied, err)
	}
	return nil
}

// Store puts blocks on disk together, which spares an fsync for each. Each counts
// as held once its parent does, or is the tip, if it is valid then. As for Hold, the caller
// has checked the signatures of their transfers.
func (c *Chain) Store(blocks ...*ledger.Block) error { return c.beginStore(blocks...).wait() }

// A blockWrite takes some blocks to the disk. A nil one has succeeded.
type blockWrite struct {
	done chan struct{}
	err  error
}

func (c *Chain) beginStore(blocks ...*ledger.Block) *blockWrite {
	endTiming := func() {}
	if next := c.Tip().Height + 1; len(blocks) > 0 && blocks[0].Height >= next {
		endTiming = c.writeTimer.begin(next)
	}
	records := make([]store.LogRecord, len(blocks))
	for i, b := range blocks {
		records[i] = store.LogRecord{Height: b.Height, Hash: b.Hash(), Pieces: b.Pieces}
	}
	w := &blockWrite{done: make(chan struct{})}
	c.bodies.Begin(records, func(err error) {
		endTiming()
		w.err = err
		close(w.done)
	})
	return w
}

func (w *blockWrite) wait() error {
	if w == nil {
		return nil
	}
	<-w.done
	return w.err
}

func (w *blockWrite) hasSucceeded() bool {
	if w == nil {
		return true
	}
	select {
	case <-w.done:
		return w.err == nil
	default:
		return false
	}
}
