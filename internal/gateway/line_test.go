package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALineForgetsThoseWhoLeftAndWakesThoseWhoStayed(t *testing.T) {
	var l line
	first := l.join()
	for range 100_000 {
		l.join().leave()
	}
	last := l.join()
	require.Less(t, len(l.cohorts), 10)
	l.wake()
	<-first.woken
	<-last.woken
}
