package sim

import (
	"math"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// startSlowly has a node take some time to load its accounts. Meanwhile a signer answers queries, and does nothing else.
func (n *node) startSlowly(takes time.Duration) {
	w := n.world
	if n.up() {
		return
	}
	if n.role == tenure.Signer {
		n.log("begins to open at height %d", n.disk.tip().Height)
		config := n.begin()
		n.opening = tenure.NewOpening(n.clock(), config)
		w.rewire()
	}
	incarnation := n.incarnation
	w.after(takes, func() {
		if n.incarnation == incarnation {
			n.crash() // its links end
			n.start()
		}
	})
}

func (n *node) answerWhileOpening(event tenure.Event) {
	n.wakeAt = math.MaxInt64
	if received, ok := event.(tenure.Received); ok {
		for _, answer := range n.opening.Receive(received.From, received.Message) {
			n.send([]ledger.Key{received.From}, answer)
		}
	}
}
