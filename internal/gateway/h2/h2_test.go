package h2

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func generous() *Config {
	return &Config{
		MaxStreams: 50, MaxHeaderBytes: 96 << 10, BodyTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
		MaxUnreadBytes: 1 << 30, ErrOverloaded: errOverloaded, MaxStalled: 1000, MaxUntaken: 1000, CrowdedTimeout: time.Hour,
	}
}

func starting(handler http.HandlerFunc) func(*Stream) { return func(s *Stream) { s.Start(handler) } }

func echo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Echo", r.URL.RawQuery)
	if body, err := io.ReadAll(r.Body); err == nil {
		_, _ = w.Write(body)
	}
}

// dial returns net/http's own client, on one connection.
func dial(ctx context.Context, t *testing.T, open func(*Stream)) *http.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		defer listener.Close()
		if socket, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
			Serve(ctx, socket, socket, generous(), open, func(int) {})
		}
	}()
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: 100_000, MaxReceiveBufferPerStream: 70_000}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client, err := transport.NewClientConn(t.Context(), "http", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func call(ctx context.Context, client *http.ClientConn, method, target string, body []byte) (http.Response, []byte, error) {
	request, _ := http.NewRequestWithContext(ctx, method, "http://gateway"+target, bytes.NewReader(body))
	response, err := client.RoundTrip(request)
	if err != nil {
		return http.Response{}, nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return *response, reply, err
}

// A raw client writes frames of its own choosing, into a pipe that holds nothing.
type raw struct {
	*http2.Framer
	socket    net.Conn
	ended     chan struct{}
	paidBytes *atomic.Int64
}

func dialRaw(t testing.TB, config *Config, open func(*Stream)) raw {
	near, far := net.Pipe()
	r := raw{http2.NewFramer(near, near), near, make(chan struct{}), new(atomic.Int64)}
	go func() {
		defer close(r.ended)
		Serve(context.Background(), far, far, config, open, func(n int) { r.paidBytes.Add(int64(n)) })
	}()
	require.NoError(t, near.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = near.Close() })
	return r
}

func writeRequest(f *http2.Framer, id uint32, whole bool, extra ...hpack.HeaderField) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	_ = encoder.WriteField(hpack.HeaderField{Name: ":method", Value: "POST"})
	_ = encoder.WriteField(hpack.HeaderField{Name: ":path", Value: "/"})
	_ = encoder.WriteField(hpack.HeaderField{Name: ":scheme", Value: "http"})
	for _, field := range extra {
		_ = encoder.WriteField(field)
	}
	return f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndStream: whole, EndHeaders: true})
}

func next[F http2.Frame](t *testing.T, r raw) F {
	for {
		frame, err := r.ReadFrame()
		require.NoError(t, err)
		if f, ok := frame.(F); ok {
			return f
		}
	}
}

func TestBodiesAndHeadersOfAnySizeGoBothWays(t *testing.T) {
	client := dial(t.Context(), t, starting(echo))
	var callers sync.WaitGroup
	for _, size := range []int{0, 1, frameBytes - 1, frameBytes, frameBytes + 1, 2 * frameBytes, streamWindowBytes + 1, 2 * connectionWindowBytes} {
		callers.Go(func() {
			body, query := make([]byte, size), strings.Repeat("~", min(size, 2*frameBytes))
			_, _ = rand.Read(body)
			if response, reply, err := call(t.Context(), client, "POST", "/?"+query, body); assert.NoError(t, err) {
				assert.True(t, bytes.Equal(body, reply) && query == response.Header.Get("Echo"), "%d bytes", size)
			}
		})
	}
	callers.Wait()
	_, reply, err := call(t.Context(), client, "HEAD", "/", []byte("body"))
	require.NoError(t, err)
	require.Empty(t, reply)
}

func TestUnreadBodiesNeverUseUpAConnection(t *testing.T) {
	for _, open := range []func(*Stream){
		func(s *Stream) { s.Reply(http.StatusNotFound, nil, []byte("no")) },
		starting(http.NotFound),
	} {
		client := dial(t.Context(), t, open)
		for range 200 {
			response, reply, err := call(t.Context(), client, "POST", "/", make([]byte, connectionWindowBytes/16))
			require.NoError(t, err)
			require.Equal(t, http.StatusNotFound, response.StatusCode)
			require.NotEmpty(t, reply)
		}
	}
}

