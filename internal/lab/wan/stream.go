package wan

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A stream is one end of a connection in a Memory.
type stream struct {
	host *Host
	peer *stream

	unsent             [][]byte // nil stands for the end of the stream, here and in a segment
	arriving           []segment
	unread             int // of what this end wrote
	closed, ended      bool
	readable, writable signal
	readBy, writeBy    time.Time
}

type segment struct {
	data []byte
	due  time.Time
}

// A signal wakes those who wait for it. Unlike a mutex, a sync.Cond lets simulated time go on.
type signal struct {
	cond  sync.Cond
	timer *time.Timer
}

// wait returns at the next broadcast, or at a time if that is not zero.
func (s *signal) wait(until time.Time) {
	switch {
	case until.IsZero():
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(until), func() {
			s.cond.L.Lock()
			defer s.cond.L.Unlock()
			s.cond.Broadcast()
		})
	default:
		s.timer.Reset(time.Until(until))
	}
	s.cond.Wait()
}

func (h *Host) newStream() *stream {
	s := &stream{host: h}
	s.readable.cond.L, s.writable.cond.L = &h.memory.mu, &h.memory.mu
	h.streams = append(h.streams, s)
	return s
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (s *stream) Read(p []byte) (n int, err error) {
	s.host.memory.mu.Lock()
	defer s.host.memory.mu.Unlock()
	for {
		until := s.readBy
		switch {
		case s.closed:
			return 0, net.ErrClosed
		case passed(s.readBy):
			return 0, os.ErrDeadlineExceeded
		case len(s.arriving) == 0 || s.host.frozen:
		case passed(s.arriving[0].due) && s.arriving[0].data == nil:
			return 0, io.EOF
		case passed(s.arriving[0].due):
			return s.take(p), nil
		case until.IsZero() || s.arriving[0].due.Before(until):
			until = s.arriving[0].due
		}
		s.readable.wait(until)
	}
}

func (s *stream) take(p []byte) (n int) {
	for n < len(p) && len(s.arriving) > 0 && s.arriving[0].data != nil && passed(s.arriving[0].due) {
		first := &s.arriving[0]
		copied := copy(p[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			first.data, s.arriving = nil, s.arriving[1:]
		}
	}
	s.peer.unread -= n
	s.peer.writable.cond.Broadcast()
	return n
}

func (s *stream) arrive(data []byte, due time.Time) {
	if s.closed {
		return
	}
	s.arriving = append(s.arriving, segment{data, due})
	if len(s.arriving) == 1 {
		s.readable.cond.Broadcast()
	}
}

func (s *stream) Write(p []byte) (int, error) {
	s.host.memory.mu.Lock()
	defer s.host.memory.mu.Unlock()
	for {
		switch {
		case s.ended:
			return 0, net.ErrClosed
		case passed(s.writeBy):
			return 0, os.ErrDeadlineExceeded
		case len(p) == 0 || s.peer.closed: // this end's reader will hear of it
			return len(p), nil
		case s.unread < s.host.window:
			s.unread += len(p)
			s.send(bytes.Clone(p))
			return len(p), nil
		}
		s.writable.wait(s.writeBy)
	}
}

func (s *stream) send(data []byte) {
	s.unsent = append(s.unsent, data)
	if len(s.unsent) == 1 {
		s.host.sending = append(s.host.sending, s)
		s.host.pump()
	}
}

func (s *stream) nextSegment() []byte {
	data := s.unsent[0]
	if len(data) > segmentBytes {
		s.unsent[0] = data[segmentBytes:]
		return data[:segmentBytes]
	}
	s.unsent[0], s.unsent = nil, s.unsent[1:]
	return data
}

func (s *stream) end() {
	if !s.ended {
		s.ended = true
		s.send(nil)
	}
}

func (s *stream) close() {
	s.end()
	s.closed, s.arriving = true, nil
	s.host.streams = slices.DeleteFunc(s.host.streams, func(open *stream) bool { return open == s })
	s.readable.cond.Broadcast()
	s.writable.cond.Broadcast()
	s.peer.writable.cond.Broadcast()
}

func (s *stream) change(do func()) error {
	s.host.memory.mu.Lock()
	defer s.host.memory.mu.Unlock()
	do()
	return nil
}

func (s *stream) Close() error      { return s.change(s.close) }
func (s *stream) CloseWrite() error { return s.change(s.end) }

func (s *stream) SetReadDeadline(t time.Time) error {
	return s.change(func() { s.readBy = t; s.readable.cond.Broadcast() })
}

func (s *stream) SetWriteDeadline(t time.Time) error {
	return s.change(func() { s.writeBy = t; s.writable.cond.Broadcast() })
}

func (s *stream) SetDeadline(t time.Time) error {
	_ = s.SetReadDeadline(t) // it never fails
	return s.SetWriteDeadline(t)
}

func (s *stream) LocalAddr() net.Addr  { return s.host.addr() }
func (s *stream) RemoteAddr() net.Addr { return s.peer.host.addr() }

// SyscallConn has no file behind it, so on every write a gateway takes its path for a full kernel buffer.
func (*stream) SyscallConn() (syscall.RawConn, error) { return noFile{}, nil }

type noFile struct{}

func (noFile) Control(func(uintptr)) error    { return syscall.EBADF }
func (noFile) Read(func(uintptr) bool) error  { return syscall.EBADF }
func (noFile) Write(func(uintptr) bool) error { return syscall.EBADF }
