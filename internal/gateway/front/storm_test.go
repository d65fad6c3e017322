package front

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConnectionWithManyReadsQueuedIsNotReadAmongTheWallets(t *testing.T) {
	s := open(t, Config{})
	flood, reads := s.speakHTTP2(s.dial(1)), s.starve(Reads)
	flood.get("/slow", leastCredit/2)
	s.awaitQueued(Reads, leastCredit/2)
	apart := s.starve(crowding)
	flood.get("/slow", 1)
	s.awaitQueued(crowding, 1)
	require.Equal(t, "0", s.ask(s.dial(1), get("/count")), "a wallet at the same address")

	apart.release()
	flood.settle()
	reads.release()
	s.await(func(u Usage) bool { return u.HeldBytes == 0 })
	s.starve(crowding)
	flood.settle() // it is among the wallets again
}

func TestAReadMustQueueWhenItsConnectionWasReadLateOrManyWait(t *testing.T) {
	s := open(t, Config{})
	mustQueue := func(lag time.Duration) bool {
		c := &conn{server: s.Server}
		c.socket.arrivedAt = time.Now()
		return (&Request{conn: c, Began: c.socket.arrivedAt.Add(lag)}).MustQueue()
	}
	require.False(t, mustQueue(400*time.Millisecond))
	require.True(t, mustQueue(401*time.Millisecond))
	s.starve(Reads)
	s.speakHTTP2(s.dial(1)).get("/slow", MaxConnectionStreams)
	s.send(2, get("/slow"))
	s.awaitQueued(Reads, MaxConnectionStreams+1)
	require.True(t, mustQueue(0))
}

func TestAHelloWhoseClientHasGoneCostsNoCryptography(t *testing.T) {
	var signed atomic.Int32
	s := open(t, Config{TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signed.Add(1)
		return nil, nil
	}}})
	slots, conn := s.starve(handshakes), s.dial(1).(*net.TCPConn)
	failed := make(chan error)
	go func() { failed <- tls.Client(conn, &tls.Config{ServerName: "gateway"}).Handshake() }()
	s.awaitQueued(handshakes, 1)
	require.NoError(t, conn.CloseWrite())
	s.mu.Lock()
	for c := range s.open {
		require.Eventually(t, c.socket.hasHungUp, time.Minute, time.Millisecond)
	}
	s.mu.Unlock()
	slots.release()
	require.Error(t, <-failed)
	require.Zero(t, signed.Load())
}
