package ports

import (
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// find also keeps the ports, so that no other test can take them when this one lets go.
func find(t *testing.T, count int) *Claim {
	c, err := Find(count)
	require.NoError(t, err)
	keep, err := c.Keep()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = c.Close(), keep.Close() })
	return c
}

func TestTwoClaimsNeverShareAPort(t *testing.T) {
	c := find(t, 100)
	_, err := use(c.First+3*blockSize, 5)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestARestartOutwaitsItsLastClaim(t *testing.T) {
	last, closed := find(t, 5), make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { closed <- last.Close() })
	again, err := Reclaim(last.First, 5)
	require.NoError(t, err)
	require.NoError(t, <-closed)
	require.NoError(t, again.Close())
}

func TestKeptPortsAreNotGivenToAnother(t *testing.T) {
	c := find(t, 5)
	require.NoError(t, c.Close())
	_, err := claim(c.First, 5)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestAListenerCanComeAndGoOnAClaimedPort(t *testing.T) {
	c := find(t, 2)
	for range 2 {
		_, err := net.Dial("tcp", c.Address(1))
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		listener, err := net.Listen("tcp", c.Address(1))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestPortsWithAListenerAreNotReclaimed(t *testing.T) {
	c := find(t, 2)
	listener, err := net.Listen("tcp", c.Address(1))
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, c.Close())
	_, err = Reclaim(c.First, 2)
	require.ErrorContains(t, err, "another program listens on "+c.Address(1))
}

func TestNoOutgoingConnectionTakesAClaimedPort(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can reserve a port")
	}
	c := find(t, 2)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: loopback.AsSlice(), Port: c.First}}
	_, err := dialer.Dial("tcp", c.Address(1))
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}
