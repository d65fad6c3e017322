// Package h2 serves the streams of a cleartext HTTP/2 connection, and lets its caller decide on each
// before a goroutine or an http.Request exists. Frames and header compression are x/net's.
//
// It exists because net/http's server spends nearly as much on a refusal as on an answer, so that a
// server with more requests than it can answer has more than it can refuse. Here a refusal is a few
// bytes added to a buffer, and all that is in the buffer leaves in one write.
//
// It has no push, no priorities and no interim replies, and it drops trailers. It remembers nothing of a
// stream that has closed, so late frames for one are ignored, even where RFC 9113 calls them an error.
package h2

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// What every HTTP/2 peer begins with.
	frameBytes       = 16 << 10
	firstWindowBytes = 1<<16 - 1
	tableBytes       = 4 << 10

	// How much of the requests' bodies may have arrived and not been read.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20

	unwantedBytes = 1 << 30 // of a body that comes after its reply, and is thrown away

	maxFields       = 128 // of a request: one byte on the wire can be a whole field in memory
	readBufferBytes = 16 << 10
	// Handlers wait while fullUnsentBytes do. What cannot wait goes on top, and reaches
	// maxUnsentBytes only if the client keeps asking and never reads.
	fullUnsentBytes = 32 << 10
	maxUnsentBytes  = 512 << 10

	frameOverheadBytes = 32 // what a frame costs beyond its length, since it may wake a handler
	// lingerTimeout is how long a client has to hang up once it has been sent everything.
	lingerTimeout = 5 * time.Second
)

// Config describes how connections are served. Every field is required. The connections that
// share one share the bounds that follow its timeouts.
type Config struct {
	MaxStreams     int // one that the client has reset counts until its handler returns
	MaxHeaderBytes int
	BodyTimeout    time.Duration // for all of a request's body
	WriteTimeout   time.Duration // for the client to take more of a reply
	IdleTimeout    time.Duration // a connection with no stream is closed within twice this

	// A body that would take what has arrived and not been read past MaxUnreadBytes is dropped, and
	// reading it returns ErrOverloaded.
	MaxUnreadBytes int64
	ErrOverloaded  error
	// A stream costs its client next to nothing. So once more than MaxStalled handlers wait for their
	// clients, or MaxUntaken replies of handlers that have returned, a stream that joins them has
	// CrowdedTimeout for all such waits.
	MaxStalled, MaxUntaken int64
	CrowdedTimeout         time.Duration

	unreadBytes, stalled, untaken atomic.Int64
}

type conn struct {
	config *Config
	socket net.Conn
	framer *http2.Framer // read by Serve alone, and written under mu

	mu      sync.Mutex
	streams map[uint32]*Stream
	lastID  uint32
	leaving bool // it has said GOAWAY, and closes when its streams have ended
	hungUp  bool // it has sent all that it ever will
	ended   bool // nothing more is read

	unsent   *bytes.Buffer // nil if empty
	flushing bool
	writers  []*Stream // that wait for a window or for unsent to shrink, oldest first
	encoder  *hpack.Encoder
	encoded  bytes.Buffer

	sendWindow       int64
	streamSendWindow int64 // the client's setting, to which each stream adds its own credit
	receiveWindow    window
}

// Serve reads a connection from just after the client's preface, which is where input must be, until
// the connection ends. Once ctx does, no more streams are opened.
//
// Each new stream is given to open, on the goroutine that reads. It must see to it that the stream's
// Start or Refuse is called, or its Reply succeeds, once. That goroutine also tells pay what each
// frame has cost beyond its length, as so many bytes more, and pay may hold it back.
func Serve(ctx context.Context, socket net.Conn, input io.Reader, config *Config, open func(*Stream), pay func(bytes int)) {
	c := &conn{
		config: config, socket: socket, streams: map[uint32]*Stream{},
		sendWindow: firstWindowBytes, streamSendWindow: firstWindowBytes, receiveWindow: window{size: connectionWindowBytes},
	}
	c.encoder = hpack.NewEncoder(&c.encoded)
	c.framer = http2.NewFramer(c, bufio.NewReaderSize(input, readBufferBytes))
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(tableBytes, nil), uint32(config.MaxHeaderBytes)
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.framer.SetReuseFrames()
	c.greet()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.leaveWhenDone(ctx)
	c.end(c.read(open, pay))
}

