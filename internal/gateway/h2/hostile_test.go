package h2

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var errOverloaded = errors.New("overloaded")

// settle returns once the server has acted on all that was written.
func (r raw) settle(t *testing.T) {
	require.NoError(t, r.WritePing(false, [8]byte{}))
	next[*http2.PingFrame](t, r)
}

func TestUnreadBodiesAreBoundedAcrossConnections(t *testing.T) {
	config, streams := generous(), make(chan *Stream, 1)
	config.MaxUnreadBytes = frameBytes
	send := func() (raw, *Stream) {
		r := dialRaw(t, config, func(s *Stream) { streams <- s })
		require.NoError(t, writeRequest(r.Framer, 1, false))
		require.NoError(t, r.WriteData(1, true, make([]byte, frameBytes)))
		r.settle(t)
		return r, <-streams
	}
	read := func(_ raw, s *Stream) error {
		_, err := io.ReadAll(&body{s, time.Now().Add(time.Minute)})
		return err
	}
	hoarder, _ := send()
	require.ErrorIs(t, read(send()), errOverloaded)
	require.NoError(t, hoarder.WriteRSTStream(1, http2.ErrCodeCancel))
	hoarder.settle(t)
	require.NoError(t, read(send()))
	require.NoError(t, read(send()))
}

func TestStreamsThatStallInACrowdLoseTheirPlaces(t *testing.T) {
	for name, whole := range map[string]bool{"no body is sent": false, "no reply is taken": true} {
		t.Run(name, func(t *testing.T) {
			config := generous()
			config.MaxStalled, config.MaxUntaken, config.CrowdedTimeout = 5, 5, time.Millisecond
			r := dialRaw(t, config, starting(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.ReadAll(r.Body)
				_, _ = io.WriteString(w, "reply")
			}))
			require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
			for i := range config.MaxStreams {
				require.NoError(t, writeRequest(r.Framer, uint32(2*i+1), whole))
			}
			for range config.MaxStreams - int(config.MaxStalled+config.MaxUntaken) {
				require.Equal(t, http2.ErrCodeCancel, next[*http2.RSTStreamFrame](t, r).ErrCode)
			}
		})
	}
}

func TestRepliesThatShareASmallWindowAllArriveWhole(t *testing.T) {
	client := dial(t.Context(), t, starting(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, strings.Repeat(r.URL.RawQuery, 200_000))
	}))
	var callers sync.WaitGroup
	for _, letter := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		callers.Go(func() {
			_, reply, err := call(t.Context(), client, "GET", "/?"+letter, nil)
			assert.NoError(t, err)
			assert.Equal(t, []int{200_000, 200_000}, []int{len(reply), strings.Count(string(reply), letter)})
		})
	}
	callers.Wait()
}

// A countedLock counts how often a goroutine that waited on it has woken.
type countedLock struct {
	*sync.Mutex
	wakes *int
}

func (l countedLock) Lock() {
	l.Mutex.Lock()
	*l.wakes++
}

func TestCreditThatNobodyCanUseWakesNobody(t *testing.T) {
	var c *conn
	wakes := 0
	r := dialRaw(t, generous(), func(s *Stream) {
		c, s.mayWrite.L = s.conn, countedLock{&s.conn.mu, &wakes}
		s.Start(http.NotFoundHandler())
	})
	require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for id := uint32(1); id < 100; id += 2 {
		require.NoError(t, writeRequest(r.Framer, id, true))
		next[*http2.HeadersFrame](t, r)
	}
	for range 100 {
		require.NoError(t, r.WriteWindowUpdate(0, 1))
		r.settle(t)
	}
	require.NoError(t, r.WriteWindowUpdate(51, 100))
	require.EqualValues(t, 51, next[*http2.DataFrame](t, r).StreamID)
	c.mu.Lock()
	defer c.mu.Unlock()
	require.Equal(t, 1, wakes)
}

