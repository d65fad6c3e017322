package keyring

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

func TestAnOrdersLockHasOneHolderAndLeavesNoFile(t *testing.T) {
	account := Keyring(t.TempDir()).Account(ledger.Hash{1}, ledger.Key{1})
	var holders, overlaps atomic.Int32
	var runs errgroup.Group
	for range 8 {
		runs.Go(func() error {
			for range 500 {
				unlock, err := account.LockOrder(t.Context(), []byte("rent"))
				if err != nil {
					return err
				}
				overlaps.Add(holders.Add(1) - 1)
				_, _ = account.Ending([]byte("rent"))
				holders.Add(-1)
				unlock()
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	require.Zero(t, overlaps.Load())
	left, err := os.ReadDir(string(account) + ".locks")
	require.NoError(t, err)
	require.Empty(t, left)
}
