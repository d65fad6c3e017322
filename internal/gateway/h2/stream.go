package h2

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Stream is a request whose headers have arrived, and the way to reply to it.
type Stream struct {
	Method string
	Target string // the path and query, as sent
	Length int64  // of the body; -1 if the client has not said

	conn   *conn
	id     uint32
	host   string
	fields []hpack.HeaderField

	// Under the connection's lock.
	err           error // nothing more can be read or written
	cancel        context.CancelFunc
	body          bytes.Buffer // arrived and not yet read
	dropped       bool         // there was no room for the body
	arrivedBytes  int64
	complete      bool
	mayRead       sync.Cond
	receiveWindow window
	sendCredit    int64
	needsWindow   bool // what it waits to write is data
	mayWrite      sync.Cond
	crowdedFor    time.Duration // how long it has waited for its client in a crowd
	returned      bool          // its handler has
}

func (c *conn) newStream(f *http2.MetaHeadersFrame) (*Stream, error) {
	s := &Stream{
		Method: f.PseudoValue("method"), Target: f.PseudoValue("path"), Length: -1,
		conn: c, id: f.StreamID, host: f.PseudoValue("authority"), fields: f.RegularFields(),
		receiveWindow: window{size: streamWindowBytes},
	}
	s.mayRead.L, s.mayWrite.L = &c.mu, &c.mu
	if f.Truncated || len(s.fields) > maxFields || s.Method == "" || s.Target == "" || f.PseudoValue("scheme") == "" ||
		slices.ContainsFunc(s.fields, onlyForHTTP1) {
		return nil, s.violation(http2.ErrCodeProtocol)
	}
	if text := s.Header("content-length"); text != "" {
		length, err := strconv.ParseUint(text, 10, 63)
		if err != nil || length > 0 && f.StreamEnded() {
			return nil, s.violation(http2.ErrCodeProtocol)
		}
		s.Length = int64(length)
	}
	if f.StreamEnded() {
		s.complete, s.Length = true, 0
	}
	return s, nil
}

func onlyForHTTP1(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return field.Name == "te" && field.Value != "trailers"
}

func (s *Stream) violation(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.id, Code: code}
}

