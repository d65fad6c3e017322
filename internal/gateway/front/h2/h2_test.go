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
	return &Config{MaxStreams: 50, MaxHeaderBytes: 96 << 10, IdleTimeout: time.Hour}
}

// A host hands each whole request to a function. Like a real one, it never blocks a writer.
type host struct {
	net.Conn
	answer    func(*Stream, Head, []byte)
	early     bool // it answers before the body has come
	writes    chan []byte
	heldBytes atomic.Int64
	open      atomic.Int64
}

func (h *host) Write(data []byte) (int, error) {
	h.writes <- bytes.Clone(data)
	return len(data), nil
}

func (h *host) Read(buffer []byte, _ int, _ bool) (int, error) { return h.Conn.Read(buffer) }

func (h *host) HangUp()     { close(h.writes) }
func (*host) Overdue() bool { return false }

func (*host) Credit() int   { return 1 << 20 }
func (*host) CreditUnused() {}
func (*host) Taken()        {}

func (*host) Yield() bool { return true }

func (h *host) Holding(bytes int) { h.heldBytes.Store(int64(bytes)) }

func (h *host) Open(s *Stream, head Head) Receiver {
	h.open.Add(1)
	return &request{host: h, stream: s, head: head}
}

// serve returns a connection, and a channel that is closed when it has ended.
func (h *host) serve(socket net.Conn, config *Config) (*Conn, chan struct{}) {
	h.Conn, h.writes = socket, make(chan []byte, 1<<16)
	go func() {
		defer socket.Close()
		for data := range h.writes {
			_, _ = socket.Write(data)
		}
	}()
	c, ended := new(Conn), make(chan struct{})
	c.Greet(h, config)
	go func() {
		defer close(ended)
		c.Serve()
	}()
	return c, ended
}

type request struct {
	*host
	stream *Stream
	head   Head
	body   []byte
	closed sync.Once
}

func (r *request) Receive(data []byte, last bool) {
	r.body = append(r.body, data...)
	if r.answer != nil && (last || r.early) {
		r.answer(r.stream, r.head, r.body)
	}
}

func (r *request) Sent()   {}
func (r *request) Closed() { r.closed.Do(func() { r.open.Add(-1) }) }

func echo(s *Stream, head Head, body []byte) {
	s.Send(http.StatusOK, []hpack.HeaderField{{Name: "echo", Value: head.Target}}, body, true)
}

// dial returns net/http's own client, on one connection.
func dial(t *testing.T, h *host, conns chan *Conn) *http.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		defer listener.Close()
		if socket, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
			if c, _ := h.serve(socket, generous()); conns != nil {
				conns <- c
			}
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
	socket net.Conn
	ended  chan struct{}
}

func dialRaw(t testing.TB, config *Config, h *host) raw {
	near, far := net.Pipe()
	_, ended := h.serve(far, config)
	r := raw{http2.NewFramer(near, near), near, ended}
	require.NoError(t, near.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = near.Close() })
	require.NoError(t, r.WriteSettings())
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
	client := dial(t, &host{answer: echo}, nil)
	var callers sync.WaitGroup
	for _, size := range []int{0, 1, frameBytes - 1, frameBytes, frameBytes + 1, 2 * frameBytes, streamWindowBytes + 1, 2 * connectionWindowBytes} {
		callers.Go(func() {
			body, query := make([]byte, size), strings.Repeat("~", min(size, 2*frameBytes))
			_, _ = rand.Read(body)
			if response, reply, err := call(t.Context(), client, "POST", "/?"+query, body); assert.NoError(t, err) {
				assert.True(t, bytes.Equal(body, reply) && "/?"+query == response.Header.Get("Echo"), "%d bytes", size)
			}
		})
	}
	callers.Wait()
	_, reply, err := call(t.Context(), client, "HEAD", "/", []byte("body"))
	require.NoError(t, err)
	require.Empty(t, reply)
}

func TestUnreadBodiesNeverUseUpAConnection(t *testing.T) {
	client := dial(t, &host{early: true, answer: func(s *Stream, _ Head, _ []byte) { s.Send(http.StatusNotFound, nil, []byte("no"), true) }}, nil)
	for range 200 {
		response, reply, err := call(t.Context(), client, "POST", "/", make([]byte, connectionWindowBytes/16))
		require.NoError(t, err)
		require.Equal(t, http.StatusNotFound, response.StatusCode)
		require.NotEmpty(t, reply)
	}
}

