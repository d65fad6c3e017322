package node

import (
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A block that is certified needs no vote, so a node that is behind leaves it to the syncer's replay, which does far less for
// it than the rules would. See journal/a-signer-that-is-behind.md.

// announce shows the syncer the heads and signature certificates that the producer sends, so that it need not ask for them.
func (n *Node) announce(producer ledger.Key, message tenure.Message) {
	switch m := message.(type) {
	case *tenure.Proposal:
		n.syncer.Proposed(&m.Head)
	case *tenure.Proof:
		if m.Kind == ledger.KindSign {
			n.syncer.Certified(producer, ledger.Anchor{Height: m.Height, Hash: m.Hash, Certificate: m.Certificate})
		}
	}
}

// lookAtReplay reports whether the rules may now have some of what was kept from them.
func (l *loop) lookAtReplay() bool {
	before := l.replay
	l.replay = l.syncer.Charge()
	return l.replay.Frees(before)
}

// leavesToReplay keeps a message from the rules while a replay covers its height. To them it is late or lost. They still hear of
// a new turn, and of later proposals, which show that the producer works.
func (l *loop) leavesToReplay(event tenure.Event) (leaves bool) {
	if l.replay.UpTo == 0 || l.shown.Leading || l.shown.Mandate == nil {
		return false
	}
	received, _ := event.(tenure.Received)
	switch m := received.Message.(type) {
	case *tenure.Proposal:
		leaves = m.Mandate.Turn == l.shown.Mandate.Turn && m.Head.Height <= l.replay.UpTo
	case *tenure.Vote:
		leaves = l.replayCovers(m.Statement)
	case *tenure.Proof:
		leaves = l.replayCovers(m.Statement)
	}
	if leaves {
		l.early.note(event, l.tip, l.shown.Mandate, true)
	}
	return leaves
}

// replayCovers lets the rules know that the next block is signed, where they act on that: a gateway then has clients give way, and
// a producer declines elections.
func (l *loop) replayCovers(s ledger.Statement) bool {
	return l.replay.Covers(s.Height) && (l.config.Role == Signer || s.Kind != ledger.KindSign || s.Height != l.tip.Height+1)
}
