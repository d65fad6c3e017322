package chain

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// recommitWindow is how far back Commit recognises a block that it already has.
	recommitWindow = 256
)

// Commit takes the certificate of a held block, which the caller has verified. If the block's parent is the tip, it makes the
// block the tip, and returns once that would survive a power loss. Otherwise the block is committed along with its parent.
// Blocks whose certificates come during one sync share the next.
//
// Committing a recent block again does nothing; any other block that is not held gives ErrStale.
func (c *Chain) Commit(hash ledger.Hash, certificate ledger.Certificate) error {
	began, held := time.Now(), c.findHeld(hash)
	if held != nil {
		c.held.certify(&ledger.Signed{Head: held.block.Head, Certificate: certificate})
	}
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if run, heads := c.certifiedRun(); len(run) > 0 {
		if err := c.commit(run, heads, began); err != nil {
			return err
		}
	}
	if held != nil && c.held.stands(held.footing) {
		return nil
	} else if _, ok := c.heightOf(hash); ok {
		return nil
	}
	return fmt.Errorf("block %s is not held: %w", hash.Short(), ErrStale)
}

// certifiedRun returns the held blocks that follow the tip, for as far as they have certificates. It needs writeMu.
func (c *Chain) certifiedRun() (run []*heldBlock, heads []*ledger.Signed) {
	for parent := c.Tip().Hash; ; parent = run[len(run)-1].tip.Hash {
		head := c.held.certifiedChild(parent)
		if head == nil {
			return run, heads
		}
		held := c.findHeld(head.Hash())
		if held == nil {
			return run, heads
		}
		run, heads = append(run, held), append(heads, head)
	}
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
	parent := footing{headState: v.headState, state: v.state}
	if err := cmp.Or(c.CheckRules(v.tip), parent.checkShape(b)); err != nil {
		return err
	}
	held, err := parent.check(b, nil, b.MatchesRoot)
	if err != nil {
		return err
	}
	c.firstBody.Store(b.Height + 1)
	return c.commit([]*heldBlock{held}, []*ledger.Signed{{Head: b.Head, Certificate: certificate}}, began)
}

// commit needs writeMu.
func (c *Chain) commit(run []*heldBlock, heads []*ledger.Signed, began time.Time) error {
	defer c.writeTimer.begin(heads[0].Height)()
	if err := run[len(run)-1].write.wait(); err != nil {
		return err
	}
	if err := c.saveHeads(heads); err != nil {
		return err
	}
	// A crash from here on is made good by replay.
	for i, held := range run {
		v := c.view.Load()
		next := &tipView{headState: c.withoutOldHeads(v.after(*heads[i])), state: v.state}
		next.recent = v.recentWith(recentBlock{held.block, &next.tip.Signed, held.bytes})
		if err := v.state.Commit(held.draft, func() { c.publish(next) }); err != nil {
			return err
		}
		if ahead := c.ahead.Load(); ahead != nil && ahead.tip.Height <= next.tip.Height {
			c.ahead.Store(nil)
		}
		if c.schedule.due(next.tip, v.state.Len(), v.state.Stubs()) {
			c.snapshots.offer(next.headState, v.state)
		}
		c.metrics.commit.Observe(time.Since(began).Seconds())
	}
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
