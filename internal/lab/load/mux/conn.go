package mux

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// What RFC 9113 has a client assume until the server's settings come.
	firstStreams, firstWindowBytes, frameBytes, tableBytes = 100, 1<<16 - 1, 16 << 10, 4 << 10
	// receiveWindowBytes is so large that a reply never waits for it.
	receiveWindowBytes = 1 << 30
	// writeBytes is about the most in one write, so that a large body does not keep small requests waiting.
	writeBytes = 256 << 10
	// A connection takes no new requests past lastStreamID, well before the ids run out.
	lastStreamID = 1 << 30
	// A connection that has been silent for two of these periods is pinged, and after a third it is closed.
	silencePeriod = 5 * time.Second
)

var (
	errSilent   = errors.New("the server does not answer a ping")
	errGoneAway = errors.New("the server is closing the connection")
)

// A stream is one request. Whoever takes it off its connection, with release, calls done.
type stream struct {
	Request  // its Body is what has yet to be sent
	done     func(*Reply, error)
	timeout  *time.Timer
	patience time.Duration // once it has been sent

	id       uint32 // 0 until its headers are written
	credit   int    // its send window, less the connection's streamWindow
	released bool
	reply    *Reply // the reader's own
}

// An indexedField is one that the encoder's table holds, with the byte that stands for it until the table changes.
type indexedField struct {
	Field
	code byte
}

// A conn is one connection. Its lock is never held while the socket is read or written.
type conn struct {
	socket       net.Conn
	scheme, host string
	wake         chan struct{} // the writer has work

	reserved, allowed atomic.Int64 // streams
	leaving           atomic.Bool  // it takes no new requests
	silentPeriods     atomic.Int32

	mu                   sync.Mutex
	err                  error
	framer               *http2.Framer // writes to out; only the reader reads from it, and needs no lock to
	out, block           bytes.Buffer
	encoder              *hpack.Encoder // writes to block
	indexed              []indexedField
	unopened, sending    []*stream
	heldBack             bool // the server's limit on streams has kept some unopened
	open                 map[uint32]*stream
	nextID               uint32
	window, streamWindow int // what the server will take: in all, and of a new stream
	watchdog             *time.Timer
}

// The framer and the encoder write to memory, which cannot fail, so their errors are ignored throughout.

func newConn(socket net.Conn, scheme, host string) *conn {
	c := &conn{
		socket: socket, scheme: scheme, host: host, wake: make(chan struct{}, 1),
		open: map[uint32]*stream{}, nextID: 1, window: firstWindowBytes, streamWindow: firstWindowBytes,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.allowed.Store(firstStreams)
	c.framer, c.encoder = http2.NewFramer(&c.out, bufio.NewReaderSize(socket, frameBytes)), hpack.NewEncoder(&c.block)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.out.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes)
	c.watchdog = time.AfterFunc(silencePeriod, c.checkSilence)
	c.wakeWriter()
	go func() { c.end(c.write()) }()
	go func() { c.end(newReader(c).run()) }()
	return c
}

// reserve takes the room for one request, which release gives back.
func (c *conn) reserve() bool {
	if c.reserved.Add(1) <= c.allowed.Load() && !c.leaving.Load() {
		return true
	}
	c.reserved.Add(-1)
	return false
}

// overbook is reserve for a request that will wait here until the server allows it.
func (c *conn) overbook() bool {
	if c.leaving.Load() {
		return false
	}
	c.reserved.Add(1)
	return true
}

// excess is how many of its requests wait for the server to allow them.
func (c *conn) excess() int64 { return c.reserved.Load() - c.allowed.Load() }

// start queues a stream whose room has been reserved.
func (c *conn) start(s *stream, timeout time.Duration) {
	c.mu.Lock()
	s.patience = timeout
	s.timeout = time.AfterFunc(timeout, func() { c.cancel(s, context.DeadlineExceeded) })
	if c.heldBack {
		s.timeout.Stop()
	}
	if c.leaving.Load() {
		c.fail(s, cmp.Or(c.err, errGoneAway))
	} else {
		c.unopened = append(c.unopened, s)
	}
	c.mu.Unlock()
	c.wakeWriter()
}

// cancel fails a stream that the server may still be working on.
func (c *conn) cancel(s *stream, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.released && s.id != 0 {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
		c.wakeWriter()
	}
	c.fail(s, err)
}

// fail ends a stream with an error, unless it has ended already. The caller holds the lock.
func (c *conn) fail(s *stream, err error) {
	if !s.released {
		c.release(s)
		go s.done(nil, err)
	}
}

// release takes a stream off the connection. The caller holds the lock.
func (c *conn) release(s *stream) {
	s.released, s.Body = true, nil
	s.timeout.Stop()
	c.reserved.Add(-1)
	delete(c.open, s.id)
	if len(c.unopened) > 0 || c.leaving.Load() {
		c.wakeWriter()
	}
}

