package locked

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
		require.NoError(t, k.Keep(block))
		require.NotNil(t, k.read(k.slot, block.Hash()))
		require.True(t, last == nil || k.read(1-k.slot, last.Hash()) != nil)
		last, lock = block, &tenure.Proof{Statement: ledger.Statement{Hash: block.Hash()}}
	}
}

func largeBlock(height uint64, rival byte) *ledger.Block {
	const count = 1 << 14
	keys := ledgertest.NewSigners(0, 1)
	transfers := slices.Repeat([]ledger.Transfer{ledger.Payment{Amount: 1}.Sign(ledger.Hash{}, ledger.DevKey(0))}, count)
	block := &ledger.Block{Head: keys.Next(keys.Genesis().Tip()).Head, Transfers: transfers}
	block.Height, block.StateRoot, block.Count, block.TransferRoot = height, ledger.Hash{rival}, count, ledger.TransferRoot(transfers)
	return block
}

// failingDisk fails every write while it is on.
func failingDisk() (vfs.FS, *errorfs.Toggle) {
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	return errorfs.Wrap(vfs.NewMem(), failing), failing
}

func TestALockDoesNotWaitForABlockThatWasCopiedAhead(t *testing.T) {
	disk, failing := failingDisk()
	k, block := Open(disk, "/", nil), largeBlock(1, 0)
	k.Begin(block)
	require.NoError(t, k.Close())
	failing.On()
	require.NoError(t, k.Keep(block))
	require.NotNil(t, k.Find(block.Hash()))
}

func TestACopyAheadCostsNoLockItsBlock(t *testing.T) {
	k := Open(vfs.NewMem(), "/", nil)
	parent, locked, next := largeBlock(1, 0), largeBlock(2, 0), largeBlock(3, 0)
	require.NoError(t, k.Keep(parent))
	require.NoError(t, k.Keep(locked))
	for _, proposed := range []*ledger.Block{largeBlock(2, 1), largeBlock(3, 1), largeBlock(3, 2)} {
		k.Begin(proposed)
		require.NoError(t, k.Close())
		require.NotNil(t, k.Find(locked.Hash()))
		require.True(t, proposed.Height > locked.Height || k.Find(parent.Hash()) != nil)
	}
	require.NoError(t, k.Keep(next))
	require.NotNil(t, k.Find(next.Hash()))
	require.NotNil(t, k.Find(locked.Hash()))
}

func TestAFailedCopyAheadFailsTheNextLock(t *testing.T) {
	disk, failing := failingDisk()
	k := Open(disk, "/", nil)
	failing.On()
	k.Begin(largeBlock(1, 0))
	require.NoError(t, k.Close())
	failing.Off()
	require.ErrorContains(t, k.Keep(largeBlock(1, 0)), errorfs.ErrInjected.Error())
}

func TestACopyAheadThatFoundNoRoomFailsNoLockOnceThereIsRoom(t *testing.T) {
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})}
	k, block := Open(errorfs.Wrap(vfs.NewMem(), full), "/", nil), largeBlock(1, 0)
	full.On()
	k.Begin(block)
	require.NoError(t, k.Close())
	full.Off()
	require.NoError(t, k.Keep(block))
	require.NotNil(t, k.Find(block.Hash()))
}
