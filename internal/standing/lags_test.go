package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQuestionsTripMakesNobodyLagAmongQuickBlocks(t *testing.T) {
	require.False(t, Lags(90, 100, 2*time.Second))
	require.True(t, Lags(89, 100, 2*time.Second))
	require.False(t, Lags(75, 100, 100*time.Millisecond))
	require.True(t, Lags(74, 100, 100*time.Millisecond))
	require.False(t, Lags(0, 5, 100*time.Millisecond))
}
