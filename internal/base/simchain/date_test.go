package simchain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
)

func TestDatesComeBackAfterAClockThatWasAheadAndNeverFollowOneThatIsBehind(t *testing.T) {
	const start, day = 1_800_000_000, 86_400
	bits := new(NewGenesis(time.Minute)).Header.Bits()
	for name, story := range map[string]struct{ clock, dates []int64 }{
		"a right clock":            {[]int64{0, 20, 40, day}, []int64{0, 20, 40, day}},
		"a burst":                  {[]int64{0, 0, 0, 0, 0, 0, 0, 0}, []int64{0, 0, 0, 0, 0, 0, 1, 1}},
		"ahead for a moment":       {[]int64{0, day + 2, day + 4, 6, 8}, []int64{0, day + 2, day + 4, 6, 8}},
		"behind":                   {[]int64{0, 20, 40, 60, 5}, []int64{0, 20, 40, 60, 60}},
		"behind the whole chain":   {[]int64{0, 20, -day}, []int64{0, 20, 20}},
		"set back by some seconds": {[]int64{0, 20, 15}, []int64{0, 20, 20}},
	} {
		child := func(parent *block, date time.Time) *block {
			b := &block{Block: new(base.Block), parent: parent}
			copy(b.Header[:], Template{Time: date, Bits: bits}.Mine())
			return b
		}
		tip := child(nil, time.Unix(start-20, 0))
		var dates []int64
		for _, now := range story.clock {
			tip = child(tip, tip.nextDate(time.Unix(start+now, 0)))
			dates = append(dates, tip.Header.Time().Unix()-start)
		}
		require.Equal(t, story.dates, dates, name)
	}
}
