package blocks

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A change of turn voids what has been streamed, and the next block has much the same transfers. So a node remembers its last
// voided streams, until their heights are signed. The next producer may carry one over, and whatever it streams again is not checked twice.

// mostVoided is the two streams that a turn can have open, of a block that is proposed and of the one after, and that of a
// brief turn in between.
const mostVoided = 3

// An edition names what a stream has added up to since its last restart or supply.
//
// Invariant: of two nodes' transfers under one name, those of one begin with the other's, unless a third of the weight lies.
// A producer could otherwise show a restart to its successor alone, whose block all would then have to fetch.
type edition struct {
	relay.Stream
	since uint32 // the chunks up to that one
}

func (e *edition) Code(c *codec.Codec) {
	e.Stream.Code(c)
	c.U32(&e.since)
}

// voided is one stream of a turn that has ended. The zero value is an empty one.
type voided struct {
	id        edition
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

// Voided is a node's voided streams. A producer's Builder adds its own as it sends them, since its turn may end at any time.
// It is safe for concurrent use.
type Voided struct {
	mu      sync.Mutex
	streams []voided // oldest first
}

func (v *Voided) add(id edition, transfers []ledger.Transfer, signed int) {
	index := sync.OnceValue(func() *places.Table { return places.New(signed, func(i int) []byte { return transfers[i] }) })
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.streams = slices.DeleteFunc(v.streams, func(s voided) bool { return s.id.Stream == id.Stream }); len(transfers) > 0 {
		v.streams = append(v.streams, voided{id, transfers, signed, index})
	}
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
		if s.id.Stream == id {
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

func (v *Voided) holdings() (all []holding) {
	for _, s := range v.all() {
		all = append(all, holding{s.id, uint32(len(s.transfers)), uint32(s.signed)})
	}
	return all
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
