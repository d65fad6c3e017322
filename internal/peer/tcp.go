package peer

import (
	"context"
	"net"
	"net/netip"
	"syscall"

	"github.com/tallyport/quillway/client/dial"
)

// TCP is the real network. Its keep-alives are off because links send their own pings.
type TCP struct{}

var dialer = dial.New(&net.Dialer{KeepAlive: -1, Control: tune}).Wrapping(quiet)

// Dial implements Sockets.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", address)
}

// Listen implements Sockets.
func (TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: tune}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return quietListener{listener}, nil
}

type quietListener struct{ net.Listener }

func (l quietListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return quiet(conn), err
}

func tune(_, address string, socket syscall.RawConn) error {
	target, _ := netip.ParseAddrPort(address)
	return socket.Control(func(fd uintptr) { tuneSocket(int(fd), target.Addr().IsLoopback()) })
}
