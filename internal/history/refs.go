package history

import (
	"sync"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
)

// A stubTable finds a block's ref transfers.
type stubTable struct {
	stubs []ledger.Stub // by position; zero for a transfer with no ref
	table *places.Table
}

func stubTableOf(block *ledger.Block) func() stubTable {
	return sync.OnceValue(func() stubTable {
		stubs := make([]ledger.Stub, len(block.Transfers))
		for i, t := range block.Transfers {
			if t.HasRef() {
				stubs[i] = t.Stub()
			}
		}
		return stubTable{stubs, places.New(len(stubs), func(i int) []byte { return stubs[i][:] })}
	})
}

func (m *memory) findStub(stub ledger.Stub) *Entry {
	for height := m.tip; height > m.floor(); height-- {
		b := m.block(height)
		in := b.stubs()
		for position := range in.table.Candidates(stub[:]) {
			if in.stubs[position] == stub {
				return b.entry(position)
			}
		}
	}
	return nil
}

// FindRefInMemory is Reader.FindRef for a caller that may not wait. Nil proves nothing.
func (s *Store) FindRefInMemory(account ledger.Key, ref ledger.Ref) *Entry {
	return s.memory.Load().findStub(ledger.StubOf(account, ref))
}

// FindRef returns the transfer that paid or closed an account's ref. With no error, it returns nil only if none of the
// blocks that the store has advanced to has one.
func (r *Reader) FindRef(account ledger.Key, ref ledger.Ref) (*Entry, error) {
	m := r.memory.Load()
	if found := m.findStub(ledger.StubOf(account, ref)); found != nil || ref.IsZero() {
		return found, nil
	}
	first, err := r.chain.FirstWith(ledger.RefTransfers)
	if err != nil {
		return nil, err
	}
	// Newest first, so that the bucket is asked only about a ref that the disk does not have.
	q := &chain.Query{Account: account, Ref: ref, Low: chain.At(first, 0), High: chain.At(m.floor()+1, 0), Backward: true, Limit: 1}
	for q != nil && q.Low < q.High {
		var found []*Entry
		if found, q, err = r.Page(*q); err != nil {
			return nil, err
		} else if len(found) > 0 {
			return found[0], nil
		}
	}
	return nil, nil
}