func TestAPartIsHeardAndSoIsAClientThatGoes(t *testing.T) {
	h := &host{answer: func(s *Stream, _ Head, _ []byte) { s.Send(http.StatusOK, nil, []byte("news"), false) }}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway/", nil)
	response, err := dial(t, h, nil).RoundTrip(request)
	require.NoError(t, err)
	_, err = io.ReadFull(response.Body, make([]byte, len("news")))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Eventually(t, func() bool { return h.open.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestLeavingLetsOpenStreamsFinish(t *testing.T) {
	var client atomic.Pointer[http.ClientConn]
	conns := make(chan *Conn, 1)
	client.Store(dial(t, &host{answer: func(s *Stream, head Head, body []byte) {
		go func() {
			(<-conns).Leave()
			assert.Eventually(t, func() bool { return client.Load().Available() == 0 }, time.Minute, time.Millisecond)
			echo(s, head, body)
		}()
	}}, conns))
	_, reply, err := call(t.Context(), client.Load(), "POST", "/", []byte("last"))
	require.NoError(t, err)
	require.Equal(t, "last", string(reply))
}

func TestAStreamThatIsResetIsClosedAndNoMoreThanTheLimitAreOpen(t *testing.T) {
	h := new(host)
	r := dialRaw(t, generous(), h)
	for id := uint32(1); id < 2000; id += 2 {
		require.NoError(t, writeRequest(r.Framer, id, true))
		if id < 1000 {
			require.NoError(t, r.WriteRSTStream(id, http2.ErrCodeCancel))
		}
	}
	r.settle(t)
	require.EqualValues(t, generous().MaxStreams, h.open.Load())
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := generous()
		config.IdleTimeout = time.Second
		r := dialRaw(t, config, &host{answer: echo})
		require.NoError(t, writeRequest(r.Framer, 1, true))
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
		h := &host{answer: echo}
		r := dialRaw(t, generous(), h)
		go func() { _, _ = io.Copy(io.Discard, r.socket) }()
		_, _ = r.socket.Write(frames)
		_ = r.socket.Close()
		<-r.ended
		require.Eventually(t, func() bool { return h.open.Load() == 0 }, time.Minute, time.Millisecond, "every stream was closed")
	})
}

func TestAWiderWindowIsAcknowledgedBeforeItIsUsed(t *testing.T) {
	r := dialRaw(t, generous(), &host{answer: func(s *Stream, _ Head, _ []byte) { s.Send(http.StatusOK, nil, []byte("news"), true) }})
	require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	require.NoError(t, writeRequest(r.Framer, 1, true))
	next[*http2.HeadersFrame](t, r)
	require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}))
	frame, err := r.ReadFrame()
	require.NoError(t, err)
	require.IsType(t, new(http2.SettingsFrame), frame)
	require.Equal(t, "n", string(next[*http2.DataFrame](t, r).Data()))
}

func TestTheListOfStreamsShrinksAndFindsWhatIsLeft(t *testing.T) {
	var open openStreams
	for id := uint32(1); id < 1000; id += 2 {
		open = append(open, numbered{id, &Stream{id: id}})
	}
	for id := uint32(1); id < 1000; id += 2 {
		if id%100 != 51 {
			open = open.without(id)
		}
	}
	require.Less(t, cap(open), 50)
	for id := range uint32(1001) {
		s := open.find(id)
		require.Equal(t, id%100 == 51, s != nil && s.id == id, id)
	}
}

// The framer keeps a buffer as large as its largest frame, for as long as the connection lasts.
func TestABodyBypassesTheFramer(t *testing.T) {
	h := &host{writes: make(chan []byte, 10)}
	c := new(Conn)
	c.Greet(h, generous())
	defer c.Leave()
	<-h.writes // its greeting
	var framed bytes.Buffer
	c.framer = http2.NewFramer(&framed, nil)
	s := &Stream{conn: c, id: 1, complete: true}
	s.receiver = h.Open(s, Head{})
	s.Send(http.StatusOK, nil, []byte("reply"), true)
	require.NotContains(t, framed.String(), "reply")
	require.Contains(t, string(<-h.writes), "reply")
}

func TestRepliesToACorkedConnectionShareOneWrite(t *testing.T) {
	h := &host{writes: make(chan []byte, 10)}
	c := new(Conn)
	c.Greet(h, generous())
	defer c.Leave()
	<-h.writes // its greeting
	c.Cork()
	for id := uint32(1); id <= 5; id += 2 {
		s := &Stream{conn: c, id: id, complete: true}
		s.receiver = h.Open(s, Head{})
		s.Send(http.StatusOK, nil, []byte("reply"), true)
	}
	require.Empty(t, h.writes)
	c.Uncork()
	require.Len(t, h.writes, 1)
	require.Equal(t, 3, bytes.Count(<-h.writes, []byte("reply")))
}
