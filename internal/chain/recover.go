package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"syscall"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
)

// replayAhead is how many blocks are read and checked while an earlier one is executed.
const replayAhead = 4

// manyDevKeys take a core over a second to derive. An opening with more is saved as a snapshot, so
// that a restart before the first ordinary one does not derive them again.
const manyDevKeys = 100_000

var errOtherChain = errors.New("the data folder belongs to another chain; check the genesis file, or use an empty folder")

// recover makes the view out of the best that the disk holds: the newest snapshot
// that loads, or else the opening balances, and then the blocks after that.
// Nobody else may be changing the chain.
func (c *Chain) recover() error {
	saved, err := c.snapshots.onDisk()
	if err != nil {
		return err
	}
	for i, height := range slices.Backward(saved) {
		start, state, err := c.loadSnapshot(height)
		if errors.Is(err, errOtherChain) || isNoDamage(err) {
			return err
		} else if err != nil {
			c.log.Warn("a snapshot is damaged; falling back to what came before", "height", height, "error", err)
			continue
		}
		// A snapshot from before the last install leads nowhere: the blocks after it were skipped.
		useful := slices.DeleteFunc(saved[max(0, i+1-keptSnapshots):i+1], func(h uint64) bool { return h+1 < start.firstBody })
		kept := c.describe(useful)
		if last := len(kept) - 1; last >= 0 && kept[last].Height == height {
			kept[last].soundKeys = state.Len()
		}
		c.snapshots.reset(kept)
		return c.replay(start, state)
	}
	c.snapshots.reset(nil)
	// A first block on disk may be one that this node voted for, and that nobody else has.
	if _, err := c.bodies.Hash(1); c.config.DeferOpening && errors.Is(err, store.ErrMissing) {
		c.deferred.Store(true)
		c.publishMissing()
		return nil
	}
	return c.startFromOpening()
}

// retrySnapshot moves the tip to the newest snapshot above it that can be read whole, or else to the balances file if
// the chain lacks even those. It reports whether one may be left that cannot be read.
func (c *Chain) retrySnapshot(ctx context.Context) (left bool, err error) {
	isAhead := func(height uint64) bool { return height > c.Tip().Height || c.NeedsSnapshot() }
	saved, listErr := c.snapshots.onDisk()
	candidates := c.describe(slices.DeleteFunc(slices.Clone(saved), func(height uint64) bool { return !isAhead(height) }))
	if c.config.Balances != "" && c.NeedsSnapshot() && !c.deferred.Load() {
		candidates = slices.Insert(candidates, 0, c.opening())
	}
	for _, s := range slices.Backward(candidates) {
		if c.readsWhole(ctx, s) && c.snapshots.beginInstall() {
			c.writeMu.Lock()
			if isAhead(s.Height) {
				c.log.Info("a snapshot that could not be read at the start now can be; loading it", "height", s.Height)
				err = c.restart(s.Height)
			}
			c.writeMu.Unlock()
			c.snapshots.endInstall()
			break
		}
	}
	return listErr != nil || c.NeedsSnapshot() || slices.ContainsFunc(saved, isAhead), err
}

func (c *Chain) readsWhole(ctx context.Context, s Snapshot) bool {
	file, err := c.openPieces(s)
	if err != nil {
		return false
	}
	defer file.Close()
	for index, pieces := uint32(0), uint32(1); index < pieces; index++ {
		piece, _, err := accounts.ReadPiece(file, index, s.root)
		if err != nil || ctx.Err() != nil {
			return false
		}
		pieces = accounts.LeastPieces(piece)
	}
	return true
}

// isNoDamage reports whether a read failed for a reason that says nothing of the file.
func isNoDamage(err error) bool {
	return errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, fs.ErrPermission)
}

// OpeningDeferred reports whether the chain NeedsSnapshot only because of Config.DeferOpening, as
// far as it knows.
func (c *Chain) OpeningDeferred() bool { return c.deferred.Load() && c.NeedsSnapshot() }

// BuildOpening does what Config.DeferOpening put off. A chain that turns out to have no opening
// balances of its own still NeedsSnapshot.
func (c *Chain) BuildOpening() error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if !c.OpeningDeferred() {
		return nil
	}
	defer c.deferred.Store(false)
	return c.startFromOpening()
}

func (c *Chain) startFromOpening() error {
	state, err := c.loadOpening()
	if state == nil {
		c.publishMissing()
		return err
	}
	if err := state.CheckOpening(c.config.Genesis); err != nil {
		state.Close()
		c.publishMissing()
		return fmt.Errorf("no network can run on this genesis: %w", err)
	}
	return c.replay(&checkpoint{headState: genesisHeadState(c.config.Genesis), firstBody: 1}, state)
}

func (c *Chain) publishMissing() {
	c.firstBody.Store(1)
	c.publish(&tipView{headState: genesisHeadState(c.config.Genesis), state: accounts.Unknown(), missing: true})
}

func (c *Chain) loadSnapshot(height uint64) (*checkpoint, *accounts.State, error) {
	start, err := c.checkpointAt(height)
	if err != nil {
		return nil, nil, err
	}
	path := c.snapshots.path(height, accountsSuffix)
	state, err := c.loadState(path, start.tip)
	if err != nil && !isNoDamage(err) && c.snapshots.mendKeys(height) == nil {
		c.log.Warn("a snapshot's keys were damaged, and have been mended; check the disk", "height", height, "error", err)
		state, err = c.loadState(path, start.tip)
	}
	return start, state, err
}