func TestHeadersArePaidForAsDecodedEvenIfTheyOpenNothing(t *testing.T) {
	bomb := slices.Repeat([]hpack.HeaderField{{Name: "x", Value: strings.Repeat("x", 3000)}}, 30)
	config := generous()
	config.MaxStreams = 0
	for _, fields := range [][]hpack.HeaderField{bomb, append(bomb, hpack.HeaderField{Name: "INVALID"})} {
		r := dialRaw(t, config, nil)
		require.NoError(t, writeRequest(r.Framer, 1, false, fields...))
		require.NoError(t, r.WriteData(1, true, nil), "it was on its way, and is no offence")
		r.settle(t)
		require.Greater(t, r.paidBytes.Load(), int64(30*3000))
	}
}

func TestTheLastReplyOutlivesTheConnection(t *testing.T) {
	const replyBytes = 60_000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)
	socket, framer := &watchedSocket{TCPConn: far.(*net.TCPConn), shut: make(chan struct{}, 9)}, http2.NewFramer(near, near)
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	go Serve(ctx, socket, socket, generous(), starting(func(w http.ResponseWriter, _ *http.Request) {
		leave()
		_, _ = w.Write(make([]byte, replyBytes))
	}), func(int) {})
	require.NoError(t, writeRequest(framer, 1, true))
	<-socket.shut

	got := 0
	for frame, err := framer.ReadFrame(); !errors.Is(err, io.EOF); frame, err = framer.ReadFrame() {
		require.NoError(t, err)
		require.NoError(t, framer.WritePing(false, [8]byte{}), "the connection was reset with the reply unread")
		if data, ok := frame.(*http2.DataFrame); ok {
			got += len(data.Data())
		}
	}
	require.Equal(t, replyBytes, got)
}

type watchedSocket struct {
	*net.TCPConn
	shut chan struct{}
}

func (s *watchedSocket) Close() error {
	defer func() { s.shut <- struct{}{} }()
	return s.TCPConn.Close()
}

func (s *watchedSocket) CloseWrite() error {
	defer func() { s.shut <- struct{}{} }()
	return s.TCPConn.CloseWrite()
}

func TestAReplyThatComesBeforeTheBodyIsNotFollowedByAReset(t *testing.T) {
	r := dialRaw(t, generous(), func(s *Stream) { s.Reply(http.StatusTooManyRequests, nil, []byte("later")) })
	require.NoError(t, writeRequest(r.Framer, 1, false))
	require.True(t, next[*http2.DataFrame](t, r).StreamEnded())
	require.IsType(t, new(http2.WindowUpdateFrame), next[http2.Frame](t, r), "a client may send all of its body before it reads")
}

func TestBreachesOfTheProtocolAreToldOf(t *testing.T) {
	with := func(name, value string) func(raw) error {
		return func(r raw) error { return writeRequest(r.Framer, 5, true, hpack.HeaderField{Name: name, Value: value}) }
	}
	for name, breach := range map[string]func(raw) error{
		"data for no stream":   func(r raw) error { return r.WriteData(5, true, nil) },
		"a reset of no stream": func(r raw) error { return r.WriteRSTStream(5, http2.ErrCodeCancel) },
		"credit for no stream": func(r raw) error { return r.WriteWindowUpdate(5, 1) },
		"an old id":            func(r raw) error { return writeRequest(r.Framer, 1, true) },
		"a request as trailer": func(r raw) error { return writeRequest(r.Framer, 3, true) },
		"its own parent":       func(r raw) error { return r.WritePriority(3, http2.PriorityParam{StreamDep: 3}) },
		"transfer-encoding":    with("transfer-encoding", "chunked"),
		"te":                   with("te", "gzip"),
	} {
		t.Run(name, func(t *testing.T) {
			r := dialRaw(t, generous(), func(*Stream) {})
			require.NoError(t, writeRequest(r.Framer, 3, false))
			require.NoError(t, breach(r))
			require.Equal(t, http2.ErrCodeProtocol, r.complaint(t))
		})
	}
}

func (r raw) complaint(t *testing.T) http2.ErrCode {
	for {
		switch f := next[http2.Frame](t, r).(type) {
		case *http2.RSTStreamFrame:
			return f.ErrCode
		case *http2.GoAwayFrame:
			return f.ErrCode
		}
	}
}
