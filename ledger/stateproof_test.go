package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func FuzzAccountProof(f *testing.F) {
	f.Add(make([]byte, ledger.AccountProofBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof ledger.AccountProof
		if proof.UnmarshalBinary(data) != nil {
			return
		}
		again, err := proof.MarshalBinary()
		require.NoError(t, err)
		require.Equal(t, data, again)
		_, _, err = proof.Check(ledger.Hash{1}, ledger.Key{})
		require.Error(t, err)
	})
}

func TestTransferRootIsThePlainMerkleRootAtAnySize(t *testing.T) {
	transfers := make([]ledger.Transfer, 5121)
	for i := range transfers {
		transfers[i] = ledger.Transfer{byte(i), byte(i >> 8)}
	}
	for _, n := range []int{0, 1, 1024, 1025, 2048, 3000, 5121} {
		require.Equal(t, ledger.MerkleRoot(ledger.TransferLeaves(transfers[:n])), ledger.TransferRoot(transfers[:n]), n)
	}
}

// The roots of many leaves are hashed side by side, and paths are made and checked one node at a time.
func TestTheRootOfManyLeavesIsThatOfTheirPaths(t *testing.T) {
	transfers := payments(300, 1)
	for count := 1; count <= len(transfers); count++ {
		var leaves []ledger.Hash
		for _, transfer := range transfers[:count] {
			leaves = append(leaves, ledger.LeafHash(transfer))
		}
		require.Equal(t, leaves, ledger.TransferLeaves(transfers[:count]))
		root, _ := ledger.MerklePaths(leaves)
		require.Equal(t, root, ledger.MerkleRoot(leaves), count)
	}
}
