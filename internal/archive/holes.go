package archive

import (
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A segment whose transfers cannot all be had is written all the same, with every head and the transfers that
// there are. Such a partial segment keeps the catalog unbroken, so that later blocks are archived, checked and
// pruned as usual. Its manifest has a name of its own, so it never replaces one that has more. Its index is not
// merged until it is whole.

// A blockSet has a bit for each block of a segment, the lowest for the first.
type blockSet uint64

const allBlocks = ^blockSet(0)

func (s blockSet) has(height uint64) bool { return s>>(height%SegmentBlocks)&1 == 1 }

// bridged adds the empty blocks next to those of the set, so that a quiet chain has one hole and not many.
func (s blockSet) bridged(heads []ledger.Signed) blockSet {
	var empty blockSet
	for i := range heads {
		if heads[i].Count == 0 && heads[i].Height > 0 {
			empty |= 1 << i
		}
	}
	for range heads {
		s |= (s<<1 | s>>1) & empty
	}
	return s
}

// in returns the set's heights, given its segment.
func (s blockSet) in(segment uint64) (heights chain.Coverage) {
	for s != 0 {
		first := bits.TrailingZeros64(uint64(s))
		end := first + bits.TrailingZeros64(^uint64(s>>first))
		heights = append(heights, chain.Span{First: segment*SegmentBlocks + uint64(first), Last: segment*SegmentBlocks + uint64(end) - 1})
		s &= allBlocks << end
	}
	return heights
}

// givenUp returns the blocks that the operator has declared lost. A declaration counts for every segment that it touches.
func (a *Archive) givenUp() chain.Coverage {
	var spans []chain.Span
	for _, s := range a.config.Lost {
		spans = append(spans, chain.Span{First: s.First - s.First%SegmentBlocks, Last: min(s.Last, chain.MaxHeight) | (SegmentBlocks - 1)})
	}
	return chain.Cover(spans...)
}

// hole returns the error of every read that touches some blocks whose transfers the archive lacks.
func (a *Archive) hole(blocks chain.Span) *chain.Missing {
	if a.givenUp().Covers(blocks) {
		return &chain.Missing{Span: blocks, Cause: chain.GivenUp}
	}
	return &chain.Missing{Span: blocks, Cause: chain.Sought}
}

// holeAt returns the hole around a height that a partial segment lacks.
func (a *Archive) holeAt(height uint64, missing blockSet) *chain.Missing {
	blocks, known := a.catalog.Load().holes.Around(height) // which may go on in other segments
	if !known {
		blocks, _ = missing.in(height / SegmentBlocks).Around(height)
	}
	return a.hole(blocks)
}

// firstHole returns the first hole in the indexes that a scan from low up to but excluding high would meet, or nil.
func (a *Archive) firstHole(c *catalog, low, high chain.Place, backward bool) *chain.Missing {
	switch met := c.holes.Meeting(chain.Span{First: low.Height(), Last: (high - 1).Height()}); {
	case low >= high || len(met) == 0:
		return nil
	case backward:
		return a.hole(met[len(met)-1])
	default:
		return a.hole(met[0])
	}
}

// firstHeadless returns the first segment that a query would meet which has an index of its own, and is lost with its
// heads. That index cannot be made again, and without it the catalog does not know of the hole. It returns nil if there
// is no such segment before the first hole that the catalog does know of.
func (a *Archive) firstHeadless(c *catalog, q chain.Query) *chain.Missing {
	indexes := slices.Clone(c.runs)
	if q.Backward {
		slices.Reverse(indexes)
	}
	for _, run := range indexes {
		switch low, high := run.places(); {
		case high <= q.Low || q.High <= low:
		case a.firstHole(c, max(low, q.Low), min(high, q.High), q.Backward) != nil:
			return nil
		case run.count == 1 && a.table.get(segmentItem(run.first)).headless:
			return a.hole(chain.Span{First: max(run.firstHeight(), 1), Last: run.lastHeight()})
		}
	}
	return nil
}

// Sought returns the holes in the indexes that the operator has not given up. While there is one, the gateway
// cannot tell that a transfer does not exist, and another gateway may do better.
func (a *Archive) Sought() chain.Coverage {
	return slices.DeleteFunc(slices.Clone(a.catalog.Load().holes), a.givenUp().Covers)
}

// MissingBelow returns the first hole that is Sought, or else the blocks below a height that the archive has yet to
// read of, as just after a start, or cannot read now. It returns nil if there are none.
func (a *Archive) MissingBelow(height uint64) *chain.Missing {
	if sought := a.Sought(); len(sought) > 0 {
		return a.hole(sought[0])
	} else if first := a.Through() + 1; first < height {
		return &chain.Missing{Span: chain.Span{First: first, Last: height - 1}, Cause: chain.NotRead}
	} else if height > 1 && a.custody.isDown() {
		return &chain.Missing{Span: chain.Span{First: 1, Last: height - 1}, Cause: chain.NotRead}
	}
	return nil
}
