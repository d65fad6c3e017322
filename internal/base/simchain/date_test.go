package simchain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/lab/knownbug"
)

const day = 86_400

// datesBy mines a block at each reading of a clock, in seconds, and returns their dates.
func datesBy(clock ...int64) []int64 {
	const start = 1_800_000_000
	bits := new(NewGenesis(time.Minute)).Header.Bits()
	child := func(parent *block, date time.Time) *block {
		b := &block{Block: new(base.Block), parent: parent}
		copy(b.Header[:], Template{Time: date, Bits: bits}.Mine())
		return b
	}
	tip := child(nil, time.Unix(start-20, 0))
	var dates []int64
	for _, now := range clock {
		tip = child(tip, tip.nextDate(time.Unix(start+now, 0)))
		dates = append(dates, tip.Header.Time().Unix()-start)
	}
	return dates
}

func TestDatesComeBackAfterAClockThatWasAheadAndNeverFollowOneThatIsBehind(t *testing.T) {
	for name, story := range map[string]struct{ clock, dates []int64 }{
		"a right clock":            {[]int64{0, 20, 40, day}, []int64{0, 20, 40, day}},
		"a burst":                  {[]int64{0, 0, 0, 0, 0, 0, 0, 0}, []int64{0, 0, 0, 0, 0, 0, 1, 1}},
		"ahead for a moment":       {[]int64{0, day + 2, day + 4, 6, 8}, []int64{0, day + 2, day + 4, 6, 8}},
		"behind":                   {[]int64{0, 20, 40, 60, 5}, []int64{0, 20, 40, 60, 60}},
		"behind the whole chain":   {[]int64{0, 20, -day}, []int64{0, 20, 20}},
		"set back by some seconds": {[]int64{0, 20, 15}, []int64{0, 20, 20}},
	} {
		require.Equal(t, story.dates, datesBy(story.clock...), name)
	}
}

func TestDatesComeBackAfterTwoLeapsOfTheClock(t *testing.T) {
	const symptom = "dates stay ahead"
	if knownbug.Expect(t, symptom) {
		return
	}
	require.EqualValues(t, 60, datesBy(0, day, 2*day, 60)[3], symptom)
}
