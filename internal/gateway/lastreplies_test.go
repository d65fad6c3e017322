package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLastRepliesOfAGatewayThatStopsStillHaveTheirProofs(t *testing.T) {
	t.Parallel()
	before := newWorld(t).open()
	transfer := before.pay(0, 1, 0)
	before.seal(transfer)
	before.settle().stop()
	before.live = nil

	answered := make(chan struct{})
	defer close(answered)
	s := before.openOn(before.disk, func(g *Gateway) { g.config.Answered = answered }).settle()
	go s.stopFollowing()
	s.eventually(s.hasStopped)
	for range 20 {
		require.Empty(t, s.about(transfer, "/receipt").Code)
	}
}
