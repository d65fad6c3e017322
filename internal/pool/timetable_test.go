package pool

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATimetableGivesTheLowestNumberFirstAndTiesInOrderOfFiling(t *testing.T) {
	const numbers = 5
	tt := newTimetable(func(e *entry) *int32 { return &e.expiryAt })
	var model []*entry
	for step := range 20_000 {
		if growing := step/1000%2 == 0; len(model) == 0 || growing == (rand.IntN(10) > 0) {
			e := &entry{nonce: rand.Uint64N(numbers)}
			tt.add(e.nonce, e)
			model = append(model, e)
		} else {
			i := rand.IntN(len(model))
			tt.remove(model[i].nonce, model[i])
			model = slices.Delete(model, i, i+1)
		}
		var want *entry
		limit := rand.Uint64N(numbers)
		if len(model) > 0 {
			want = slices.MinFunc(model, func(a, b *entry) int { return cmp.Compare(a.nonce, b.nonce) })
		}
		if want != nil && want.nonce > limit {
			want = nil
		}
		if tt.upTo(limit) != want || tt.count != len(model) {
			require.Fail(t, "the timetable differs from a list", "at step %d", step)
		}
	}
}

func TestOneEntryDoesNotHoldTheMemoryOfAllThatPassedThroughItsRow(t *testing.T) {
	tt := newTimetable(func(e *entry) *int32 { return &e.expiryAt })
	tt.add(1, new(entry))
	for range 1000 {
		e := new(entry)
		tt.add(1, e)
		tt.remove(1, e)
	}
	require.Less(t, cap(tt.rows[1].entries), 100)
}
