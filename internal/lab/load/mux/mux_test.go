package mux

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pipes is a listener whose connections are in memory.
type pipes struct {
	accepted chan net.Conn
	dials    atomic.Int32
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error { close(p.accepted); return nil }
func (*pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) dial(context.Context) (net.Conn, error) {
	p.dials.Add(1)
	ours, theirs := net.Pipe()
	p.accepted <- theirs
	return ours, nil
}

// serve returns a pool for net/http's server, which ends a connection that breaks the protocol.
func serve(t *testing.T, most int, config http.HTTP2Config, handler http.HandlerFunc) (*Pool, *pipes) {
	listener := &pipes{accepted: make(chan net.Conn)}
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), HTTP2: &config, ReadHeaderTimeout: time.Hour}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	pool := NewPool("http", "gateway", most, listener.dial)
	t.Cleanup(func() {
		pool.Close()
		_ = server.Close()
	})
	require.NoError(t, pool.Connect(t.Context(), time.Second))
	synctest.Wait() // for the server's settings
	return pool, listener
}

func fetch(ctx context.Context, p *Pool, request Request) (status int, err error) {
	p.Do(ctx, request, time.Minute, func(reply *Reply, failure error) {
		if err = failure; err == nil {
			status = reply.Status
		}
	})
	return status, err
}

func TestEachRequestGetsItsOwnReplyWithinTheServersLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := http.HTTP2Config{MaxConcurrentStreams: 7, MaxReceiveBufferPerStream: 5000, MaxReceiveBufferPerConnection: 64 << 10, MaxDecoderHeaderTableSize: 400}
		pool, listener := serve(t, 1, limits, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Header().Set("Echo", r.URL.Path+r.Header.Get("Token"))
			_, _ = w.Write(body)
			// If a large write ends a stream, this server may still count the stream after its client has seen the end.
			w.(http.Flusher).Flush()
			time.Sleep(time.Duration(1+len(body)%7) * time.Millisecond)
		})
		var requests sync.WaitGroup
		for i := range 400 {
			token := strings.Repeat(strconv.Itoa(i/8), []int{1, 1, 1, 40, 20_000}[i/8%5])
			request := Request{Path: "/" + strings.Repeat(fmt.Sprint(i), 1+i%3*40), Header: []Field{{Name: "token", Value: token}}}
			if i%2 == 1 {
				request.Body = bytes.Repeat([]byte{byte(i)}, i*i)
			}
			requests.Add(1)
			pool.Start(t.Context(), request, time.Minute, func(reply *Reply, err error) {
				defer requests.Done()
				assert.True(t, err == nil && reply.Get("echo") == request.Path+token && bytes.Equal(reply.Body, request.Body), "request %d: %v", i, err)
			})
		}
		requests.Wait()
		require.EqualValues(t, 1, listener.dials.Load())
	})
}

func TestARequestThatIsGivenUpFreesItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, listener := serve(t, 9, http.HTTP2Config{MaxConcurrentStreams: 1}, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/never":
				<-r.Context().Done()
			case "/reset":
				panic(http.ErrAbortHandler)
			case "/unread":
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			case "/huge":
				_, _ = w.Write(make([]byte, MaxReplyBytes+1))
			}
		})
		began := time.Now()
		_, err := fetch(t.Context(), pool, Request{Path: "/never"})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(began))

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err = fetch(ctx, pool, Request{Path: "/never"})
		require.ErrorIs(t, err, context.Canceled)
		_, err = fetch(t.Context(), pool, Request{Path: "/reset"})
		require.ErrorContains(t, err, "reset")
		_, err = fetch(t.Context(), pool, Request{Path: "/huge"})
		require.ErrorIs(t, err, errTooLarge)
		status, _ := fetch(t.Context(), pool, Request{Path: "/unread", Body: make([]byte, 8<<20)})
		require.Equal(t, http.StatusRequestEntityTooLarge, status)

		status, _ = fetch(t.Context(), pool, Request{Path: "/"})
		require.Equal(t, http.StatusOK, status)
		require.EqualValues(t, 1, listener.dials.Load())
	})
}

func TestAServerThatGoesAwayStillAnswersWhatItHasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, listener := serve(t, 1, http.HTTP2Config{}, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				time.Sleep(time.Second)
			} else if r.URL.Path == "/last" {
				w.Header().Set("Connection", "close")
			}
		})
		ended := make(chan error, 3)
		for _, path := range []string{"/slow", "/last", "/"} {
			pool.Start(t.Context(), Request{Path: path}, time.Minute, func(_ *Reply, err error) { ended <- err })
			synctest.Wait()
		}
		for range 3 {
			require.NoError(t, <-ended)
		}
		require.EqualValues(t, 2, listener.dials.Load())
	})
}

func TestASilentConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipes{accepted: make(chan net.Conn, 1)}
		_, err := fetch(t.Context(), NewPool("http", "gateway", 1, listener.dial), Request{Path: "/"})
		require.ErrorIs(t, err, errSilent)
	})
}
