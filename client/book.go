package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A Book is a cache of the transfers that one account has sent, from which a wallet proves that a ref is unused. An old
// copy is still true, and a lost one is read again from the chain. Many wallets may share one, from many goroutines.
//
// It has one duty: a checkpoint must never be seen without the entries up to it. So keep both where a backup takes them
// together, and never delete an entry.
type Book interface {
	// Find returns the newest checkpoint, or nil, and all the entries that have one of the refs, as of one moment.
	Find(ctx context.Context, refs []ledger.Ref) (*Checkpoint, []Entry, error)
	// From returns the entries at a height or above, in any order.
	From(ctx context.Context, height uint64) ([]Entry, error)
	// Add keeps entries. It passes over each that has the ID and Ref of one that it has.
	Add(ctx context.Context, entries []Entry) error
	// Advance adds entries and then a checkpoint, or does neither. The entries are all that lie above the height from, so it
	// returns ErrBookBehind unless it has a checkpoint of that height or above. With from 0 it needs none.
	// The newest checkpoint is then to.Merge(the newest before).
	Advance(ctx context.Context, from uint64, to Checkpoint, entries []Entry) error
	// Refound carries the book over to the network of opening, unless it is there already. It drops the entries above lastHeight,
	// gives the others the height 0, and replaces every checkpoint with opening; or it does none of that.
	Refound(ctx context.Context, lastHeight uint64, opening Checkpoint) error
}

// A BookStore is a Store that keeps a Book too, as FileStore does. A wallet with any other store keeps its book in memory.
type BookStore interface {
	Store
	Book() Book
}

// ErrBookBehind is Book.Advance's refusal of a checkpoint that would leave a gap, as after a restore. The wallet reads more.
var ErrBookBehind = errors.New("the book lacks the checkpoint from which these entries follow")

// An Entry is a confirmed transfer in a Book.
type Entry struct {
	// Ref is the transfer's own, or zero if it has none. Reconcile adds a second entry for a transfer of an earlier release, with
	// the ref that it paid. A wallet also keeps its notes as entries, whose transfers are not the account's.
	Ref      ledger.Ref
	ID       ledger.Hash
	Transfer ledger.Transfer
	// Height is its block's. It is 0 if that is a block of the network from which this one was refounded.
	Height    uint64
	BlockHash ledger.Hash
	Time      time.Time
}

// A Checkpoint says that a Book has what an account had sent by a block.
type Checkpoint struct {
	ChainID       ledger.Hash
	Account       ledger.Key
	Height, Nonce uint64
	Fenced        bool
	TimeMillis    uint64
	// Unread is the nonce below which the book may lack transfers, as it does those in an earlier release's store.
	Unread uint64
	// Settled is kept only for wallets of the last release that share the book. They trust every nonce below it.
	Settled uint64
}

// Merge returns the higher of two checkpoints of one book, with the greater Unread and Settled. The other may be nil.
func (c Checkpoint) Merge(other *Checkpoint) Checkpoint {
	if other == nil {
		return c
	}
	unread, settled := max(c.Unread, other.Unread), max(c.Settled, other.Settled)
	if other.Height > c.Height || other.Height == c.Height && other.Nonce > c.Nonce {
		c = *other
	}
	c.Unread, c.Settled = unread, settled
	return c
}

// A memoryBook is the Book of a wallet that was given none, and the index of one in a file.
type memoryBook struct {
	mu       sync.Mutex
	newest   *Checkpoint
	byRef    map[ledger.Ref]*slot // the newest that has it
	byHeight []*slot              // sorted only if isSorted
	isSorted bool
	refless  map[ledger.Hash]bool // the ids under the zero ref, which may be many
	// read fetches the entry of a slot that has none. It is called with mu held.
	read func(*slot) (Entry, error)
}

// A slot is an entry's place in a book.
type slot struct {
	ref    ledger.Ref
	id     ledger.Hash
	height uint64
	older  *slot  // with the same ref
	entry  *Entry // nil once it is in the file
	line   linePlace
}

