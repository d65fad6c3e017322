package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestABlocksPiecesAddUpToItsEncoding(t *testing.T) {
	for _, times := range []int{0, 1, 3000} {
		block := &ledger.Block{Transfers: slices.Repeat(payments(7, 3), times)}
		var joined []byte
		for piece := range block.Pieces {
			require.Less(t, len(piece), 2<<20)
			joined = append(joined, piece...)
		}
		require.True(t, bytes.Equal(codec.Encode(block), joined))
	}
}
