package gateway

import (
	"net"
	"sync"
)

// What connections and their bytes cost at the door, where a plain request costs 1.
const (
	connectionCost  = 4
	turnConnections = 16 // accepted between two turns

	// Reading is cheap on purpose. What is left in a socket cannot be refused, and by the time it is
	// answered its client has gone. Each read and each stream counts as some bytes more.
	socketBytesPerCost  = 32 << 10
	readOverheadBytes   = 2 << 10
	streamOverheadBytes = 512 // and its headers, as decoded, come to about as much again
	// How much a connection reads between two turns. With thousands of them it must be little.
	calmTurnBytes    = 8 * socketBytesPerCost
	crowdedTurnBytes = socketBytesPerCost
)

// A pacedListener takes turns at the door, and bounds the connections that are open.
type pacedListener struct {
	net.Listener
	lanes    *lanes
	open     quota
	accepted int
}

func (l *pacedListener) Accept() (net.Conn, error) {
	for {
		if l.accepted++; l.accepted%turnConnections == 0 {
			l.lanes.connections.Wait(turnConnections * connectionCost)
		}
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.open.take(1) {
			return &pacedConn{Conn: conn, listener: l}, nil
		}
		_ = conn.Close()
	}
}

// A pacedConn pays at the door for what it reads. That covers every flood that makes no request:
// pings, settings, endless headers, and streams that are reset as soon as they are opened.
type pacedConn struct {
	net.Conn
	listener  *pacedListener
	owedBytes int
	closed    sync.Once
}

func (c *pacedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if n > 0 {
		c.pay(n + readOverheadBytes)
	}
	return n, err
}

// pay is for the goroutine that reads, and holds it back once it owes a turn.
func (c *pacedConn) pay(bytes int) {
	c.owedBytes += bytes
	if l := c.listener.lanes; c.owedBytes >= calmTurnBytes || c.owedBytes >= crowdedTurnBytes && l.Crowded() {
		l.sockets.Wait(c.owedBytes / socketBytesPerCost)
		c.owedBytes %= socketBytesPerCost
	}
}

func (c *pacedConn) Close() error {
	c.closed.Do(func() { c.listener.open.give(1) })
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver its refusal of a body that it has not read.
func (c *pacedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