func (c *conn) greet() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.config.MaxStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.config.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
	)
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-firstWindowBytes)
}

// leaveWhenDone says goodbye when ctx ends, or no stream has been open for a whole IdleTimeout.
func (c *conn) leaveWhenDone(ctx context.Context) {
	for done, quietAt := false, int64(0); !done; {
		select {
		case <-ctx.Done():
		case <-time.After(c.config.IdleTimeout):
		}
		c.mu.Lock()
		if done = ctx.Err() != nil || quietAt == int64(c.lastID); done {
			c.leave(http2.ErrCodeNo)
		}
		if quietAt = -1; len(c.streams) == 0 {
			quietAt = int64(c.lastID)
		}
		c.mu.Unlock()
	}
}

func (c *conn) leave(code http2.ErrCode) {
	if !c.leaving {
		c.leaving = true
		_ = c.framer.WriteGoAway(c.lastID, code, nil)
	}
}

// end gives up on every stream, and has the socket closed once the client has been told why.
func (c *conn) end(cause error) {
	code, _ := errors.AsType[http2.ConnectionError](cause)
	if errors.Is(cause, http2.ErrFrameTooLarge) {
		code = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.fail(net.ErrClosed)
	}
	clear(c.streams)
	c.ended = true
	c.leave(http2.ErrCode(code))
	c.flushSoon()
}

func (c *conn) read(open func(*Stream), pay func(bytes int)) error {
	for {
		header, err := c.framer.ReadFrameHeader()
		if err != nil {
			return err
		}
		frame, err := c.framer.ReadFrameForHeader(header)
		var opened *Stream
		c.mu.Lock()
		costBytes := c.costBytes(header, frame)
		if err == nil {
			opened, err = c.receive(frame)
		} else if header.Type == http2.FrameHeaders {
			err = c.badHeaders(err)
		}
		if e, ok := err.(http2.StreamError); ok { //nolint:errorlint // the framer never wraps one
			c.reset(e.StreamID, e.Code)
			err = nil
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
		if opened != nil {
			open(opened)
		}
		pay(costBytes)
	}
}

// costBytes prices headers as they were decoded, since one byte on the wire can stand for thousands.
func (c *conn) costBytes(header http2.FrameHeader, frame http2.Frame) int {
	n := frameOverheadBytes
	switch header.Type {
	case http2.FrameHeaders:
		f, ok := frame.(*http2.MetaHeadersFrame)
		if !ok {
			return c.config.MaxHeaderBytes
		}
		for _, field := range f.Fields {
			n += int(field.Size())
		}
	case http2.FrameSettings, http2.FrameWindowUpdate:
		n += len(c.writers) // each is looked at
	}
	return n
}

// badHeaders says what becomes of a stream whose headers the framer would not take.
func (c *conn) badHeaders(err error) error {
	if e, ok := err.(http2.StreamError); ok { //nolint:errorlint // the framer never wraps one
		// With no cause they were not even decoded, so the client's table is no longer ours.
		if e.Cause == nil || e.StreamID%2 == 0 {
			return errProtocol
		}
		if !c.leaving {
			c.lastID = max(c.lastID, e.StreamID)
		}
	}
	return err
}

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
	errReset       = errors.New("the stream was reset")
)

