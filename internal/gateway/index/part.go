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

// A reach says how far a part has indexed. It is saved in the same batch as each block's keys.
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

// A part indexes the blocks from one height on, in a database of its own.
type part struct {
	fs    vfs.FS
	dir   string
	log   *slog.Logger
	cache *pebble.Cache
	first uint64

	mu      sync.RWMutex // written only to replace db
	db      *pebble.DB
	reach   atomic.Pointer[reach]
	damaged atomic.Bool
	failure atomic.Pointer[error]
}

func (p *part) open() (err error) {
	p.reach.Store(&reach{height: p.first - 1})
	p.db, err = pebble.Open(p.dir, p.options())
	if err != nil {
		return err
	}
	value, closer, err := p.db.Get([]byte{tagReach})
	if errors.Is(err, pebble.ErrNotFound) {
		return p.checkEmpty()
	} else if err != nil {
		return err
	}
	defer closer.Close()
	saved := new(reach)
	if err := codec.Decode(value, saved); err != nil {
		return err
	}
	p.reach.Store(saved)
	return nil
}

// checkEmpty refuses keys without a reach: they are of another format, or of an unknown chain.
func (p *part) checkEmpty() error {
	iter, err := p.db.NewIter(nil)
	if err != nil {
		return err
	}
	if iter.First() {
		err = errors.New("it does not say how far it goes")
	}
	return errors.Join(err, iter.Close())
}

// options suit a stream of small random keys that is seldom read. Fingerprints do not compress.
func (p *part) options() *pebble.Options {
	o := &pebble.Options{
		FS: p.fs, Logger: logger{p.log}, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		Cache: p.cache, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption:  func(pebble.DataCorruptionInfo) { p.damaged.Store(true) },
			BackgroundError: p.backgroundError,
		},
	}
	o.TargetFileSizes[0] = 16 << 20
	for i := range o.Levels {
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return o
}

func (p *part) backgroundError(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
		p.damaged.Store(true)
		return
	}
	p.failure.CompareAndSwap(nil, &err)
}

func (p *part) height() uint64 { return p.reach.Load().height }

// reset empties the part.
func (p *part) reset() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.db != nil {
		_ = p.db.Close() // whatever it could not save is about to be deleted
		p.db = nil
	}
	if err := p.fs.RemoveAll(p.dir); err != nil {
		return fmt.Errorf("emptying the index: %w", err)
	}
	p.damaged.Store(false)
	p.failure.Store(nil)
	return p.open()
}

// reopen frees the memory that the part took for writing.
func (p *part) reopen() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.db == nil {
		return
	}
	if errors.Join(p.db.Flush(), p.db.Close(), p.open()) != nil {
		p.damaged.Store(true)
	}
}

// flush starts to save what was added. A crash loses the rest, and the reach with it.
func (p *part) flush() error {
	if p.db == nil { // it is damaged
		return nil
	}
	_, err := p.db.AsyncFlush()
	return err
}

// close loses what was not flushed, as a crash does.
func (p *part) close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	db := p.db
	if db == nil {
		return nil
	}
	p.db = nil
	return db.Close()
}

func (p *part) remove() error {
	_ = p.close() // whatever it could not save is about to be deleted
	return p.fs.RemoveAll(p.dir)
}

// read shows visit the keys from low up to but excluding high, until it returns false. It fails
// unless the part holds every block up to through.
func (p *part) read(through uint64, low, high []byte, backward bool, visit func(key, value []byte) bool) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.db == nil || p.damaged.Load() || p.height() < through {
		return ErrNotReached
	}
	iter, err := p.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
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
		p.damaged.Store(true)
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
