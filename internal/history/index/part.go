package index

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// tailEntries are kept in memory, 32 MB of them, before they are saved as a run.
const tailEntries = 1 << 21

// A reach says how far a part has indexed.
type reach struct {
	height    uint64
	hash      ledger.Hash // of the block at height; zero for an empty part
	transfers uint64
}

// Code implements codec.Value.
func (r *reach) Code(c *codec.Codec) {
	c.U64(&r.height)
	r.hash.Code(c)
	c.U64(&r.transfers)
}

// A part indexes the blocks from one height on: most in runs on the disk, and the newest in memory.
type part struct {
	*disk
	folder string
	first  uint64

	// mu is held while runs are read, so that none is deleted under a reader.
	mu          sync.RWMutex
	closed      bool
	saved       []*savedRun    // side by side from first, oldest first
	tail        [][]runs.Entry // for each block after those
	tailEntries int

	full        atomic.Bool // it will take no more blocks, so its runs may become one
	mergeMu     sync.Mutex  // guards merging and mergeAgain
	merging     bool
	mergeAgain  bool
	merger      sync.WaitGroup
	stopMerging context.CancelFunc
	background  context.Context //nolint:containedctx // it ends with close

	reach   atomic.Pointer[reach]
	damaged atomic.Bool
	failure atomic.Pointer[error]
}

func (p *part) open() error {
	saved, err := p.load()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed, p.saved, p.tail, p.tailEntries = false, saved, nil, 0
	p.background, p.stopMerging = context.WithCancel(context.Background())
	p.reach.Store(&reach{height: p.first - 1})
	if len(saved) > 0 {
		p.reach.Store(&saved[len(saved)-1].reach)
	}
	return err
}

func (p *part) height() uint64 { return p.reach.Load().height }

// add indexes the block after the part's reach, given the ids of its transfers.
func (p *part) add(block *ledger.Block, ids []ledger.Hash) error {
	entries := appendPageEntries(runs.EntriesOf(block, ids), block)
	p.mu.Lock()
	p.tail, p.tailEntries = append(p.tail, entries), p.tailEntries+len(entries)
	p.reach.Store(&reach{height: block.Height, hash: block.Hash(), transfers: p.reach.Load().transfers + uint64(len(ids))})
	p.mu.Unlock()
	if p.tailEntries >= tailEntries {
		return p.flush()
	}
	return nil
}

// flush saves the blocks that are in memory as a run. Until then a crash loses them, and the reach with them.
func (p *part) flush() error {
	if len(p.tail) > 0 {
		run := p.newRun(p.height()+1-uint64(len(p.tail)), *p.reach.Load(), uint64(p.tailEntries))
		if err := p.store.Write(p.background, &run.Run, p.tail...); err != nil {
			return p.cannotWrite(err)
		}
		if err := p.save(run); err != nil {
			return p.cannotWrite(err)
		}
		p.mu.Lock()
		p.saved, p.tail, p.tailEntries = append(p.saved, run), nil, 0
		p.mu.Unlock()
	}
	p.wakeMerger()
	return nil
}

// close loses what was not flushed, as a crash does.
func (p *part) close() {
	p.stopMerging()
	p.merger.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
}

func (p *part) remove() error {
	p.close()
	return p.FS.RemoveAll(p.path(""))
}

// reset empties the part.
func (p *part) reset() error {
	if err := p.remove(); err != nil {
		return fmt.Errorf("emptying the index: %w", err)
	}
	err := p.open()
	p.full.Store(false)
	p.damaged.Store(false)
	p.failure.Store(nil)
	return err
}

// collect appends, until there are limit, some blocks' entries from low up to but excluding high, in the order
// asked for. It fails unless the part holds all those blocks.
func (p *part) collect(entries []runs.Entry, blocks chain.Span, low, high runs.Entry, limit int, backward bool) ([]runs.Entry, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed || p.damaged.Load() || p.height() < blocks.Last {
		return entries, ErrNotReached
	}
	// The sources are the saved runs, and then the blocks in memory that were asked about.
	tailFirst := p.height() + 1 - uint64(len(p.tail))
	tail := p.tail[max(blocks.First, tailFirst)-tailFirst : max(blocks.Last+1, tailFirst)-tailFirst]
	for n, sources := 0, len(p.saved)+len(tail); n < sources && len(entries) < limit; n++ {
		var found []runs.Entry
		if i := nth(n, sources, backward); i >= len(p.saved) {
			found = runs.Between(tail[i-len(p.saved)], low, high)
		} else if run := p.saved[i]; run.First <= blocks.Last && blocks.First <= run.Last {
			var err error
			found, err = p.store.Collect(context.Background(), run.Run, low, high, limit-len(entries), backward)
			if err != nil && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) { // a flood of connections must not cost a part
				p.damaged.Store(true)
			}
			if err != nil {
				return entries, errors.Join(ErrNotReached, err)
			}
		}
		for i := range min(len(found), limit-len(entries)) {
			entries = append(entries, found[nth(i, len(found), backward)])
		}
	}
	return entries, nil
}
