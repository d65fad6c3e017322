package h2

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Receiver hears what becomes of a stream. None of its methods may block.
type Receiver interface {
	// Receive is given each piece of the request's body, which it must not keep. The first call comes
	// with the head, and has no data. Until then nothing may be sent.
	Receive(data []byte, last bool)
	// Sent says that a part of the reply that was not the last has all been written.
	Sent()
	// Closed says that the whole reply has been written, or never will be. It may be said twice.
	Closed()
}

// A Stream is the way to reply to a request.
type Stream struct {
	conn     *Conn
	receiver Receiver
	id       uint32
	headOnly bool
	closed   atomic.Bool

	// Under the connection's lock.
	complete, last bool // the request has all arrived; unsent ends the reply
	expectedBytes  int64
	receiveWindow  window
	sendCredit     int64
	unsent         []byte
}

// openStreams are a connection's streams, in the order of their ids. A map would take more memory, and more misses of the cache.
type openStreams []numbered

type numbered struct {
	id     uint32
	stream *Stream
}

func (o openStreams) search(id uint32) (place int, found bool) {
	if last := len(o) - 1; last >= 0 && id > o[last].id {
		return len(o), false
	} else if last >= 0 && id == o[last].id {
		return last, true
	}
	return slices.BinarySearchFunc(o, id, func(n numbered, id uint32) int { return cmp.Compare(n.id, id) })
}

// find returns nil if the stream is not open.
func (o openStreams) find(id uint32) *Stream {
	if place, found := o.search(id); found {
		return o[place].stream
	}
	return nil
}

func (o openStreams) without(id uint32) openStreams {
	const fewStreams = 32
	if place, found := o.search(id); found {
		o = slices.Delete(o, place, place+1)
	}
	if cap(o) > fewStreams && len(o) < cap(o)/4 {
		return append(openStreams(nil), o...)
	}
	return o
}

// Conn returns the stream's connection.
func (s *Stream) Conn() *Conn { return s.conn }

func (s *Stream) violation(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.id, Code: code}
}

// receive takes a piece of the body, which with its padding took up frameLength of the windows.
func (s *Stream) receive(data []byte, frameLength int, last bool) (none arrival, err error) {
	if s.complete {
		return none, s.violation(http2.ErrCodeStreamClosed)
	}
	if s.expectedBytes >= 0 {
		s.expectedBytes -= int64(len(data))
		if s.expectedBytes < 0 || last && s.expectedBytes > 0 {
			return none, s.violation(http2.ErrCodeProtocol)
		}
	}
	s.complete = last
	if !last {
		s.conn.replenish(s.id, &s.receiveWindow, frameLength)
	}
	return arrival{stream: s, body: data, last: last}, nil
}

// CopiedBytes is the largest body that may be overwritten as soon as Send has returned.
const CopiedBytes = 8 << 10

// Send sends a part of the reply, and never blocks. Only the first has a status and a header, whose
// names must be in lower case. It keeps the body, or a copy of a small one, until the client's windows have room for it; then the
// receiver hears Sent or Closed, and only then may there be another part.
func (s *Stream) Send(status int, header []hpack.HeaderField, body []byte, last bool) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if s.closed.Load() {
		return
	}
	if s.headOnly {
		body = nil
	}
	if !c.reading { // or a block's replies would let the client send as many requests at once
		c.grantCredit()
	}
	s.unsent, s.last = body, last
	// Headers do not wait for a window: a client may open none until it has seen them.
	if status != 0 {
		s.writeHeaders(status, header, last && len(body) == 0)
	} else if last && len(body) == 0 {
		_ = c.framer.WriteData(s.id, true, nil)
	}
	if len(body) == 0 {
		s.finishPart()
		return
	}
	for s.writeFrame() { //nolint:revive // it does the work
	}
	if len(s.unsent) > 0 {
		if len(body) <= CopiedBytes {
			s.unsent = bytes.Clone(s.unsent)
		}
		c.writers = append(c.writers, s)
	}
}

