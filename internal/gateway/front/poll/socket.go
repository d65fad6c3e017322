// Package poll watches sockets that have no goroutine. Go's own poller can only wake a goroutine, whose stack is cold, and
// does so for each packet. This one names the sockets that have bytes, many at a time, for a few goroutines to read in turn.
//
// It knows nothing of what is read, or of who goes first. It works only on Linux. See journal/serving-without-goroutines.md.
package poll

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// An Owner reads a Socket.
type Owner interface {
	// Wake is called once for each Park that succeeded, when the socket may have bytes or has ended. It must not block. It
	// returns the queue that the reading now waits in, or nil.
	Wake(now time.Time) Queue
}

// A Queue is dispatched once for all the owners that joined it together.
type Queue interface{ Dispatch() }

// The states of a socket's reader.
const (
	reading int32 = iota // nothing has come since its last read began
	stirred              // something has
	blocked              // in Read
	parked
)

// A Socket is a TCP connection that has been taken from Go's poller. It may have one reader and one writer at a time, and must
// not be copied.
type Socket struct {
	owner Owner

	mu sync.RWMutex // keeps fd from being closed, and so given to another connection, during a call
	fd int          // -1 once it is closed

	state     atomic.Int32
	emptied   bool        // the reader's own: its last read left nothing
	ending    atomic.Bool // a short read may have left something: the end of the stream, an error, or what follows urgent data
	wantsRoom atomic.Bool
	hasBytes  chan struct{}
	hasRoom   chan struct{}

	period uint32 // the poller's own: the last in which the socket had an event
}

// ReadNow reads without waiting. It ignores errors, which Read will report.
func (s *Socket) ReadNow(buffer []byte) int {
	n, _ := s.read(buffer)
	return n
}

func (s *Socket) read(buffer []byte) (int, error) {
	s.state.Store(reading)
	n, err := s.call(ReadNow, buffer)
	s.emptied = wouldBlock(err) || n > 0 && n < len(buffer) && !s.ending.Load()
	return n, err
}

// ReadUnlessEmpty is Read, but returns 0 and no error once the socket is Empty.
func (s *Socket) ReadUnlessEmpty(buffer []byte) (int, error) {
	for !s.Empty() { // an event may be for bytes that have been read already
		if n, err := s.read(buffer); n == 0 && err == nil {
			return 0, io.EOF
		} else if !wouldBlock(err) {
			return n, err
		}
	}
	return 0, nil
}

// Read waits for bytes.
func (s *Socket) Read(buffer []byte) (int, error) {
	for {
		if n, err := s.ReadUnlessEmpty(buffer); n > 0 || err != nil {
			return n, err
		}
		if s.state.CompareAndSwap(reading, blocked) {
			<-s.hasBytes
		}
	}
}

// Empty reports whether Read would wait. It makes no system call.
func (s *Socket) Empty() bool { return s.emptied && s.state.Load() == reading }

// Park reports whether the socket is Empty. If so its caller is no longer the reader, and the owner will be woken.
func (s *Socket) Park() bool { return s.emptied && s.state.CompareAndSwap(reading, parked) }

// stir tells the reader that something has come.
func (s *Socket) stir(now time.Time) Queue {
	switch s.state.Swap(stirred) {
	case blocked:
		s.hasBytes <- struct{}{}
	case parked:
		return s.owner.Wake(now)
	}
	return nil
}

// WriteNow writes what fits. It ignores errors, which WriteBy will report.
func (s *Socket) WriteNow(data []byte) int {
	n, _ := s.call(WriteNow, data)
	return n
}

// WriteBy writes everything, or returns os.ErrDeadlineExceeded.
func (s *Socket) WriteBy(deadline time.Time, data []byte) (written int, _ error) {
	s.wantsRoom.Store(true)
	defer s.wantsRoom.Store(false)
	for written < len(data) {
		n, err := s.call(WriteNow, data[written:])
		if written += n; wouldBlock(err) {
			select {
			case <-s.hasRoom:
			case <-time.After(time.Until(deadline)):
				return written, os.ErrDeadlineExceeded
			}
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *Socket) noteRoom() {
	if s.wantsRoom.Load() {
		select {
		case s.hasRoom <- struct{}{}:
		default:
		}
	}
}

func (s *Socket) call(do func(uintptr, []byte) (int, error), data []byte) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, err := do(uintptr(s.fd), data)
	return max(n, 0), err
}

func wouldBlock(err error) bool { return err == syscall.EAGAIN } //nolint:errorlint // it is never wrapped

// Control lends the socket's file to a function that does not block.
func (s *Socket) Control(use func(fd uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	use(uintptr(s.fd))
	return nil
}

// CloseWrite closes the sending half.
func (s *Socket) CloseWrite() error {
	_, err := s.call(func(fd uintptr, _ []byte) (int, error) { return 0, syscall.Shutdown(int(fd), syscall.SHUT_WR) }, nil)
	return err
}

// Close ends any wait, and wakes the owner of a socket that is parked.
func (s *Socket) Close() error {
	s.mu.Lock()
	fd := s.fd
	s.fd = -1
	s.mu.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	forget(fd)
	err := syscall.Close(fd)
	s.noteRoom()
	if queue := s.stir(time.Now()); queue != nil {
		queue.Dispatch()
	}
	return err
}
