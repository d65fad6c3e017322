package peer

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quietConn reads and writes without telling Go's scheduler, which is safe because its socket never blocks. An ordinary
// system call in an idle process wakes the runtime's monitor thread, which then polls every 20 µs. A node wakes for
// most messages, so that thread took a third of an idle signer's time (journal/a-signers-fixed-costs.md).
type quietConn struct {
	net.Conn
	raw syscall.RawConn

	renewedAt time.Time // see renewBBR; raw.Write guards it
}

// quiet returns any connection but a bare TCP one unchanged.
func quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &quietConn{Conn: conn, raw: raw, renewedAt: time.Now()}
		}
	}
	return conn
}

func (c *quietConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		return errno != unix.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, c.failure("read", err, errno)
}

func (c *quietConn) Write(p []byte) (n int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		if time.Since(c.renewedAt) > renewBBREvery {
			c.renewedAt = time.Now()
			renewBBR(int(fd))
		}
		for errno = 0; n < len(p) && errno == 0; {
			var more int
			more, errno = transfer(unix.SYS_WRITE, fd, p[n:])
			n += more
		}
		return errno != unix.EAGAIN
	})
	return n, c.failure("write", err, errno)
}

func (c *quietConn) failure(op string, err error, errno syscall.Errno) error {
	if err != nil || errno == 0 {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
