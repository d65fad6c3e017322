package dial

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheSystemIsToldToGiveASilentMachineUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := Default.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	option := func(name int) (value int) {
		require.NoError(t, socket.Control(func(fd uintptr) { value, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name) }))
		require.NoError(t, err)
		return value
	}
	require.Equal(t, 20_000, option(unix.TCP_USER_TIMEOUT))
	require.Equal(t, 20, option(unix.TCP_KEEPIDLE)+option(unix.TCP_KEEPCNT)*option(unix.TCP_KEEPINTVL))
}

// A muted connection swallows what it is sent once its flag is set, as a proxy does whose server has gone.
type muted struct {
	net.Conn
	isMute *atomic.Bool
}

func (m muted) Write(p []byte) (int, error) {
	if m.isMute.Load() {
		return io.Discard.Write(p)
	}
	return m.Conn.Write(p)
}

func TestATransportLeavesAnHTTP2ConnectionThatHasFallenSilent(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport, roots := Transport(1, time.Hour), x509.NewCertPool()
	defer transport.CloseIdleConnections()
	roots.AddCert(server.Certificate())
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	require.Less(t, transport.HTTP2.SendPingTimeout+transport.HTTP2.PingTimeout, goneAfter)
	transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = transport.HTTP2.SendPingTimeout/20, transport.HTTP2.PingTimeout/20
	var newest atomic.Pointer[atomic.Bool]
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := Default.DialContext(ctx, network, address)
		newest.Store(new(atomic.Bool))
		return muted{conn, newest.Load()}, err
	}
	isAnswered := func() bool {
		response, err := (&http.Client{Transport: transport, Timeout: time.Second}).Get(server.URL)
		return err == nil && response.Body.Close() == nil && response.ProtoMajor == 2
	}
	require.Eventually(t, isAnswered, time.Minute, time.Millisecond)
	newest.Load().Store(true)
	require.Eventually(t, isAnswered, time.Minute, time.Millisecond)
}
