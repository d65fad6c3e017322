// Package recent keeps a signer's newest blocks beside its votes, with their certificates, until the keepers have them.
//
// The buckets are about a second behind the chain, and a quick chain makes twenty blocks in that time. If every node loses
// its data, these copies lead from the end of the buckets up to the block on which the signers are locked.
//
// Invariant: a signer that has room saves a block here before it locks on the next. A confirmed block has a quorum's locks,
// so each block below it was saved by a quorum.
package recent

import (
	"errors"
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
	// lookBack is how many of the newest blocks a signer saves when it has missed some. Those who locked have the others.
	lookBack = 4

	// While a bucket is dead the log grows to limitBytes, which is five minutes at 5,000 transfers a second, and then drops its
	// oldest blocks. It never takes over one part in roomShare of the room on its disk.
	limitBytes = 256 << 20
	roomShare  = 4
	// leastFileBytes bounds the number of files when blocks are empty.
	leastFileBytes = 256 << 10
)

// Chain is what a Log needs of a *chain.Chain.
type Chain interface {
	Tip() *ledger.Tip
	Signed(height uint64) (*ledger.Signed, error)
	Block(height uint64) (*ledger.Block, error)
	// Released is the height below which the keepers have every block.
	Released() uint64
}

// A Log is safe for concurrent use. Each height has two records: the block under its hash, and its signed head under zeros.
type Log struct {
	disk    vfs.FS
	dir     string
	chain   Chain
	records *store.Log
	top     atomic.Uint64

	mu    wait.Mutex
	saved uint64 // the tip when Save last ended
}

// Open opens the log in a signer's folder of votes.
func Open(disk vfs.FS, votesDir string, chain Chain) (_ *Log, err error) {
	l := &Log{disk: disk, dir: disk.PathJoin(votesDir, folder), chain: chain}
	if l.records, err = store.Open(disk, l.dir, blocksPerFile); err != nil {
		return nil, err
	}
	top, err := l.records.Top()
	if err != nil {
		return nil, errors.Join(err, l.records.Close())
	}
	l.top.Store(top)
	return l, nil
}

// Close ends all writing.
func (l *Log) Close() error { return l.records.Close() }

// Save returns once the chain's tip would survive a power loss here, unless there is no room for it. An error is the disk's.
func (l *Log) Save() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	tip := l.chain.Tip()
	var records []store.LogRecord
	var bytes uint64
	for height := max(l.saved, tip.Height-min(tip.Height, lookBack)) + 1; height <= tip.Height; height++ {
		signed, headErr := l.chain.Signed(height)
		block, bodyErr := l.chain.Block(height)
		if headErr != nil || bodyErr != nil { // a snapshot skipped it
			continue
		}
		head := codec.Encode(signed)
		records = append(records, store.LogRecord{Height: height, Hash: block.Hash(), Pieces: block.Pieces}, store.LogRecord{Height: height, Data: head})
		bytes += uint64(2*len(head) + ledger.TransferBytes(block.Transfers))
	}
	if len(records) == 0 {
		return nil
	}
	if fits, err := l.makeRoom(tip, bytes); !fits || err != nil {
		return err
	}
	if err := l.records.Append(records...); err != nil {
		return err
	}
	l.saved = tip.Height
	l.top.Store(max(l.top.Load(), tip.Height))
	return nil
}

// makeRoom drops what the keepers have, and the oldest blocks beyond the limit. It reports whether so many more bytes fit.
func (l *Log) makeRoom(tip *ledger.Tip, bytes uint64) (fits bool, _ error) {
	usage, err := l.disk.GetDiskUsage(l.dir)
	isKnown := err == nil && usage.TotalBytes > 0 // a disk that does not say is taken to have room
	if l.saved/blocksPerFile == tip.Height/blocksPerFile && (!isKnown || roomShare*(bytes+leastFileBytes) <= usage.AvailBytes) {
		return true, nil
	}
	limit := uint64(limitBytes)
	if isKnown {
		limit = min(limit, usage.AvailBytes/(roomShare-1))
	}
	beyond, err := l.records.Beyond(limit, leastFileBytes)
	if err != nil {
		return false, err
	}
	below := l.chain.Released()
	if len(beyond) > 0 {
		below = max(below, beyond[len(beyond)-1]+blocksPerFile)
	}
	if err := l.records.DropBelow(min(below, tip.Height-min(tip.Height, lookBack))); err != nil {
		return false, err
	}
	usage, err = l.disk.GetDiskUsage(l.dir)
	return !isKnown || err != nil || roomShare*(bytes+leastFileBytes) <= usage.AvailBytes, nil
}

// Top returns the height of the newest block that has been saved.
func (l *Log) Top() uint64 { return l.top.Load() }

// Signed returns the head that was last saved for a height, unchecked, or nil.
func (l *Log) Signed(height uint64) *ledger.Signed {
	signed := new(ledger.Signed)
	if l.records.Read(height, new([32]byte), func(r store.LogRecord) bool { return codec.Decode(r.Data, signed) == nil }) != nil {
		return nil
	}
	return signed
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
