// Package history says where a transfer is, what an account has sent and received, and how to prove either.
//
// A gateway has its blocks in three tiers. The newest are in memory (memory.go). A window of older ones is on its
// disk, with an index that may lag or be rebuilt (indexer.go). All that are final are in its archive's bucket.
// A gateway with no archive borrows that third tier from the keepers (borrow.go), which lend it (lend.go).
// Callers never choose a tier: they ask a Reader. An answer that would rest on blocks which no tier can speak for
// fails with a *chain.Missing, so a Reader never says that a transfer does not exist unless it knows.
//
// The package knows no HTTP, and does not decide how new an answer must be: each question names its heights.
// Whatever may wait goes through a Caller, which shares the process between clients.
package history

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/internal/peer/fair"
	"github.com/tallyport/quillway/ledger"
)

// Config describes a Store.
type Config struct {
	Chain   *chain.Chain
	Archive *archive.Archive // nil on a gateway that keeps only recent blocks
	Keepers Keepers          // stand in for a missing Archive; may be nil
	// Gap returns the blocks that a snapshot skipped, and that the node is fetching. It ends just below the chain's first body.
	Gap func() chain.Span
	FS  vfs.FS
	Dir string // of the index, all of which can be made again from the chain
	Log *slog.Logger
}

// olderBlocks is the third tier. Its methods are described at archive.Archive.
type olderBlocks interface {
	Through() uint64
	Signed(ctx context.Context, height uint64) (*ledger.Signed, error)
	Block(ctx context.Context, height uint64) (*ledger.Block, error)
	Page(ctx context.Context, place chain.Place) (*archive.Page, error)
	Find(ctx context.Context, id ledger.Hash, above, through uint64) (*archive.Found, error)
	History(ctx context.Context, q chain.Query) ([]*archive.Found, *chain.Query, error)
	ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error)
	Tenures(ctx context.Context, in chain.Span, producer *ledger.Key, backward bool, limit int) ([]uint64, error)
	Prefetch(ctx context.Context, heights []uint64) (covered int)
}

// A Store is what all Readers share. It is safe for concurrent use.
type Store struct {
	chainID ledger.Hash
	chain   *chain.Chain
	index   *index.Index
	archive *archive.Archive // may be nil
	older   olderBlocks      // the archive, or else the keepers, or else nil
	others  *borrowed        // the other keepers, at one that has an archive; may be nil
	loans   *fair.Queue
	gap     func() chain.Span

	memory  atomic.Pointer[memory]
	indexed atomic.Pointer[chan struct{}] // closed when the index next grows

	pageRoots      pageRootCache
	historyPaths   historyPathCache
	lastLineage    atomic.Pointer[lineage]
	readingLineage sync.Mutex
}

// Open opens the index. Run keeps it up to date.
func Open(config Config) (*Store, error) {
	tip := config.Chain.Tip()
	s := &Store{chainID: tip.Genesis.ChainID(), chain: config.Chain, archive: config.Archive, gap: config.Gap}
	var err error
	s.index, err = index.Open(config.FS, config.Dir, s.partTransfers(), config.Log)
	if err != nil {
		return nil, err
	}
	if err := s.checkIndex(); err != nil {
		s.Close()
		return nil, err
	}
	if s.archive != nil {
		s.older, s.loans = s.archive, fair.NewQueue(loansAtOnce)
		if config.Keepers != nil {
			s.others = s.borrowFrom(config.Keepers)
		}
	} else if config.Keepers != nil {
		s.older = s.borrowFrom(config.Keepers)
	}
	s.announceIndex()
	s.memory.Store(s.newMemory(tip.Height))
	return s, nil
}

// Close must come after Run has returned.
func (s *Store) Close() { s.index.Close() }

// Index is for measuring and testing the index. Questions go to a Reader.
func (s *Store) Index() *index.Index { return s.index }

// Missing returns some blocks that no tier can speak for now, or nil if there are none. It leaves out those that
// the operator has given up, and those that wait for an audit, which all gateways may do at once after an upgrade.
func (s *Store) Missing() *chain.Missing {
	if gap := s.gap(); gap.Len() > 0 {
		return &chain.Missing{Span: gap, Cause: chain.NotFetched}
	}
	if s.archive != nil {
		if missing := s.archive.MissingBelow(s.chain.FirstBody()); missing != nil {
			return missing
		}
	}
	if through := s.memory.Load().floor(); !s.index.Covers(through) {
		return s.notIndexed()
	}
	return nil
}

func (s *Store) notIndexed() *chain.Missing {
	wanted, tip := s.index.Wanted(), s.memory.Load().tip
	return &chain.Missing{Span: chain.Span{First: min(wanted[len(wanted)-1], tip), Last: tip}, Cause: chain.NotIndexed}
}

// archivedThrough is the height up to which the archive answers, or 0.
func (s *Store) archivedThrough() uint64 {
	if s.older == nil {
		return 0
	}
	return s.older.Through()
}

// floor is the height above which questions go to the index, and not to the archive.
func (s *Store) floor() uint64 {
	if s.index.Covers(0) {
		return s.index.Floor()
	}
	return max(s.index.Floor(), s.archivedThrough())
}
