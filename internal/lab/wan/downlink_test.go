package wan

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestANodesConnectionsShareItsDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sockets, began := New("thin", nil), time.Now()
		sockets.Set(Conditions{Slow: []Slow{{Nodes: []string{"thin"}, Mbit: 8}, {Nodes: []string{"other"}, Mbit: 1}}})
		var ends sync.WaitGroup
		for range 2 {
			near, far := net.Pipe()
			ends.Go(func() { _, _ = far.Write(make([]byte, 5e6)) })
			ends.Go(func() { _, _ = io.CopyN(io.Discard, capped{near, &sockets.downlink}, 5e6) })
		}
		ends.Wait()
		assert.InDelta(t, 10, time.Since(began).Seconds(), 0.3)
	})
}
