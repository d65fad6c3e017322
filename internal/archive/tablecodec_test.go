package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The scrub compares files byte for byte, whichever encoder made them.
func TestTheKeptEncoderWritesWhatTheLibrarysDoes(t *testing.T) {
	var codec tableCodec
	for _, size := range []int{100 << 10, 300 << 10, 70 << 10} {
		column := make([]byte, size)
		for i := range column {
			column[i] = byte(rand.N(4))
		}
		want, err := codec.Codec.Encode(nil, column)
		require.NoError(t, err)
		got, err := codec.Encode(nil, column)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	require.NotNil(t, codec.kept)
}
