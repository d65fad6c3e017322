package front

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// A TLS handshake is the dearest thing that a stranger can ask for at no cost to itself, since one hello can be
// replayed for ever. So handshakes have a queue of their own, and wallets that are connected never wait behind them.
// A client with many hellos queued loses those that have grown stale, as in any queue.
const (
	maxHandshakeBytes = 16 << 10
	// A client that does not finish a handshake is charged as much as for a hundred that it does finish. So
	// a hundred addresses that replay hellos take about as much from a carrier as one busy address.
	unfinishedPenalty = 50 * time.Millisecond
)

// forClients returns a copy of a config that has each handshake wait for its turn.
func forClients(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	// The client chooses among these. Every client has P-256, and P-521 costs twenty times as much.
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
	// Otherwise a young connection, as every wallet's is, takes a write for each 1,200 bytes of a proof.
	config.DynamicRecordSizingDisabled = true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*socket).awaitHandshake()
	}
	return config
}

// awaitHandshake comes between the reading of a hello and any cryptography.
func (s *socket) awaitHandshake() error {
	defer s.excuseDelay(time.Now())
	s.changeQueue(handshakes)
	s.greeted = s.slot.AcquireOrRefuse(func() { s.conn.closeFor(NoTime) }, s.conn.closed)
	if !s.greeted || s.hasHungUp() { // in a storm, many have given up by their turn
		return net.ErrClosed
	}
	return nil
}

func (c *conn) handshake() bool {
	secure := tls.Server(&c.socket, c.server.config.TLS)
	c.stream, c.socket.handshakeLeft = secure, maxHandshakeBytes
	err := secure.Handshake()
	if err != nil && c.socket.greeted {
		c.server.Penalize(c.client(), handshakes, unfinishedPenalty)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		c.server.count(BadHandshake)
	}
	c.socket.handshakeLeft, c.socket.greeted = 0, false
	c.socket.changeQueue(transport)
	return err == nil && c.socket.acquire(0)
}
