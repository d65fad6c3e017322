package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestACheapSignatureIsAValidOneOfTheSameTransfer(t *testing.T) {
	chainID := ledger.Hash{7}
	plain, cheap := newSigner(chainID), newSigner(chainID)
	cheap.cheap = true
	for i := range uint64(50) {
		if i == 25 {
			plain.claims = newClaims(1, 2)
			cheap.claims = plain.claims
		}
		o := &op{from: i % 5, to: i, amount: 1 + i, nonce: i}
		transfer := cheap.sign(chainID, o)
		require.True(t, transfer.Verify(chainID))
		require.Equal(t, i >= 25, transfer.HasRef())
		require.Equal(t, plain.sign(chainID, o).ID(chainID), transfer.ID(chainID))
	}
}
