// Package index tells where in the signed chain a transfer, an account's history or the start of a
// tenure lies. It holds places, never transfers, and all of it can be made again from the chain: so
// it keeps no write-ahead log, and answers damage by starting afresh.
//
// Keys hold 8-byte fingerprints in place of ids and accounts. A place that the index gives is only
// a candidate, which the caller compares with the transfer that is there; no place is ever missed.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// ErrNotReached means that the index does not hold the blocks that a question is about: it is
// behind, being rebuilt, or closed.
var ErrNotReached = errors.New("the index has not reached that block")

// Reach is how far the index goes.
type Reach struct {
	Height uint64
	Hash   ledger.Hash // of the block at Height; zero for an empty index
	Floor  uint64      // the transfers of blocks up to here may be missing, because they were pruned
}

// Code implements codec.Value.
func (r *Reach) Code(c *codec.Codec) {
	c.U64(&r.Height)
	r.Hash.Code(c)
	c.U64(&r.Floor)
}

// Index may be read by many goroutines, while one calls Add, Flush, Reset and Close.
type Index struct {
	fs  vfs.FS
	dir string
	log *slog.Logger

	mu      sync.RWMutex // written only to replace db
	db      *pebble.DB
	reach   atomic.Pointer[Reach]
	damaged atomic.Bool
	failure atomic.Pointer[error]
}

// Open opens the index in dir, which is its alone. One that cannot be read is emptied.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Index, error) {
	x := &Index{fs: fs, dir: dir, log: log}
	if err := x.open(); err != nil {
		log.Warn("the index cannot be read; rebuilding it from the chain", "error", err)
		if err := x.Reset(); err != nil {
			return nil, err
		}
	}
	return x, nil
}

func (x *Index) open() (err error) {
	x.reach.Store(new(Reach))
	if x.db, err = pebble.Open(x.dir, x.options()); err != nil {
		return err
	}
	value, closer, err := x.db.Get([]byte{tagReach})
	if errors.Is(err, pebble.ErrNotFound) {
		return x.checkEmpty()
	} else if err != nil {
		return err
	}
	defer closer.Close()
	reach := new(Reach)
	if err := codec.Decode(value, reach); err != nil {
		return err
	}
	x.reach.Store(reach)
	return nil
}

// checkEmpty refuses keys without a reach: they are of another format, or of an unknown chain.
func (x *Index) checkEmpty() error {
	iter, err := x.db.NewIter(nil)
	if err != nil {
		return err
	}
	if iter.First() {
		err = errors.New("it does not say how far it goes")
	}
	return errors.Join(err, iter.Close())
}

// options suit a stream of small random keys that is seldom read. Fingerprints do not compress.
func (x *Index) options() *pebble.Options {
	o := &pebble.Options{
		FS: x.fs, Logger: logger{x.log}, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: 128 << 20, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption:  func(pebble.DataCorruptionInfo) { x.damaged.Store(true) },
			BackgroundError: x.backgroundError,
		},
	}
	o.TargetFileSizes[0] = 16 << 20
	for i := range o.Levels {
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return o
}

func (x *Index) backgroundError(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
		x.damaged.Store(true)
		return
	}
	x.failure.CompareAndSwap(nil, &err)
}

// Reach returns how far the index goes.
func (x *Index) Reach() Reach { return *x.reach.Load() }

// Damaged reports whether a read has failed since the last Reset.
func (x *Index) Damaged() bool { return x.damaged.Load() }

// Failure returns the first write that failed in the background.
func (x *Index) Failure() error {
	if err := x.failure.Load(); err != nil {
		return fmt.Errorf("cannot write to %s; free some space or replace the disk, then start again: %w", x.dir, *err)
	}
	return nil
}

// Reset empties the index.
func (x *Index) Reset() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.db != nil {
		_ = x.db.Close() // whatever it could not save is about to be deleted
		x.db = nil
	}
	if err := x.fs.RemoveAll(x.dir); err != nil {
		return fmt.Errorf("emptying the index: %w", err)
	}
	x.damaged.Store(false)
	x.failure.Store(nil)
	return x.open()
}

// Flush starts to save what was added. A crash loses the rest, and the reach with it.
func (x *Index) Flush() error {
	_, err := x.db.AsyncFlush()
	return err
}

// Close closes the index. What was not flushed is lost, as in a crash.
func (x *Index) Close() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	db := x.db
	if db == nil {
		return nil
	}
	x.db = nil
	return db.Close()
}

// read shows visit the keys from low up to but excluding high, until it returns false. It fails
// unless the index holds every block up to through.
func (x *Index) read(through uint64, low, high []byte, backward bool, visit func(key, value []byte) bool) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.db == nil || x.Damaged() || x.Reach().Height < through {
		return ErrNotReached
	}
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err == nil {
		first, next := iter.First, iter.Next
		if backward {
			first, next = iter.Last, iter.Prev
		}
		for more := first(); more && visit(iter.Key(), iter.Value()); {
			more = next()
		}
		err = iter.Close()
	}
	if err != nil {
		x.damaged.Store(true)
		return fmt.Errorf("%w: it is damaged: %w", ErrNotReached, err)
	}
	return nil
}

type logger struct{ *slog.Logger }

func (l logger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.Warn(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when it cannot write its list of files.
func (l logger) Fatalf(format string, args ...any) {
	l.Error("cannot write the index; free some space or replace the disk, then start again", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
