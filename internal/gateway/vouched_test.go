package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/standing"
)

// A roundsNode has only a node's standing, which a test changes between two calls of synctest.Wait.
type roundsNode struct {
	Node
	view     *standing.View
	replaced chan struct{}
}

func (n *roundsNode) Standing() (*standing.View, <-chan struct{}) { return n.view, n.replaced }
func (*roundsNode) AskSigners()                                   {}

func (n *roundsNode) publish(view standing.View) {
	synctest.Wait()
	old := n.replaced
	n.view, n.replaced = &view, make(chan struct{})
	close(old)
	synctest.Wait()
}

func TestReadsWithNoTokenShareOneWaitForARoundThatBeganAfterThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &roundsNode{view: &standing.View{VouchedAt: time.Now()}, replaced: make(chan struct{})}
		g := &Gateway{node: n}
		read := func() *front.Event {
			time.Sleep(cohortOpenFor / 4)
			req := &request{Gateway: g, raw: &front.Request{Began: time.Now()}}
			require.True(t, req.awaitsVouching())
			return req.afterVouching(nil).Pending.Event
		}
		first := read()
		between := time.Now()
		require.Same(t, first, read())
		n.publish(standing.View{VouchedAt: between})
		require.False(t, first.HasFired(), "the round began before one of them came")
		n.publish(standing.View{VouchedAt: time.Now()})
		require.True(t, first.HasFired())

		unheard := read()
		require.False(t, unheard.HasFired(), "it has joined a cohort that is over")
		time.Sleep(longestCohort + lookEvery)
		require.True(t, unheard.HasFired(), "it is never refused")

		lapsed := read()
		n.publish(standing.View{Lapsed: true})
		require.True(t, lapsed.HasFired())
	})
}
