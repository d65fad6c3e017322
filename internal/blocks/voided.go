package blocks

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
)

// A change of turn voids what has been streamed, and the next producer streams much the same transfers again, in less time.
// Checking their signatures twice would take the most processor time just when there is least. So a node remembers what it
// found to be signed in its last voided streams, until their heights are signed.

// mostVoided is the two streams that a turn can have open: of a block that is proposed, and of the one after.
const mostVoided = 2

// voided is the transfers of one stream whose very bytes were found to be signed.
type voided struct {
	height uint64
	index  func() ([]ledger.Transfer, *places.Table)
}

func newVoided(height uint64, signed [][]ledger.Transfer) voided {
	return voided{height, sync.OnceValues(func() ([]ledger.Transfer, *places.Table) {
		all := slices.Concat(signed...)
		return all, places.New(len(all), func(i int) []byte { return all[i] })
	})}
}

// unchecked returns the transfers that v lacks.
func (v voided) unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	signed, table := v.index()
	return slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool {
		for place := range table.Candidates(t) {
			if bytes.Equal(signed[place], t) {
				return true
			}
		}
		return false
	})
}

// unchecked leaves out the transfers that this node has already found to be signed, in any way.
func (a *Assembler) unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	a.mu.Lock()
	remembered := slices.Clone(a.voided)
	a.mu.Unlock()
	for _, v := range remembered {
		transfers = v.unchecked(transfers)
	}
	if a.sources.Unchecked != nil {
		return a.sources.Unchecked(transfers)
	}
	return transfers
}
