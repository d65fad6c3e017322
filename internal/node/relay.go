package node

import (
	"slices"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

func (n *Node) newRelay() *relay.Relay {
	c := n.config
	config := relay.Config{
		ChainID: c.Genesis.ChainID(), Key: c.Key, Tip: n.chain.Tip, Network: n.spared.On(n.network), IsMember: n.isMember, Feeders: n.feeders, Log: c.Log, Metrics: c.Metrics,
		Deliver:        func(id relay.Stream, index uint32, chunk []byte) { n.assembler.Deliver(id, index, chunk) },
		MaxStreamBytes: func() int { return budget.After(n.chain.Tip()).StreamBytes() },
	}
	if c.Role == Gateway {
		config.FeedsFirst = func(key ledger.Key) bool { return n.standing.Knows(n.chain.Tip(), key) }
	}
	return relay.New(config)
}

// feeders lists the gateways that may feed this node its chunks: the listed ones, and those in its config. It lists
// none if the chain names this node, since signers then send to it.
func (n *Node) feeders() []ledger.Key {
	tip, producers := n.chain.Tip(), n.producers()
	makesBlocks := func(key ledger.Key) bool {
		_, signer := tip.Signers.Index(key)
		return signer || slices.ContainsFunc(producers, func(p ledger.Producer) bool { return p.Key == key })
	}
	if makesBlocks(n.self) || tip.Settings.Gateways.Has(n.self) {
		return nil
	}
	feeders := slices.DeleteFunc(n.network.Connected(), func(key ledger.Key) bool { return !n.standing.Knows(tip, key) || makesBlocks(key) })
	slices.SortFunc(feeders, func(a, b ledger.Key) int { return slices.Compare(a[:], b[:]) }) // so that they are tried in turn
	return feeders
}

func (n *Node) sayFarBehind() {
	for _, key := range n.network.Connected() {
		n.network.Send(key, peer.Votes, []byte{frameFarBehind})
	}
}
