package wallets_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// No client can pass this: a history that hides a change of signers looks just like one in which they never changed.
func TestRetiredKeysFoolNoNewClientThatHearsFromNoHonestGateway(t *testing.T) {
	if knownbug.Expect(t, "it believed retired keys") {
		return
	}
	network := clienttest.New(nil)
	network.SetSigners(ledgertest.NewSigners(1, 1))
	fork, chainID := network.Fork(0), network.Genesis.ChainID()
	forged := ledger.Payment{To: dev(2), Amount: 500}.Sign(chainID, ledger.DevKey(1))
	fork.Seal(forged)
	c := must(client.New(client.Config{Gateways: []string{fork.Gateway(nil).URL, "https://out-of-reach"}, Genesis: network.Genesis, HTTP: fork.HTTP()}))
	_, err := c.Receipt(t.Context(), forged.ID(chainID), "")
	require.Error(t, err, "it believed retired keys")
}
