package node

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// votingWindow is how many heights back a signer's last vote may be for it to count as voting.
const votingWindow = 5

// State is what the node would tell an operator.
type State struct {
	CaughtUp  bool // it may vote, propose and answer clients
	Behind    bool // the next block is signed, and it has yet to commit that
	Phase     tenure.Phase
	Height    uint64          // of the signed tip
	Target    uint64          // that it must reach to be caught up
	Mandate   *ledger.Mandate // of the current turn; nil if none is open
	Leading   bool
	Declines  bool         // elections, since it has lately been slow
	Trouble   ledger.Cause // why the turn should end; CauseNone when it should not
	Connected []ledger.Key
}

// Presence is what this node has lately seen of one signer.
type Presence struct {
	ledger.Signer
	Connected bool
	Voting    bool // within the last few heights; a signer that is no teller is sent no votes, and cannot tell
}

// State describes the node now.
func (n *Node) State() State {
	s := n.rules()
	return State{
		CaughtUp: s.Phase == tenure.Active, Behind: s.Behind, Phase: s.Phase, Height: s.Height, Target: s.Target,
		Mandate: s.Mandate, Leading: s.Leading, Declines: s.Declines, Trouble: s.Trouble, Connected: n.network.Connected(),
	}
}

// Changed returns a channel that is closed when the phase, the turn, the tip, Behind, or whether a gateway is cut off next changes.
func (n *Node) Changed() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changed
}

// Signers says who of the present set is connected and voting.
func (n *Node) Signers() []Presence {
	tip, connected, full := n.chain.Tip(), append(n.network.Connected(), n.self), n.lacksRoom()
	n.mu.Lock()
	defer n.mu.Unlock()
	presence := make([]Presence, len(tip.Signers.Signers))
	for i, signer := range tip.Signers.Signers {
		voted := n.votedAt[signer.Key]
		if signer.Key == n.self && full {
			voted = 0
		} else if signer.Key == n.self && n.state.Phase == tenure.Active && signer.VoteKey == n.voteKey {
			voted = tip.Height + 1
		}
		presence[i] = Presence{signer, slices.Contains(connected, signer.Key), voted > 0 && voted+votingWindow > tip.Height}
	}
	return presence
}

func (n *Node) rules() tenure.State {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

func (n *Node) publish(state tenure.State) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if state.Height != n.state.Height {
		n.contact.BlockAt = time.Now()
	}
	n.state = state
	n.announceChange()
}

func (n *Node) noteHeartbeat(from ledger.Key, turn ledger.Turn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if m := n.state.Mandate; m != nil && m.Turn == turn && m.Producer().Key == from {
		n.contact.HeartbeatAt = time.Now()
	}
}

func isCaughtUp(rules tenure.State) bool { return rules.Phase == tenure.Active }

// mayHaveSigned cannot rule out any height while the signer catches up, since its votes may be lost or old.
func (n *Node) mayHaveSigned(height uint64) bool {
	rules := n.rules()
	return n.config.Role == Signer && (!isCaughtUp(rules) || height <= max(rules.Signed, rules.Height))
}

// announceChange wakes those who wait on Changed. The caller holds n.mu.
func (n *Node) announceChange() {
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *Node) noteVote(signer ledger.Key, height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.votedAt[signer] = height
}

// forgetVote keeps a signer that comes back unable to vote from passing for one that does.
func (n *Node) forgetVote(signer ledger.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.votedAt, signer)
}

// Lag is the age of the block after a height, or 0 if there is none.
func (n *Node) Lag(height uint64) time.Duration {
	next, err := n.chain.Signed(height + 1)
	if err != nil {
		return 0
	}
	return max(time.Since(next.Time()), 0)
}
