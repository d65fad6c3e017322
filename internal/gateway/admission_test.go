package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
)

const floodClients = 1000

// A flood is many clients that never stop asking for something that keeps a core busy for 4 ms.
// However fast the machine, two cores are then two seconds behind.
type flood struct {
	inside, mostInside atomic.Int64
	answered, refused  atomic.Int64
}

func (f *flood) ServeHTTP(http.ResponseWriter, *http.Request) {
	if n := f.inside.Add(1); n > f.mostInside.Load() {
		f.mostInside.Store(n)
	}
	defer f.inside.Add(-1)
	for range 4 {
		for began := time.Now(); time.Since(began) < time.Millisecond; { //nolint:revive // spinning is the work
		}
		runtime.Gosched()
	}
}

func (f *flood) ask(t *testing.T, client *http.Client, url string) {
	response, err := client.Get(url + "/costly")
	if !assert.NoError(t, err) {
		return
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if assert.NoError(t, err); response.StatusCode == http.StatusOK {
		f.answered.Add(1)
		return
	}
	var p api.Problem
	assert.NoError(t, json.Unmarshal(body, &p))
	h := response.Header
	assert.Equal(t, []any{api.CodeOverloaded, true, "1", "*"}, []any{p.Code, p.Retry, h.Get("Retry-After"), h.Get("Access-Control-Allow-Origin")})
	assert.NotEmpty(t, h.Get(api.SeenHeader))
	f.refused.Add(1)
}

func TestAFloodGetsOverloadedWhileTheGatewayGoesOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			f := new(flood)
			s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.mux.Handle("GET /costly", f) })
			ctx, stop := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer stop()
			for range floodClients {
				clients.Go(func() {
					client := &http.Client{Transport: &http.Transport{Protocols: protocols(http2)}}
					defer client.CloseIdleConnections()
					for ctx.Err() == nil && !t.Failed() {
						f.ask(t, client, s.url)
					}
				})
			}
			s.eventually(func() bool { return f.refused.Load() > 0 })
			answered := f.answered.Load()

			transfer := s.pay(0, 1, 0)
			reply := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=5m") })
			s.awaitWaiters(1)
			s.seal(transfer)
			require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
			require.EqualValues(t, 1, as[api.Status](s.get("/v1/status")).Height)
			s.eventually(func() bool { return f.answered.Load() > answered+100 })
			require.Less(t, f.mostInside.Load(), int64(floodClients/4), "the node's own work would wait behind all that is let in")

			stop()
			clients.Wait()
			require.Empty(t, s.get("/v1/accounts/"+key(0).String()).Code)
			s.eventually(func() bool {
				return s.lanes.reads.Len() == 0 && !s.lanes.Crowded() && s.limits.requests.used.Load() == 0
			})
		})
	}
}

func protocols(http2 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	return p
}
