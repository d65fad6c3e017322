package beat

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A conn is a socket that the poller watches. It takes one reader and one writer at a time.
type conn struct {
	mu sync.RWMutex // keeps fd open during each system call, none of which waits
	fd int          // -1 once it is closed

	emptied bool        // the last read left nothing behind, so the next can wait without trying; the reader's own
	ended   atomic.Bool // the stream has an end or an error to read, which brings no further event
	writing atomic.Bool
	spokeIn int // the last period with an event; the poller's own

	readable, writable signal
	poller             *poller
	local, remote      net.Addr
}

// Adopt takes over a *net.TCPConn, which it closes. It returns any other connection as it is, and so too one that
// it lacks the file descriptors to take over.
func Adopt(original Conn) Conn {
	tcp, ok := original.(*net.TCPConn)
	if !ok {
		return original
	}
	p, err := shared()
	if err != nil {
		return original
	}
	c := &conn{poller: p, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}
	c.readable.woken, c.writable.woken = make(chan struct{}, 1), make(chan struct{}, 1)
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	if raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return original
	}
	if p.watch(c) != nil {
		_ = c.Close()
		return original
	}
	_ = tcp.Close()
	return c
}

func (c *conn) notify(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.ended.Store(true)
	}
	if events != unix.EPOLLOUT {
		c.readable.wake()
	}
	if c.writing.Load() {
		c.writable.wake()
	}
}

func (c *conn) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if c.emptied && !c.ended.Load() && !c.readable.expired.Load() {
			<-c.readable.woken
		}
		n, err := c.try(&c.readable, unix.Read, buffer)
		c.emptied = 0 < n && n < len(buffer)
		switch {
		case n == 0 && err == nil:
			return 0, io.EOF
		case !errors.Is(err, unix.EAGAIN):
			return n, err
		}
		<-c.readable.woken
	}
	return 0, nil
}

func (c *conn) Write(data []byte) (written int, err error) {
	c.writing.Store(true)
	defer c.writing.Store(false)
	for written < len(data) {
		n, err := c.try(&c.writable, unix.Write, data[written:])
		if written += n; errors.Is(err, unix.EAGAIN) {
			<-c.writable.woken
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *conn) try(s *signal, call func(int, []byte) (int, error), data []byte) (n int, err error) {
	if s.expired.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	if closed := c.control(func(fd uintptr) { n, err = call(int(fd), data) }); closed != nil {
		return 0, closed
	}
	return max(n, 0), err
}

func (c *conn) control(use func(fd uintptr)) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	use(uintptr(c.fd))
	return nil
}

func (c *conn) Close() error {
	c.mu.Lock()
	fd := c.fd
	c.fd = -1
	c.mu.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	c.poller.forget(fd)
	c.readable.setDeadline(time.Time{}) // or the timers would keep it in memory
	c.writable.setDeadline(time.Time{})
	c.notify(unix.EPOLLHUP)
	return unix.Close(fd)
}

func (c *conn) CloseWrite() (err error) {
	closed := c.control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(closed, err)
}

func (c *conn) LocalAddr() net.Addr { return c.local }

func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(at time.Time) error {
	return errors.Join(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

func (c *conn) SetReadDeadline(at time.Time) error {
	return c.control(func(uintptr) { c.readable.setDeadline(at) })
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	return c.control(func(uintptr) { c.writable.setDeadline(at) })
}

func (c *conn) SyscallConn() (syscall.RawConn, error) { return (*rawConn)(c), nil }

type rawConn conn

func (r *rawConn) Control(use func(fd uintptr)) error { return (*conn)(r).control(use) }

func (r *rawConn) Read(use func(fd uintptr) bool) error {
	return r.Control(func(fd uintptr) { use(fd) })
}

func (r *rawConn) Write(use func(fd uintptr) bool) error { return r.Read(use) }
