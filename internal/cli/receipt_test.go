package cli

import (
	"encoding/json"
	"io"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// receiptCommand gives the ids of two confirmed transfers, and runs `quillway receipt` in an empty folder.
func receiptCommand(t *testing.T) (ids [2]ledger.Hash, run func(args ...string) error) {
	network := clienttest.New(nil)
	for i := range ids {
		transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5, Nonce: uint64(i)}.Sign(network.Genesis.ChainID(), ledger.DevKey(1))
		network.Seal(transfer)
		ids[i] = transfer.ID(network.Genesis.ChainID())
	}
	gateway := httptest.NewServer(network)
	t.Cleanup(gateway.Close)
	t.Chdir(t.TempDir())
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	genesis, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("genesis.json", genesis, 0o600))
	return ids, func(args ...string) error {
		command := newReceiptCommand()
		command.SetArgs(append(args, "--genesis", "genesis.json", "--gateways", gateway.URL))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		return command.Execute()
	}
}

func TestAWaitForAReceiptThatRunsOutIsUndecided(t *testing.T) {
	ids, receipt := receiptCommand(t)
	var exit exitError
	require.ErrorAs(t, receipt(ids[0].String(), "--wait", "final", "--timeout", "100ms"), &exit)
	require.Equal(t, exitUndecided, exit.status)
}

func TestAReceiptReplacesNoOtherWhoseIDBeginsAlike(t *testing.T) {
	ids, receipt := receiptCommand(t)
	name := ids[1].Short() + ".receipt"
	require.NoError(t, receipt(ids[0].String(), "-o", name))
	first, err := os.ReadFile(name)
	require.NoError(t, err)
	require.NoError(t, receipt(ids[1].String()))
	kept, err := os.ReadFile(name)
	require.NoError(t, err)
	require.Equal(t, first, kept)
	require.FileExists(t, ids[1].String()+".receipt")

	for range 2 {
		require.NoError(t, receipt(ids[0].String()))
	}
	require.NoFileExists(t, ids[0].String()+".receipt", "it does replace its own")
}
