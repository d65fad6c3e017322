package proxy

import (
	"bufio"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// payer returns a function that signs an account's next payment to account 1.
func payer(network *devnet.Devnet, account uint64) func() string {
	payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(1)), Amount: 1, Memo: make([]byte, ledger.MaxMemoBytes)}
	return func() string {
		defer func() { payment.Nonce++ }()
		return hex.EncodeToString(payment.Sign(network.Genesis.ChainID(), ledger.DevKey(account)))
	}
}

// carriesEverything sends the largest batch, the longest URL, a stream and a wait that is long.
func carriesEverything(t *testing.T, network *devnet.Devnet, url string) {
	accounts := make([]string, 1000)
	for i := range accounts {
		accounts[i] = ledger.KeyOf(ledger.DevKey(uint64(i))).String()
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/events?account="+strings.Join(accounts, ","), nil)
	require.NoError(t, err)
	request.Header.Set(api.SeenHeader, "0000000000000000-1") // with no token, a busy machine could have it refused
	stream, err := web.Client().Do(request)
	require.NoError(t, err)
	defer stream.Body.Close()
	require.Equal(t, []int{http.StatusOK, 2}, []int{stream.StatusCode, stream.ProtoMajor})

	var batch api.BatchRequest
	pay := payer(network, 0)
	for range api.MaxBatch {
		batch.Transfers = append(batch.Transfers, pay())
	}
	var reply api.BatchReply
	require.NoError(t, web.Call(t.Context(), url+"/v1/transfers/batch?wait=final&timeout=2m", batch, &reply))
	require.Len(t, reply.Results, api.MaxBatch)
	for _, result := range reply.Results {
		require.Equal(t, api.Final, result.Status)
	}
	for lines, events := bufio.NewScanner(stream.Body), 0; events < api.MaxBatch; {
		require.True(t, lines.Scan(), "the stream ended after %d transfers: %v", events, lines.Err())
		if lines.Text() == "event: "+api.EventTransfer {
			events++
		}
	}

	c, err := client.New(client.Config{Gateways: []string{url}, Genesis: network.Genesis, HTTP: web.Client()})
	require.NoError(t, err)
	account, err := c.Account(t.Context(), ledger.KeyOf(ledger.DevKey(0)))
	require.NoError(t, err)
	require.EqualValues(t, api.MaxBatch, account.Nonce)
}

func TestAGatewayServesTLSItself(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{TLS: true, Gateways: 1})
	carriesEverything(t, network, network.Manifest().Gateways[0])
}

func TestTheShippedProxyCarriesEverythingFindsTheReadyGatewayAndServesWhenNoneIs(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{TLS: true, ProxyAddress: Address})
	p, err := Start(t.Context(), t.TempDir(), network.Manifest().Gateways, 1000)
	if errors.Is(err, ErrNotInstalled) && !Required() {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer p.Stop() //nolint:errcheck // it only frees a port
	carriesEverything(t, network, p.URL)

	// Each of these keeps a connection, and the proxy deals them round both gateways.
	var wallets []*http.Client
	allReady := func() bool {
		return !slices.ContainsFunc(wallets, func(wallet *http.Client) bool {
			response, err := wallet.Get(p.URL + "/readyz")
			return err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK
		})
	}
	for range 6 {
		wallets = append(wallets, &http.Client{Transport: web.Client().Transport.(*http.Transport).Clone()})
	}
	require.Eventually(t, allReady, devnettest.Timeout, 50*time.Millisecond)
	cut, err := fault.Parse("partition", "nodes=gateway-0")
	require.NoError(t, err)
	_, err = network.Inject(t.Context(), cut)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !allReady() }, devnettest.Timeout, 50*time.Millisecond)
	require.Eventually(t, allReady, devnettest.Timeout, 50*time.Millisecond)

	_, err = network.Inject(t.Context(), fault.Spec{Kind: "kill", Role: "signer", Count: 3})
	require.NoError(t, err)
	for _, gateway := range network.Manifest().Gateways {
		require.Eventually(t, func() bool {
			_, err := web.Fetch(t.Context(), gateway+"/readyz", nil)
			return err != nil
		}, devnettest.Timeout, 50*time.Millisecond)
	}
	// For longer than the proxy takes to notice.
	pay := payer(network, 2)
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		var result api.Result
		require.NoError(t, web.Call(t.Context(), p.URL+"/v1/transfers", api.SubmitRequest{Transfer: pay()}, &result))
		require.Equal(t, api.Pending, result.Status)
	}
}
