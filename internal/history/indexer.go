package history

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// flushBlocks bounds what a quiet chain has to index again after a restart. On a busy one the
	// index saves itself sooner, whenever its memory fills.
	flushBlocks = 1024
	// indexRetry is how soon a repaired block, or damage to the index, is noticed with no new block.
	indexRetry = 250 * time.Millisecond
	// repairPatience is how long the index waits for a damaged block before it leaves that to the archive.
	repairPatience = 3 * time.Second
)

// partTransfers cuts the index of the window into about eight parts.
func (s *Store) partTransfers() uint64 {
	const parts, leastTransfers = 8, 10_000
	if s.archive == nil {
		return 100 * leastTransfers
	}
	return max(s.archive.WindowBytes()/uint64(ledger.MinTransferBytes)/parts, leastTransfers)
}

// checkIndex empties any part of the index that describes blocks which the chain does not have.
func (s *Store) checkIndex() error {
	err := s.index.Check(s.chain.Tip().Height, func(height uint64, hash ledger.Hash) bool {
		ours, err := s.chain.HashAt(height)
		return err == nil && ours == hash
	})
	if err != nil {
		return err
	}
	return s.index.Mend()
}

// Run indexes the chain behind the blocks in memory, until ctx ends or the index cannot be written.
func (s *Store) Run(ctx context.Context) error {
	var wanted repairWait
	for ctx.Err() == nil {
		if err := s.fitIndex(wanted.givenUp); err != nil {
			return err
		}
		m := s.memory.Load()
		block, ids := s.nextToIndex(m)
		if block == nil {
			s.awaitRepair(&wanted)
			wait.Unless(ctx, indexRetry, m.replaced)
			continue
		}
		if err := s.index.Add(block, ids); err != nil {
			return err
		}
		s.announceIndex()
		if block.Height%flushBlocks == 0 {
			if err := s.index.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// A repairWait is the index's wait for a block that is damaged on the disk.
type repairWait struct {
	height  uint64
	since   time.Time
	givenUp uint64 // the archive answers for the blocks up to this one
}

// awaitRepair gives up on a damaged block that the archive covers. It may be in a hole as well, and must not then
// cost the look-ups of all later blocks.
func (s *Store) awaitRepair(w *repairWait) {
	if s.archive == nil {
		return
	}
	for _, height := range s.index.Wanted() {
		if height > s.archive.Through() {
			continue
		}
		if _, err := s.chain.Block(height); !errors.Is(err, chain.ErrDamaged) {
			continue
		}
		if height != w.height {
			w.height, w.since = height, time.Now()
		} else if time.Since(w.since) >= repairPatience {
			w.givenUp = height - height%archive.SegmentBlocks + archive.SegmentBlocks - 1
		}
		return
	}
}

// fitIndex makes the index's range match the blocks above a height that are on disk or being fetched.
func (s *Store) fitIndex(above uint64) error {
	if err := s.index.Mend(); err != nil {
		return err
	}
	gap := s.gap()
	if gap.Last > s.index.Height() { // new blocks must not wait for those that a snapshot skipped
		if err := s.index.Begin(gap.Last + 1); err != nil {
			return err
		}
	}
	first := max(min(gap.First, gap.Last+1), above+1)
	if s.index.Floor() >= first {
		return s.index.Begin(first)
	}
	return s.index.Drop(first - 1)
}

// nextToIndex returns the newest block that the index wants and that can be had now, or nil. A damaged
// or skipped block cannot, until the chain has fetched it.
func (s *Store) nextToIndex(m *memory) (*ledger.Block, []ledger.Hash) {
	for _, height := range s.index.Wanted() {
		if height > m.tip {
			continue
		}
		if b := m.block(height); b != nil {
			return b.Block, b.ids
		}
		if block, err := s.chain.Block(height); err == nil {
			return block, s.digestOf(block).ids
		}
	}
	return nil, nil
}

func (s *Store) announceIndex() {
	if old := s.indexed.Swap(new(make(chan struct{}))); old != nil {
		close(*old)
	}
}
