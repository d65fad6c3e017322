// Package recent keeps a signer's newest blocks beside its votes: those that it locks on, and the signed ones, with their
// certificates, until the keepers have them.
//
// A lock lets no other branch be signed, so the chain would stop if the lock outlived every copy of its blocks. And the buckets
// are about a second behind the chain. If every node loses its data, these copies lead from the end of the buckets up to the
// block on which the signers are locked.
//
// Invariant: before a signer that has room saves a lock, this log has that block, its ancestors, and their certificates but
// for those within a window below it, which signers can make again. A confirmed block has a quorum's locks.
//
// Each block is written once, as it arrives, and certificates go along with the next. So a block costs one sync.
package recent

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	folder        = "recent"
	blocksPerFile = 16
	// lookBack is how many windows of the newest blocks a signer saves when it has missed some. Those who locked have the others.
	lookBack = 4
	// reach is the furthest above the tip that a block is copied, and so above its own height that a certificate is filed.
	reach = 2 * ledger.MaxWindow
	// mostUnlocked bounds the blocks of one height that are copied before any lock, so that producers cannot fill the log.
	mostUnlocked = 3
)

// ErrNoRoom means that Keep has written nothing, because the disk is too full.
var ErrNoRoom = errors.New("no room for a copy")

// Chain is what a Log needs of a *chain.Chain.
type Chain interface {
	Tip() *ledger.Tip
	Signed(height uint64) (*ledger.Signed, error)
	Block(height uint64) (*ledger.Block, error)
	// Released is the height below which the keepers have every block.
	Released() uint64
}

// A Log is safe for concurrent use. A block is filed under its height and hash. A signed head is filed under headKey, at the
// height of the newest block, so that all writing is at the end of one file.
type Log struct {
	disk    vfs.FS
	dir     string
	chain   Chain
	records *store.Log
	top     atomic.Uint64
	saved   atomic.Uint64 // as top, but by this process's writes, since a power loss may have left a hole below top
	trimmed atomic.Uint64 // the file of the tip when Save last dropped old ones
	oldest  atomic.Uint64 // see Oldest; 0 until it is looked up again
	begun   sync.WaitGroup

	hasNoKeepers atomic.Bool

	mu     wait.Mutex
	copies map[ledger.Hash]blockCopy // above given, or not yet saved
	given  uint64                    // the signed blocks up to here have been given to the store
	writes []*write                  // oldest first: the last, and any that had yet to succeed when that began
	end    uint64                    // the height at which the last record was filed
}

type blockCopy struct {
	height uint64
	*write
}

// A write takes some records to the disk, after all that were given before. A nil one has succeeded.
type write struct {
	given uint64 // as the log's, with these
	done  chan struct{}
	err   error
}

func (w *write) wait() error {
	if w == nil {
		return nil
	}
	<-w.done
	return w.err
}

func (w *write) hasSucceeded() bool { return w.hasEnded() && w.err == nil }

func (w *write) hasEnded() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

func headKey(height uint64) (key [32]byte) {
	binary.BigEndian.PutUint64(key[:], height)
	return key
}

// Open opens the log in a signer's folder of votes.
func Open(disk vfs.FS, votesDir string, chain Chain) (_ *Log, err error) {
	l := &Log{disk: disk, dir: disk.PathJoin(votesDir, folder), chain: chain, copies: map[ledger.Hash]blockCopy{}}
	if l.records, err = store.Open(disk, l.dir, blocksPerFile); err != nil {
		return nil, err
	}
	l.records.SyncFilesTogether() // what a power loss leaves out is among the newest, which the first write gives again
	if l.end, err = l.records.Top(); err != nil {
		return nil, errors.Join(err, l.records.Close())
	}
	top := l.end
	for top > 0 && top+2*reach > l.end && l.Signed(top) == nil {
		top--
	}
	l.top.Store(top)
	return l, nil
}

// Close ends all writing. Reads still work.
func (l *Log) Close() error {
	l.begun.Wait()
	return errors.Join(l.records.Append(), l.records.Close())
}

// Begin starts to copy a block that the signer will probably lock on, so that the lock need not wait for the disk. If that fails,
// so does the next Keep.
func (l *Log) Begin(block *ledger.Block) {
	l.begun.Go(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		rivals := 0
		for _, c := range l.copies {
			if c.height == block.Height {
				rivals++
			}
		}
		if tip := l.chain.Tip().Height; rivals < mostUnlocked && block.Height > tip && block.Height <= tip+reach {
			_ = l.give([]*ledger.Block{block}, roomShare) // Keep tries again
		}
	})
}

// Keep returns once a lock on the last of some blocks above the tip may be saved. They are its whole branch. An error is ErrNoRoom,
// or else the disk's.
func (l *Log) Keep(branch []*ledger.Block) error {
	last := branch[len(branch)-1].Height
	needed := last - min(last, l.chain.Tip().Window())

	l.mu.Lock()
	isGiven := l.given >= needed
	for _, block := range branch {
		isGiven = isGiven && l.has(block.Height, block.Hash())
	}
	var err error
	if !isGiven {
		err = l.give(branch, 1)
	}
	var writes []*write
	for _, block := range branch {
		writes = append(writes, l.copies[block.Hash()].write)
	}
	if l.saved.Load() < needed {
		writes = append(writes, l.writeOfHead(needed))
	}
	l.mu.Unlock()
	for _, w := range writes {
		if err == nil {
			err = w.wait()
		}
	}
	return err
}

