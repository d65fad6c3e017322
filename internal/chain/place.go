package chain

import (
	"bytes"

	"github.com/tallyport/quillway/ledger"
)

// Place is a height and a position in that block, packed so that places sort in chain order.
type Place uint64

const positionBits = 24 // the largest block holds far fewer transfers

// MaxHeight is the highest height that a Place can name.
const MaxHeight = 1<<(64-positionBits) - 2

// At returns the place of a block's transfer.
func At(height uint64, position int) Place { return Place(height<<positionBits | uint64(position)) }

// Height is the place's block.
func (p Place) Height() uint64 { return uint64(p >> positionBits) }

// Position is the place within its block.
func (p Place) Position() int { return int(p & (1<<positionBits - 1)) }

// Query asks an index for part of an account's history.
type Query struct {
	Account   ledger.Key
	Memo      []byte // if not empty, only transfers with this memo
	Low, High Place  // from Low up to but excluding High
	Backward  bool
	Limit     int
}

// Matches tells a true candidate from one that only shares its fingerprints.
func (q Query) Matches(t ledger.Transfer) bool {
	return (t.From() == q.Account || t.To() == q.Account) && (len(q.Memo) == 0 || bytes.Equal(t.Memo(), q.Memo))
}

// From returns what is left of the query from a place on, in its own order.
func (q Query) From(place Place) *Query {
	if q.Backward {
		q.High = place + 1
	} else {
		q.Low = place
	}
	return &q
}