func (c *conn) end(err error) {
	c.leaving.Store(true)
	c.mu.Lock()
	if c.err != nil {
		c.mu.Unlock()
		return
	}
	c.err = err
	c.watchdog.Stop()
	c.failFrom(0, err)
	c.mu.Unlock()
	c.wakeWriter()
	_ = c.socket.Close() // nothing is waiting on it
}

// failFrom fails the streams from an id up, and those that have none yet. The caller holds the lock.
func (c *conn) failFrom(first uint32, err error) {
	for _, s := range c.unopened {
		c.fail(s, err)
	}
	for id, s := range c.open {
		if id >= first {
			c.fail(s, err)
		}
	}
}

func (c *conn) hasEnded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil
}

func (c *conn) checkSilence() {
	periods := c.silentPeriods.Add(1)
	if periods == 3 {
		c.end(errSilent)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if periods == 2 {
		_ = c.framer.WritePing(false, [8]byte{})
		c.wakeWriter()
	}
	if c.err == nil {
		c.watchdog.Reset(silencePeriod)
	}
}

func (c *conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// write sends frames until the connection must end, and says why.
func (c *conn) write() error {
	var frames bytes.Buffer
	for {
		<-c.wake
		c.mu.Lock()
		c.writeStreams()
		frames, c.out = c.out, frames
		finished := c.leaving.Load() && len(c.open)+len(c.unopened) == 0
		c.mu.Unlock()
		if finished {
			return errGoneAway
		}
		if frames.Len() >= writeBytes {
			c.wakeWriter()
		}
		if _, err := frames.WriteTo(c.socket); err != nil {
			return err
		}
	}
}

// writeStreams writes all that the server's limits allow, oldest first.
func (c *conn) writeStreams() {
	for _, s := range c.sending {
		c.writeBody(s)
	}
	taken := 0
	for _, s := range c.unopened {
		if !s.released {
			if int64(len(c.open)) >= c.allowed.Load() {
				break
			}
			if c.heldBack { // or it would be sent just as its time ran out, and no server could answer it
				s.timeout.Reset(s.patience)
			}
			c.writeHeaders(s)
			c.writeBody(s)
			c.sending = append(c.sending, s)
		}
		taken++
	}
	c.unopened = slices.Delete(c.unopened, 0, taken)
	c.heldBack = len(c.unopened) > 0
	c.sending = slices.DeleteFunc(c.sending, func(s *stream) bool { return len(s.Body) == 0 })
}

func (c *conn) writeHeaders(s *stream) {
	s.id, c.open[c.nextID] = c.nextID, s
	if c.nextID += 2; c.nextID > lastStreamID {
		c.leaving.Store(true)
	}
	method := http.MethodGet
	if s.Body != nil {
		method = http.MethodPost
	}
	c.block.Reset()
	c.encode(Field{Name: ":authority", Value: c.host}, Field{Name: ":method", Value: method}, Field{Name: ":scheme", Value: c.scheme})
	const unindexedPath, huffmanFlag, longestInOneByte = 0x04, 0x80, 126 // RFC 7541, sections 6.2.2 and 5.2
	if length := hpack.HuffmanEncodeLength(s.Path); s.Body == nil && length <= longestInOneByte {
		// Each read has another path, so like a browser this keeps it out of the table.
		c.block.Write(hpack.AppendHuffmanString(append(c.block.AvailableBuffer(), unindexedPath, huffmanFlag|byte(length)), s.Path))
	} else {
		c.encode(Field{Name: ":path", Value: s.Path})
	}
	c.encode(s.Header...)
	if s.Body != nil {
		c.encode(Field{Name: "content-length", Value: strconv.Itoa(len(s.Body))})
	}
	first := c.block.Next(frameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndStream: len(s.Body) == 0, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		next := c.block.Next(frameBytes)
		_ = c.framer.WriteContinuation(s.id, c.block.Len() == 0, next)
	}
}

// encode remembers the fields that took one byte, since the encoder looks each up in four maps.
func (c *conn) encode(fields ...Field) {
	for _, field := range fields {
		if i := slices.IndexFunc(c.indexed, func(known indexedField) bool { return known.Field == field }); i >= 0 {
			c.block.WriteByte(c.indexed[i].code)
			continue
		}
		before := c.block.Len()
		_ = c.encoder.WriteField(field)
		if c.block.Len() == before+1 {
			c.indexed = append(c.indexed, indexedField{field, c.block.Bytes()[before]})
		} else {
			c.indexed = c.indexed[:0]
		}
	}
}

func (c *conn) writeBody(s *stream) {
	for c.out.Len() < writeBytes {
		n := min(len(s.Body), frameBytes, c.window, c.streamWindow+s.credit)
		if n <= 0 {
			return
		}
		_ = c.framer.WriteData(s.id, n == len(s.Body), s.Body[:n])
		s.Body, s.credit, c.window = s.Body[n:], s.credit-n, c.window-n
	}
}
