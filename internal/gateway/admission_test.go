package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/h2"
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

// Parked handlers stand for those that wait on a lock or for the collector, which the scheduler does
// not count. They would all become ready at once.
func TestParkedHandlersDoNotLetAFloodIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var inside atomic.Int64
	unpark := make(chan struct{})
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) {
		g.mux.HandleFunc("GET /costly", func(http.ResponseWriter, *http.Request) {
			inside.Add(1)
			<-unpark
		})
	})
	client := &http.Client{Transport: &http.Transport{Protocols: protocols(true)}}
	var f flood
	var clients sync.WaitGroup
	defer client.CloseIdleConnections()
	defer clients.Wait()
	defer close(unpark)
	for range floodClients {
		clients.Go(func() { f.ask(t, client, s.url) })
	}
	s.eventually(func() bool { return f.refused.Load() > 0 || inside.Load() == floodClients })
	require.Positive(t, f.refused.Load())
	require.Empty(t, s.send(s.pay(0, 1, 0), "").Code, "other lanes have their own places")
}

func protocols(http2 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	return p
}

func TestProbesAreAnsweredWhenNoOtherRequestIs(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	require.True(t, s.limits.requests.take(maxRequests/2))
	s.eventually(func() bool { return s.limits.requests.take(maxRequests / 2) })
	require.Equal(t, api.CodeOverloaded, s.get("/v1/blocks").Code)
	require.Equal(t, "ok\n", string(s.get("/healthz").body))
	require.Equal(t, "ok\n", string(s.get("/readyz").body))
}

func TestLargeHeadsOfWaitingRequestsAreBounded(t *testing.T) {
	t.Parallel()
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.limits.headBytes.most = 3 * usualHeadBytes })
	transfer, padding := s.pay(0, 1, 0), strings.Repeat("&", 2*usualHeadBytes)
	reply := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=5m"+padding) })
	s.awaitWaiters(1)
	require.Equal(t, api.CodeOverloaded, s.get("/v1/blocks?limit=1"+padding).Code)
	require.Empty(t, s.get("/v1/blocks?limit=1").Code)
	s.seal(transfer)
	require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
	s.eventually(func() bool { return s.limits.headBytes.used.Load() == 0 })
}

// Many clients read nothing until they have sent everything, and this body is more than sockets hold.
func TestALargeRequestIsToldThatItIsRefused(t *testing.T) {
	t.Parallel()
	for name, overload := range map[string]func(*Gateway){
		"no room for requests": func(g *Gateway) { g.limits.requests.most = 0 },
		"no room for bodies":   func(g *Gateway) { g.limits.bodyBytes.most = 0 },
		"at the door":          nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newWorld(t).open()
			server := httptest.NewUnstartedServer(http.HandlerFunc(s.refuseRequest))
			if overload != nil {
				overload(s.Gateway)
				server.Config.Handler = http.HandlerFunc(s.admitRequest)
			}
			server.Start()
			defer server.Close()
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			defer conn.Close()
			request, err := http.NewRequest(http.MethodPost, server.URL+"/v1/transfers/batch", bytes.NewReader(make([]byte, maxBodyBytes)))
			require.NoError(t, err)
			require.NoError(t, request.Write(conn))
			response, err := http.ReadResponse(bufio.NewReader(conn), request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		})
	}
}

func TestARefusalWaitsForRoomInTheClientsWindow(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	near, far := net.Pipe()
	defer near.Close()
	go h2.Serve(t.Context(), far, far, &NewServer(s.Gateway).http2, s.refuseStream, func(int) {})
	var block bytes.Buffer
	for name, value := range map[string]string{":method": "GET", ":scheme": "http", ":path": "/v1/blocks"} {
		require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	framer := http2.NewFramer(near, near)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	for {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		switch f := frame.(type) {
		case *http2.RSTStreamFrame:
			require.Fail(t, "the client was not told why")
		case *http2.MetaHeadersFrame:
			require.Contains(t, f.Fields, hpack.HeaderField{Name: seenField, Value: s.stamp("")[0]})
			require.NoError(t, framer.WriteWindowUpdate(1, 1000))
		case *http2.DataFrame:
			require.JSONEq(t, string(overloadedBody), string(f.Data()))
			return
		}
	}
}
