package node

import (
	"slices"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// producers lists those that may have a turn soon: the base tip's and the current turn's.
func (n *Node) producers() ledger.Ranking {
	producers := slices.Clone(n.base.Fork().Tip().Ranking)
	for _, m := range []*ledger.Mandate{n.rules().Mandate, n.chain.Tip().Tenure} {
		if m != nil {
			producers = append(producers, m.Ranking...)
		}
	}
	return producers
}

// wantMembers keeps the node connected to every signer and ranked producer.
func (n *Node) wantMembers() {
	n.wanting.Lock()
	defer n.wanting.Unlock()
	var members []peer.Member
	former, keys := *n.members.Load(), map[ledger.Key]places{}
	add := func(key ledger.Key, address string) {
		if key == n.self || keys[key] != nil {
			return
		}
		members = append(members, peer.Member{Key: key, Address: address})
		if keys[key] = former[key]; keys[key] == nil {
			keys[key] = make(places, placesPerMember)
		}
	}
	for _, known := range n.config.Peers {
		add(known.Key, known.Address)
	}
	for _, signer := range n.chain.Tip().Signers.Signers {
		add(signer.Key, signer.Address)
	}
	for _, producer := range n.producers() {
		add(producer.Key, producer.Address)
	}
	n.members.Store(&keys)
	n.network.Want(members)
}
