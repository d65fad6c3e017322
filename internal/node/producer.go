package node

import (
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// OpenProducer opens a node that bids for tenures, fills blocks in its turns, and anchors them. Each bid burns so
// much, and names the address at which peers reach the node. The caller must then call Run.
func OpenProducer(c Config, address string, burn uint64) (_ *Node, err error) {
	n := newNode(c, tenure.Producer)
	defer n.closeIfFailed(&err)
	// A producer that has forgotten its turn loses nothing by it: it only ever leads in new ones.
	if err := n.openJournal(tenure.VoteRecord{}); err != nil {
		return nil, err
	}
	if err := n.openDisk(c.KeepBodies); err != nil {
		return nil, err
	}
	if err := n.openNetwork(nil); err != nil {
		return nil, err
	}
	waiting := pool.NewPool(n.poolConfig())
	builder := blocks.NewBuilder(n.chain, waiting, n.relay, n.inbox.post)
	bidder := base.Bidder{Genesis: c.Genesis, Base: n.base, Source: c.Source, Key: c.Key, Address: address, Burn: burn, Log: c.Log}
	poster := finality.Poster{Tracker: n.tracker, Key: c.Key, Source: c.Source, Log: c.Log}
	n.assemble(blocks.Sources{Unchecked: waiting.Unchecked})
	n.tasks = []task{waiting.Run, builder.Run, bidder.Run, poster.Run}

	n.on.lead, n.on.seal = builder.Lead, builder.Seal
	n.on.transfers, n.on.progress, n.on.complaint = waiting.Receive, builder.Hear, n.noteBacklog
	n.on.change, n.on.approved = n.takeSwitch, builder.Offer
	n.on.committed = func(block *ledger.Block) {
		builder.Committed(block) // first, since it times the signers
		waiting.Committed(block)
	}
	n.on.hearsVotes = true
	return n, nil
}
