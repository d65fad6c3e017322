package locked

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestACrashWhileALockedBlockIsCopiedLeavesTheCopyBeforeIt(t *testing.T) {
	keys, disk := ledgertest.NewSigners(0, 1), vfs.NewMem()
	var lock *tenure.Proof
	var last *ledger.Block
	for i := range byte(4) {
		k := Open(disk, "/", lock)
		block := &ledger.Block{Head: keys.Next(keys.Genesis().Tip()).Head}
		block.StateRoot, block.TransferRoot = ledger.Hash{i}, ledger.TransferRoot(nil)
		require.NoError(t, k.write(block))
		require.NotNil(t, k.read(k.slot, block.Hash()))
		require.True(t, last == nil || k.read(1-k.slot, last.Hash()) != nil)
		last, lock = block, &tenure.Proof{Statement: ledger.Statement{Hash: block.Hash()}}
	}
}
