package archive

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A segment whose transfers cannot all be had is written all the same, with every head and the transfers that
// there are. Such a partial segment keeps the catalog unbroken, so that later blocks are archived, checked and
// pruned as usual. Its manifest has a name of its own, so it never replaces one that has more. Its index is not
// merged until it is whole.

// A Hole is a run of blocks whose transfers the archive lacks. It is the error of every read that touches it.
type Hole struct {
	chain.Span
	// Lost says that the operator has declared it lost. A copy that turns up still fills it.
	Lost bool
}

func (h *Hole) Error() string {
	if h.Lost {
		return fmt.Sprintf("the transfers of blocks %d to %d are lost, says this gateway's operator; ask about other blocks, or ask another gateway", h.First, h.Last)
	}
	return fmt.Sprintf("this gateway lacks the transfers of blocks %d to %d, and is looking for a copy; try again, or ask another", h.First, h.Last)
}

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

// appendSpans appends the set's heights to rising spans, and joins those that touch.
func (s blockSet) appendSpans(spans []chain.Span, segment uint64) []chain.Span {
	for s != 0 {
		first := bits.TrailingZeros64(uint64(s))
		end := first + bits.TrailingZeros64(^uint64(s>>first))
		next := chain.Span{First: segment*SegmentBlocks + uint64(first), Last: segment*SegmentBlocks + uint64(end) - 1}
		if last := len(spans) - 1; last >= 0 && spans[last].Last+1 == next.First {
			spans[last].Last = next.Last
		} else {
			spans = append(spans, next)
		}
		s &= allBlocks << end
	}
	return spans
}

// declared reports whether the operator has declared all of some blocks lost. A declaration counts for every
// segment that it touches.
func (a *Archive) declared(blocks chain.Span) bool {
	for segment := blocks.First / SegmentBlocks; segment <= blocks.Last/SegmentBlocks; {
		i := slices.IndexFunc(a.config.Lost, func(l chain.Span) bool { return l.First/SegmentBlocks <= segment && segment <= l.Last/SegmentBlocks })
		if i < 0 {
			return false
		}
		segment = a.config.Lost[i].Last/SegmentBlocks + 1
	}
	return true
}

func (a *Archive) hole(blocks chain.Span) *Hole { return &Hole{blocks, a.declared(blocks)} }

// holeAt returns the hole around a height that a partial segment lacks.
func (a *Archive) holeAt(height uint64, missing blockSet) *Hole {
	if hole := a.firstHole(a.catalog.Load(), chain.At(height, 0), chain.At(height+1, 0), false); hole != nil {
		return hole // which may go on in other segments
	}
	spans := missing.appendSpans(nil, height/SegmentBlocks)
	return a.hole(spans[slices.IndexFunc(spans, func(s chain.Span) bool { return height <= s.Last })])
}

// firstHole returns the first hole in the indexes that a scan from low up to but excluding high would meet, or nil.
func (a *Archive) firstHole(c *catalog, low, high chain.Place, backward bool) *Hole {
	var met *Hole
	for _, blocks := range c.holes {
		if low < high && low < chain.At(blocks.Last+1, 0) && chain.At(blocks.First, 0) < high && (met == nil || backward) {
			met = a.hole(blocks)
		}
	}
	return met
}

// firstHeadless returns the first segment that a query would meet which has an index of its own, and is lost with its
// heads. That index cannot be made again, and without it the catalog does not know of the hole. It returns nil if there
// is no such segment before the first hole that the catalog does know of.
func (a *Archive) firstHeadless(c *catalog, q chain.Query) *Hole {
	indexes := slices.Clone(c.runs)
	if q.Backward {
		slices.Reverse(indexes)
	}
	for _, run := range indexes {
		switch low, high := run.places(); {
		case high <= q.Low || q.High <= low:
		case a.firstHole(c, max(low, q.Low), min(high, q.High), q.Backward) != nil:
			return nil
		case run.count == 1 && a.damage.get(segmentItem(run.first)).headless:
			return a.hole(chain.Span{First: max(run.firstHeight(), 1), Last: run.lastHeight()})
		}
	}
	return nil
}

// Unfilled returns the first hole in the indexes that has not been declared lost, or an empty span. While there
// is one, the gateway cannot tell that a transfer does not exist, and another gateway may do better.
func (a *Archive) Unfilled() chain.Span {
	for _, blocks := range a.catalog.Load().holes {
		if !a.declared(blocks) {
			return blocks
		}
	}
	return chain.Span{First: 1}
}
