package node

import (
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A node that is far behind has no use for new blocks' stripes. They are about two copies of the chain, and on a slow
// link would leave it too little ever to catch up. So it says each second that it is, and peers send it none for sparedFor.
const sparedFor = 2500 * time.Millisecond

func (n *Node) sayFarBehind() {
	for _, key := range n.network.Connected() {
		n.network.Send(key, peer.Votes, []byte{frameFarBehind})
	}
}

// spare heeds only members, which bounds the map. Whoever lies costs only itself its stripes.
func (n *Node) spare(key ledger.Key) {
	if n.isMember(key) {
		n.spared.Store(key, time.Now())
	}
}

// sparing is the network as the relay sees it.
type sparing struct {
	peer.Network
	spared *sync.Map
}

func (s sparing) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	stored, _ := s.spared.Load(to)
	if said, isBehind := stored.(time.Time); !isBehind || time.Since(said) >= sparedFor {
		s.Network.Send(to, lane, frame)
	}
}
