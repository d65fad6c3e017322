package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// A feed that is behind fetches so many blocks at once, and holds so many transfers, or else one block's. A group takes several
// round trips, so where blocks are quick it is as many as are made in leastGroupTime, which is longer than those take anywhere.
const (
	maxBlocksAtOnce    = 16
	leastGroupTime     = 3 * time.Second
	maxTransfersAtOnce = 1 << 17
)

// ErrOtherChain ends Blocks if a proven block does not follow the one before it, and Incoming if its cursor is of another network.
var ErrOtherChain = errors.New("either the cursor is from another network, or signers have signed two chains")

// A BlockCursor is the place before the block at Height. Store all of it. The zero value is the start of the chain.
type BlockCursor struct {
	Height uint64      `json:"height"`
	Parent ledger.Hash `json:"parent,omitzero"` // of that block, if it is known
}

// A Block has all of one block's transfers, proven by its header.
type Block struct {
	ledger.Header
	Transfers []ledger.Transfer
	Settings  *ledger.Settings // in force after it
	Rises     []ledger.Rise    // of supply, at its end

	seized map[uint32]*ledger.Pocket // by the index of each seizure from a pocket
}

// Next is the place just after the block.
func (b *Block) Next() BlockCursor { return BlockCursor{b.Height + 1, b.Hash()} }

// Tip returns the place after the newest block, as recent as Account is. Start Blocks there to get all that comes later.
func (c *Client) Tip(ctx context.Context) (BlockCursor, error) {
	_, err := c.Settings(ctx)
	return BlockCursor{Height: c.prove(0) + 1}, err
}

// Blocks yields every block from a cursor on, whole and in order, once its transfers and rises have the status wait. It costs the
// same for any number of accounts: pick yours with Block.Activity. To act on each block exactly once, store Block.Next in the same
// transaction, and start from it after a restart.
//
// A gateway can delay a block, but cannot invent, alter or leave out a transfer, since the signers' header covers them all.
// If every gateway lacks a block, Blocks ends with a *HoleError. Call it again later, or give that block up by starting after it.
func (c *Client) Blocks(ctx context.Context, from BlockCursor, wait Status) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		f := blockFeed{client: c, wait: wait, yield: yield, at: from, interval: c.config.Genesis.BlockInterval()}
		f.at.Height = max(from.Height, 1)
		err := c.checkGoal(wait)
		if err == nil {
			err = f.run(ctx)
		}
		if !errors.Is(err, errEnough) {
			yield(nil, err)
		}
	}
}

// A blockFeed is one call of Blocks.
type blockFeed struct {
	client *Client
	wait   Status
	yield  func(*Block, error) bool

	at       BlockCursor
	settings *ledger.Settings // in force there; nil at first
	sealedAt time.Time        // the date of the last block
	interval time.Duration
}

// run takes every refusal, such as not_found, to mean that the block is yet to come.
func (f *blockFeed) run(ctx context.Context) error {
	for {
		err := f.advance(ctx)
		if _, isHole := errors.AsType[*HoleError](err); isHole || mustStop(err) || isDenied(err) || errors.Is(err, ErrOtherChain) || errors.Is(err, errEnough) {
			return err
		} else if err != nil {
			select {
			case <-ctx.Done():
				return unanswered(ctx, err)
			case <-time.After(f.interval / 4):
			}
		}
	}
}

// advance yields the next blocks, if there are any.
func (f *blockFeed) advance(ctx context.Context) error {
	began, gateway := time.Now(), f.client.preferred.Load()
	blocks, err := f.headers(ctx)
	metTheTip := err != nil
	for len(blocks) > 0 {
		count, transfers := 1, blocks[0].Count
		for ; count < len(blocks) && transfers+blocks[count].Count <= maxTransfersAtOnce; count++ {
			transfers += blocks[count].Count
		}
		filled, err := f.fill(ctx, blocks[:count])
		// A gateway that gives true answers, but more slowly than blocks are made, would keep the feed behind for ever.
		// The delay may be another's, if the calls have changed gateways meanwhile, or have asked them all for a block to come.
		if !metTheTip && time.Since(began) > time.Duration(count)*f.interval {
			f.client.preferred.CompareAndSwap(gateway, gateway+1)
		}
		if err := f.giveAll(ctx, blocks[:filled]); err != nil {
			return err
		}
		if err != nil {
			return err
		}
		clear(blocks[:count])
		blocks, began, gateway = blocks[count:], time.Now(), f.client.preferred.Load()
	}
	return err
}

