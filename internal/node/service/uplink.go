package service

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// quickUplinkBytesPerSecond is half of the least uplink that operators are told to give any role.
const quickUplinkBytesPerSecond = 50e6 / 8

// presumeUplink spares a peer that is behind the seconds in which this node would feel its way up to that rate. Among the
// quickest blocks those are dozens more to fetch. Slower chains can wait, and so lose nothing on a thinner link.
func (s *service) presumeUplink(ctx context.Context, n *node.Node) {
	for !relay.IsQuick(n.Chain().Tip()) {
		if !wait.For(ctx, time.Second) {
			return
		}
	}
	s.mesh.Presume(quickUplinkBytesPerSecond)
}
