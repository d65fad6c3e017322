package node

import (
	"errors"
	"maps"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// On a private network only the tip's Readers get transfers or accounts. Anyone may still link, because a node on an old disk
// has to catch up from members that it has yet to hear of, and an operator's tool has to call the roll. But such a stranger
// is told only what gateways tell anyone, which is the chain's heads. Whatever is not named here is kept from it.

var errStranger = errors.New("this network is private, and your node's key is not among its followers; ask the signers to list it")

// isStranger is always false on an open network.
//
// The readers of an approved switch count before it is in a block. If the producers are gone, only a newcomer can make that block.
func (n *Node) isStranger(key ledger.Key) bool {
	return n.readership != nil && !n.readership.Has(n.chain.Tip(), key) && !n.offers.Admits(key)
}

// IsStranger reports whether a private network keeps its secrets from a key.
func (n *Node) IsStranger(key ledger.Key) bool { return n.isStranger(key) }

func mayTellStranger(frame byte) bool {
	return frame == frames.Query || frame == frames.Answer || frame == frames.AnswerWithBucket || frame == frames.AnswerWithName
}

// mayHearStranger leaves out all by which it could produce a block. If it wins an election, it fails as a silent producer does.
func mayHearStranger(frame byte) bool {
	return frame != frames.Heartbeat && frame != frames.Proposal && (frame <= frames.LastVoting || frame > frames.LastPool)
}

// mayServeStranger is for the calls besides those of the roll.
func mayServeStranger(request []byte) bool {
	return len(request) > 0 && catchup.IsPublic(request[0])
}

// A privateNetwork is the only way from a private network's node to its peers.
type privateNetwork struct {
	peer.Network
	node *Node
}

func (p privateNetwork) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if !p.node.isStranger(to) || len(frame) > 0 && mayTellStranger(frame[0]) {
		p.Network.Send(to, lane, frame)
	}
}

// greetNewReaders has each stranger that has just been listed link again, since it missed all that a link begins with.
// The caller holds n.wanting.
func (n *Node) greetNewReaders(tip *ledger.Tip) {
	if n.readership == nil {
		return
	}
	former := n.readers
	n.readers = tip.Readers()
	maps.Copy(n.readers, n.offers.Admitted())
	for _, key := range n.network.Connected() {
		if former != nil && n.readers[key] && !former[key] {
			n.network.Shun(key, 0)
		}
	}
}