// checkpointAt reads a snapshot's checkpoint, or else works it out from the heads.
func (c *Chain) checkpointAt(height uint64) (*checkpoint, error) {
	start, err := c.snapshots.readCheckpoint(height, c.config.Genesis)
	if err == nil || errors.Is(err, errOtherChain) {
		return start, err
	}
	h, err := c.walk(genesisHeadState(c.config.Genesis), height)
	return &checkpoint{headState: h, firstBody: 1}, err
}

// walk extends a head state to a height by the heads on disk.
func (c *Chain) walk(h *headState, height uint64) (*headState, error) {
	for h.tip.Height < height {
		next, err := c.readHead(h.tip.Height + 1)
		if err == nil {
			err = h.checkLink(&next.Head)
		}
		if err != nil {
			return nil, fmt.Errorf("head %d: %w", h.tip.Height+1, err)
		}
		h = h.after(*next)
	}
	return h, nil
}

func (c *Chain) loadState(path string, at *ledger.Tip) (*accounts.State, error) {
	file, err := c.openPieces(Snapshot{Height: at.Height, path: path})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, first, err := accounts.ReadPiece(file, 0, at.StateRoot)
	if err == nil {
		err = c.checkMemory(first.Accounts)
	}
	if err != nil {
		return nil, err
	}
	if files, isSnapshot := file.(*snapshotFiles); isSnapshot { // nodes may share a balances file
		file = loadingReader{files}
	}
	return accounts.Load(file, at.Height, at.StateRoot)
}

// loadOpening returns nil if the opening balances have to come from peers.
func (c *Chain) loadOpening() (*accounts.State, error) {
	genesis := c.config.Genesis
	if c.config.Balances != "" {
		state, err := c.loadState(c.config.Balances, genesis.Tip())
		c.hasBalances.Store(err == nil)
		if err == nil || errors.Is(err, syscall.ENOMEM) {
			return state, err
		}
		if errors.Is(err, fs.ErrNotExist) {
			c.log.Info("there is no balances file; carrying on without it", "path", c.config.Balances)
		} else {
			c.log.Warn("cannot use the balances file; is it this genesis's? Carrying on without it", "path", c.config.Balances, "error", err)
		}
	}
	if genesis.Opening.Dev == nil {
		return nil, nil
	}
	state, err := accounts.Derive(genesis.Opening.Accounts, *genesis.Opening.Dev)
	if err != nil {
		return nil, err
	}
	if state.Root() != genesis.Opening.Root {
		state.Close()
		return nil, errors.New("the genesis's opening root does not match its devnet accounts")
	}
	if genesis.Opening.Dev.Owned() > manyDevKeys {
		c.snapshots.offer(genesisHeadState(genesis), state)
	}
	return state, nil
}

// replay executes the blocks after a checkpoint for as far as they are intact,
// and publishes the result. It hashes the accounts only at the end, and where a
// snapshot was due: the crash may have cut that one short.
func (c *Chain) replay(start *checkpoint, state *accounts.State) error {
	runtime.AddCleanup(c, (*accounts.State).Close, state)
	if err := c.findFirstBody(start); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	h := start.headState
	c.schedule = schedule{}
	for result := range c.readAhead(ctx, h.tip.Height+1) {
		next := <-result
		if next.block == nil || h.checkLink(&next.signed.Head) != nil {
			break
		}
		err := c.CheckRules(h.tip) // a later release wrote this block
		if err != nil {
			return err
		}
		draft := state.Draft(h.tip.Genesis, h.tip.Settings)
		if err := apply(draft, next.block); err != nil {
			c.log.Error("a certified block on disk is invalid; stopping before it", "height", next.block.Height, "error", err)
			break
		}
		if err := state.Replay(draft, &next.block.Head); err != nil {
			return fmt.Errorf("replaying block %d: %w", next.block.Height, err)
		}
		h = h.after(*next.signed)
		if c.schedule.due(h.tip, state.Len(), state.Stubs()) {
			if err := rehash(state, h.tip); err != nil {
				return err
			}
			c.snapshots.offer(h, state)
		}
	}
	if err := rehash(state, h.tip); err != nil {
		return err
	}
	if err := c.config.BeforeTip(h.tip.Height); err != nil {
		return err
	}
	c.publish(&tipView{headState: h, state: state})
	return nil
}

// rehash can fail only through a fault in this program or in the machine's
// memory, since the snapshot and every block have been checked against hashes.
func rehash(state *accounts.State, tip *ledger.Tip) error {
	if state.Rehash() != tip.StateRoot {
		return fmt.Errorf("replaying to block %d gave the wrong state root; test this machine's memory, and report it if that is sound", tip.Height)
	}
	return nil
}

func (c *Chain) findFirstBody(start *checkpoint) error {
	onDisk, _, err := c.bodies.FirstUsed() // more may have been dropped since the checkpoint
	if err != nil {
		return err
	}
	first := max(start.firstBody, min(onDisk, start.tip.Height+1))
	c.unscrubbed.add(Span{1, start.tip.Height}, func() { c.firstBody.Store(first) }) // the replay reads the later blocks
	return nil
}

// A savedBlock has no block if the disk has none, or a damaged one.
type savedBlock struct {
	signed *ledger.Signed
	block  *ledger.Block
}

// readAhead yields the blocks from a height on, in order, until ctx ends.
func (c *Chain) readAhead(ctx context.Context, height uint64) <-chan chan savedBlock {
	results := make(chan chan savedBlock, replayAhead)
	go func() {
		for ; ; height++ {
			result := make(chan savedBlock, 1)
			select {
			case <-ctx.Done():
				return
			case results <- result:
			}
			go func(height uint64) {
				var saved savedBlock
				saved.signed, _ = c.readHead(height)
				if saved.signed != nil {
					saved.block, _ = c.readBody(height, saved.signed.Hash())
				}
				result <- saved
			}(height)
		}
	}()
	return results
}
