package front

import (
	"bytes"
	"crypto/tls"
	"net"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func readers() int {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return strings.Count(stacks.String(), "h2.(*Conn).Serve(")
}

func TestACrowdOfConnectionsIsAnsweredAndThenKeepsNoGoroutine(t *testing.T) {
	s := open(t, Config{})
	var clients sync.WaitGroup
	for range 200 {
		c := s.speakHTTP2(s.dial(1))
		clients.Go(func() {
			for round := range 50 {
				c.get("/who", 1+round%3)
				c.replies(1 + round%3)
			}
		})
	}
	clients.Wait()
	s.await(func(u Usage) bool { return u.Connections == 200 && readers() == 0 })
}

// A dribbler sends each byte by itself.
type dribbler struct {
	net.Conn
	on bool
}

func (d *dribbler) Write(data []byte) (int, error) {
	if !d.on {
		return d.Conn.Write(data)
	}
	for i := range data {
		if _, err := d.Conn.Write(data[i : i+1]); err != nil {
			return i, err
		}
		time.Sleep(time.Millisecond)
	}
	return len(data), nil
}

func TestARequestMayPauseAfterAnyByteOfAFrameOrARecord(t *testing.T) {
	for _, config := range []Config{{}, {TLS: new(tls.Config)}} {
		s := open(t, config)
		slow := &dribbler{Conn: s.dial(1)}
		conn := net.Conn(slow)
		if config.TLS != nil {
			conn = s.secure(slow)
		}
		c := s.speakHTTP2(conn)
		slow.on = true
		const post, http, root = 0x83, 0x86, 0x84 // in the static table
		require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{post}}))
		require.NoError(t, c.WriteContinuation(1, true, []byte{http, root}))
		require.NoError(t, c.WriteData(1, true, bytes.Repeat([]byte("x"), 20)))
		require.Equal(t, []uint32{1}, c.replies(1))
	}
}

func TestAParkedConnectionThatIsClosedLeavesItsQueue(t *testing.T) {
	s := open(t, Config{})
	c := s.speakHTTP2(s.dial(1))
	s.await(func(Usage) bool { return readers() == 0 })
	s.starve(transport)
	c.get("/who", 1)
	s.awaitQueued(transport, 1)
	require.NoError(t, s.Close())
	require.Zero(t, s.queues[transport].Len())
}
