// Package beat wakes the readers of many TCP connections together, a few hundred times a second.
//
// Go's own poller wakes a thread for each packet. A gateway's packets come from thousands of wallets, a few
// microseconds apart, and to wake and sleep for each costs about as much as to answer it. So this package takes sockets away
// from that poller, and watches them with an epoll of its own. While few connections speak, it wakes each at once.
//
// It does nothing on systems other than Linux. journal/serving.md has what it gains.
package beat

import (
	"net"
	"syscall"
	"time"
)

// Period is the most that bytes wait for the beat.
const Period = 4 * time.Millisecond

// A Conn is as much of a *net.TCPConn as a server needs. Its RawConn never waits: each function is called once.
type Conn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}