// Reset ends the stream without a whole reply.
func (s *Stream) Reset() {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if !s.closed.Load() {
		s.conn.reset(s.id, http2.ErrCodeCancel)
	}
}

// writeFrame reports whether there was anything to write, and room for some of it.
func (s *Stream) writeFrame() bool {
	c := s.conn
	n := min(int64(len(s.unsent)), frameBytes, c.sendWindow, c.streamSendWindow+s.sendCredit)
	if n <= 0 {
		return false
	}
	c.sendWindow -= n
	s.sendCredit -= n
	c.writeRaw(http2.FrameData, endsStream(s.last && n == int64(len(s.unsent))), s.id, s.unsent[:n])
	s.unsent = s.unsent[n:]
	if len(s.unsent) == 0 {
		s.finishPart()
	}
	return true
}

func endsStream(last bool) http2.Flags {
	if last {
		return http2.FlagDataEndStream // which is the same bit for headers
	}
	return 0
}

// writeRaw goes round the framer, which would keep a buffer of the largest frame that it had ever written.
func (c *Conn) writeRaw(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	var header [9]byte // the length in three bytes, the type, the flags and the stream
	binary.BigEndian.PutUint32(header[:], uint32(len(payload))<<8)
	header[3], header[4] = byte(kind), byte(flags)
	binary.BigEndian.PutUint32(header[5:], id)
	_, _ = (*output)(c).Write(header[:])
	_, _ = (*output)(c).Write(payload)
}

// resumeWriters gives each a frame in turn, so that a small reply need not wait for a large one.
func (c *Conn) resumeWriters() {
	for wrote := true; wrote; {
		wrote = false
		for _, s := range c.writers {
			wrote = s.writeFrame() || wrote
		}
		if wrote {
			c.host.Taken()
		}
		c.dropWriters()
	}
}

// dropWriters forgets those that have nothing left to write, and the room that they took.
func (c *Conn) dropWriters() {
	c.writers = slices.DeleteFunc(c.writers, func(s *Stream) bool { return len(s.unsent) == 0 })
	if len(c.writers) < cap(c.writers)/4 {
		c.writers = append([]*Stream(nil), c.writers...)
	}
}

func (s *Stream) finishPart() {
	s.unsent = nil
	if !s.last {
		s.conn.changed = append(s.conn.changed, s)
		return
	}
	if !s.complete { // RFC 9113 would have a reset here, but then curl 7 throws the reply away
		_ = s.conn.framer.WriteWindowUpdate(s.id, unwantedBytes)
	}
	s.close()
}

// close frees the stream's share of MaxStreams. It must come under the same hold of the lock as the last
// frame, since a client may open another stream as soon as it has seen that.
func (s *Stream) close() {
	c := s.conn
	if len(s.unsent) > 0 {
		s.unsent = nil
		c.dropWriters()
	}
	s.closed.Store(true)
	c.streams = c.streams.without(s.id)
	c.changed = append(c.changed, s)
}

func (s *Stream) writeHeaders(status int, fields []hpack.HeaderField, last bool) {
	const usualBytes = 256
	c := s.conn
	block := c.encoder.appendField(make([]byte, 0, usualBytes), hpack.HeaderField{Name: ":status", Value: StatusText(status)})
	for _, field := range fields {
		block = c.encoder.appendField(block, field)
	}
	kind, flags := http2.FrameHeaders, endsStream(last)
	for ; len(block) > frameBytes; block = block[frameBytes:] { // a redirect can repeat a long URL
		c.writeRaw(kind, flags, s.id, block[:frameBytes])
		kind, flags = http2.FrameContinuation, 0
	}
	c.writeRaw(kind, flags|http2.FlagHeadersEndHeaders, s.id, block)
}

// StatusText returns a status in digits.
func StatusText(status int) string {
	if status == http.StatusOK {
		return "200"
	}
	return strconv.Itoa(status)
}
