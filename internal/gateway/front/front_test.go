package front

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A site serves a few things that a gateway does.
type site struct {
	*Server
	t       *testing.T
	address string
	news    Event
	dear    atomic.Int64 // requests that have taken their time
	blocked atomic.Int64
	refused atomic.Int64
	lent    atomic.Pointer[Buffer]
	trust   *tls.Config
}

func (*site) MaxBodyBytes(*Request) int { return 4 << 20 }

func (s *site) Refuse(_ *Request, reason Reason) Response {
	s.refused.Add(1)
	return Response{Status: http.StatusTooManyRequests, Body: []byte(reason)}
}

func text(body string) Result {
	return Result{Response: Response{Status: http.StatusOK, Body: []byte(body)}}
}

func (s *site) Serve(r *Request) Result {
	switch path, _, _ := strings.Cut(r.Target, "?"); path {
	case "/who":
		return text(fmt.Sprint(r.Client))
	case "/panic":
		return Result{Pending: Pending{Resume: func() Result { panic("planted") }}}
	case "/wait":
		return Result{Pending: Pending{Event: &s.news, Deadline: time.Now().Add(time.Hour), Resume: func() Result { return text("news") }}}
	case "/reply":
		resume := func() Result { return text("news") }
		if strings.HasSuffix(r.Target, "?blocks") {
			resume = func() Result { return s.block(r) }
		}
		return Result{Pending: Pending{Class: Replies, Event: &s.news, Deadline: time.Now().Add(time.Hour), Resume: resume}}
	case "/heavy-wait":
		return Result{Pending: Pending{Event: &s.news, Deadline: time.Now().Add(time.Hour), KeptBytes: heavyBytes, Resume: func() Result { return text("news") }}}
	case "/mirror":
		return Result{Response: Response{Status: http.StatusOK, Header: r.Header}}
	case "/parked":
		return Result{Pending: Pending{Class: Background, Event: &s.news, Deadline: time.Now().Add(time.Hour), Resume: func() Result { return text("news") }}}
	case "/block":
		return Result{Pending: Pending{Class: Reads, Resume: func() Result { return s.block(r) }}}
	case "/slow":
		return Result{Pending: Pending{Class: Reads, Resume: func() Result { return text("read") }}}
	case "/brief":
		resume := func() Result { return text("read") }
		if strings.HasSuffix(r.Target, "?blocks") {
			resume = func() Result { return s.block(r) }
		}
		return Result{Pending: Pending{Class: Reads, Brief: true, Resume: resume}}
	case "/dear":
		s.dear.Add(1)
		time.Sleep(time.Millisecond)
	case "/buffered":
		buffer := NewBuffer()
		s.lent.Store(buffer)
		return Result{Response: Response{Status: http.StatusOK, Body: append(buffer.Body[:0], "mine"...), Buffer: buffer}}
	case "/count":
		return text(fmt.Sprint(s.dear.Load()))
	case "/large":
		return text(strings.Repeat("x", 1<<20))
	case "/endless":
		part := Result{Response: Response{Body: make([]byte, 16<<10)}}
		part.Pending.Resume = func() Result { return part }
		first := part
		first.Status = http.StatusOK
		return first
	}
	return text(string(r.Body))
}

func open(t *testing.T, config Config) *site {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &site{t: t, address: listener.Addr().String()}
	if config.TLS != nil {
		lender := httptest.NewTLSServer(nil)
		lender.Close()
		config.TLS.Certificates, s.trust = lender.TLS.Certificates, lender.Client().Transport.(*http.Transport).TLSClientConfig
	}
	s.Server = NewServer(config, s)
	go func() { assert.ErrorIs(t, s.Server.Serve(listener), http.ErrServerClosed) }()
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		s.await(func(u Usage) bool { return u == Usage{} })
	})
	return s
}

func (s *site) await(condition func(Usage) bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return condition(s.Usage()) }, time.Minute, time.Millisecond)
}

func (s *site) dial(host byte) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", s.address)
	if err != nil && host != 1 {
		s.t.Skip("this machine has only one loopback address")
	}
	require.NoError(s.t, err)
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// ask writes some bytes, and returns the body of the reply.
func (s *site) ask(conn net.Conn, request string) string {
	_, err := io.WriteString(conn, request)
	require.NoError(s.t, err)
	return s.read(bufio.NewReader(conn))
}

func (s *site) read(input *bufio.Reader) string {
	response, err := http.ReadResponse(input, nil)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return string(body)
}

func get(target string, headers ...string) string {
	return "GET " + target + " HTTP/1.1\r\nHost: gateway\r\n" + strings.Join(append(headers, "\r\n"), "\r\n")
}

