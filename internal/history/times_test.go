package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFalseTimesInAManifestChooseNoWrongBlock(t *testing.T) {
	const end = 9
	for want := uint64(1); want <= end; want++ {
		for low := uint64(1); low <= end; low++ {
			for high := low; high <= end; high++ {
				got, err := searchAround(low, high, end, func(height uint64) (bool, error) {
					require.True(t, 0 < height && height < end)
					return height >= want, nil
				})
				require.NoError(t, err)
				require.Equal(t, want, got, "between %d and %d", low, high)
			}
		}
	}
}
