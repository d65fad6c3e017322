package blocks

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
)

// A change of turn voids what has been streamed, and the next block has much the same transfers. So a node remembers its last
// voided streams, until their heights are signed. The next producer may carry one over, and whatever it streams again is not checked twice.

// mostVoided is the two streams that a turn can have open, of a block that is proposed and of the one after, and that of a
// brief turn in between.
const mostVoided = 3

// voided is one stream of a turn that has ended. The zero value is an empty one.
type voided struct {
	id        relay.Stream
	transfers []ledger.Transfer
	signed    int // the very bytes of the first so many were found to be signed
	index     func() *places.Table
}

// unchecked returns the transfers that v does not show to be signed.
func (v voided) unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	table := v.index()
	return slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool {
		for place := range table.Candidates(t) {
			if bytes.Equal(v.transfers[place], t) {
				return true
			}
		}
		return false
	})
}

// Voided is a node's voided streams. A producer's Assembler and Builder share one. It is safe for concurrent use.
type Voided struct {
	mu      sync.Mutex
	streams []voided // oldest first
}

func (v *Voided) add(id relay.Stream, transfers []ledger.Transfer, signed int) {
	if len(transfers) == 0 {
		return
	}
	index := sync.OnceValue(func() *places.Table { return places.New(signed, func(i int) []byte { return transfers[i] }) })
	v.mu.Lock()
	defer v.mu.Unlock()
	v.streams = append(slices.DeleteFunc(v.streams, func(s voided) bool { return s.id == id }), voided{id, transfers, signed, index})
	v.streams = slices.Delete(v.streams, 0, max(len(v.streams)-mostVoided, 0))
}

func (v *Voided) forgetUpTo(height uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.streams = slices.DeleteFunc(v.streams, func(s voided) bool { return s.id.Height <= height })
}

func (v *Voided) all() []voided {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.streams)
}

func (v *Voided) find(id relay.Stream) (found voided) {
	for _, s := range v.all() {
		if s.id == id {
			found = s
		}
	}
	return found
}

// longest returns the stream of a height that has most signed transfers.
func (v *Voided) longest(height uint64) (found voided) {
	for _, s := range v.all() {
		if s.id.Height == height && s.signed >= found.signed {
			found = s
		}
	}
	return found
}

func (v *Voided) holdings(turn ledger.Turn, tip uint64) Holdings {
	h := Holdings{Turn: turn, Tip: tip}
	for _, s := range v.all() {
		h.streams = append(h.streams, holding{s.id, uint32(len(s.transfers)), uint32(s.signed)})
	}
	return h
}

// unchecked leaves out the transfers that this node has already found to be signed, in any way.
func (a *Assembler) unchecked(transfers []ledger.Transfer) []ledger.Transfer {
	for _, v := range a.voided.all() {
		transfers = v.unchecked(transfers)
	}
	if a.sources.Unchecked != nil {
		return a.sources.Unchecked(transfers)
	}
	return transfers
}