// Header returns the first value of a header, whose name must be given in lower case.
func (s *Stream) Header(name string) string {
	for _, field := range s.fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// receive takes a piece of the body, which with its padding took up frameLength of the windows.
func (s *Stream) receive(data []byte, frameLength int, last bool) error {
	c := s.conn
	if s.err != nil {
		c.release(0, &c.receiveWindow, frameLength)
		return nil
	}
	s.arrivedBytes += int64(len(data))
	fits := s.receiveWindow.use(frameLength)
	s.release(frameLength - s.keep(data))
	switch {
	case s.complete:
		return s.violation(http2.ErrCodeStreamClosed)
	case !fits:
		return s.violation(http2.ErrCodeFlowControl)
	case s.Length >= 0 && (s.arrivedBytes > s.Length || last && s.arrivedBytes < s.Length):
		return s.violation(http2.ErrCodeProtocol)
	}
	s.complete = last
	s.mayRead.Broadcast()
	return nil
}

// keep adds to the body, and returns how many bytes it kept. Windows alone would bound what is
// unread only by the number of connections.
func (s *Stream) keep(data []byte) int {
	if s.dropped || len(data) == 0 {
		return 0
	}
	config := s.conn.config
	s.body.Write(data)
	if config.unreadBytes.Add(int64(len(data))) > config.MaxUnreadBytes {
		s.dropped = true
		s.dropBody()
	}
	return len(data)
}

func (s *Stream) dropBody() {
	s.conn.config.unreadBytes.Add(-int64(s.body.Len()))
	s.conn.release(0, &s.conn.receiveWindow, s.body.Len())
	s.body = bytes.Buffer{}
}

func (s *Stream) release(n int) {
	s.conn.release(0, &s.conn.receiveWindow, n)
	if !s.complete {
		s.conn.release(s.id, &s.receiveWindow, n)
	}
}

// fail ends a stream for its handler, which still holds its place.
func (s *Stream) fail(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	s.dropBody()
	if s.cancel != nil {
		s.cancel()
	}
	s.mayRead.Broadcast()
	s.mayWrite.Broadcast()
}

// close gives up a stream's place. It must come under the same hold of the lock as the last frame,
// since a client may use the place again as soon as it has seen that.
func (s *Stream) close(code http2.ErrCode) {
	c := s.conn
	switch {
	case s.err != nil:
	case code != http2.ErrCodeNo:
		_ = c.framer.WriteRSTStream(s.id, code)
	case !s.complete: // RFC 9113 would have a reset here, but then curl 7 throws the reply away
		_ = c.framer.WriteWindowUpdate(s.id, unwantedBytes)
	}
	s.fail(http.ErrBodyReadAfterClose)
	if delete(c.streams, s.id); c.leaving {
		c.flushSoon()
	}
}

// await waits for the client, under the connection's lock, until ready reports true.
func (s *Stream) await(change *sync.Cond, deadline time.Time, ready func() bool) error {
	if s.err != nil || ready() {
		return s.err
	}
	config, began := s.conn.config, time.Now()
	crowd, most := &config.stalled, config.MaxStalled
	if s.returned {
		crowd, most = &config.untaken, config.MaxUntaken
	}
	defer crowd.Add(-1)
	if crowd.Add(1) > most {
		deadline = began.Add(min(deadline.Sub(began), config.CrowdedTimeout-s.crowdedFor))
		defer func() { s.crowdedFor += time.Since(began) }()
	}
	alarm := time.AfterFunc(time.Until(deadline), func() {
		change.L.Lock()
		defer change.L.Unlock()
		change.Broadcast()
	})
	defer alarm.Stop()
	for s.err == nil && !ready() {
		if !time.Now().Before(deadline) {
			return os.ErrDeadlineExceeded
		}
		if change == &s.mayWrite {
			s.conn.wakeWriter() // it may have been woken for room that has gone
		}
		change.Wait()
	}
	return s.err
}

// Reply answers with no handler, and never blocks. The body must fit in a frame. If the client has
// left no room for it just now, Reply does nothing and reports false.
func (s *Stream) Reply(status int, header []hpack.HeaderField, body []byte) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.Method == http.MethodHead {
		body = nil
	}
	if s.err == nil {
		if s.sendWindow() < len(body) {
			return false
		}
		s.writeHeaders(status, header, false)
		s.writeData(body, true)
	}
	s.close(http2.ErrCodeNo)
	return true
}

// Refuse tells the client only that the request was not acted on.
func (s *Stream) Refuse() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.close(http2.ErrCodeRefusedStream)
}

// Start runs a handler on a new goroutine. It reports false if it has ended the stream instead,
// because the client has gone or the target is no URL.
func (s *Stream) Start(handler http.Handler) bool {
	target, err := url.ParseRequestURI(s.Target)
	if err != nil {
		s.Reply(http.StatusBadRequest, nil, nil)
		return false
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.err != nil {
		s.close(http2.ErrCodeCancel)
		return false
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	go s.serve(ctx, target, handler)
	return true
}

func (s *Stream) serve(ctx context.Context, target *url.URL, handler http.Handler) {
	request := http.Request{
		Method: s.Method, URL: target, RequestURI: s.Target, Host: s.host, Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: make(http.Header, len(s.fields)), ContentLength: s.Length,
		Body: &body{s, time.Now().Add(s.conn.config.BodyTimeout)},
	}
	for _, field := range s.fields {
		request.Header.Add(field.Name, field.Value)
	}
	w := &response{stream: s, header: http.Header{}}
	w.run(func() { handler.ServeHTTP(w, request.WithContext(ctx)) })
}

func (s *Stream) abortOnPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	if cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too
		slog.Error("panic in a handler", "cause", cause, "stack", string(debug.Stack()))
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.close(http2.ErrCodeInternal)
}

type body struct {
	stream   *Stream
	deadline time.Time
}

func (b *body) Read(buffer []byte) (int, error) {
	s := b.stream
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if err := s.await(&s.mayRead, b.deadline, func() bool { return s.body.Len() > 0 || s.complete || s.dropped }); err != nil {
		return 0, err
	}
	if s.dropped {
		return 0, s.conn.config.ErrOverloaded
	}
	n, _ := s.body.Read(buffer)
	s.conn.config.unreadBytes.Add(-int64(n))
	if s.release(n); s.complete && s.body.Len() == 0 {
		s.body = bytes.Buffer{} // not to be kept through a long wait
		return n, io.EOF
	}
	return n, nil
}

func (*body) Close() error { return nil }
