package cli

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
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

// buryReceipt gives a receipt a final anchor of its own block.
func buryReceipt(t *testing.T, base ledger.BaseHeader, bits uint32) func(*api.Receipt) {
	return func(reply *api.Receipt) {
		data, _ := hex.DecodeString(reply.Receipt) // ParseReceipt fails too
		receipt, err := ledger.ParseReceipt(data)
		require.NoError(t, err)
		signed := ledger.Signed{Head: ledger.Head{Header: receipt.Header}, Certificate: receipt.Certificate}
		s := &ledger.Settlement{Transaction: ledgertest.Carrier(new(signed.Anchor()).Op(), nil), Position: 1, BaseTip: base.Hash()}
		var root ledger.Hash
		root, s.Path = ledger.BaseMerkle([]ledger.Hash{{1}, ledger.BaseHash(s.Transaction)}, 1)
		for range ledger.FinalDepth {
			header := ledger.NewBaseHeader(s.BaseTip, root, base.Time(), bits)
			for nonce := uint32(0); header.CheckWork(bits) != nil; nonce++ {
				header.SetNonce(nonce)
			}
			s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, header), header.Hash()
		}
		receipt.Settlement = s
		reply.Receipt = hex.EncodeToString(receipt.Bytes())
	}
}

func TestReceiptKeepsFinalWithNoBaseNode(t *testing.T) {
	network := clienttest.New(nil)
	transfer := ledger.Payment{To: ledger.Key{1}, Amount: 5}.Sign(network.Genesis.ChainID(), ledger.DevKey(1))
	network.Seal(transfer)
	gateway := network.Gateway(clienttest.Editing("/receipt", buryReceipt(t, network.Genesis.Base.Header, network.Genesis.Base.EasiestBits)))
	cache := client.SignerFile(filepath.Join(t.TempDir(), "signers"))
	status := func(base ledger.BaseChain, wait client.Status) string {
		config := client.Config{Genesis: network.Genesis, HTTP: network.HTTP(), Gateways: []string{gateway.URL}, SignerCache: cache, Base: base}
		receipt, err := fetchReceipt(t.Context(), config, transfer.ID(network.Genesis.ChainID()), wait)
		require.NoError(t, err)
		return receipt.Status()
	}
	require.Equal(t, []string{api.Confirmed, api.Confirmed}, []string{status(nil, client.Final), status(nil, "")}, "only a gateway has said final")
	require.Equal(t, api.Final, status(anyBaseBlock{}, client.Final))
	require.Equal(t, []string{api.Final, api.Final}, []string{status(nil, client.Final), status(nil, "")})
}
