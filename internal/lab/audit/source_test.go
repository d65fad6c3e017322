package audit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestABaseChainThatHangsUpOnceIsAskedAgain(t *testing.T) {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !asked.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprintf(w, `{"hash": "%s"}`, ledger.Hash{7})
	}))
	defer server.Close()
	tip, err := persistent{Simulator(server.URL)}.Tip(t.Context())
	require.NoError(t, err)
	require.Equal(t, ledger.Hash{7}, tip)
}

func TestAnAuditThatGivesUpOnAGatewaySaysWhy(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer server.Close()
	g := &gateway{url: server.URL}
	require.ErrorContains(t, g.fetch(t.Context(), "/v1/blocks/1", nil), "it stopped answering: 502 Bad Gateway")
	server.Close()
	require.ErrorContains(t, g.fetch(t.Context(), "/v1/blocks/2", nil), "502 Bad Gateway", "it is not asked again")
}
