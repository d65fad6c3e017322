package chain

import (
	"slices"
	"sort"

	"github.com/tallyport/quillway/ledger/codec"
)

// A Span is the heights from First to Last. It is empty if Last is below First.
type Span struct{ First, Last uint64 }

// Len is the number of heights in the span.
func (s Span) Len() uint64 { return max(s.Last+1, s.First) - s.First }

// Code implements codec.Value.
func (s *Span) Code(c *codec.Codec) {
	c.U64(&s.First)
	c.U64(&s.Last)
}

// A Coverage is a set of heights, such as the blocks that a node has or lacks. Its spans rise, and none is empty
// or touches another. The zero value is the empty set, and no method changes its receiver.
type Coverage []Span

// Cover returns the heights that are in any of some spans, which may be empty, overlap or come in any order.
func Cover(spans ...Span) (c Coverage) {
	spans = slices.Clone(spans)
	sort.Slice(spans, func(i, j int) bool { return spans[i].First < spans[j].First })
	for _, s := range spans {
		switch last := len(c) - 1; {
		case s.Len() == 0:
		case last >= 0 && s.First <= c[last].Last+1:
			c[last].Last = max(c[last].Last, s.Last)
		default:
			c = append(c, s)
		}
	}
	return c
}

// from leaves out the spans that end below a height.
func (c Coverage) from(height uint64) Coverage {
	return c[sort.Search(len(c), func(i int) bool { return c[i].Last >= height }):]
}

// Around returns the span that holds a height, if any does.
func (c Coverage) Around(height uint64) (Span, bool) {
	if met := c.Meeting(Span{height, height}); len(met) > 0 {
		return met[0], true
	}
	return Span{First: 1}, false
}

// Meeting returns the spans, whole, that share a height with s.
func (c Coverage) Meeting(s Span) Coverage {
	if s.Len() == 0 {
		return nil
	}
	c = c.from(s.First)
	return slices.Clip(c[:sort.Search(len(c), func(i int) bool { return c[i].First > s.Last })])
}

// Covers reports whether c has every height of a span.
func (c Coverage) Covers(s Span) bool {
	around, ok := c.Around(s.First)
	return s.Len() == 0 || ok && s.Last <= around.Last
}

// Without returns the heights of c that are not in other.
func (c Coverage) Without(other Coverage) (rest Coverage) {
spans:
	for _, s := range c {
		for _, cut := range other.Meeting(s) {
			if s.First < cut.First {
				rest = append(rest, Span{s.First, cut.First - 1})
			}
			if s.Last <= cut.Last {
				continue spans
			}
			s.First = cut.Last + 1
		}
		rest = append(rest, s)
	}
	return rest
}

// Heights is how many heights the set has.
func (c Coverage) Heights() (n uint64) {
	for _, s := range c {
		n += s.Len()
	}
	return n
}
