package tenure

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A view is where a node stands. The rules change it, and the pacemaker only reads it.
type view struct {
	self   ledger.Key
	role   Role
	timing Timing // for the slack in force

	now      time.Time
	tip      *ledger.Tip
	parentAt time.Time       // when the tip was first heard of
	mandate  *ledger.Mandate // the latest known; nil until the first
	peers    []ledger.Key    // connected, in order
}

func (v *view) signers() *ledger.SignerSet { return v.tip.Signers }

// epoch is the number of the next block's.
func (v *view) epoch() uint64 { return v.tip.NextEpochNumber() }

func (v *view) isActing(key ledger.Key) bool {
	return v.inForce() && key == v.mandate.Producer().Key
}

func (v *view) isSigner(key ledger.Key) bool {
	_, member := v.signers().Index(key)
	return member
}

// votes reports whether this node is one of the signers of the next height.
func (v *view) votes() bool { return v.role == Signer && v.isSigner(v.self) }

func (v *view) findPeer(peer ledger.Key) (int, bool) {
	return slices.BinarySearchFunc(v.peers, peer, func(a, b ledger.Key) int { return bytes.Compare(a[:], b[:]) })
}

func (v *view) peersWhere(keep func(ledger.Key) bool) (peers []ledger.Key) {
	for _, peer := range v.peers {
		if keep(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// inForce reports whether a turn is open. None is at the genesis, or just after a switch block.
func (v *view) inForce() bool { return v.mandate != nil && v.mandate.Epoch == v.epoch() }

func (v *view) reaches(key ledger.Key) bool {
	_, connected := v.findPeer(key)
	return connected || key == v.self
}

func (v *view) reachesQuorum() bool {
	var weight uint64
	for _, s := range v.signers().Signers {
		if v.reaches(s.Key) {
			weight += s.Weight
		}
	}
	return v.signers().IsQuorum(weight)
}

// reservedHeights, at the top of a wide window, are only for a turn's first new block. A hostile producer could otherwise leave
// the window full of empty blocks, and its successor would have to get those signed before it could propose the backlog.
const reservedHeights = 2

// depth is how many blocks one turn may have in flight.
func (v *view) depth() uint64 {
	if window := v.tip.Window(); window < ledger.MaxWindow {
		return window
	}
	return ledger.MaxWindow - reservedHeights
}

// hasRoomOn reports whether the acting turn may have a new block on a parent.
func (v *view) hasRoomOn(parent *ledger.Head) bool {
	return parent.Height < v.tip.Height+v.depth() || parent.Height < v.tip.Height+v.tip.Window() && parent.Turn != v.mandate.Turn
}

// nextHandOff returns the turn that follows the failure of the present one, and its ranking. With a window, that leaves out a rung
// that would give a winner the job back: to open it and pass the winner over would cost wallets a round trip.
func (v *view) nextHandOff() (ledger.Turn, ledger.Ranking) {
	turn, ring := v.tip.Settings.HandOff(v.mandate)
	if v.maySkipAfter(v.mandate) && v.isActing(ring.Of(turn).Key) {
		turn = turn.HandOff()
	}
	return turn, ring
}

// maySkipAfter reports whether the hand-off after a turn may be two rungs up. The mandate may be nil.
func (v *view) maySkipAfter(mandate *ledger.Mandate) bool {
	return v.tip.Window() > 1 && v.lap() > 1 && mandate != nil && mandate.Turn.Elected()
}

func (v *view) lap() int { return len(v.tip.Settings.Standing) }

// failedRungs counts the hand-offs since the last block.
func (v *view) failedRungs() int { return v.mandate.Turn.HandOffsSince(v.tip.Turn) }

// lapFailed reports whether a hand-off to every standing producer has failed since the last block.
func (v *view) lapFailed() bool { return v.failedRungs() > v.lap() }

func (v *view) waitLimit() time.Duration { return v.timing.WaitLimit(v.tip.BlockInterval()) }
