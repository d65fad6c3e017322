package peer

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// oneHost is a pipeNetwork on which every connection comes from 10.0.0.1.
type oneHost struct{ pipeNetwork }

type hostConn struct{ net.Conn }

func (hostConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 50000} }

func (h *oneHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := h.pipeNetwork.Dial(ctx, address)
	return hostConn{conn}, err
}

func (h *oneHost) Listen(address string) (net.Listener, error) {
	listener, err := h.pipeNetwork.Listen(address)
	return hostListener{listener}, err
}

type hostListener struct{ net.Listener }

func (l hostListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hostConn{conn}, err
}

func TestMembersThatHaveBothMovedFindEachOtherThroughOneThatHasNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network oneHost
		at := func(address string) func(*node, *Config) {
			return func(_ *node, c *Config) { c.Sockets, c.Listen = &network, address }
		}
		lost, err := network.Listen("lost")
		require.NoError(t, err)
		require.NoError(t, lost.Close())
		stayed, a, b := start(t, 0, at("10.0.0.1:1")), start(t, 1, at("10.0.0.1:2")), start(t, 2, at("10.0.0.1:3"))
		for _, n := range []*node{stayed, a, b} {
			n.Want([]Member{stayed.member(), {Key: a.key, Address: "lost"}, {Key: b.key, Address: "lost"}})
		}
		stranger := start(t, 3, at("10.0.0.1:4"))
		stranger.Want([]Member{stayed.member(), {Key: a.key, Address: "lost"}})
		time.Sleep(complainAfter + 2*searchInterval)
		require.Contains(t, a.Connected(), b.key)
		require.NotContains(t, stranger.Connected(), a.key, "only members are told where others are")
	})
}

func TestAPeerOnTheInternetCannotPointIntoAPrivateNetwork(t *testing.T) {
	for target, allowed := range map[string]bool{"198.51.100.7": true, "10.0.0.1": false, "127.0.0.1": false, "fe80::1": false, "0.0.0.0": false} {
		require.Equal(t, allowed, mayPointTo(netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr(target)), target)
	}
}
