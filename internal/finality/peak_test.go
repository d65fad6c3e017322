package finality

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestLinksGiveThePeaksBeforeEachAnchoredBlock(t *testing.T) {
	w := newWorld(t)
	n := w.newNode(w.honest.Grow(14).Height())
	for _, height := range []uint64{3, 6, 12, 14} {
		w.mine(w.honest.Anchor(height))
	}
	w.bury()
	tr := w.judge(vfs.NewMem(), n.chain)
	_, known := tr.Peak(3, 0)
	require.False(t, known, "it has kept no link yet")
	require.NoError(t, tr.saveLinks(w.links(n)))

	var leaves []ledger.Hash
	for height := range uint64(14) {
		hash := w.honest.Hash(height)
		leaves = append(leaves, ledger.LeafHash(hash[:]))
	}
	var given [][2]uint64
	for level := range 4 {
		for run := range uint64(16) {
			if root, known := tr.Peak(level, run); known {
				require.Equal(t, ledger.MerkleRoot(leaves[run<<level:(run+1)<<level]), root)
				given = append(given, [2]uint64{run << level, (run + 1) << level})
			}
		}
	}
	require.Equal(t, [][2]uint64{{2, 3}, {0, 2}, {4, 6}, {0, 4}, {8, 12}, {0, 8}}, given)
}
