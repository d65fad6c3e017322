// Package h2 serves the streams of an HTTP/2 connection, with no goroutine for any of them. Frames,
// the decoding of headers and Huffman's code are x/net's.
//
// It exists because net/http's server keeps goroutines for each request, and spends nearly as much on
// a refusal as on an answer. Here a reply is a few bytes added to a buffer, and all that is in the
// buffer leaves in one write. It keeps no bodies and bounds no memory: its caller does both.
//
// It has no push and no priorities, its only interim reply is 100, and it drops trailers. It remembers nothing of a
// stream that has closed, so late frames for one are ignored, even where RFC 9113 calls them an error.
package h2

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// What every HTTP/2 peer begins with.
	frameBytes       = 16 << 10
	firstWindowBytes = 1<<16 - 1
	tableBytes       = 4 << 10

	// replyTableBytes holds a reply's usual headers. A table takes several times its size in memory.
	replyTableBytes = 1 << 10
	// Once a client has sent more than a few requests' fields, both tables may have grown to this much memory.
	fewFields, grownTablesBytes = 48, 24 << 10

	// How much of the requests' bodies may be on its way.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20

	unwantedBytes = 1 << 30 // of a body that comes after its reply, and is thrown away

	// MaxFields bounds a request's headers: one byte on the wire can be a whole field in memory.
	MaxFields       = 128
	smallFrameBytes = 2 << 10

	// A connection with busyStreams writes at most once in each flushDelay, so that its replies share writes.
	busyStreams = 8
	flushDelay  = time.Millisecond
	flushBytes  = 32 << 10

	creditUnusedAfter = 250 * time.Millisecond

	// warningTime is the most that a connection waits for the requests that a client sent before it heard that the server is leaving.
	warningTime = 500 * time.Millisecond
)

// Config describes how connections are served. Every field is required.
type Config struct {
	MaxStreams     int
	MaxHeaderBytes int
	IdleTimeout    time.Duration // a connection with no stream is closed within twice this

	watches rota // of all the connections' credit
}

// A Host is the socket beneath a connection, and the server above it. Only Read and Yield may block.
type Host interface {
	io.Writer
	// Read is told how many streams are open, and whether it may return ErrIdle in place of waiting.
	Read(buffer []byte, streams int, mayIdle bool) (int, error)
	// Overdue is asked after each frame. If it reports true, Yield follows, to let other connections go first.
	Overdue() bool
	// Yield reports false if the socket has closed.
	Yield() bool
	// HangUp closes the socket once the client has had all that was written.
	HangUp()
	// Holding says how much more than usual the connection's buffers now take.
	Holding(bytes int)
	// Credit is how many streams the client should open beyond those that are open. Below 0, it should not even replace those
	// as they end, but for the last. It is asked on any goroutine.
	Credit() int
	// CreditUnused says, on any goroutine, that a client has had room for more streams for a while, and opened none. So it
	// does while Credit is below 0, which leaves a client no room.
	CreditUnused()
	// Taken says that the client has made room for more of a reply that was waiting for a window.
	Taken()
	// Open is given each new stream, on the goroutine that reads. It must see to it that the stream
	// is sent a whole reply or is reset. If the request has no body, the Receiver is told so next.
	Open(*Stream, Head) Receiver
}

// A Conn is one connection.
type Conn struct {
	config *Config
	host   Host
	framer *http2.Framer // only writes, under mu

	// Serve's own.
	decoder                  *hpack.Decoder
	expanding                *headers // which it is decoding
	fragments                []byte   // of headers that go on in further frames
	hasSettings              bool     // the client has sent its first frame, which must be SETTINGS
	fields                   int      // that the client has sent, until they are more than fewFields
	bufferBytes, tablesBytes int      // that the host has been told of

	mu      sync.Mutex
	streams openStreams
	lastID  uint32
	allowed int  // the limit on streams that the client was last told
	warned  bool // it has said that it will leave, and takes requests until the client has heard
	leaving bool // it has said GOAWAY, and closes when its streams have ended
	hungUp  bool // it has sent all that it ever will

	unsent     *bytes.Buffer // nil if empty
	reading    bool          // Serve has frames in hand, and will flush after them
	corks      int           // each holds replies back until it is taken out
	flushedAt  time.Time     // of the last reply that was not sent by Serve
	flushDue   bool
	flushTimer *time.Timer
	writers    []*Stream  // that wait for a window
	changed    []*Stream  // whose receivers are to be told, once mu is unlocked
	fewChanged [2]*Stream // room for them
	encoder    encoder

	sendWindow       int64
	streamSendWindow int64 // the client's setting, to which each stream adds its own credit
	receiveWindow    window

	watchesCredit bool // a timer is due to see whether the client uses it
	idleTimer     *time.Timer
	quietAt       int64 // the last id when the connection was last seen with no stream, or -1
}

