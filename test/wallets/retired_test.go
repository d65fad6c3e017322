package wallets_test

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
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

// The honest gateway stands for one whose chain has had hundreds of changes of signers, which no single proof can hold.
func TestRetiredKeysFoolNoNewClientWhoseHonestGatewayHasTooMuchToTell(t *testing.T) {
	network := clienttest.New(nil)
	network.SetSigners(ledgertest.NewSigners(1, 1))
	fork, chainID := network.Fork(0), network.Genesis.ChainID()
	forged := ledger.Payment{To: dev(2), Amount: 500}.Sign(chainID, ledger.DevKey(1))
	fork.Seal(forged)
	toFork := httputil.NewSingleHostReverseProxy(must(url.Parse(fork.Gateway(nil).URL)))
	toFork.Transport = fork
	forger := network.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		toFork.ServeHTTP(w, request)
		return true
	})
	honest := network.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		query := request.URL.Query()
		if !query.Has("proof") || query.Has(api.KnownSignersParam) {
			return false
		}
		_, _ = io.WriteString(w, strings.Repeat(",", 200_000))
		return true
	})
	c := must(client.New(client.Config{Gateways: []string{forger.URL, honest.URL}, Genesis: network.Genesis, HTTP: network.HTTP()}))
	_, err := c.Receipt(t.Context(), forged.ID(chainID), "")
	require.Error(t, err, "it believed retired keys")
}
