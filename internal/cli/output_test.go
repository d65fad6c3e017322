package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

// The first rows of a CSV of balances are a sound CSV of balances.
func TestADocumentHoldsNothingUntilAllOfItIsOnDisk(t *testing.T) {
	path, disk, synced := filepath.Join(t.TempDir(), "balances.csv"), vfs.Default, false
	t.Cleanup(func() { vfs.Default = disk })
	vfs.Default = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !synced {
			left, _ := os.ReadFile(path)
			require.Empty(t, left, "a crash now could leave a part")
		}
		synced = synced || op.Kind == errorfs.OpFileSync
		return nil
	}))
	require.NoError(t, writeDocument(path, []byte("rows")))
	require.Error(t, writeDocument(path, []byte("others")))
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "rows", string(written))
}

func TestAStatementsTotalsMayPassWhatABalanceHolds(t *testing.T) {
	var text strings.Builder
	thereAndBack := []client.Movement{{In: 4e18, Balance: 4e18}, {Out: 4e18}}
	require.NoError(t, printStatement(&text, &client.Statement{Movements: slices.Repeat(thereAndBack, 5)}))
	require.Contains(t, text.String(), "Opening 0 + in 20000000000000000000 - out 20000000000000000000 - fees 0 = closing 0")
}