// writeOfHead returns the first write after which the signed blocks up to a height are saved, as far as they have been given.
// It needs mu.
func (l *Log) writeOfHead(height uint64) (w *write) {
	for _, w = range l.writes {
		if w.given >= height {
			break
		}
	}
	return w
}

// has reports whether a block that descends from the tip, or once did, has been given to the store. It needs mu.
func (l *Log) has(height uint64, hash ledger.Hash) bool {
	_, copied := l.copies[hash]
	return copied || height <= l.given
}

// Save returns once the chain's tip would survive a power loss here, unless there is no room for it or another write is under way.
// It also drops old blocks, which no lock then waits for. An error is the disk's.
func (l *Log) Save() error {
	if tip := l.chain.Tip(); l.trimmed.Swap(tip.Height/blocksPerFile) != tip.Height/blocksPerFile {
		if err := l.Trim(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	if len(l.writes) > 0 && !l.writes[len(l.writes)-1].hasEnded() { // a write of its own would keep the next block's waiting
		l.mu.Unlock()
		return nil
	}
	err := l.give(nil, roomShare)
	w := l.writeOfHead(l.given)
	l.mu.Unlock()
	if errors.Is(err, ErrNoRoom) {
		return nil
	} else if err != nil {
		return err
	}
	return w.wait()
}

// give begins to write some unsigned blocks, and before them whatever the log lacks of the signed ones. They may take one part in
// so many of the room that is left. It needs mu.
func (l *Log) give(unsigned []*ledger.Block, parts uint64) error {
	tip := l.chain.Tip()
	var blocks []*ledger.Block
	var heads []*ledger.Signed
	for height := max(l.given, lookBackFrom(tip)) + 1; height <= tip.Height; height++ {
		signed, err := l.chain.Signed(height)
		if err != nil { // a snapshot skipped it
			continue
		}
		if !l.has(height, signed.Hash()) {
			block, err := l.chain.Block(height)
			if err != nil {
				continue
			}
			blocks = append(blocks, block)
		}
		heads = append(heads, signed)
	}
	for _, block := range unsigned {
		if block.Height > tip.Height && !l.has(block.Height, block.Hash()) {
			blocks = append(blocks, block)
		}
	}
	records, end, bytes := recordsOf(blocks, heads, l.end)
	if len(records) == 0 {
		return nil
	} else if err := l.makeRoom(bytes, parts); err != nil {
		return err
	}
	w := &write{given: tip.Height, done: make(chan struct{})}
	l.records.Begin(records, func(err error) {
		if w.err = err; err == nil && len(heads) > 0 {
			l.saved.Store(max(l.saved.Load(), heads[len(heads)-1].Height))
			l.top.Store(max(l.top.Load(), l.saved.Load()))
		}
		close(w.done)
	})
	l.end, l.writes = end, append(slices.DeleteFunc(l.writes, (*write).hasSucceeded), w)
	for _, block := range blocks {
		l.copies[block.Hash()] = blockCopy{block.Height, w}
	}
	l.given = tip.Height
	maps.DeleteFunc(l.copies, func(_ ledger.Hash, c blockCopy) bool { return c.height <= l.given && c.hasSucceeded() })
	return nil
}

// recordsOf files the heads with the last of the blocks, or else at the end of the log. It returns the new end.
func recordsOf(blocks []*ledger.Block, heads []*ledger.Signed, end uint64) (records []store.LogRecord, _, bytes uint64) {
	const usualHeadBytes = 1 << 10
	for _, block := range blocks {
		records = append(records, store.LogRecord{Height: block.Height, Hash: block.Hash(), Pieces: block.Pieces})
		end, bytes = max(end, block.Height), bytes+usualHeadBytes+uint64(ledger.TransferBytes(ledger.WithoutRows(block.Transfers)))
	}
	for _, head := range heads {
		at := min(max(end, head.Height), head.Height+reach)
		records = append(records, store.LogRecord{Height: at, Hash: headKey(head.Height), Data: codec.Encode(head)})
		end, bytes = max(end, at), bytes+usualHeadBytes
	}
	return records, end, bytes
}

// Top returns the height of the newest block that has been saved with its certificate.
func (l *Log) Top() uint64 { return l.top.Load() }

// Signed returns a head that was saved for a height, unchecked, or nil.
func (l *Log) Signed(height uint64) *ledger.Signed {
	signed, key := new(ledger.Signed), headKey(height)
	for at := height; at <= height+reach; at++ {
		if l.records.Read(at, &key, func(r store.LogRecord) bool { return codec.Decode(r.Data, signed) == nil }) == nil {
			return signed
		}
	}
	return nil
}

// Block returns a block whose transfers match its hash, or nil.
func (l *Log) Block(height uint64, hash ledger.Hash) *ledger.Block {
	block := new(ledger.Block)
	isWhole := func(r store.LogRecord) bool {
		return codec.Decode(r.Data, block) == nil && block.Hash() == hash && block.MatchesRoot()
	}
	if l.records.Read(height, (*[32]byte)(&hash), isWhole) != nil {
		return nil
	}
	return block
}

// Find is Block for one of the newest, such as the last lock's or an ancestor of that.
func (l *Log) Find(hash ledger.Hash) *ledger.Block {
	l.mu.Lock()
	end := l.end
	l.mu.Unlock()
	for back := range min(end, 2*reach) {
		if block := l.Block(end-back, hash); block != nil {
			return block
		}
	}
	return nil
}
