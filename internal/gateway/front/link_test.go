package front

import (
	"bufio"
	"maps"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tallyport/quillway/internal/gateway/front/uplink"
	"github.com/tallyport/quillway/internal/lab/wan"
)

// fillLink writes to connections that acknowledge nothing, until the server takes its link for full.
func (s *site) fillLink() {
	var flows [8]*uplink.Flow
	for i := range flows {
		flows[i] = uplink.NewFlow(func() (uplink.Progress, bool) { return uplink.Progress{}, true })
		defer flows[i].Close()
	}
	for range 9 {
		for _, flow := range flows {
			s.link.Wrote(flow, 1)
		}
		time.Sleep(100 * time.Millisecond)
	}
	require.True(s.t, s.link.Paced())
	s.link.Wrote(nil, 1<<20)
	s.link.NoteRead(1 << 20)
}

func TestOnAFullLinkReadsWaitOrAreRefusedAndHoldNoPaymentBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // so many slots
	synctest.Test(t, func(t *testing.T) {
		const address, reads = "127.0.0.1:80", 240
		defer wan.Simulate()()
		listener, err := wan.Loopback().Listen(address)
		require.NoError(t, err)
		s := &site{t: t}
		s.Server = NewServer(Config{}, s)
		go s.Server.Serve(listener) //nolint:errcheck // it ends when the server is closed
		defer s.Close()
		wire, err := wan.Dial(t.Context(), "tcp", address)
		require.NoError(t, err)
		c := s.speakHTTP2(wire)
		c.get("/reply", 1)
		s.fillLink()
		require.True(t, (&Request{conn: &conn{server: s.Server}}).MustQueue())

		began := time.Now()
		c.get("/brief", 1)
		c.settle()
		s.news.Fire()
		require.Equal(t, []uint32{1}, c.replies(1))
		require.Less(t, time.Since(began), 10*time.Millisecond)

		together := bufio.NewWriter(wire)
		c.Framer = http2.NewFramer(together, wire)
		for range 2 {
			c.get("/brief", reads/2)
			require.NoError(t, together.Flush())
			time.Sleep(20 * time.Millisecond)
		}
		c.Framer = http2.NewFramer(wire, wire)
		refused := int(s.refused.Load())
		require.InDelta(t, reads/2, refused, reads/10)
		c.settle() // which passes over the refusals
		require.Zero(t, s.onlyConn().unbegun.Load(), "the reads use no credit")
		c.replies(1)
		require.Greater(t, time.Since(began), 200*time.Millisecond)
		c.replies(reads - refused)
	})
}

func TestTheKernelSaysHowMuchAClientHasAcknowledged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	s := open(t, Config{})
	c := s.speakHTTP2(s.dial(1))
	c.get("/large", 1)
	c.replies(1)
	open := s.onlyConn()
	require.Eventually(t, func() bool {
		p, ok := open.socket.progress()
		return ok && p.AcknowledgedBytes>>16 == 16 && !p.Slow && p.Client == open.client().ID && open.socket.flow != nil
	}, time.Minute, time.Millisecond)
}

func (s *site) onlyConn() *conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.open))[0]
}
