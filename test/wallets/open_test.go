package wallets_test

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// throughTricks returns a client with a gateway for each trick.
func throughTricks(network *clienttest.Network, tricks ...clienttest.Trick) *client.Client {
	config := client.Config{Genesis: network.Genesis, HTTP: network.HTTP()}
	for _, trick := range tricks {
		config.Gateways = append(config.Gateways, network.Gateway(trick).URL)
	}
	return must(client.New(config))
}

// endOfIncoming returns the error with which Incoming ends.
func endOfIncoming(t *testing.T, within time.Duration, c *client.Client, account ledger.Key, from client.Cursor) (err error) {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	for _, failure := range c.Incoming(ctx, account, from, client.Confirmed) {
		err = failure
	}
	return err
}

func TestAnOpenWalletPaysNoFeeThatHasJustBeenLowered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(nil)
		network.SetPrices(500, 0)
		wallet := throughTricks(network, nil).NewWallet(ledger.DevKey(0), nil)
		require.NoError(t, wallet.Prepare(t.Context()))
		network.SetPrices(1, 0)
		paid := must(wallet.Send(t.Context(), client.Payment{To: dev(1), Amount: 5}, plainly))
		require.EqualValues(t, 1, paid.Transfer.Fee(), "it paid the former fee")
	})
}

func TestAHoleThatHidesAPaymentIsReportedWhileAGatewayIsDead(t *testing.T) {
	if knownbug.Expect(t, "no hole was reported") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network, stall := clienttest.New(nil), ledger.Key{7}
		for nonce := range uint64(2) {
			network.Seal(ledger.Payment{To: stall, Amount: 5, Nonce: nonce}.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
		}
		lost := api.NewProblem(api.CodeUnavailable, "it has a hole")
		lost.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
		holed := func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			from, _ := strconv.Atoi(request.URL.Query().Get("from_height"))
			return strings.HasSuffix(request.URL.Path, "/receipts") && from <= 1 && clienttest.Saying(map[string]any{"/receipts": lost})(w, request, honest)
		}
		dead := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
			w.WriteHeader(http.StatusBadGateway)
			return true
		}
		var hole *client.HoleError
		require.ErrorAs(t, endOfIncoming(t, time.Minute, throughTricks(network, holed), stall, client.Cursor{}), &hole)
		require.ErrorAs(t, endOfIncoming(t, time.Minute, throughTricks(network, holed, dead), stall, client.Cursor{}), &hole, "no hole was reported")
	})
}

func TestACursorOfALongerChainIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longer, refounded := clienttest.New(nil), clienttest.New(nil, ledger.Key{9})
		for range 100 {
			longer.Seal()
		}
		saved := must(throughTricks(longer, nil).Account(t.Context(), dev(1))).Next()
		for _, saved.ChainID = range []ledger.Hash{saved.ChainID, {}} { // an earlier release saved none
			require.ErrorIs(t, endOfIncoming(t, 2*time.Minute, throughTricks(refounded, nil), dev(1), saved), client.ErrOtherChain)
		}
	})
}

func TestAStreamOfAThousandAccountsPassesAProxyThatTakesBodiesOf64kB(t *testing.T) {
	if knownbug.Expect(t, "the stream did not open") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := throughTricks(clienttest.New(nil), func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			switch {
			case len(request.URL.RequestURI()) > 8<<10:
				w.WriteHeader(http.StatusRequestURITooLong)
			case request.ContentLength > 64_000:
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			default:
				_, _ = w.Write([]byte("id: 1.1.1\nevent: block\ndata: {}\n\n"))
			}
			return true
		})
		opens := func(accounts int) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for _, err := range c.Events(ctx, client.Subscription{Accounts: make([]ledger.Key, accounts)}) {
				return err == nil
			}
			return false
		}
		require.True(t, opens(900))
		require.True(t, opens(1000), "the stream did not open")
	})
}
