// Package index tells where in the blocks on a gateway's disk a transfer, an account's history or the
// start of a tenure lies. It holds places, never transfers, and all of it can be made again from the
// chain, so it keeps no write-ahead log.
//
// It is cut by height into parts, each with sorted runs of its own, as the archive's are. So the oldest can be
// dropped whole, writing does not slow down with age, and damage costs the rebuilding of one part.
//
// Keys hold fingerprints in place of ids and accounts. A place that the index gives is only
// a candidate, which the caller compares with the transfer that is there; no place is ever missed.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// ErrNotReached means that the index does not hold the blocks that a question is about: it is
// behind, being rebuilt, or closed, or it has dropped them.
var ErrNotReached = errors.New("the index has not reached that block")

// Index may be read by many goroutines, while one calls the methods that change it.
type Index struct {
	disk          *disk
	log           *slog.Logger
	partTransfers uint64
	parts         atomic.Pointer[parts]
}

// parts rise, and there is always one. Each answers for the heights below the next one's first.
type parts []*part

// end is the height after the last that a part answers for.
func (ps parts) end(i int) uint64 {
	if i == len(ps)-1 {
		return chain.MaxHeight + 1
	}
	return ps[i+1].first
}

// Open opens the index in dir, which is its alone. A part that cannot be read is emptied, and a new
// one is begun when the last has partTransfers.
func Open(fs vfs.FS, dir string, partTransfers uint64, log *slog.Logger) (*Index, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	folder := bucket.Folder{FS: fs, Dir: dir}
	x := &Index{disk: &disk{folder, runs.NewStore(readable{folder}, sizes, cachedDirectories)}, log: log, partTransfers: partTransfers}
	x.parts.Store(new(parts))
	for _, name := range names {
		first, parseErr := strconv.ParseUint(name, 10, 64)
		if parseErr != nil || first == 0 || first > chain.MaxHeight || name != partName(first) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		} else {
			err = errors.Join(err, x.Begin(first))
		}
	}
	for i, p := range x.list() {
		if p.height() >= x.list().end(i) { // it is from an old copy, and the next part would repeat its entries
			err = errors.Join(err, p.reset())
		}
	}
	if err == nil && len(x.list()) == 0 {
		err = x.Begin(1)
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

func partName(first uint64) string { return fmt.Sprintf("%012d", first) }

func (x *Index) list() parts { return *x.parts.Load() }

// Begin makes a part begin at a height, so that the blocks from there on can be added before earlier ones.
func (x *Index) Begin(first uint64) error {
	old := x.list()
	i := slices.IndexFunc(old, func(p *part) bool { return p.first >= first })
	if i < 0 {
		i = len(old)
	} else if old[i].first == first {
		return nil
	}
	p := &part{disk: x.disk, folder: partName(first), first: first}
	if err := p.open(); err != nil {
		x.log.Warn("part of the index cannot be read; rebuilding it from the chain", "first_height", first, "error", err)
		if err := p.reset(); err != nil {
			return err
		}
	}
	x.parts.Store(new(slices.Insert(slices.Clone(old), i, p)))
	return nil
}

// Floor is the highest height that the index does not answer for.
func (x *Index) Floor() uint64 { return x.list()[0].first - 1 }

// Height is that of the last block in the newest part.
func (x *Index) Height() uint64 {
	parts := x.list()
	return parts[len(parts)-1].height()
}

// Wanted returns the next height for each part that lacks one, newest first. The first is above Height.
func (x *Index) Wanted() (heights []uint64) {
	parts := x.list()
	for i, p := range slices.Backward(parts) {
		if p.height()+1 < parts.end(i) {
			heights = append(heights, p.height()+1)
		}
	}
	return heights
}

// Covers reports whether the index can answer for every block above Floor, up to a height.
func (x *Index) Covers(through uint64) bool {
	return x.Height() >= through && len(x.Wanted()) == 1 && !slices.ContainsFunc(x.list(), func(p *part) bool { return p.damaged.Load() })
}

// Add indexes a block at a Wanted height, given the ids of its transfers.
func (x *Index) Add(block *ledger.Block, ids []ledger.Hash) error {
	parts := x.list()
	for i, p := range slices.Backward(parts) {
		if p.height()+1 != block.Height || block.Height >= parts.end(i) {
			continue
		}
		if err := p.add(block, ids); err != nil {
			return err
		}
		if block.Height+1 < parts.end(i) && p.reach.Load().transfers < x.partTransfers {
			return nil
		}
		p.full.Store(true)
		return errors.Join(p.flush(), x.Begin(block.Height+1))
	}
	return fmt.Errorf("block %d follows no part of the index", block.Height)
}

// Drop forgets as much as it can of the blocks up to a height, which are no longer to be had. A part
// that still wants one of them goes too, and is begun again above them.
func (x *Index) Drop(through uint64) error {
	for x.Floor() < through {
		parts := x.list()
		if parts.end(0) > through+1 {
			if parts[0].height() >= through {
				return nil
			}
			if err := x.Begin(through + 1); err != nil {
				return err
			}
		}
		x.parts.Store(new(slices.Clone(x.list()[1:])))
		if err := parts[0].remove(); err != nil {
			return err
		}
	}
	return nil
}

// Mend empties each part that a read has found damaged. Its error is that of a failed write.
func (x *Index) Mend() error {
	for _, p := range x.list() {
		if p.damaged.Load() {
			x.log.Warn("part of the index is damaged; rebuilding it from the chain", "first_height", p.first)
			if err := p.reset(); err != nil {
				return err
			}
		} else if err := p.failure.Load(); err != nil {
			return p.cannotWrite(*err)
		}
	}
	return nil
}

// Check removes the parts beyond the chain's tip, and leaves to Mend each whose last block is not the chain's.
func (x *Index) Check(tip uint64, isOurs func(height uint64, hash ledger.Hash) bool) error {
	for parts := x.list(); parts[len(parts)-1].first > tip+1; parts = x.list() {
		if len(parts) == 1 {
			if err := x.Begin(tip + 1); err != nil {
				return err
			}
			continue
		}
		x.parts.Store(new(parts[:len(parts)-1]))
		if err := parts[len(parts)-1].remove(); err != nil {
			return err
		}
	}
	for _, p := range x.list() {
		if last := p.reach.Load(); last.height >= p.first && !isOurs(last.height, last.hash) {
			p.damaged.Store(true)
		}
	}
	return nil
}

// Flush saves what was added.
func (x *Index) Flush() (err error) {
	for _, p := range x.list() {
		err = errors.Join(err, p.flush())
	}
	return err
}

// Close closes the index. What was not flushed is lost, as in a crash.
func (x *Index) Close() {
	for _, p := range x.list() {
		p.close()
	}
}