func TestAFlushIsHeardAndSoIsAClientThatGoes(t *testing.T) {
	gone := make(chan struct{})
	client := dial(t.Context(), t, starting(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "news")
		assert.NoError(t, http.NewResponseController(w).Flush())
		<-r.Context().Done()
		close(gone)
	}))
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway/", nil)
	response, err := client.RoundTrip(request)
	require.NoError(t, err)
	_, err = io.ReadFull(response.Body, make([]byte, len("news")))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	<-gone
}

func TestLeavingLetsOpenStreamsFinish(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	var client atomic.Pointer[http.ClientConn]
	client.Store(dial(ctx, t, starting(func(w http.ResponseWriter, r *http.Request) {
		leave()
		assert.Eventually(t, func() bool { return client.Load().Available() == 0 }, time.Minute, time.Millisecond)
		echo(w, r)
	})))
	_, reply, err := call(t.Context(), client.Load(), "POST", "/", []byte("last"))
	require.NoError(t, err)
	require.Equal(t, "last", string(reply))
}

func TestAPanicCostsOnlyItsStream(t *testing.T) {
	r := dialRaw(t, generous(), starting(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	for id := uint32(1); id < 200; id += 2 {
		require.NoError(t, writeRequest(r.Framer, id, true))
		require.Equal(t, http2.ErrCodeInternal, next[*http2.RSTStreamFrame](t, r).ErrCode)
	}
}

func TestResettingStreamsBuysNoMoreHandlers(t *testing.T) {
	var opened atomic.Int64
	r := dialRaw(t, generous(), func(s *Stream) {
		opened.Add(1)
		s.Start(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	})
	for id := uint32(1); id < 2000; id += 2 {
		require.NoError(t, writeRequest(r.Framer, id, true))
		require.NoError(t, r.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	require.EqualValues(t, generous().MaxStreams, opened.Load())
}

func TestAClientThatAsksAndNeverReadsIsCutOff(t *testing.T) {
	r := dialRaw(t, generous(), starting(echo))
	for pings := 0; r.WritePing(false, [8]byte{}) == nil; pings++ {
		require.Less(t, pings, maxUnsentBytes/4)
	}
	<-r.ended
}

func TestSendingPastAWindowIsRefused(t *testing.T) {
	r := dialRaw(t, generous(), func(*Stream) {})
	require.NoError(t, writeRequest(r.Framer, 1, false))
	for range streamWindowBytes/frameBytes + 1 {
		require.NoError(t, r.WriteData(1, false, make([]byte, frameBytes)))
	}
	require.Equal(t, http2.ErrCodeFlowControl, next[*http2.RSTStreamFrame](t, r).ErrCode)
}

func TestSlowClientsRunOutOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := generous()
		config.BodyTimeout, config.WriteTimeout, config.IdleTimeout = time.Millisecond, time.Second, time.Second
		r := dialRaw(t, config, starting(func(w http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			_, _ = io.WriteString(w, err.Error())
		}))
		require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
		require.NoError(t, writeRequest(r.Framer, 1, false))
		require.Equal(t, http2.ErrCodeCancel, next[*http2.RSTStreamFrame](t, r).ErrCode, "it sent no body, and took no reply")
		require.Equal(t, http2.ErrCodeNo, next[*http2.GoAwayFrame](t, r).ErrCode)
		<-r.ended
	})
}

func FuzzServe(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}, http2.Setting{ID: http2.SettingHeaderTableSize})
	_ = writeRequest(framer, 1, false)
	_ = framer.WriteDataPadded(1, true, []byte("body"), make([]byte, 3))
	_ = framer.WriteWindowUpdate(1, 9)
	_ = writeRequest(framer, 3, true)
	_ = framer.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		var c *conn
		r := dialRaw(t, generous(), func(s *Stream) {
			c = s.conn
			s.Start(http.HandlerFunc(echo))
		})
		go func() { _, _ = io.Copy(io.Discard, r.socket) }()
		_, _ = r.socket.Write(frames)
		_ = r.socket.Close()
		if <-r.ended; c != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			if w := c.receiveWindow; w.used <= w.size {
				require.Equal(t, w.used, w.released, "every byte that arrived was given back")
			}
			require.Zero(t, c.config.unreadBytes.Load())
		}
	})
}
