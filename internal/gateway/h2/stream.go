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
	arrivedBytes  int64
	complete      bool
	mayRead       sync.Cond
	receiveWindow window
	sendCredit    int64
}

func (c *conn) newStream(f *http2.MetaHeadersFrame) (*Stream, error) {
	s := &Stream{
		Method: f.PseudoValue("method"), Target: f.PseudoValue("path"), Length: -1,
		conn: c, id: f.StreamID, host: f.PseudoValue("authority"), fields: f.RegularFields(),
		receiveWindow: window{size: streamWindowBytes},
	}
	s.mayRead.L = &c.mu
	if f.Truncated || len(s.fields) > maxFields || s.Method == "" || s.Target == "" {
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
	s.body.Write(data)
	s.arrivedBytes += int64(len(data))
	fits := s.receiveWindow.use(frameLength)
	s.release(frameLength - len(data))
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
	s.conn.release(0, &s.conn.receiveWindow, s.body.Len())
	s.err, s.body = err, bytes.Buffer{}
	if s.cancel != nil {
		s.cancel()
	}
	s.mayRead.Broadcast()
	s.conn.mayWrite.Broadcast()
}

// close gives up a stream's place. It must come under the same hold of the lock as the last frame,
// since a client may use the place again as soon as it has seen that.
func (s *Stream) close(code http2.ErrCode) {
	c := s.conn
	if s.err == nil && (code != http2.ErrCodeNo || !s.complete) {
		_ = c.framer.WriteRSTStream(s.id, code)
	}
	s.fail(http.ErrBodyReadAfterClose)
	if delete(c.streams, s.id); c.leaving {
		c.flushSoon()
	}
}

// await waits, under the connection's lock, until ready reports true.
func (s *Stream) await(change *sync.Cond, deadline time.Time, ready func() bool) error {
	if s.err != nil || ready() {
		return s.err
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
		change.Wait()
	}
	return s.err
}

// Reply answers with no handler, and never blocks. The body must fit in a frame. If the client has
// left no room for it, the stream is refused.
func (s *Stream) Reply(status int, header []hpack.HeaderField, body []byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.Method == http.MethodHead {
		body = nil
	}
	if s.err != nil || s.sendWindow() < len(body) {
		s.close(http2.ErrCodeRefusedStream)
		return
	}
	s.writeHeaders(status, header, false)
	s.writeData(body, true)
	s.close(http2.ErrCodeNo)
}

// Start runs a handler on a new goroutine, unless the client has gone.
func (s *Stream) Start(handler http.Handler) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.err != nil {
		s.close(http2.ErrCodeCancel)
		return
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	go s.serve(ctx, handler)
}

func (s *Stream) serve(ctx context.Context, handler http.Handler) {
	target, err := url.ParseRequestURI(s.Target)
	if err != nil {
		s.Reply(http.StatusBadRequest, nil, nil)
		return
	}
	request := http.Request{
		Method: s.Method, URL: target, RequestURI: s.Target, Host: s.host, Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: make(http.Header, len(s.fields)), ContentLength: s.Length,
		Body: &body{s, time.Now().Add(s.conn.config.BodyTimeout)},
	}
	for _, field := range s.fields {
		request.Header.Add(field.Name, field.Value)
	}
	defer s.abortOnPanic()
	w := &response{stream: s, header: http.Header{}}
	handler.ServeHTTP(w, request.WithContext(ctx))
	w.finish()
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
	if err := s.await(&s.mayRead, b.deadline, func() bool { return s.body.Len() > 0 || s.complete }); err != nil {
		return 0, err
	}
	n, _ := s.body.Read(buffer)
	if s.release(n); s.complete && s.body.Len() == 0 {
		s.body = bytes.Buffer{} // not to be kept through a long wait
		return n, io.EOF
	}
	return n, nil
}

func (*body) Close() error { return nil }
