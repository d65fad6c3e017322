package gateway

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/internal/gateway/h2"
)

// The bounds on clients. Waiters get only part of the requests, so that reads go on when blocks
// do not; and requests only part of the connections, so that a client hears why it was refused.
const (
	maxConnections = 65_536
	maxRequests    = 50_000
	maxWaiters     = 40_000
	maxStreams     = 4_096
	maxBodyBytes   = 8 << 20
	maxBodiesBytes = 256 << 20 // of all requests that have not been answered
	maxHeadsBytes  = 512 << 20 // of their URLs and headers, where those are larger than usualHeadBytes
	usualHeadBytes = 4 << 10
	maxBlockReads  = 2 // whole blocks being read or hashed
	maxBlockSends  = 8 // whole blocks being sent

	// It bounds the refusals that one connection can be owed, and the handlers that it can leave behind.
	maxConnectionStreams = 500
	// HTTP/2 handlers that may keep waiting for slow clients; any more get crowdedTimeout. With the
	// waiters and the event streams, they still leave some of the requests.
	maxStalled = 5_000
	// A reply that an HTTP/2 client will not take outlives its handler, and its place among the
	// requests. Only its goroutine shows it. Honest clients cannot make this many.
	maxGoroutines = 3 * maxRequests

	maxHeaderBytes = 96 << 10 // an event stream names its accounts in the URL
	maxWait        = 10 * time.Minute
	headerTimeout  = 5 * time.Second
	bodyTimeout    = 15 * time.Second
	writeTimeout   = 30 * time.Second
	crowdedTimeout = 2 * time.Second
	idleTimeout    = 2 * time.Minute
)

// A Server serves a gateway over HTTP/1.1 and cleartext HTTP/2, so that no client can tie it up.
type Server struct {
	gateway *Gateway
	http1   http.Server
	http2   h2.Config

	http2Connections atomic.Int64
	leaving, closed  context.Context
	leave, close     context.CancelFunc
}

// NewServer returns a server that is used as an http.Server is.
func NewServer(g *Gateway) *Server {
	s := &Server{gateway: g}
	s.http1 = http.Server{
		Handler: http.HandlerFunc(s.dispatch), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: bodyTimeout, IdleTimeout: idleTimeout,
		WriteTimeout: maxWait + writeTimeout,
		ErrorLog:     log.New(panicsOnly{log.Writer()}, "", 0),
	}
	s.http2 = h2.Config{
		MaxStreams: maxConnectionStreams, MaxHeaderBytes: maxHeaderBytes,
		BodyTimeout: bodyTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout / 2,
		MaxUnreadBytes: maxBodiesBytes, ErrOverloaded: errOverloaded,
		MaxStalled: maxStalled, MaxUntaken: maxRequests, CrowdedTimeout: crowdedTimeout,
	}
	s.closed, s.close = context.WithCancel(context.Background())
	s.leaving, s.leave = context.WithCancel(s.closed)
	return s
}

// Serve answers a listener's connections until Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	return s.http1.Serve(&pacedListener{Listener: listener, lanes: s.gateway.lanes, open: quota{most: connectionLimit()}})
}

// Shutdown takes no new requests, and waits until the others are answered or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.leave()
	err := s.http1.Shutdown(ctx)
	for ; err == nil && s.http2Connections.Load() > 0; err = ctx.Err() {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

// Close ends every connection at once.
func (s *Server) Close() error {
	s.close()
	return s.http1.Close()
}

// dispatch tells the protocols apart. To net/http, HTTP/2's preface begins as a request does.
func (s *Server) dispatch(w http.ResponseWriter, r *http.Request) {
	if r.Method != "PRI" || r.ProtoMajor != 2 {
		s.gateway.admitRequest(w, r)
		return
	}
	s.http2Connections.Add(1)
	defer s.http2Connections.Add(-1)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	const restOfPreface = "SM\r\n\r\n"
	rest := make([]byte, len(restOfPreface))
	_ = conn.SetReadDeadline(time.Now().Add(headerTimeout))
	if _, err := io.ReadFull(buffered, rest); err != nil || string(rest) != restOfPreface {
		_ = conn.Close()
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	defer context.AfterFunc(s.closed, func() { _ = conn.Close() })()
	pay := conn.(*pacedConn).pay
	h2.Serve(s.leaving, conn, buffered, &s.http2, func(stream *h2.Stream) {
		s.gateway.admitStream(stream)
		pay(streamOverheadBytes)
	}, pay)
}

// panicsOnly keeps clients that break their connections from filling the log.
type panicsOnly struct{ io.Writer }

func (p panicsOnly) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "panic") {
		return p.Writer.Write(line)
	}
	return len(line), nil
}

// connectionLimit leaves the node files for its index and its peers: it stops if it cannot open one.
func connectionLimit() int64 {
	const reservedFiles = 2500
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return maxConnections
	}
	return int64(min(maxConnections, files.Cur-min(reservedFiles, files.Cur/2)))
}

// A quota refuses at once what it has no room for.
type quota struct {
	most int64
	used atomic.Int64
}

func (q *quota) take(n int64) bool {
	if q.used.Add(n) > q.most {
		q.give(n)
		return false
	}
	return true
}

func (q *quota) give(n int64) { q.used.Add(-n) }

type limits struct {
	requests, waiters, streams, bodyBytes, headBytes quota
	blockReads, blockSends                           *semaphore.Weighted
}

func newLimits() *limits {
	return &limits{
		requests: quota{most: maxRequests}, waiters: quota{most: maxWaiters}, streams: quota{most: maxStreams},
		bodyBytes: quota{most: maxBodiesBytes}, headBytes: quota{most: maxHeadsBytes},
		blockReads: semaphore.NewWeighted(maxBlockReads), blockSends: semaphore.NewWeighted(maxBlockSends),
	}
}