// receive acts on a frame, and returns the stream that it opens, if any.
func (c *conn) receive(frame http2.Frame) (*Stream, error) {
	switch h := frame.Header(); h.Type {
	case http2.FrameData, http2.FrameRSTStream, http2.FrameWindowUpdate:
		if h.StreamID > c.lastID && !c.leaving { // it was never opened
			return nil, errProtocol
		}
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.receiveHeaders(f)
	case *http2.DataFrame:
		return nil, c.receiveData(f)
	case *http2.SettingsFrame:
		return nil, c.receiveSettings(f)
	case *http2.WindowUpdateFrame:
		return nil, c.receiveCredit(f)
	case *http2.RSTStreamFrame:
		if s := c.streams[f.StreamID]; s != nil {
			s.fail(errReset)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return nil, c.framer.WritePing(true, f.Data)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return nil, errProtocol
		}
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	return nil, nil
}

func (c *conn) receiveHeaders(f *http2.MetaHeadersFrame) (*Stream, error) {
	id := f.StreamID
	switch s := c.streams[id]; {
	case id%2 == 0 || f.Priority.StreamDep == id:
		return nil, errProtocol
	case s != nil && (s.complete || s.err != nil):
		return nil, s.violation(http2.ErrCodeStreamClosed)
	case s != nil && (!f.StreamEnded() || len(f.PseudoFields()) > 0):
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil:
		return nil, s.receive(nil, 0, true) // trailers
	case id <= c.lastID && len(f.PseudoFields()) > 0:
		return nil, errProtocol // a request that would otherwise wait for ever
	case id <= c.lastID || c.leaving:
		return nil, nil // sent before the client had heard
	}
	c.lastID = id
	if len(c.streams) >= c.config.MaxStreams {
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	s, err := c.newStream(f)
	if err == nil {
		c.streams[id] = s
	}
	return s, err
}

func (c *conn) receiveData(f *http2.DataFrame) error {
	if !c.receiveWindow.use(int(f.Length)) {
		return errFlowControl
	}
	if s := c.streams[f.StreamID]; s != nil {
		return s.receive(f.Data(), int(f.Length), f.StreamEnded())
	}
	c.release(0, &c.receiveWindow, int(f.Length))
	return nil
}

func (c *conn) receiveSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	err := f.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.streamSendWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	c.wakeWriter()
	return c.framer.WriteSettingsAck()
}

func (c *conn) receiveCredit(f *http2.WindowUpdateFrame) error {
	defer c.wakeWriter()
	if f.StreamID == 0 {
		if c.sendWindow += int64(f.Increment); c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	} else if s := c.streams[f.StreamID]; s != nil {
		if s.sendCredit += int64(f.Increment); c.streamSendWindow+s.sendCredit > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

// wakeWriter wakes the first writer that can go on, and that one wakes the next. To wake them all
// would let a frame of 13 bytes put hundreds of goroutines ahead of the node's own.
func (c *conn) wakeWriter() {
	if i := slices.IndexFunc(c.writers, (*Stream).writable); i >= 0 {
		c.writers[i].mayWrite.Signal()
	}
}

func (c *conn) reset(id uint32, code http2.ErrCode) {
	if s := c.streams[id]; s != nil {
		s.fail(errReset)
	}
	_ = c.framer.WriteRSTStream(id, code)
}

// A window counts the bytes that a client has sent, until it is told that it may send them again.
type window struct{ size, used, released int }

func (w *window) use(n int) bool {
	w.used += n
	return w.used <= w.size
}

// release gives bytes back to a window, and tells the client once they are worth a frame.
func (c *conn) release(id uint32, w *window, n int) {
	if w.released += n; w.released >= w.size/8 {
		_ = c.framer.WriteWindowUpdate(id, uint32(w.released))
		w.used, w.released = w.used-w.released, 0
	}
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write takes the framer's frames, under mu. It neither blocks nor fails: a broken socket ends the
// reading, and that ends the streams.
func (c *conn) Write(frame []byte) (int, error) {
	if c.hungUp {
		return len(frame), nil
	}
	if c.unsent == nil {
		c.unsent = buffers.Get().(*bytes.Buffer)
	}
	if c.unsent.Len() > maxUnsentBytes {
		_ = c.socket.Close()
		return len(frame), nil
	}
	c.flushSoon()
	return c.unsent.Write(frame)
}

func (c *conn) full() bool { return c.unsent != nil && c.unsent.Len() >= fullUnsentBytes }

func (c *conn) flushSoon() {
	if !c.flushing {
		c.flushing = true
		go c.flush()
	}
}

func (c *conn) flush() {
	runtime.Gosched() // so that the replies that are about to be ready share the write
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.unsent != nil {
		frames := c.unsent
		c.unsent = nil
		c.wakeWriter()
		c.mu.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.config.WriteTimeout))
		if _, err := frames.WriteTo(c.socket); err != nil {
			_ = c.socket.Close()
		}
		frames.Reset()
		buffers.Put(frames)
		c.mu.Lock()
	}
	if c.flushing = false; c.leaving && len(c.streams) == 0 {
		c.hangUp()
	}
}

// hangUp goes on reading for a while if it can. A closed socket answers the client's next frame with
// a reset, and throws away what it had yet to deliver: the end of the last replies.
func (c *conn) hangUp() {
	half, ok := c.socket.(interface{ CloseWrite() error })
	if c.ended || !ok {
		_ = c.socket.Close()
	} else if !c.hungUp {
		_ = half.CloseWrite()
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	}
	c.hungUp = true
}
