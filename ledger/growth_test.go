package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestATreeGrowsOnlyFromItsOwnFirstLeaves(t *testing.T) {
	var leaves []ledger.Hash
	for count := 1; count <= 20; count++ {
		leaves = append(leaves, ledger.Hash{byte(count)})
		for index := 1; index < count; index++ {
			check := func(later []ledger.Hash) error {
				earlier, path := ledger.MerkleRoot(leaves[:index]), ledger.MerklePath(later, index)
				return ledger.CheckMerkleGrowth(earlier, ledger.MerkleRoot(later), leaves[index], uint64(index), uint64(count), path)
			}
			require.NoError(t, check(leaves))
			for changed := range index + 1 {
				spliced := slices.Clone(leaves)
				spliced[changed][1]++
				require.Error(t, check(spliced))
			}
		}
	}
}
