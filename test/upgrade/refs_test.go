package upgrade_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

// releaseBeforeRefs is the last whose ledger knew nothing of refs.
const releaseBeforeRefs = "792f9efc"

func TestAPayoutThatWasKilledBeforeTheLedgerHadRefsPaysEachRowOnce(t *testing.T) {
	skipWithoutHistory(t, releaseBeforeRefs)
	next, old := today(t), released(t, releaseBeforeRefs)
	t.Parallel()
	n := found(t, next, "--money", "--rule-version", fmt.Sprint(ledger.RefTransfers.Since()-1))
	release := func(transfers []string) {
		for _, gateway := range n.Gateways {
			_ = web.Call(n.Context(), gateway+"/v1/transfers/batch?wait=confirmed&timeout=1s", api.BatchRequest{Transfers: transfers}, new(api.BatchReply))
		}
	}

	n.Log("The old release is killed in a payout. A proxy keeps its rows, and passes on a third of them.")
	kept := n.keepRows(old, n.payout(staff))
	require.Len(n, kept, staff)
	release(kept[:staff/3])

	n.Log("The network switches, and another third is confirmed as the payout runs again.")
	n.submit(next, n.approved(next, "--rule-version", fmt.Sprint(ledger.RefTransfers.Since())))
	released := make(chan struct{})
	go func() {
		defer close(released)
		release(kept[:2*staff/3])
	}()
	n.run(next.quillway, n.payout(staff)...)
	<-released
	release(kept)

	n.Log("Once its refs are published, a machine with no record pays nobody again.")
	n.run(next.quillway, "reconcile", "--from", "dev:43", "--publish")
	require.NoError(n, os.RemoveAll(n.path("home")))
	misnamed := n.payout(staff / 3)
	misnamed[len(misnamed)-1] = "a slip"
	_, err := n.try(next.quillway, misnamed...)
	require.ErrorContains(n, err, fmt.Sprint("new rows may repeat ", staff/3, " payments"))
	require.Contains(n, string(n.run(next.quillway, n.payout(staff)...)), fmt.Sprint(staff, " paid"))
	for row := range uint64(staff) {
		require.EqualValues(n, openingBalance+wage, n.account(devAddress(firstOfStaff+row)).Balance, "row %d must be paid once", row+1)
	}
	n.run(next.quillway, "audit", "--dir", n.dir)
}

// keepRows kills a payout as it posts its rows, which it returns. What it pays itself beforehand is passed on.
func (n *network) keepRows(r release, payout []string) []string {
	gateway, err := url.Parse(n.Gateways[0])
	require.NoError(n, err)
	ctx, kill := context.WithCancel(n.Context())
	defer kill()
	honest, kept := httputil.NewSingleHostReverseProxy(gateway), make(chan []string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // the gateway judges what there is
		request.Body = io.NopCloser(bytes.NewReader(body))
		var batch api.BatchRequest
		if json.Unmarshal(body, &batch) == nil && len(batch.Transfers) > 0 {
			if data, _ := hex.DecodeString(batch.Transfers[0]); ledger.Transfer(data).To() != ledger.Transfer(data).From() && ctx.Err() == nil {
				kill()
				kept <- batch.Transfers
			}
		}
		if ctx.Err() == nil {
			honest.ServeHTTP(w, request)
		}
	}))
	defer proxy.Close()
	output, _ := n.command(ctx, r.quillway, append(payout, "--gateways", proxy.URL)...).CombinedOutput()
	require.Error(n, ctx.Err(), "no row was posted: %s", output)
	return <-kept
}
