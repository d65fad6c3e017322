package gateway

import (
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

// Drain returns once no client waits for a transfer that a block is about to confirm, or after as long as a payment should take.
// Call it between the beginning of the server's Shutdown and the end of Run, while the node still runs.
func (g *Gateway) Drain() {
	// A transfer that is being checked is in no count yet, and one that has left the outbox has still to be answered.
	const lookEvery, quietLooks = 10 * time.Millisecond, 4
	deadline := time.Now().Add(tenure.WaitLimit(g.chain.Tip()))
	for quiet := 0; quiet < quietLooks && time.Now().Before(deadline) && !g.hasStopped(); quiet++ {
		time.Sleep(lookEvery)
		s := g.now()
		if g.front.Usage().Waits > 0 && g.node.Outbox().Backlog() > 0 && !s.cutOff && !s.view.Halted {
			quiet = 0
		}
	}
}
