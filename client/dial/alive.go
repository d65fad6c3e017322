package dial

import (
	"net"
	"net/http"
	"syscall"
	"time"
)

// goneAfter is how long the other end's machine may be silent. By default a system takes minutes to notice, and a quarter of an
// hour if it has bytes on their way.
const goneAfter = 20 * time.Second

// keepAlive finds an idle connection dead within goneAfter.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: goneAfter / 2, Interval: goneAfter / 10, Count: 5}

// Pings has an HTTP/2 connection ask a server that falls silent. A proxy's machine may answer TCP for a server that is gone, and a
// request's timeout ends only its own stream, so every later request would go down the same connection.
func Pings() *http.HTTP2Config {
	return &http.HTTP2Config{SendPingTimeout: goneAfter / 4, PingTimeout: goneAfter / 2}
}

// GiveUpAfter returns a Control for a dialer or a listener, whose connections end once their bytes have been waiting so long
// for the other end. It does nothing but on Linux.
func GiveUpAfter(limit time.Duration) func(network, address string, socket syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { limitUnacknowledged(fd, limit) })
	}
}
