package front

import (
	"net"
	"syscall"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front/poll"
)

// A file is what lies beneath a socket: a netFile, or a poll.Socket, which describes the methods.
type file interface {
	Read(buffer []byte) (int, error)
	ReadUnlessEmpty(buffer []byte) (int, error)
	ReadNow(buffer []byte) int
	Empty() bool
	WriteNow(data []byte) int
	WriteBy(deadline time.Time, data []byte) (int, error)
	Control(use func(fd uintptr)) error
	CloseWrite() error
	Close() error
}

// A tcpConn is a *net.TCPConn, or a connection in memory whose RawConn refuses every call. The socket must
// work without its RawConn, though more slowly.
type tcpConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// A netFile is a connection that Go's own poller watches.
type netFile struct {
	tcpConn
	raw     syscall.RawConn
	in, out rawCall
}

// A rawCall is the state of a read or a write. It is kept, since a closure would be garbage.
type rawCall struct {
	data []byte
	n    int
	try  func(fd uintptr) (done bool)
}

func newNetFile(conn tcpConn) *netFile {
	f := &netFile{tcpConn: conn}
	f.raw, _ = conn.SyscallConn() // it fails only for a nil connection
	f.in.try = func(fd uintptr) bool {
		var err error
		f.in.n, err = poll.ReadNow(fd, f.in.data)
		return err != syscall.EAGAIN //nolint:errorlint // it is never wrapped
	}
	f.out.try = func(fd uintptr) bool {
		f.out.n, _ = poll.WriteNow(fd, f.out.data)
		return true
	}
	return f
}

// Read leaves the end of the stream, a timeout and the lack of a file for the connection's own Read to deal with.
func (f *netFile) Read(buffer []byte) (int, error) {
	f.in.data, f.in.n = buffer, 0
	_ = f.raw.Read(f.in.try)
	f.in.data = nil
	if f.in.n > 0 {
		return f.in.n, nil
	}
	return f.tcpConn.Read(buffer)
}

func (f *netFile) ReadNow(buffer []byte) (n int) {
	_ = f.raw.Read(func(fd uintptr) bool {
		n, _ = poll.ReadNow(fd, buffer)
		return true
	})
	return max(n, 0)
}

// Empty is never sure.
func (*netFile) Empty() bool { return false }

func (f *netFile) ReadUnlessEmpty(buffer []byte) (int, error) { return f.Read(buffer) }

func (f *netFile) WriteNow(data []byte) int {
	f.out.data, f.out.n = data, 0
	_ = f.raw.Write(f.out.try)
	f.out.data = nil
	return max(f.out.n, 0)
}

func (f *netFile) WriteBy(deadline time.Time, data []byte) (int, error) {
	_ = f.SetWriteDeadline(deadline)
	n, err := f.Write(data)
	_ = f.SetWriteDeadline(time.Time{})
	return n, err
}

func (f *netFile) Control(use func(fd uintptr)) error { return f.raw.Control(use) }
