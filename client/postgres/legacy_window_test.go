package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

// cut returns the calls into which a new window cuts so many orders, if each signature takes so long. With 0 all are refused.
func cut(orders int, each time.Duration) (calls []int) {
	var rest []client.Payment
	for i := range orders {
		rest = append(rest, client.Payment{Ref: fmt.Sprint(i)})
	}
	for w := newWindow(); len(rest) > 0 && len(calls) < orders; {
		count := w.admit(rest)
		var records []client.Record
		for _, p := range rest[:count] {
			if each == 0 {
				w.noteDecided(p.Ref)
			} else {
				records = append(records, client.Record{Ref: p.Ref})
			}
		}
		w.noteSaved(records, time.Duration(count)*each)
		w.noteSaved([]client.Record{{}}, time.Hour) // a head, long after the last look-up
		calls, rest = append(calls, count), rest[count:]
	}
	return calls
}

func TestABatchIsCutNoMoreThanItsKeyNeeds(t *testing.T) {
	require.Equal(t, []int{1, 199}, cut(200, 10*time.Millisecond), "only one call takes a head")
	require.Equal(t, []int{1, 4, 4, 1}, cut(10, time.Second))
	require.Equal(t, []int{1, 1, 1}, cut(3, 5*time.Second))
	require.Equal(t, []int{1, 2, 4, 8}, cut(15, 0))
}
