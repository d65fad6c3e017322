package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateWakesCountAgainstTheHostUnlessTheNodeHasHadHalfOfItsCores(t *testing.T) {
	const late = 300 * time.Millisecond
	for used, kept := range map[time.Duration]time.Duration{0: late, 2*time.Second - 1: late, 2 * time.Second: 0, 4 * time.Second: 0} {
		require.Equal(t, kept, hostsPart(late, time.Second, used, 4), used)
	}
}

func TestANodeThatWakesOnTimeIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		require.Zero(t, measureStarvation(t.Context(), time.Second))
		require.InDelta(t, time.Second+meanNap, time.Since(began), float64(meanNap))
	})
}
