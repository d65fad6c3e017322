package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALineForgetsThoseWhoLeftAndWakesThoseWhoStayed(t *testing.T) {
	var l line
	var woken []string
	l.join(newBell(func() { woken = append(woken, "first") }))
	for range 100_000 {
		b := newBell(func() {})
		l.join(b)
		b.ring()
	}
	l.join(newBell(func() { woken = append(woken, "last") }))
	require.Less(t, len(l.bells), 10)
	l.wake(atOnce)
	require.Equal(t, []string{"first", "last"}, woken)
}
