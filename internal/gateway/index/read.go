package index

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// maxScanKeys bounds the work of one History call, whatever its filter passes over.
const maxScanKeys = 100_000

// scan shows visit the places from low up to but excluding high, until it returns false. It fails
// when it comes to a block that the index does not hold.
func (x *Index) scan(tag byte, fingerprint uint64, low, high chain.Place, backward bool, visit func(chain.Place, []byte) bool) error {
	parts, more := x.list(), true
	if low < high && max(low.Height(), 1) < parts[0].first {
		return ErrNotReached
	}
	for n := 0; n < len(parts) && more; n++ {
		i := n
		if backward {
			i = len(parts) - 1 - n
		}
		from, to := max(low, chain.At(parts[i].first, 0)), min(high, chain.At(parts.end(i), 0))
		if from >= to {
			continue
		}
		err := parts[i].read((to - 1).Height(), appendKey(nil, tag, fingerprint, from), appendKey(nil, tag, fingerprint, to), backward,
			func(key, value []byte) bool {
				more = visit(placeOf(key), value)
				return more
			})
		if err != nil {
			return err
		}
	}
	return nil
}

// Candidates returns the places above one height and up to another where the transfer with this id
// may be. With an error, it still returns those from the parts that could be read.
func (x *Index) Candidates(id ledger.Hash, above, through uint64) (places []chain.Place, err error) {
	parts := x.list()
	for i, p := range parts {
		low, high := chain.At(above+1, 0), chain.At(min(through+1, parts.end(i)), 0)
		if i > 0 {
			low = max(low, chain.At(p.first, 0))
		}
		err = cmp.Or(err, x.scan(tagID, idFingerprint(id), low, high, false, func(place chain.Place, _ []byte) bool {
			places = append(places, place)
			return true
		}))
	}
	return places, err
}

// History returns candidates for a query. Unless those were the last, it also returns the query
// for the rest.
func (x *Index) History(q chain.Query) (places []chain.Place, rest *chain.Query, err error) {
	memo, scanned := appendMemoFingerprint(nil, q.Memo), 0
	err = x.scan(tagAccount, accountFingerprint(q.Account), q.Low, q.High, q.Backward, func(p chain.Place, value []byte) bool {
		scanned++
		if len(places) == q.Limit || scanned > maxScanKeys {
			rest = q.From(p)
			return false
		}
		if len(memo) == 0 || bytes.Equal(memo, value) {
			places = append(places, p)
		}
		return true
	})
	return places, rest, err
}

// Page returns the page that holds a place.
func (x *Index) Page(place chain.Place) (page Page, err error) {
	found := false
	err = x.scan(tagPage, 0, place-place%PageTransfers, place+1, false, func(_ chain.Place, value []byte) bool {
		found = codec.Decode(value, &page) == nil
		return false
	})
	if err == nil && !found {
		err = fmt.Errorf("block %d has no transfer %d", place.Height(), place.Position())
	}
	return page, err
}

// Tenures returns the last heights, above one and up to another, whose blocks carry a mandate, newest first.
func (x *Index) Tenures(above, through uint64, limit int) (heights []uint64, err error) {
	err = x.scan(tagTenure, 0, chain.At(above+1, 0), chain.At(through+1, 0), true, func(p chain.Place, _ []byte) bool {
		heights = append(heights, p.Height())
		return len(heights) < limit
	})
	return heights, err
}

// NextTenure returns the height of the first block above one height, and up to another, that
// carries a mandate. If there is none it returns the height after through.
func (x *Index) NextTenure(above, through uint64) (height uint64, err error) {
	height = through + 1
	err = x.scan(tagTenure, 0, chain.At(above+1, 0), chain.At(through+1, 0), false, func(p chain.Place, _ []byte) bool {
		height = p.Height()
		return false
	})
	return height, err
}
