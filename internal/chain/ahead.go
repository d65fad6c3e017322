package chain

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
)

// slowSync is far more than a sound disk takes, and far less than would keep a node from following the chain block by block.
const slowSync = 100 * time.Millisecond

// SyncsAreSlow reports whether the last head took so long to save that blocks should go through SaveAhead.
func (c *Chain) SyncsAreSlow() bool { return c.slowSyncs.Load() }

func (c *Chain) appendHeads(records []store.LogRecord) error {
	defer func(began time.Time) { c.slowSyncs.Store(time.Since(began) >= slowSync) }(time.Now())
	return c.heads.Append(records...)
}

// SaveAhead is a group commit. It does all the writing for some consecutive blocks above the tip in the time of one sync, so
// that Commit has none left to do. Otherwise each block takes two syncs in a row, and a slow disk falls ever further behind.
//
// The caller has verified the certificates and the transfers' signatures, and may commit these blocks. A crash can leave
// any of the three writes without the others. Bodies alone are held blocks, and heads alone are as AddHeads leaves them.
func (c *Chain) SaveAhead(blocks []*ledger.Block, certificates []ledger.Certificate) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	h := c.view.Load().headState
	for len(blocks) > 0 && blocks[0].Height <= h.tip.Height {
		blocks, certificates = blocks[1:], certificates[1:]
	}
	if len(blocks) == 0 {
		return nil
	}
	heads := make([]*ledger.Signed, len(blocks))
	for i, b := range blocks {
		if err := h.checkLink(&b.Head); err != nil {
			return err
		}
		heads[i] = &ledger.Signed{Head: b.Head, Certificate: certificates[i]}
		h = h.after(*heads[i])
	}
	defer c.writeTimer.begin(blocks[0].Height)()
	records, err := c.makeWayFor(heads)
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.Go(func() error { return c.storeMissing(blocks) })
	writes.Go(func() error { return c.config.BeforeTip(h.tip.Height) })
	if err := errors.Join(c.appendHeads(records), writes.Wait()); err != nil {
		return err
	}
	c.savedAhead = heads
	return nil
}

// storeMissing first lets a write end that is under way, since that is most likely a Hold of the first block.
func (c *Chain) storeMissing(blocks []*ledger.Block) error {
	if err := c.bodies.Append(); err != nil {
		return err
	}
	return c.Store(slices.DeleteFunc(slices.Clone(blocks), func(b *ledger.Block) bool {
		saved, err := c.bodies.Hash(b.Height)
		return err == nil && saved == b.Hash()
	})...)
}

// saveHeads writes those of some heads in a row that SaveAhead has not. It replaces the others with the disk's, whose certificates
// may differ. BeforeTip runs beside the write, so that the two take the time of one sync. It needs writeMu.
func (c *Chain) saveHeads(heads []*ledger.Signed) error {
	for _, saved := range c.savedAhead {
		if len(heads) > 0 && saved.Height == heads[0].Height && saved.Hash() == heads[0].Hash() {
			heads[0] = saved
			heads = heads[1:]
		}
	}
	if len(heads) == 0 {
		return nil
	}
	records, err := c.makeWayFor(heads)
	if err != nil {
		return err
	}
	var beside errgroup.Group
	beside.Go(func() error { return c.config.BeforeTip(heads[len(heads)-1].Height) })
	return errors.Join(c.appendHeads(records), beside.Wait())
}
