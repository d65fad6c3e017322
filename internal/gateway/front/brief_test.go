package front

import (
	"bufio"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tallyport/quillway/internal/lab/wan"
)

// A core serves reads as a gateway does, on one processor in simulated time. A write costs it four times what a read does.
type core struct {
	*site
	net.Listener
	busy           chan struct{}
	writes, queued atomic.Int64
}

const readCost = 50 * time.Microsecond

func (c *core) work(cost time.Duration) {
	c.busy <- struct{}{}
	time.Sleep(cost + time.Duration(c.writes.Swap(0))*4*readCost)
	<-c.busy
}

func (c *core) Serve(r *Request) Result {
	read := func() Result {
		c.work(readCost)
		return text("read")
	}
	if !r.MustQueue() {
		return read()
	}
	c.queued.Add(1)
	return Result{Pending: Pending{Class: Reads, Brief: true, Resume: read}}
}

func (c *core) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countedConn{conn.(tcpConn), &c.writes}, nil
}

type countedConn struct {
	tcpConn
	writes *atomic.Int64
}

func (c countedConn) Write(data []byte) (int, error) {
	c.writes.Add(1)
	return c.tcpConn.Write(data)
}

func TestAServerNearItsLimitCatchesUpAfterAStall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // so many slots
	synctest.Test(t, func(t *testing.T) {
		const address, wallets = "127.0.0.1:80", 250
		defer wan.Simulate()()
		listener, err := wan.Loopback().Listen(address)
		require.NoError(t, err)
		c := &core{site: &site{t: t}, Listener: listener, busy: make(chan struct{}, 1)}
		server := NewServer(Config{}, c)
		go server.Serve(c) //nolint:errcheck // it ends when the server is closed
		defer server.Close()
		var asks []func()
		for i := range byte(wallets) {
			conn, err := wan.Simulated().Host(netip.AddrFrom4([4]byte{127, 1, 0, i}), 0).Dial(t.Context(), address)
			require.NoError(t, err)
			client, together := c.speakHTTP2(conn), bufio.NewWriter(conn)
			client.Framer = http2.NewFramer(together, nil)
			go io.Copy(io.Discard, conn) //nolint:errcheck // likewise
			asks = append(asks, func() {
				client.get("/", 4)
				require.NoError(t, together.Flush())
			})
		}
		offer := func(length time.Duration) { // 80% of what the core can do
			for i := range int(length / (10 * readCost)) {
				asks[i%wallets]()
				time.Sleep(10 * readCost)
			}
		}
		c.writes.Store(0)
		offer(time.Second / 2)
		require.Zero(t, c.queued.Load())
		go c.work(450 * time.Millisecond)
		offer(3 * time.Second)
		require.Greater(t, int(c.queued.Swap(0)), MaxConnectionStreams)
		offer(time.Second / 2)
		require.Zero(t, c.queued.Load(), "reads still queue")
	})
}

func TestReadsThatShareATurnSurviveOneThatLeavesOrBlocks(t *testing.T) {
	s := open(t, Config{})
	c, slots := s.speakHTTP2(s.dial(1)), s.starve(Reads)
	c.get("/brief", 2)
	c.get("/brief?blocks", 1)
	c.get("/brief", 2)
	require.NoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	c.settle()
	slots[0].Release()
	require.ElementsMatch(t, []uint32{1, 7, 9}, c.replies(3))
}
