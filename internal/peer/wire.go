package peer

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHandshakeBytes bounds what a peer can make TLS buffer before it has proved its key.
	maxHandshakeBytes = 8 << 10
	// flushBytes is the most that goes into one write to a socket.
	flushBytes = 128 << 10
	// stallLimit is how long a peer may leave that write unfinished before it loses its link.
	stallLimit = 20 * time.Second
	// upFrontBytes is the most that is allocated for a non-member's message before its body has arrived.
	upFrontBytes = 16 << 10
)

// A message is what travels on a lane: a header, then a body.
type message struct {
	kind kind
	call uint32 // pairs a reply with its request, and an echo with its probe
	body []byte
}

type kind uint8

const (
	kindFrame kind = iota + 1
	kindPing
	kindPong
	kindRequest
	kindReply
	kindRefusal
	kindCancel
	kindProbe
	kindEcho
)

func (k kind) isAnswer() bool { return k == kindReply || k == kindRefusal }

func (k kind) isKeepalive() bool { return k == kindPing || k == kindPong }

const (
	headerBytes     = 9
	maxRefusalBytes = 1 << 10
)

// maxBodyBytes says which kinds may travel on which lane, and how large they may be.
var maxBodyBytes = [laneCount]map[kind]int{
	Votes: {kindFrame: MaxVotesFrameBytes, kindPing: pingBytes, kindPong: pingBytes, kindEcho: 0},
	Bulk:  {kindFrame: MaxBulkFrameBytes, kindPing: pingBytes, kindPong: pingBytes, kindProbe: 0},
	calls: {
		kindRequest: replyLimitBytes + MaxRequestBytes, kindReply: MaxReplyBytes, kindRefusal: maxRefusalBytes,
		kindCancel: 0, kindPing: pingBytes, kindPong: pingBytes,
	},
}

func (m message) appendHeader(b []byte) []byte {
	b = append(b, byte(m.kind))
	b = binary.BigEndian.AppendUint32(b, m.call)
	return binary.BigEndian.AppendUint32(b, uint32(len(m.body)))
}

// parseHeader returns a message without its body, and the size of that body.
func parseHeader(lane Lane, header *[headerBytes]byte) (message, int, error) {
	m := message{kind: kind(header[0]), call: binary.BigEndian.Uint32(header[1:])}
	size := binary.BigEndian.Uint32(header[5:])
	limit, allowed := maxBodyBytes[lane][m.kind]
	if !allowed || size > uint32(limit) {
		return m, 0, fmt.Errorf("the %v lane carries no message of kind %d and %d bytes", lane, m.kind, size)
	}
	return m, int(size), nil
}

// readBody reads size bytes. Beyond trustedBytes it allocates only in proportion to what has come.
func readBody(r io.Reader, size, trustedBytes int) ([]byte, error) {
	body := make([]byte, min(size, trustedBytes))
	for filled := 0; ; {
		if _, err := io.ReadFull(r, body[filled:]); err != nil {
			return nil, err
		}
		filled = len(body)
		if filled == size {
			return body, nil
		}
		grown := make([]byte, min(size, 4*filled))
		copy(grown, body)
		body = grown
	}
}

// A wire is one TLS connection.
type wire struct {
	*tls.Conn
	socket  *socket
	writeBy time.Time // the deadline that flush last set
}

func newWire(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *wire {
	s := &socket{Conn: conn}
	return &wire{Conn: side(s, config), socket: s}
}

// Close skips TLS's close_notify, which would wait for a peer that does not read.
func (w *wire) Close() error { return w.socket.Close() }

// buffers are shared by all wires, so that an idle one holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// writeBatch gives a batch to flush in as few parts as it can, and so saves TLS records and system calls.
func writeBatch(batch []message, flush func(plain []byte) error) error {
	pooled := buffers.Get().(*[]byte)
	plain := (*pooled)[:0]
	defer func() { *pooled = plain; buffers.Put(pooled) }()
	for _, m := range batch {
		plain = m.appendHeader(plain)
		body := m.body
		for len(plain)+len(body) > flushBytes {
			fits := max(flushBytes-len(plain), 0)
			plain, body = append(plain, body[:fits]...), body[fits:]
			if err := flush(plain); err != nil {
				return err
			}
			plain = plain[:0]
		}
		plain = append(plain, body...)
	}
	return flush(plain)
}

// flush sends plain in one system call, where TLS alone would make one for every 16 KiB.
func (w *wire) flush(plain []byte) error {
	sealed := buffers.Get().(*[]byte)
	defer buffers.Put(sealed)
	*sealed = (*sealed)[:0]

	w.socket.divert(sealed)
	_, err := w.Write(plain)
	w.socket.divert(nil)
	if err != nil {
		return err
	}
	if now := time.Now(); w.writeBy.Sub(now) < stallLimit { // most writes then move no timer
		w.writeBy = now.Add(stallLimit + beatInterval)
		if err := w.SetWriteDeadline(w.writeBy); err != nil {
			return err
		}
	}
	_, err = w.socket.Conn.Write(*sealed)
	return err
}

// A socket lies under TLS. It bounds the handshake, notices signs of life and gathers records.
type socket struct {
	net.Conn
	heard atomic.Bool // bytes have come since this was last cleared

	// Only the reader uses these.
	secured        bool
	handshakeBytes int

	mu       sync.Mutex // TLS may write an alert from the reader's goroutine
	diverted *[]byte
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.secured && s.handshakeBytes > maxHandshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := s.Conn.Read(p)
	s.handshakeBytes += n
	s.heard.Store(true)
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.diverted == nil {
		return s.Conn.Write(p)
	}
	*s.diverted = append(*s.diverted, p...)
	return len(p), nil
}

// divert makes writes go to the end of buffer, or to the network again if it is nil.
func (s *socket) divert(buffer *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.diverted = buffer
}
