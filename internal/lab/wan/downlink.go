package wan

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// burstBytes lets a reader make up for sleeping too long.
const burstBytes = 256 << 10

// downlinkOf returns nil if nothing caps what a node receives.
func (c Conditions) downlinkOf(name string) *rate.Limiter {
	for _, slow := range slices.Backward(c.Slow) {
		if slow.Mbit > 0 && slices.Contains(slow.Nodes, name) {
			return rate.NewLimiter(rate.Limit(slow.Mbit)*1e6/8, burstBytes)
		}
	}
	return nil
}

// A capped connection shares its node's downlink with all the others.
type capped struct {
	net.Conn
	downlink *atomic.Pointer[rate.Limiter]
}

func (c capped) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), burstBytes)])
	if downlink := c.downlink.Load(); downlink != nil {
		time.Sleep(downlink.ReserveN(time.Now(), n).Delay())
	}
	return n, err
}
