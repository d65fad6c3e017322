package node

import (
	"time"

	"github.com/tallyport/quillway/internal/blocks"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// hooks are all the points at which the three programs differ. Each sets those that it needs while it opens.
type hooks struct {
	// Orders from the rules, which give none that is not for the node's role.
	sign func(tenure.Sign) (tenure.Event, error) // returns what to tell the rules, or nil
	lead func(*ledger.Mandate)
	seal func(tenure.Seal)

	// What peers send.
	up        func(ledger.Key)
	transfers func(from ledger.Key, frame []byte)
	progress  func(from ledger.Key, p blocks.Progress)
	complaint func(waited time.Duration) // from a listed gateway
	change    func(*ledger.Switch) error // an error shuns the sender
	helps     func(ledger.Key) bool      // whether this node would pass on that peer's transfers

	// What the node has learnt.
	turn      func(m *ledger.Mandate, winner ledger.Key, tip *ledger.Tip) // a new mandate, or a new winner
	committed func(*ledger.Block)
	approved  func(*ledger.Switch) // again after each block, until one includes it

	// What an operator is told.
	alarms      func() alarm.List
	diskOutlook func() DiskOutlook // while blocks become final as they should
	indexBytes  float64            // what a transfer takes on disk besides its own bytes

	dialsGateways bool
	hearsVotes    bool // every signer's, whether or not it is a teller
}

// idleHooks ignore all that they are told.
func idleHooks(n *Node) hooks {
	return hooks{
		up:          func(ledger.Key) {},
		transfers:   func(ledger.Key, []byte) {},
		progress:    func(ledger.Key, blocks.Progress) {},
		complaint:   func(time.Duration) {},
		change:      func(*ledger.Switch) error { return nil },
		helps:       func(ledger.Key) bool { return false },
		turn:        func(*ledger.Mandate, ledger.Key, *ledger.Tip) {},
		committed:   func(*ledger.Block) {},
		alarms:      func() alarm.List { return nil },
		diskOutlook: n.retentionOutlook,
	}
}
