package index

import (
	"cmp"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// collect returns up to limit of some blocks' entries from low up to but excluding high, in the order asked for.
// It fails when it comes to a block that the index does not hold, and still returns the entries before that.
func (x *Index) collect(blocks chain.Span, low, high runs.Entry, limit int, backward bool) (entries []runs.Entry, err error) {
	parts := x.list()
	if blocks.Len() > 0 && max(blocks.First, 1) < parts[0].first {
		return nil, ErrNotReached
	}
	for n := 0; n < len(parts) && len(entries) < limit && err == nil; n++ {
		i := nth(n, len(parts), backward)
		if own := (chain.Span{First: max(blocks.First, parts[i].first), Last: min(blocks.Last, parts.end(i)-1)}); own.Len() > 0 {
			entries, err = parts[i].collect(entries, own, low, high, limit, backward)
		}
	}
	return entries, err
}

// nth returns the index of the n-th of so many things, counted from the end if backward.
func nth(n, count int, backward bool) int {
	if backward {
		return count - 1 - n
	}
	return n
}

// scan is collect for one key's places from low up to but excluding high.
func (x *Index) scan(key uint64, low, high chain.Place, limit int, backward bool) ([]chain.Place, error) {
	if low >= high {
		return nil, nil
	}
	blocks := chain.Span{First: low.Height(), Last: (high - 1).Height()}
	entries, err := x.collect(blocks, runs.Entry{Key: key, Place: low}, runs.Entry{Key: key, Place: high}, limit, backward)
	var places []chain.Place
	for _, e := range entries {
		places = append(places, e.Place)
	}
	return places, err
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
		more, partErr := x.scan(runs.IDKey(id), low, high, runs.Unlimited, false)
		places, err = append(places, more...), cmp.Or(err, partErr)
	}
	return places, err
}

// History returns candidates for a query. Unless those were the last, it also returns the query
// for the rest.
func (x *Index) History(q chain.Query) (places []chain.Place, rest *chain.Query, err error) {
	places, err = x.scan(runs.KeyOf(q), q.Low, q.High, q.Limit+1, q.Backward)
	if len(places) > q.Limit {
		places, rest = places[:q.Limit], q.From(places[q.Limit])
	}
	return places, rest, err
}

// Tenures returns the last heights, above one and up to another, whose blocks carry a mandate, newest first.
func (x *Index) Tenures(above, through uint64, limit int) (heights []uint64, err error) {
	places, err := x.scan(runs.AnyTenure, chain.At(above+1, 0), chain.At(through+1, 0), limit, true)
	for _, place := range places {
		heights = append(heights, place.Height())
	}
	return heights, err
}

// NextTenure returns the height of the first block above one height, and up to another, that
// carries a mandate. If there is none it returns the height after through.
func (x *Index) NextTenure(above, through uint64) (height uint64, err error) {
	places, err := x.scan(runs.AnyTenure, chain.At(above+1, 0), chain.At(through+1, 0), 1, false)
	if len(places) == 0 {
		return through + 1, err
	}
	return places[0].Height(), nil
}
