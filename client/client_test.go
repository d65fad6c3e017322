package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
)

func TestTheReadTokenIsCarriedToTheNextGatewayAndNeverGoesBack(t *testing.T) {
	genesis, sent := newPaperChain().genesis, make(chan string, 4)
	gateway := func(token string, answers int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			answers--
			if answers < 0 {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			sent <- request.Header.Get(api.SeenHeader)
			w.Header().Set(api.SeenHeader, token)
			_ = json.NewEncoder(w).Encode(api.Status{ChainID: genesis.ChainID().String()})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	gateways := []string{gateway("0000000000000009-a", 1), gateway("0000000000000008-b", 1), gateway("this is not a token at all", 2)}
	c := must(client.New(client.Config{Gateways: gateways, Genesis: genesis, Token: "0000000000000001-1"}))
	for _, want := range []string{"0000000000000001-1", "0000000000000009-a", "0000000000000009-b", "0000000000000009-b"} {
		must(c.Status(t.Context()))
		require.Equal(t, want, <-sent)
	}
}

// Work is compared by its length first.
func TestATokenThatIsPaddedWithZerosTakesNoWorkBack(t *testing.T) {
	genesis, held := newPaperChain().genesis, "0000000000000009-ff"
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.SeenHeader, "0000000000000009-00001")
		_ = json.NewEncoder(w).Encode(api.Status{ChainID: genesis.ChainID().String()})
	}))
	defer liar.Close()
	c := must(client.New(client.Config{Gateways: []string{liar.URL}, Genesis: genesis, Token: held}))
	must(c.Status(t.Context()))
	require.Equal(t, held, c.Token())
}

// The wallet may run inside a bank, where a gateway could otherwise have it call any address.
func TestAGatewayCannotSendTheClientElsewhere(t *testing.T) {
	genesis := newPaperChain().genesis
	serve := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	private := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed a redirect") }))
	liar := serve(http.RedirectHandler(private, http.StatusTemporaryRedirect))
	honest := serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Status{ChainID: genesis.ChainID().String()})
	}))
	for _, own := range []*http.Client{nil, {}} {
		c := must(client.New(client.Config{Gateways: []string{liar, honest}, Genesis: genesis, HTTP: own}))
		must(c.Status(t.Context()))
	}
}
