package tenure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAnOutagesBacklogIsExcusedOnlyWhileItShrinks(t *testing.T) {
	m, _ := evidencePoolOf(ledgertest.NewSigners(0, 1))
	healed := m.now.Add(time.Minute)
	m.Step(healed, Waited{Longest: time.Minute}) // it has had no quorum and no block
	for _, c := range []struct {
		since, longest time.Duration // in seconds
		excused        bool
	}{{7, 67, true}, {9, 69, false}, {9, 50, true}, {20, 50, false}, {20, 20, true}, {45, 4, false}} {
		m.now = healed.Add(c.since * time.Second)
		require.Equal(t, c.excused, m.draining(c.longest*time.Second), "%+v", c)
	}
}
