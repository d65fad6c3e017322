package gateway

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

func TestOverloadIsRefusedAndReadsGoOn(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), holding(64<<10))
	first := s.pay(0, 1, 0)
	reply := later(func() answer { return s.send(first, "?wait=confirmed&timeout=5m") })
	s.awaitWaiters(1)
	a := s.post("/v1/transfers/batch", api.BatchRequest{Transfers: make([]string, 2000)})
	require.Equal(t, []any{api.CodeOverloaded, true, "1"}, []any{a.Code, a.Retry, a.header.Get("Retry-After")})
	require.Empty(t, s.get("/v1/accounts/"+key(0).String()).Code)
	s.seal(first)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	s.awaitNothingHeld()
}

func TestStoppingAnswersThoseWhoWait(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	s.listen("", "")
	reply := later(func() answer { return s.send(s.pay(0, 1, 0), "?wait=final&timeout=10m") })
	s.eventually(func() bool { return s.outbox.Len() == 1 })
	s.stop()
	require.NotEmpty(t, reply().body)
}

func TestOneCleartextConnectionCarriesManyWaits(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	client := http.Client{Transport: &http.Transport{Protocols: &protocols, MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true}}}
	defer client.CloseIdleConnections()
	transfer := s.pay(0, 1, 0)
	var wallets sync.WaitGroup
	for range front.MaxConnectionStreams {
		wallets.Go(func() {
			response, err := client.Get(s.url + "/v1/transfers/" + s.id(transfer) + "?wait=confirmed&timeout=5m")
			if assert.NoError(t, err) {
				assert.Equal(t, []int{2, http.StatusOK}, []int{response.ProtoMajor, response.StatusCode})
				assert.NoError(t, response.Body.Close())
			}
		})
	}
	s.awaitWaiters(front.MaxConnectionStreams)
	s.seal(transfer)
	wallets.Wait()
}

func TestBrowsersMayCallAndTheRoutesAreDescribed(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	require.Contains(t, s.request(http.MethodOptions, "/v1/transfers", nil).header.Get("Access-Control-Allow-Headers"), api.SeenHeader)
	require.Contains(t, s.get("/v1/status").header.Get("Access-Control-Expose-Headers"), api.SeenHeader)
	require.Empty(t, s.request(http.MethodOptions, devnetPrefix+"fault", nil).header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, api.CodeNotFound, s.get("/metrics").Code, "they are for the operator alone")

	type parameter struct{ Name string }
	description := as[struct {
		Paths      map[string]map[string]struct{ Parameters []parameter }
		Components struct {
			Schemas map[string]struct{ Properties map[string]struct{ Type any } }
		}
	}](s.get("/openapi.json"))
	require.Equal(t, "string", description.Components.Schemas["Account"].Properties["balance"].Type)
	require.Contains(t, description.Paths, "/v1/events")
	require.Subset(t, description.Paths["/v1/transfers/batch"]["post"].Parameters, []parameter{{"wait"}, {"timeout"}, {api.SeenHeader}})
}

func FuzzToken(f *testing.F) {
	f.Add(token{7, ledger.WorkOf(0x100)}.String(), token{16, ledger.WorkOf(0xff)}.String())
	f.Add(token{}.String(), token{1, ledger.WorkOf(1)}.String())
	f.Fuzz(func(t *testing.T, first, second string) {
		a, _ := parseToken(first)
		b, _ := parseToken(second)
		merged, ok := parseToken(api.Newer(a.String(), b.String()))
		require.True(t, ok)
		require.Equal(t, a.merge(b), merged)
	})
}

func FuzzRequest(f *testing.F) {
	s := newWorld(f).open()
	id := s.trade(2)[0]
	s.anchor(1)
	transfer := `"` + hex.EncodeToString(s.pay(5, 6, 0)) + `"`
	f.Add("/v1/transfers?wait=confirmed&timeout=1ms", "", []byte(`{"transfer":`+transfer+`}`))
	f.Add("/v1/transfers/batch", "", []byte(`{"transfers":[`+transfer+`,null]}`))
	f.Add("/v1/signers/switch", "", []byte(`{"switch":"00"}`))
	for _, path := range []string{
		"/v1/transfers/" + id + "/receipt", "/v1/accounts/" + key(0).Address() + "/transfers?memo=72&cursor=1000001&order=oldest&limit=2",
		"/v1/accounts/" + key(0).String() + "?proof=true", "/v1/blocks/1?transfers=true", "/v1/blocks?before=2", "/v1/tenures?before=1&limit=1",
		"/v1/signers?height=1", "/v1/base?limit=1", "/v1/events?from=1&account=" + key(0).String(), "/v1/events?last_event_id=0000000000000001-1.1000001." + id,
	} {
		f.Add(path, token{height: 1}.String(), []byte{})
	}
	f.Fuzz(func(t *testing.T, path, seen string, body []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		method := map[bool]string{true: http.MethodPost, false: http.MethodGet}[len(body) > 0]
		request, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
		if err != nil || !strings.HasPrefix(path, "/") {
			return
		}
		request.Header.Set(api.SeenHeader, seen)
		reply, err := http.DefaultTransport.RoundTrip(request)
		if err != nil { // it waits, or the client would not send it
			return
		}
		defer reply.Body.Close()
		content, _ := io.ReadAll(reply.Body)
		require.NotEmpty(t, reply.Header.Get(api.SeenHeader))
		require.NotContains(t, string(content), `"code":"unavailable"`)
		if reply.StatusCode >= http.StatusBadRequest {
			require.Equal(t, "application/problem+json", reply.Header.Get("Content-Type"))
		}
	})
}

func TestAGatewayFullOfWaitersStillTakesTransfersAndTellsOfConfirmedOnes(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), holding(3<<10)) // room for one
	missing, queued := s.pay(0, 1, 0), s.pay(0, 1, 1)
	reply := later(func() answer { return s.send(queued, longWait) })
	s.awaitWaiters(1)

	second := later(func() answer { return s.send(missing, longWait) })
	require.Equal(t, api.Pending, as[api.Result](reply()).Status)
	s.eventually(func() bool { return s.outbox.Len() == 2 }) // the waiter did not keep out the very nonce that it waited for
	s.seal(missing)
	require.Equal(t, api.Confirmed, as[api.Result](second()).Status)
	s.awaitNothingHeld() // a reply is charged until just after it has been written
	require.Equal(t, api.Confirmed, as[api.Result](s.send(missing, "?wait=confirmed")).Status)
	s.awaitNothingHeld()
	require.Equal(t, api.Confirmed, as[api.Transfer](s.about(missing, "?wait=confirmed")).Status)
}
