package chain

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACoverageIsTheSetOfItsHeights(t *testing.T) {
	const heights = 24
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 2000 {
		lowest := uint64(round%2) * (math.MaxUint64 - heights) // a peer's claim may name any height
		draw := func() Span { return Span{lowest + random.Uint64N(heights), lowest + random.Uint64N(heights)} }
		in := func(height uint64, spans ...Span) bool {
			return slices.ContainsFunc(spans, func(s Span) bool { return s.First <= height && height <= s.Last })
		}
		had, lacked, asked := []Span{draw(), draw(), draw(), draw()}, []Span{draw(), draw(), draw()}, draw()
		c := Cover(had...).Without(Cover(lacked...))

		var want, meeting Coverage
		covers, count := true, uint64(0)
		for i := range uint64(heights) {
			height := lowest + i
			has := in(height, had...) && !in(height, lacked...)
			_, found := c.Around(height)
			require.Equal(t, has, found)
			switch last := len(want) - 1; {
			case !has:
				covers = covers && !in(height, asked)
				continue
			case last >= 0 && want[last].Last == height-1:
				want[last].Last++
			default:
				want = append(want, Span{height, height})
			}
			count++
		}
		for _, s := range want {
			if max(s.First, asked.First) <= min(s.Last, asked.Last) {
				meeting = append(meeting, s)
			}
		}
		require.Equal(t, []any{want, covers, count}, []any{c, c.Covers(asked), c.Heights()}, "%v without %v; %v", had, lacked, asked)
		require.True(t, slices.Equal(meeting, c.Meeting(asked)))
	}
}
