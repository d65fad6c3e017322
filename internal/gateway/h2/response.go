package h2

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A response is an http.ResponseWriter. It holds back up to a frame, so that most replies are
// written all at once when their handler returns.
type response struct {
	stream   *Stream
	header   http.Header
	status   int
	held     []byte
	begun    bool      // the headers have been written
	deadline time.Time // zero unless the handler has set one
	err      error

	sleep  func(wake func()) // not nil once the handler has suspended itself
	resume func()
}

// A Suspender is a ResponseWriter whose handler can wait without a goroutine.
type Suspender interface {
	// Suspend keeps the reply open when the handler returns. Then sleep is called, and must see to it
	// that wake is, once, even if the client goes. That runs resume as the rest of the handler.
	Suspend(sleep func(wake func()), resume func())
}

func (w *response) Suspend(sleep func(wake func()), resume func()) { w.sleep, w.resume = sleep, resume }

func (w *response) run(handler func()) {
	defer w.stream.abortOnPanic()
	handler()
	if sleep := w.sleep; sleep != nil {
		w.sleep = nil
		sleep(func() { go w.run(w.resume) })
		return
	}
	w.finish()
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	for rest := data; len(rest) > 0 && w.err == nil; {
		n := min(len(rest), frameBytes-len(w.held))
		if w.held, rest = append(w.held, rest[:n]...), rest[n:]; len(rest) > 0 {
			_ = w.FlushError()
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// FlushError serves http.ResponseController.
func (w *response) FlushError() error {
	fields := w.fields(false)
	w.stream.conn.mu.Lock()
	defer w.stream.conn.mu.Unlock()
	w.send(fields, false)
	return w.err
}

// SetWriteDeadline serves http.ResponseController.
func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *response) finish() {
	fields := w.fields(true)
	w.stream.conn.mu.Lock()
	defer w.stream.conn.mu.Unlock()
	w.stream.returned = true
	if w.send(fields, true); w.err != nil {
		w.stream.close(http2.ErrCodeCancel)
		return
	}
	w.stream.close(http2.ErrCodeNo)
}

// fields returns the headers, unless they have been written.
func (w *response) fields(whole bool) []hpack.HeaderField {
	if w.begun {
		return nil
	}
	fields := make([]hpack.HeaderField, 0, len(w.header)+3)
	fields = append(fields, hpack.HeaderField{Name: "date", Value: time.Now().UTC().Format(http.TimeFormat)})
	if len(w.held) > 0 && w.header["Content-Type"] == nil {
		fields = append(fields, hpack.HeaderField{Name: "content-type", Value: http.DetectContentType(w.held)})
	}
	if len(w.held) > 0 && whole && w.header["Content-Length"] == nil {
		fields = append(fields, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(w.held))})
	}
	for name, values := range w.header {
		if name == "Connection" {
			continue // HTTP/2 forbids it
		}
		for _, value := range values {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return fields
}

// send writes what is held, under the connection's lock, as fast as the client takes it.
func (w *response) send(fields []hpack.HeaderField, last bool) {
	s, c, data := w.stream, w.stream.conn, w.held
	if w.held = w.held[:0]; s.Method == http.MethodHead {
		data = nil
	}
	deadline := cmp.Or(w.deadline, time.Now().Add(c.config.WriteTimeout))
	defer c.wakeWriter()
	for more := true; more && w.err == nil; more = len(data) > 0 {
		// Headers do not wait for a window: a client may open none until it has seen them.
		s.needsWindow = w.begun && len(data) > 0
		if w.err = s.awaitRoom(deadline); w.err != nil {
			return
		}
		if !w.begun {
			w.begun = true
			if s.writeHeaders(cmp.Or(w.status, http.StatusOK), fields, last && len(data) == 0); len(data) == 0 {
				return
			}
		}
		n := min(len(data), s.sendWindow())
		s.writeData(data[:n], last && n == len(data))
		data = data[n:]
	}
}

func (s *Stream) writable() bool { return !s.conn.full() && (!s.needsWindow || s.sendWindow() > 0) }

func (s *Stream) awaitRoom(deadline time.Time) error {
	if s.err != nil || s.writable() {
		return s.err
	}
	c := s.conn
	c.writers = append(c.writers, s)
	defer func() { c.writers = slices.DeleteFunc(c.writers, func(other *Stream) bool { return other == s }) }()
	return s.await(&s.mayWrite, deadline, s.writable)
}

func (s *Stream) sendWindow() int {
	return int(max(min(s.conn.sendWindow, s.conn.streamSendWindow+s.sendCredit), 0))
}

func (s *Stream) writeData(data []byte, last bool) {
	if len(data) > 0 || last {
		s.conn.sendWindow -= int64(len(data))
		s.sendCredit -= int64(len(data))
		_ = s.conn.framer.WriteData(s.id, last, data)
	}
}

func (s *Stream) writeHeaders(status int, fields []hpack.HeaderField, last bool) {
	c := s.conn
	c.encoded.Reset()
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for _, field := range fields {
		_ = c.encoder.WriteField(field)
	}
	first := c.encoded.Next(frameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndStream: last, EndHeaders: c.encoded.Len() == 0})
	for c.encoded.Len() > 0 { // a redirect can repeat a long URL
		next := c.encoded.Next(frameBytes)
		_ = c.framer.WriteContinuation(s.id, c.encoded.Len() == 0, next)
	}
}
