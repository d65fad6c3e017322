package wallets_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// The genesis holds only the root of the opening balances, and nodes keep no old state. So the client cannot tell the
// payment that is left out from a larger opening balance.
func TestALoneGatewayOmitsNoEarlyPaymentToAnAccountOfTheGenesis(t *testing.T) {
	if knownbug.Expect(t, "the payment of 500 was passed over") {
		return
	}
	network, shop := clienttest.New(nil), ledger.KeyOf(ledger.DevKey(9))
	for nonce, amount := range []uint64{500, 3} {
		network.Seal(ledger.Payment{To: shop, Amount: amount, Nonce: uint64(nonce)}.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
	}
	liar := network.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "from_height=1&", "from_height=2&", 1)
		return false
	})
	c := must(client.New(client.Config{Gateways: []string{liar.URL}, Genesis: network.Genesis, HTTP: network.HTTP()}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for receipt, err := range c.Incoming(ctx, shop, client.Cursor{}, client.Confirmed) {
		require.True(t, err != nil || receipt.Transfer.Amount() == 500, "the payment of 500 was passed over")
		break
	}
}
