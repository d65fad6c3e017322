package abuse

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAnAttackThatIsStoppedTooSoonDoesNotBlameItsTarget(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var looks atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && looks.Add(1) > 2 { // each of two senders looks once before it sends
			stop()
		}
		_, _ = io.WriteString(w, `{"height":1,"status":"pending"}`)
	}))
	defer gateway.Close()
	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.BlockIntervalMillis = 60_000 // so that there is time to send, however busy the machine
	target := Target{URL: gateway.URL, Genesis: genesis, Size: 0.0001, busy: []ledger.Key{{1}}}
	require.ErrorContains(t, Attack{"falling-nonces", fallingNonces}.Run(ctx, target, func() {}), "give a longer --duration")
}
