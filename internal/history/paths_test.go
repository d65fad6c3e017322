package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestABlocksTreeGivesThePathsAndRootsThatHashingWould(t *testing.T) {
	t.Parallel()
	var leaves []ledger.Hash
	for count := 1; count <= 70; count++ {
		leaves = append(leaves, ledger.LeafHash([]byte{byte(count)}))
		tree := newMerkleTree(leaves)
		for position := range count {
			require.Equal(t, append([]ledger.Hash{}, ledger.MerklePath(leaves, position)...), tree.path(position))
			subtrees := ledger.OtherSubtrees(count, []ledger.Placed{{Position: uint32(position)}})
			for i, root := range tree.roots(subtrees) {
				require.Equal(t, ledger.MerkleRoot(leaves[subtrees[i][0]:subtrees[i][1]]), root)
			}
		}
	}
}
