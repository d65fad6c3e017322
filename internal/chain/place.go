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
	Account ledger.Key
	// At most one of these narrows it. Indexes answer the last two only for blocks that have ledger.RefTransfers.
	Memo []byte     // if not empty, only transfers with this memo
	Sent bool       // only those from the account
	Ref  ledger.Ref // unless zero, only those from the account with this ref

	Low, High Place // from Low up to but excluding High
	Backward  bool
	Limit     int
}

// Matches tells a true candidate from one that only shares its fingerprints.
func (q Query) Matches(t ledger.Transfer) bool {
	if q.Sent || !q.Ref.IsZero() {
		return t.From() == q.Account && (q.Sent || t.Ref() == q.Ref)
	}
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
