package relay

import (
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// SparedFor is how long a node gets no stripes once it has said that it is far behind, which it does each second. It has no
// use for them. They are about two copies of the chain, and on a slow link would leave it too little ever to catch up.
const SparedFor = 2500 * time.Millisecond

// Spared holds when each peer last said that it was far behind. The zero value is ready for use.
type Spared struct{ said sync.Map }

// Add spares a peer. It is never forgotten, so the caller must bound how many there are.
func (s *Spared) Add(key ledger.Key) { s.said.Store(key, time.Now()) }

// On returns a network for a relay, which sends nothing to those that are spared.
func (s *Spared) On(network peer.Network) peer.Network { return sparing{network, s} }

type sparing struct {
	peer.Network
	spared *Spared
}

func (s sparing) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	stored, _ := s.spared.said.Load(to)
	if said, isBehind := stored.(time.Time); !isBehind || time.Since(said) >= SparedFor {
		s.Network.Send(to, lane, frame)
	}
}
