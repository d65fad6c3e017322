package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A farHandler gets each frame late, and in order.
type farHandler struct {
	peer.Handler
	delay    time.Duration
	onTheWay chan func()
	t        *testing.T
}

func (f farHandler) Receive(from ledger.Key, frame []byte) {
	due := time.Now().Add(f.delay)
	select {
	case f.onTheWay <- func() {
		if wait.For(f.t.Context(), time.Until(due)) {
			f.Handler.Receive(from, frame)
		}
	}:
	case <-f.t.Context().Done():
	}
}

// farApart delays every frame, so that several quick blocks are in flight.
func farApart(t *testing.T, delay time.Duration) func(*Config) {
	return func(config *Config) {
		connect := config.Connect
		config.Connect = func(handler peer.Handler) (peer.Network, error) {
			far := farHandler{handler, delay, make(chan func(), 1<<12), t}
			go func() {
				for {
					select {
					case deliver := <-far.onTheWay:
						deliver()
					case <-t.Context().Done():
						return
					}
				}
			}()
			return connect(far)
		}
	}
}

func TestNothingConfirmedIsLostWhenEveryNodeLosesItsDataWithManyBlocksInFlight(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{70 * time.Millisecond, 190 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startBackedUp(t, 50*time.Millisecond, farApart(t, delay))
				for c.pay(); c.gateway.Chain().Tip().Height < 70; {
					c.pay()
				}
				c.until("a signer holds four unsigned blocks", func() bool {
					blocks := c.signers[0].Chain()
					_, holds := blocks.LikelyParent(blocks.Tip().Height + 5)
					return holds
				})
				c.loseEveryData()
			})
		})
	}
}
