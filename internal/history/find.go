package history

import (
	"cmp"
	"context"
	"sync"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Find looks for a transfer in some blocks. With no error, it returns nil only if the transfer is in none of them.
// It may give a later block that came while it waited for the bucket.
func (r *Reader) Find(id ledger.Hash, in chain.Span) (*Entry, error) {
	m := r.memory.Load()
	found, above, through := m.find(id, in), max(in.First, 1)-1, min(in.Last, m.floor())
	if found != nil || above >= through {
		return found, nil
	}
	var floor uint64
	err := r.fromIndex(func() error {
		floor = min(r.floor(), in.Last)
		places, partial := r.index.Candidates(id, max(above, floor), through)
		for _, place := range places {
			e, err := r.At(place)
			if err != nil || e.Transfer.ID(r.chainID) == id {
				found = e
				return err
			}
		}
		return partial
	})
	if found != nil || above >= floor {
		return found, err
	}
	later := chain.Span{First: in.Last + 1, Last: chain.MaxHeight}
	archived, archiveErr := fromArchive(r, floor, func(ctx context.Context) (*archive.Found, error) {
		ctx, stop := r.untilInMemory(ctx, id, later)
		defer stop()
		return r.older.Find(ctx, id, above, floor)
	})
	if archived != nil {
		return entryOf(archived), nil
	} else if found := r.FindInMemory(id, later); found != nil {
		return found, nil
	}
	return nil, cmp.Or(archiveErr, err)
}

// untilInMemory returns a context that ends once one of some new blocks has a transfer. A slow bucket must not delay
// one who waits for a transfer that is still to come.
func (s *Store) untilInMemory(ctx context.Context, id ledger.Hash, in chain.Span) (_ context.Context, stop func()) {
	var watcher sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	watcher.Go(func() {
		defer cancel()
		for m := s.memory.Load(); m.find(id, in) == nil; m = s.memory.Load() {
			select {
			case <-m.replaced:
			case <-ctx.Done():
				return
			}
		}
	})
	return ctx, func() {
		cancel()
		watcher.Wait()
	}
}

func entryOf(found *archive.Found) *Entry {
	return &Entry{found.Transfer, found.Place, found.Header.Hash(), found.Header.TimeMillis}
}