// Greet begins a zero Conn, for a client whose preface has been read. Serve must follow.
func (c *Conn) Greet(host Host, config *Config) {
	c.config, c.host, c.encoder.maxBytes = config, host, replyTableBytes
	c.decoder = hpack.NewDecoder(tableBytes, func(field hpack.HeaderField) { c.expanding.add(field) })
	c.sendWindow, c.streamSendWindow, c.receiveWindow.size = firstWindowBytes, firstWindowBytes, connectionWindowBytes
	c.framer = http2.NewFramer((*output)(c), nil)

	c.mu.Lock()
	defer c.unlock()
	c.idleTimer = time.AfterFunc(config.IdleTimeout, c.leaveIfIdle)
	c.allowed = min(max(host.Credit(), 1), config.MaxStreams)
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.allowed)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(config.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
	)
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-firstWindowBytes)
}

// grantCredit keeps the client's limit on streams near the number that are open, plus its credit. Only
// Config.MaxStreams is enforced, since the client may have opened more before it heard.
func (c *Conn) grantCredit() {
	credit := c.host.Credit()
	limit := min(len(c.streams)+credit, c.config.MaxStreams)
	if credit < 0 {
		limit, credit = 1, 0
	}
	if limit < c.config.MaxStreams && !c.leaving && !c.watchesCredit {
		c.watchCredit()
	}
	tooLow := c.allowed < limit && (c.allowed <= limit-credit/2 || limit == c.config.MaxStreams)
	if c.leaving || !tooLow && c.allowed <= limit+credit {
		return
	}
	c.allowed = limit
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(limit)},
		// This changes nothing, but without it Go's client does not wake a request that waits for a stream.
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
	)
}

// watchCredit gives credit back to a client that does not use what it has. That client may be stuck: Go's counts
// the streams that it has promised to its callers, and opens none of them while they are over the limit.
func (c *Conn) watchCredit() {
	c.watchesCredit = true
	lastID, hadRoom := c.lastID, len(c.streams) < c.allowed
	heldToOne := c.host.Credit() < 0
	c.config.watches.add(func() {
		c.mu.Lock()
		defer c.unlock()
		if (hadRoom || heldToOne) && c.lastID == lastID {
			c.host.CreditUnused()
		}
		c.watchesCredit = false
		c.grantCredit()
	})
}

