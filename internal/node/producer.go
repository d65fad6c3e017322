package node

import (
	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/pool"
)

// openProducer adds the parts that only a producer has.
func (n *Node) openProducer(waiting pool.Config, sources *blocks.Sources) {
	c := n.config
	n.pool = pool.NewPool(waiting)
	n.builder = blocks.NewBuilder(n.chain, n.pool, n.relay, n.inbox.post)
	sources.Unchecked, sources.Voided = n.pool.Unchecked, n.builder.Voided()
	bidder := base.Bidder{Genesis: c.Genesis, Base: n.base, Source: c.Source, Key: c.Key, Address: c.Advertise, Burn: c.Burn, Log: c.Log}
	poster := finality.Poster{Tracker: n.tracker, Key: c.Key, Source: c.Source, Log: c.Log}
	n.parts = append(n.parts, n.pool.Run, n.watchStarvation(n.pool.Starved), n.builder.Run, n.relay.KeepWarm, bidder.Run, poster.Run)
	n.openMarks()
}