func newMemoryBook() *memoryBook {
	return &memoryBook{byRef: map[ledger.Ref]*slot{}, refless: map[ledger.Hash]bool{}, isSorted: true}
}

func (b *memoryBook) Find(_ context.Context, refs []ledger.Ref) (newest *Checkpoint, _ []Entry, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var found []*slot
	for _, ref := range refs {
		first := len(found)
		for s := b.byRef[ref]; s != nil; s = s.older {
			found = append(found, s)
		}
		slices.Reverse(found[first:])
	}
	if b.newest != nil {
		newest = new(*b.newest)
	}
	entries, err := b.entriesOf(found)
	return newest, entries, err
}

func (b *memoryBook) From(_ context.Context, height uint64) ([]Entry, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	compare := func(s *slot, height uint64) int { return cmp.Compare(s.height, height) }
	if !b.isSorted {
		slices.SortStableFunc(b.byHeight, func(x, y *slot) int { return compare(x, y.height) })
		b.isSorted = true
	}
	first, _ := slices.BinarySearchFunc(b.byHeight, height, compare)
	return b.entriesOf(b.byHeight[first:])
}

// entriesOf is called with b.mu held.
func (b *memoryBook) entriesOf(slots []*slot) (entries []Entry, err error) {
	entries = slices.Grow(entries, len(slots))
	for _, s := range slots {
		var e Entry
		if s.entry != nil {
			e = *s.entry
		} else if e, err = b.read(s); err != nil {
			return nil, err
		}
		e.Height = s.height // a refounding has changed it
		entries = append(entries, e)
	}
	return entries, nil
}

func (b *memoryBook) Add(_ context.Context, entries []Entry) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(entries)
	return nil
}

// add returns the slots of those entries that are new. The caller holds b.mu.
func (b *memoryBook) add(entries []Entry) (added []*slot) {
	b.byRef = withRoom(b.byRef, len(entries))
	for _, e := range entries {
		if s := (&slot{ref: e.Ref, id: e.ID, height: e.Height, entry: &e}); b.insert(s) {
			added = append(added, s)
		}
	}
	return added
}

// insert reports whether a slot is new. The caller holds b.mu.
func (b *memoryBook) insert(s *slot) bool {
	s.older = b.byRef[s.ref]
	if s.ref.IsZero() {
		if b.refless[s.id] {
			return false
		}
		b.refless[s.id] = true
	}
	for held := s.older; held != nil && !s.ref.IsZero(); held = held.older {
		if held.id == s.id {
			return false
		}
	}
	if last := len(b.byHeight) - 1; last >= 0 && b.byHeight[last].height > s.height {
		b.isSorted = false
	}
	b.byRef[s.ref], b.byHeight = s, append(b.byHeight, s)
	return true
}

func (b *memoryBook) Advance(_ context.Context, from uint64, to Checkpoint, entries []Entry) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, err := b.advance(from, to, entries)
	return err
}

// advance returns the slots of those entries that are new. The caller holds b.mu.
func (b *memoryBook) advance(from uint64, to Checkpoint, entries []Entry) ([]*slot, error) {
	if from > 0 && (b.newest == nil || b.newest.Height < from) {
		return nil, ErrBookBehind
	}
	b.newest = new(to.Merge(b.newest))
	return b.add(entries), nil
}

func (b *memoryBook) Refound(_ context.Context, lastHeight uint64, opening Checkpoint) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refound(lastHeight, opening)
	return nil
}

// refound is called with b.mu held.
func (b *memoryBook) refound(lastHeight uint64, opening Checkpoint) {
	if b.newest != nil && b.newest.ChainID == opening.ChainID {
		return
	}
	slots := b.byHeight
	clear(b.byRef)
	clear(b.refless)
	b.newest, b.byHeight, b.isSorted = &opening, nil, true
	for _, s := range slots {
		if s.height <= lastHeight {
			s.height = 0
			b.insert(s)
		}
	}
}