// Serve reads the connection until the host returns ErrIdle, and then reports true: call it again when there is more. Otherwise
// the connection has ended, so it closes every stream, and tells the client why.
func (c *Conn) Serve() (idle bool) {
	in := borrowInput(c)
	cause := c.read(in)
	if cause == ErrIdle { //nolint:errorlint // it is never wrapped
		in.giveBack()
		return true
	}
	code, _ := errors.AsType[http2.ConnectionError](cause)
	if errors.Is(cause, http2.ErrFrameTooLarge) {
		code = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	c.mu.Lock()
	defer c.unlock()
	for len(c.streams) > 0 {
		c.streams[len(c.streams)-1].stream.close()
	}
	c.reading = false
	c.leave(http2.ErrCode(code))
	return false
}

// Leave tells the client to open no more streams, and hangs up once the open ones have ended. As RFC 9113 advises in 6.8,
// it first waits a round trip for the requests that are on their way, since not every client or proxy sends a refused one again.
func (c *Conn) Leave() {
	c.mu.Lock()
	defer c.unlock()
	if c.warned || c.leaving {
		return
	}
	c.warned = true
	_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	_ = c.framer.WritePing(false, [8]byte{})
	c.idleTimer.Reset(warningTime)
}

func (c *Conn) leaveIfIdle() {
	c.mu.Lock()
	defer c.unlock()
	if c.warned || c.leaving || c.quietAt == int64(c.lastID) {
		c.leave(http2.ErrCodeNo)
		return
	}
	c.quietAt = -1
	if len(c.streams) == 0 {
		c.quietAt = int64(c.lastID)
	}
	c.idleTimer.Reset(c.config.IdleTimeout)
}

func (c *Conn) leave(code http2.ErrCode) {
	if !c.leaving {
		c.leaving = true
		c.idleTimer.Stop()
		_ = c.framer.WriteGoAway(c.lastID, code, nil)
	}
}

// An arrival is what a frame brought for the host.
type arrival struct {
	stream *Stream
	opens  bool
	body   []byte
	last   bool
}

func (c *Conn) read(in *input) error {
	h := &in.headers
	for {
		header, err := in.nextFrame(h.id == 0)
		if err != nil {
			return err
		}
		if c.hasSettings = c.hasSettings || header.Type == http2.FrameSettings; !c.hasSettings {
			return errProtocol
		}
		heldBytes := c.bufferBytes + c.tablesBytes
		if header.Length > smallFrameBytes {
			c.bufferBytes = max(c.bufferBytes, 2*frameBytes) // the framer and the decoder keep their largest buffers
		}
		// A client can make headers that go on in further frames take as long as it likes, and both
		// they and the decoder's buffer can be many times their size on the wire.
		if header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndHeaders) {
			c.bufferBytes = 4 * c.config.MaxHeaderBytes
		}
		if c.bufferBytes+c.tablesBytes > heldBytes {
			c.host.Holding(c.bufferBytes + c.tablesBytes)
		}
		frame, err := in.framer.ReadFrameForHeader(header)
		var whole bool
		if header.Type == http2.FrameHeaders || header.Type == http2.FrameContinuation {
			if _, ok := errors.AsType[http2.StreamError](err); ok {
				return errProtocol // they were not decoded, so the client's table is no longer ours
			} else if err == nil {
				whole, err = c.gather(h, frame)
			}
		}
		if whole && c.tablesBytes == 0 {
			if c.fields += h.fields; c.fields > fewFields {
				c.tablesBytes = grownTablesBytes
				c.host.Holding(c.bufferBytes + c.tablesBytes)
			}
		}
		var a arrival
		c.mu.Lock()
		if err == nil && whole {
			a, err = c.receiveHeaders(h)
		} else if err == nil {
			a, err = c.receive(frame)
		}
		if e, ok := err.(http2.StreamError); ok { //nolint:errorlint // the framer never wraps one
			c.reset(e.StreamID, e.Code)
			err = nil
		}
		c.unlock()
		if err != nil {
			return err
		}
		if a.opens {
			a.stream.receiver = c.host.Open(a.stream, h.Head)
		}
		if whole {
			*h = headers{} // nobody is charged for them now
		}
		if a.stream != nil {
			a.stream.receiver.Receive(a.body, a.last)
		}
		if c.host.Overdue() && !c.yield() {
			return net.ErrClosed
		}
	}
}

func (c *Conn) yield() (open bool) {
	c.pause()
	defer c.resume()
	return c.host.Yield()
}

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// receive acts on a frame.
func (c *Conn) receive(frame http2.Frame) (none arrival, err error) {
	switch h := frame.Header(); h.Type {
	case http2.FrameData, http2.FrameRSTStream, http2.FrameWindowUpdate:
		if h.StreamID > c.lastID && !c.leaving { // it was never opened
			return none, errProtocol
		}
	}
	switch f := frame.(type) {
	case *http2.DataFrame:
		c.replenish(0, &c.receiveWindow, int(f.Length))
		if s := c.streams.find(f.StreamID); s != nil {
			return s.receive(f.Data(), int(f.Length), f.StreamEnded())
		}
	case *http2.SettingsFrame:
		return none, c.receiveSettings(f)
	case *http2.WindowUpdateFrame:
		return none, c.receiveCredit(f)
	case *http2.RSTStreamFrame:
		if s := c.streams.find(f.StreamID); s != nil {
			s.close()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return none, c.framer.WritePing(true, f.Data)
		} else if c.warned {
			c.leave(http2.ErrCodeNo)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return none, errProtocol
		}
	case *http2.PushPromiseFrame:
		return none, errProtocol
	}
	return none, nil
}

