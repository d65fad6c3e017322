package node

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
)

// watchStarvation returns a part that counts a starved outbox or pool as a step that has not ended. So the node soon says
// that it is stuck, in every place where it says that of its rules.
func (n *Node) watchStarvation(starved func() bool) func(context.Context) error {
	return func(ctx context.Context) error {
		for wait.For(ctx, time.Second) {
			if starved() {
				n.log.Warn("blocks go on, but have long taken none of the transfers that wait here")
				step := n.steps.Begin()
				for starved() && wait.For(ctx, time.Second) {
				}
				n.steps.End(step)
			}
		}
		return nil
	}
}