// headers returns the next blocks, without their transfers. The clock only says how many to ask for.
func (f *blockFeed) headers(ctx context.Context) ([]*Block, error) {
	count := 1
	if !f.sealedAt.IsZero() {
		count = int(min(max(time.Since(f.sealedAt)/f.interval-1, 1), max(maxBlocksAtOnce, leastGroupTime/f.interval)))
	}
	blocks := make([]*Block, count)
	count, err := sideBySide(ctx, count, func(ctx context.Context, i int) (err error) {
		blocks[i], err = f.client.blockHeader(ctx, f.at.Height+uint64(i))
		return err
	})
	if err != nil {
		f.sealedAt = time.Time{} // it may be at the tip of a chain that has stopped
	}
	return blocks[:count], err
}

// fill fetches the blocks' transfers, and returns how many of the first blocks have them.
func (f *blockFeed) fill(ctx context.Context, blocks []*Block) (int, error) {
	return sideBySide(ctx, len(blocks), func(ctx context.Context, i int) (err error) {
		if b := blocks[i]; b.Count > 0 {
			b.Transfers, err = f.client.blockTransfers(ctx, &b.Header)
		}
		return asHole(err, blocks[i].Height)
	})
}

// giveAll waits for the blocks' statuses side by side. One round trip after another could take longer than the blocks took to make.
func (f *blockFeed) giveAll(ctx context.Context, blocks []*Block) error {
	settled, stop := startAll(ctx, len(blocks), func(ctx context.Context, i int) error { return f.client.settleTransfers(ctx, blocks[i], f.wait) })
	defer stop()
	for i, block := range blocks {
		if err := f.give(ctx, block, settled[i]); err != nil {
			return err
		}
	}
	return nil
}

// give completes a block, and yields it once it has the status.
func (f *blockFeed) give(ctx context.Context, b *Block, transfersSettled <-chan error) (err error) {
	c := f.client
	if f.at.Parent != (ledger.Hash{}) && b.Parent != f.at.Parent {
		return fmt.Errorf("block %d does not follow block %s: %w", b.Height, f.at.Parent.Short(), ErrOtherChain)
	}
	if f.settings == nil {
		if f.settings, err = c.settingsAt(ctx, b.Height, b.Epoch.Settings); err != nil {
			return err
		}
	}
	if b.Settings = f.settings; b.NextSettings != b.Epoch.Settings {
		if b.Settings, err = c.settings(ctx, &b.Header); err != nil {
			return err
		}
		b.Rises = f.settings.Rises(b.Settings)
	}
	if err = <-transfersSettled; err == nil && b.Count == 0 && len(b.Rises) > 0 {
		err = c.settleHeader(ctx, &b.Header, f.wait)
	}
	if err == nil {
		err = c.findSeizedPockets(ctx, b)
	}
	if err != nil {
		return err
	}
	c.prove(b.Height)
	f.at, f.settings, f.sealedAt, f.interval = b.Next(), b.Settings, b.Time(), b.Settings.BlockInterval(c.config.Genesis)
	if !f.yield(b, nil) {
		return errEnough
	}
	return nil
}

// blockHeader asks every gateway before it takes a block to be missing, so none can hold the feed back by denying one.
func (c *Client) blockHeader(ctx context.Context, height uint64) (*Block, error) {
	block := new(Block)
	check := func(reply *api.Block) error {
		header, err := c.checkHeader(reply.Proof)
		if err != nil {
			return err
		} else if header.Height != height {
			return fmt.Errorf("it gave block %d for block %d", header.Height, height)
		}
		block.Header = *header
		return nil
	}
	r := c.proving(request{path: fmt.Sprintf("/v1/blocks/%d?proof=true", height), tokenless: true, showsNoStatus: true, goal: decision.Search})
	_, err := call(ctx, c, r, check)
	if isUnavailable(err) { // one gateway's word makes no hole
		r.goal = decision.Fetch
		_, err = call(ctx, c, r, check)
		err = asHole(err, height)
	}
	return block, err
}

// asHole takes the failure of a call with the goal Fetch. It names only the one block, so a liar cannot make a caller skip more.
func asHole(err error, height uint64) error {
	if isUnavailable(err) {
		return &HoleError{Hole: api.Hole{FirstHeight: height, LastHeight: height}}
	}
	return err
}

// startAll runs tasks at once. Its function ends them, and waits for them.
func startAll(ctx context.Context, count int, task func(context.Context, int) error) (results []chan error, stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for i := range count {
		result := make(chan error, 1)
		results = append(results, result)
		running.Go(func() { result <- task(ctx, i) })
	}
	return results, func() { cancel(); running.Wait() }
}

// sideBySide runs tasks at once. It returns how many of the first succeeded, and the error of the next.
func sideBySide(ctx context.Context, count int, task func(context.Context, int) error) (int, error) {
	results, stop := startAll(ctx, count, task)
	defer stop()
	for i, result := range results {
		if err := <-result; err != nil {
			return i, err
		}
	}
	return count, nil
}