// overEveryProtocol runs a test with a function that makes requests.
func overEveryProtocol(t *testing.T, config Config, test func(*testing.T, *site, func(target string, body io.Reader) *http.Response)) {
	for _, scheme := range []string{"http", "https"} {
		for _, major := range []int{1, 2} {
			t.Run(scheme+strconv.Itoa(major), func(t *testing.T) {
				t.Parallel()
				config := config
				if scheme == "https" {
					config.TLS = new(tls.Config)
				}
				s := open(t, config)
				transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: s.trust.Clone()}
				transport.Protocols.SetHTTP1(major == 1)
				transport.Protocols.SetHTTP2(major == 2)
				transport.Protocols.SetUnencryptedHTTP2(major == 2)
				defer transport.CloseIdleConnections()
				test(t, s, func(target string, body io.Reader) *http.Response {
					response, err := (&http.Client{Transport: transport}).Post(scheme+"://"+s.address+target, "", body)
					require.NoError(t, err)
					require.Equal(t, major, response.ProtoMajor)
					t.Cleanup(func() { _ = response.Body.Close() })
					return response
				})
			})
		}
	}
}

func content(t *testing.T, response *http.Response) string {
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

//nolint:bodyclose // post sees to it
func TestRequestsOfAnySizeAreAnsweredOrToldWhyNot(t *testing.T) {
	overEveryProtocol(t, Config{}, func(t *testing.T, _ *site, post func(string, io.Reader) *http.Response) {
		for _, size := range []int{0, 1, readBufferBytes, 100_000, 4 << 20} {
			body := strings.Repeat("y", size)
			require.True(t, body == content(t, post("/?"+body[:min(size, 80_000)], strings.NewReader(body))), size)
			require.True(t, body == content(t, post("/", io.MultiReader(strings.NewReader(body)))), "%d, of unknown length", size)
		}
		require.EqualValues(t, TooLarge, content(t, post("/", bytes.NewReader(make([]byte, 4<<20+1)))))
		require.EqualValues(t, Failed, content(t, post("/panic", nil)))
		require.Equal(t, "still here", content(t, post("/", strings.NewReader("still here"))))
	})
}

//nolint:bodyclose // post sees to it
func TestAStreamGoesAtItsClientsPace(t *testing.T) {
	overEveryProtocol(t, Config{MaxHeldBytes: 256 << 10}, func(t *testing.T, s *site, post func(string, io.Reader) *http.Response) {
		response := post("/endless", nil)
		for range 3 {
			s.await(func(u Usage) bool { return u.HeldBytes > 8<<10 }) // it has stalled
			_, err := io.CopyN(io.Discard, response.Body, 16<<20)
			require.NoError(t, err)
		}
	})
}

//nolint:bodyclose // post sees to it
func TestShutdownLetsAWaitFinish(t *testing.T) {
	overEveryProtocol(t, Config{}, func(t *testing.T, s *site, post func(string, io.Reader) *http.Response) {
		stopped := make(chan error)
		go func() {
			s.await(func(u Usage) bool { return u.Waits == 1 })
			time.AfterFunc(20*time.Millisecond, s.news.Fire)
			stopped <- s.Shutdown(context.Background())
		}()
		require.Equal(t, "news", content(t, post("/wait", nil)))
		require.NoError(t, <-stopped)
	})
}

func TestHTTP1KeepsToTheProtocol(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	conn := s.dial(1)
	input := bufio.NewReader(conn)
	_, _ = io.WriteString(conn, get("/wait")+"POST / HTTP/1.1\r\nHost: g\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
	s.await(func(u Usage) bool { return u.Waits == 1 })
	s.news.Fire()
	require.Equal(t, "news", s.read(input), "requests that come together are answered in order")
	require.Empty(t, s.read(input), "100 Continue")
	_, _ = io.WriteString(conn, "ok"+"HEAD /large HTTP/1.1\r\nHost: g\r\nConnection: close\r\n\r\n")
	require.Equal(t, "ok", s.read(input))
	rest, err := io.ReadAll(input)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^HTTP/1.1 200 OK.*Content-Length: 1048576\r\n.*\r\n\r\n$`, string(rest))

	for request, reason := range map[string]Reason{
		"nonsense\r\n\r\n":                                  Malformed,
		get("/", "Content-Length : 5"):                      Malformed,
		get("/", "Content-Length: 5", "Content-Length: 6"):  Malformed,
		get("/", "Transfer-Encoding: gzip"):                 Malformed,
		get("/", strings.Repeat("A: b\r\n", 200)+"A: b"):    TooLarge,
		get("/" + strings.Repeat("x", maxHeaderBytes+4096)): TooLarge,
	} {
		require.EqualValues(t, reason, s.ask(s.dial(1), request), "%.60q", request)
	}
}

func TestTheLastReplyOutlivesTheConnection(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	conn := s.dial(1)
	_, _ = io.WriteString(conn, get("/large", "Connection: close"))
	got := 0
	for buffer := make([]byte, 32<<10); ; {
		n, err := conn.Read(buffer)
		got += n
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		_, err = conn.Write([]byte("more"))
		require.NoError(t, err, "the connection was reset with the reply unread")
	}
	require.Greater(t, got, 1<<20)
}

func TestClientsAreToldApartAndOnlyATrustedProxyMayNameThem(t *testing.T) {
	t.Parallel()
	s := open(t, Config{
		TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
		Partners:       []Partner{{sha256.Sum256([]byte("secret")), 50}},
	})
	who := func(host byte, before string, headers ...string) string {
		return s.ask(s.dial(host), before+get("/who", headers...))
	}
	second := who(2, "")
	require.NotEqual(t, second, who(3, ""))
	require.Equal(t, second, who(2, "", "X-Forwarded-For: 127.0.0.3"))
	require.EqualValues(t, Malformed, who(3, "PROXY TCP4 127.0.0.2 127.0.0.1 1 2\r\n"))

	require.Equal(t, second, who(1, "", "X-Forwarded-For: 127.0.0.3", "X-Forwarded-For: 10.0.0.1, 127.0.0.2:80, 127.0.0.1"))
	require.Equal(t, second, who(1, "PROXY TCP4 127.0.0.2 127.0.0.1 1 2\r\n", "X-Forwarded-For: 127.0.0.3"))
	require.Equal(t, who(1, "", "X-Forwarded-For: 2001:db8::1"), who(1, "", `X-Forwarded-For: for="[2001:db8:0:ff::1]:4711";proto=https`))
	require.NotEqual(t, who(1, "", "X-Forwarded-For: 2001:db8::1"), who(1, "", "X-Forwarded-For: 2001:db8:0:100::1"))

	partner := who(2, "", "Authorization: Bearer secret")
	require.Equal(t, partner, who(3, "", "Authorization: Bearer secret"))
	require.True(t, strings.HasSuffix(partner, " 50}"))
	require.Equal(t, second, who(2, "", "Authorization: Bearer guess"))
}

func TestTheClientWithMostConnectionsLosesItsIdlest(t *testing.T) {
	t.Parallel()
	s := open(t, Config{MaxConnections: 10})
	wallet := s.dial(2)
	s.ask(wallet, get("/"))
	idlest := s.dial(3)
	s.ask(idlest, get("/"))
	for range 50 {
		s.ask(s.dial(3), get("/"))
	}
	_, err := idlest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	s.ask(wallet, get("/"))
	s.ask(s.dial(4), get("/"))
	s.await(func(u Usage) bool { return u.Connections == 10 })
}

func TestWhatAClientWillNotSendOrTakeCostsOnlyItself(t *testing.T) {
	for name, abuse := range map[string]func(net.Conn) error{
		"bodies": func(conn net.Conn) error {
			_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 4000000\r\n\r\n"+strings.Repeat("x", 3<<20))
			_, err := conn.Read(make([]byte, 1)) // the refusal
			return err
		},
		"replies": func(conn net.Conn) error {
			return writeUntilCutOff(conn, []byte(get("/large")))
		},
		"pings": func(conn net.Conn) error {
			var pings bytes.Buffer
			for range 1000 {
				_ = http2.NewFramer(&pings, nil).WritePing(false, [8]byte{})
			}
			_, _ = io.WriteString(conn, http2.ClientPreface)
			_ = http2.NewFramer(conn, nil).WriteSettings() // or it would be cut off for that
			return writeUntilCutOff(conn, pings.Bytes())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := open(t, Config{MaxHeldBytes: 2 << 20})
			wallet := s.dial(2)
			_, _ = io.WriteString(wallet, get("/wait"))
			s.await(func(u Usage) bool { return u.Waits == 1 })
			require.NoError(t, abuse(s.dial(3)))
			require.Equal(t, 1, s.Usage().Waits)
			s.news.Fire()
			require.Equal(t, "news", s.read(bufio.NewReader(wallet)))
		})
	}
}

// Header compression lets a dozen bytes stand for a request of any length.
func TestOneReadOfManyDearRequestsDoesNotKeepOthersWaiting(t *testing.T) {
	const requests = 300
	s := open(t, Config{})
	s.queues[transport].Resize(1)
	var block bytes.Buffer
	frames, encoder := bytes.NewBufferString(http2.ClientPreface), hpack.NewEncoder(&block)
	framer := http2.NewFramer(frames, nil)
	require.NoError(t, framer.WriteSettings())
	for i := range uint32(requests) {
		block.Reset()
		for _, field := range []Field{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/dear"}} {
			require.NoError(t, encoder.WriteField(field))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	require.Less(t, frames.Len(), readBufferBytes)
	honest := s.dial(1)
	require.Equal(t, "0", s.ask(honest, get("/count")))
	_, err := frames.WriteTo(s.dial(2))
	require.NoError(t, err)
	s.await(func(Usage) bool { return s.dear.Load() > 0 })
	require.NotEqual(t, fmt.Sprint(requests), s.ask(honest, get("/count")), "it waited for them all")
}

func writeUntilCutOff(conn net.Conn, data []byte) error {
	for began := time.Now(); time.Since(began) < writeTimeout/2; {
		if _, err := conn.Write(data); err != nil {
			return nil
		}
	}
	return context.DeadlineExceeded
}