func (c *Conn) receiveSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	err := f.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.streamSendWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			c.encoder.limit(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(c.streams, func(n numbered) bool {
		return n.stream != nil && c.streamSendWindow+n.stream.sendCredit > math.MaxInt32
	}) {
		return errFlowControl
	}
	defer c.resumeWriters() // after the acknowledgement, before which a client may hold us to its old window
	return c.framer.WriteSettingsAck()
}

func (c *Conn) receiveCredit(f *http2.WindowUpdateFrame) error {
	defer c.resumeWriters()
	if f.StreamID == 0 {
		c.sendWindow += int64(f.Increment)
		if c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	} else if s := c.streams.find(f.StreamID); s != nil {
		s.sendCredit += int64(f.Increment)
		if c.streamSendWindow+s.sendCredit > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *Conn) reset(id uint32, code http2.ErrCode) {
	if s := c.streams.find(id); s != nil {
		s.close()
	}
	_ = c.framer.WriteRSTStream(id, code)
}

// A window counts the bytes that a client has sent since it was last told that it may send more.
type window struct{ size, used int }

// replenish gives bytes straight back to a window, once they are worth a frame.
func (c *Conn) replenish(id uint32, w *window, n int) {
	w.used += n
	if w.used >= w.size/8 {
		_ = c.framer.WriteWindowUpdate(id, uint32(w.used))
		w.used = 0
	}
}

// unlock ends every hold of mu. It sees that what was written leaves, and then tells receivers what
// has become of their streams, so that they may use the connection in turn.
func (c *Conn) unlock() {
	switch {
	case c.leaving && len(c.streams) == 0 && !c.hungUp:
		c.flush()
		c.hungUp = true
		c.host.HangUp()
	case c.unsent == nil || c.reading || c.corks > 0:
	case len(c.streams) < busyStreams:
		c.flush()
	case c.flushDue:
	case time.Since(c.flushedAt) > flushDelay:
		c.flush()
		c.flushedAt = time.Now()
	case c.flushTimer == nil:
		c.flushDue, c.flushTimer = true, time.AfterFunc(flushDelay, c.flushLate)
	default:
		c.flushDue = true
		c.flushTimer.Reset(flushDelay)
	}
	if len(c.changed) == 0 {
		c.mu.Unlock()
		return
	}
	changed := append(make([]*Stream, 0, len(c.fewChanged)), c.changed...)
	clear(c.fewChanged[:])
	c.changed = c.fewChanged[:0]
	c.mu.Unlock()
	for _, s := range changed {
		if s.closed.Load() {
			s.receiver.Closed()
		} else {
			s.receiver.Sent()
		}
	}
}

// Cork holds replies back, so that they share a write. Uncork must follow, and nothing may block in between.
func (c *Conn) Cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corks++
}

// Uncork sends what was held back, even if another cork is still in.
func (c *Conn) Uncork() {
	c.mu.Lock()
	defer c.unlock()
	c.corks--
	c.flush()
}

func (c *Conn) flushLate() {
	c.mu.Lock()
	defer c.unlock()
	c.flushDue, c.flushedAt = false, time.Now()
	c.flush()
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *Conn) flush() {
	if c.unsent != nil {
		_, _ = c.unsent.WriteTo(c.host) // a broken socket ends the reading, and that ends the streams
		c.unsent.Reset()
		buffers.Put(c.unsent)
		c.unsent = nil
	}
}

// output takes the framer's frames, under mu.
type output Conn

func (o *output) Write(frame []byte) (int, error) {
	if o.hungUp {
		return len(frame), nil
	}
	if o.unsent == nil {
		o.unsent = buffers.Get().(*bytes.Buffer)
	}
	o.unsent.Write(frame)
	if o.unsent.Len() >= flushBytes {
		(*Conn)(o).flush()
	}
	return len(frame), nil
}
