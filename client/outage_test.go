package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// An outage is gateways that confirm nothing. Those named cut-off say so at once, and the others wait.
type outage struct {
	began  time.Time
	posts  []string // to whom, and when
	bodies map[string]bool
}

func (o *outage) RoundTrip(request *http.Request) (*http.Response, error) {
	o.posts = append(o.posts, fmt.Sprint(request.Host, " at ", time.Since(o.began)))
	o.bodies[string(must(io.ReadAll(request.Body)))] = true
	result := api.Result{Status: api.Pending, Reason: api.ReasonCutOff}
	if !strings.HasPrefix(request.Host, "cut-off") {
		result.Reason = ""
		time.Sleep(must(time.ParseDuration(request.URL.Query().Get("timeout"))))
	}
	body := must(json.Marshal(api.BatchReply{Results: []api.Result{result}}))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func postsInAMinute(t *testing.T, gateways ...string) (posts []string) {
	synctest.Test(t, func(t *testing.T) {
		genesis, o := ledgertest.NewSigners(0, 1).Genesis(), &outage{began: time.Now(), bodies: map[string]bool{}}
		c := must(client.New(client.Config{Gateways: gateways, Genesis: genesis, HTTP: &http.Client{Transport: o}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		transfer := ledger.Payment{Amount: 1}.Sign(genesis.ChainID(), ledger.DevKey(0))
		require.Equal(t, client.Pending, must(c.Submit(ctx, []ledger.Transfer{transfer}, client.Options{}))[0].Status)
		require.Len(t, o.bodies, 1)
		posts = o.posts
	})
	return posts
}

func TestTheSameBytesGoPastCutOffGatewaysAtOnce(t *testing.T) {
	posts := postsInAMinute(t, "http://cut-off-1", "http://cut-off-2", "http://well")
	require.Equal(t, []string{"cut-off-1 at 0s", "cut-off-2 at 0s", "well at 0s"}, posts[:3])
}

func TestAnOutageBringsNoStormOfRetries(t *testing.T) {
	require.LessOrEqual(t, len(postsInAMinute(t, "http://a", "http://b")), 7)
	require.LessOrEqual(t, len(postsInAMinute(t, "http://cut-off")), 64)
}
