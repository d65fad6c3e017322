package proxy

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/deploy"
	"github.com/tallyport/quillway/internal/gateway/front"
)

// alwaysReady answers every request as a healthy gateway answers a probe.
type alwaysReady struct{ front.Handler }

func (alwaysReady) Serve(*front.Request) front.Result {
	return front.Result{Response: front.Response{Status: http.StatusOK}}
}

var thisMachine = []netip.Prefix{netip.MustParsePrefix(Address + "/32")}

func TestTheShippedProxyTakesMoreConnectionsThanItsGateways(t *testing.T) {
	most, err := strconv.Atoi(string(regexp.MustCompile(`presetenv QUILLWAY_MAXCONN (\d+)`).FindSubmatch(deploy.HAProxy)[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, most, 2*front.DefaultMaxProxiedConnections*3/2)
}

func TestIdleConnectionsThroughTheProxyLockNoWalletOut(t *testing.T) {
	const maxConnections = 800
	var gateways []string
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := front.NewServer(front.Config{MaxConnections: maxConnections, TrustedProxies: thisMachine}, alwaysReady{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		gateways = append(gateways, "http://"+listener.Addr().String())
	}
	p, err := Start(t.Context(), t.TempDir(), gateways, maxConnections)
	if errors.Is(err, ErrNotInstalled) && !Required() {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Stop()) }()

	// visit is answered once, and then never reads or hangs up.
	visit := func(host int) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, byte(host))}}
		conn, err := dialer.Dial("tcp", strings.TrimPrefix(p.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: g\r\n\r\n") // the reading fails if this does
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err, "address %d was not served", host)
		require.NoError(t, response.Body.Close())
	}
	const carrier, idlers = 200, 120
	for range 2*maxConnections - 100 {
		visit(carrier)
	}
	for i := range 4 * maxConnections { // more than the proxy takes
		visit(1 + i%idlers)
	}
	visit(carrier)
	visit(carrier + 1)
}
