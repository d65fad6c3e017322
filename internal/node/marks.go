package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/marks"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// marking connects a signer or producer to its marks.Machine, which certifyMarks owns.
type marking struct {
	inbox  chan markMessage // nil at a gateway. What does not fit is dropped, and its sender repeats it.
	newest atomic.Pointer[ledger.CertifiedMark]
}

type markMessage struct {
	from    ledger.Key
	message marks.Message
}

func (n *Node) openMarks() {
	n.marking.inbox = make(chan markMessage, 2*ledger.MaxSigners)
	n.parts = append(n.parts, n.certifyMarks)
}

// receiveMark never waits, since the votes on blocks come behind it on the same link.
func (n *Node) receiveMark(from ledger.Key, frame []byte) error {
	message, err := marks.Decode(frame)
	if _, signer := n.chain.Tip().Signers.Index(from); err == nil && signer {
		select {
		case n.marking.inbox <- markMessage{from, message}:
		default:
		}
	}
	return err
}

func (n *Node) certifyMarks(ctx context.Context) error {
	machine := marks.New(marks.Config{Self: n.self, Crypto: n.config.crypto()}, n.chain.Tip())
	ticker := time.NewTicker(marks.Tick)
	defer ticker.Stop()
	for {
		judged, committed, turn := n.tracker.Changed(), n.chain.Changed(), n.rules().Mandate
		out := machine.Step(time.Now(), n.markFacts(turn))
		n.marking.newest.Store(machine.Newest())
		for _, send := range out.Sends {
			n.broadcast(send.To, marks.Encode(send.Message))
		}
		if out.LeftOut {
			n.inbox.post(tenure.LeftOut{Turn: turn.Turn})
		}
		select {
		case m := <-n.marking.inbox:
			machine.Receive(time.Now(), m.from, m.message)
			for range len(n.marking.inbox) {
				m = <-n.marking.inbox
				machine.Receive(time.Now(), m.from, m.message)
			}
		case <-judged:
		case <-committed:
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *Node) markFacts(turn *ledger.Mandate) marks.Facts {
	view := n.tracker.View() // before the tip, which must be no older
	facts := marks.Facts{Tip: n.chain.Tip()}
	if n.config.Role != Signer {
		return facts
	}
	if view.Settled && !view.Halted && !n.LacksVoteKey() {
		facts.Own = view.Marks(facts.Tip, marks.MaxOwn)
	}
	for _, producer := range n.producers() {
		if !slices.Contains(facts.Producers, producer.Key) {
			facts.Producers = append(facts.Producers, producer.Key)
		}
	}
	if turn != nil {
		facts.Acting = turn.Producer().Key
	}
	return facts
}

// broadcast sends one frame to some peers, on the votes' lane.
func (n *Node) broadcast(to []ledger.Key, frame []byte) {
	for _, key := range to {
		n.network.Send(key, peer.Votes, frame)
	}
}

func (c *Config) crypto() tenure.Keys {
	return tenure.Keys{ChainID: c.Genesis.ChainID(), Node: c.Key, Secret: c.VoteSecret}
}
