package wallets_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// firstCredit pays the shop these amounts, a block each, and returns what Incoming first gives through one gateway.
func firstCredit(t *testing.T, liar clienttest.Trick, from client.Cursor, amounts ...uint64) (*client.Receipt, error) {
	network, shop := clienttest.New(nil), ledger.KeyOf(ledger.DevKey(9))
	for nonce, amount := range amounts {
		network.Seal(ledger.Payment{To: shop, Amount: amount, Nonce: uint64(nonce)}.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
	}
	c := must(client.New(client.Config{Gateways: []string{network.Gateway(liar).URL}, Genesis: network.Genesis, HTTP: network.HTTP()}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for receipt, err := range c.Incoming(ctx, shop, from, client.Confirmed) {
		return receipt, err
	}
	return nil, ctx.Err()
}

func TestALoneGatewayOmitsNoEarlyPaymentToAnAccountOfTheGenesis(t *testing.T) {
	receipt, err := firstCredit(t, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "from_height=1&", "from_height=2&", 1)
		return false
	}, client.Cursor{}, 500, 3)
	require.True(t, err != nil || receipt.Transfer.Amount() == 500, "the payment of 500 was passed over")
}

// Nobody has the state at the end of a hole. So the client cannot tell the payment that is left out from one in the hole,
// and must stop.
func TestALoneGatewayOmitsNoPaymentJustAfterAHole(t *testing.T) {
	problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
	problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
	receipt, err := firstCredit(t, func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "from_height=2&", "from_height=3&", 1)
		return request.URL.Query().Get("from_height") == "1" && clienttest.Saying(map[string]any{"/receipts": problem})(w, request, honest)
	}, (&client.HoleError{Hole: *problem.Hole}).Next(), 1, 500, 3)
	require.True(t, err != nil || receipt.Transfer.Amount() == 500, "the payment of 500 was passed over")
}
