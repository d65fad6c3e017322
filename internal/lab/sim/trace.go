package sim

import (
	"fmt"
	"strings"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

func (w *world) log(format string, args ...any) { w.logAs("*", format, args) }

func (n *node) log(format string, args ...any) { n.world.logAs(n.name, format, args) }

func (w *world) logAs(who, format string, args []any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%7.3f %-10s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// describe opens a trace with the cast.
func (w *world) describe() {
	if w.trace == nil {
		return
	}
	w.log("blocks every %s, latency up to %s, writes up to %s, tellers %d", w.interval, w.network.latency, w.diskTime, w.tellers)
	for epoch, set := range w.sets {
		tip := w.tipUnder(uint64(epoch))
		w.log("epoch %d: rule version %d, interval %s, slack %s, window %d", epoch, tip.Settings.RuleVersion, tip.BlockInterval(), tip.Slack(), tip.Window())
		var weights []string
		for _, s := range set.Signers {
			weights = append(weights, fmt.Sprintf("%s=%d", s.Name, s.Weight))
		}
		w.log("signer set %d: %s", set.Generation, strings.Join(weights, " "))
	}
	for _, n := range w.nodes {
		if n.log("clock off by %s", n.skew); !n.honest() {
			n.log("is a liar: %s", n.lies)
		} else if w.forgetful.has(n.id) {
			n.log("may forget")
		}
	}
}

// logEvent marks its lines with an arrow, so that they are easy to filter out.
func (n *node) logEvent(event tenure.Event) {
	switch w := n.world; e := event.(type) {
	case tenure.Received:
		n.log("<- %s: %s", w.nameOf(e.From), describeMessage(e.Message))
	case tenure.Connected:
		n.log("<- %s is connected", w.nameOf(e.Peer))
	case tenure.Disconnected:
		n.log("<- %s is gone", w.nameOf(e.Peer))
	case tenure.BaseMoved:
		n.log("<- base tip %s", e.Turn)
	case tenure.Anchored:
		n.log("<- anchored up to %d", e.Needed)
	case tenure.Found:
		n.log("<- has the head of block %d (%s)", e.Head.Height, e.Head.Hash().Short())
	case tenure.Checked:
		n.log("<- block %d (%s) is valid: %t", e.Head.Height, e.Head.Hash().Short(), e.Valid)
	}
}

func (n *node) logState(before tenure.State) {
	if before.Target, before.HearsAll = n.state.Target, n.state.HearsAll; n.world.trace != nil && before != n.state {
		n.log("is %s", n.world.describeState(n.state))
	}
}

func (w *world) describeState(s tenure.State) string {
	text := fmt.Sprintf("%s at height %d", s.Phase, s.Height)
	if s.Target > s.Height {
		text += fmt.Sprintf(" of %d", s.Target)
	}
	if s.Mandate != nil {
		text += fmt.Sprintf(", in %s's turn %s", w.nameOf(s.Mandate.Producer().Key), s.Mandate.Turn)
		if s.Trouble != ledger.CauseNone {
			text += ": " + s.Trouble.String()
		}
	}
	return text
}

func describe(s ledger.Statement) string {
	if s.Kind == ledger.KindSign {
		return fmt.Sprintf("sign(%d, %s)", s.Height, s.Hash.Short())
	}
	return fmt.Sprintf("%s(%s, %d, %s)", s.Kind, s.Turn, s.Height, s.Hash.Short())
}

func describeMessage(message tenure.Message) string {
	switch m := message.(type) {
	case *tenure.Heartbeat:
		return fmt.Sprintf("heartbeat(%s, resigned %t)", m.Turn, m.Resigned)
	case *tenure.Ready:
		return fmt.Sprintf("ready(%s, %s)", m.Turn, m.Cause)
	case *tenure.Proposal:
		return describe(m.Statement()) + describeProof(m.Pledged)
	case *tenure.Vote:
		return describe(m.Statement)
	case *tenure.Status:
		return "status " + describeStatus(m)
	case *tenure.Proof:
		return "certified " + describe(m.Statement)
	case *tenure.Answer:
		return "answer " + describeStatus(&m.Status)
	case *tenure.Abstention:
		return "abstention"
	case *tenure.Probe:
		return fmt.Sprintf("probe(%d, reply %t)", m.Serial, m.Reply)
	case *tenure.Clock:
		return "clock"
	case *tenure.Accusation:
		return "accusation over " + describe(m.Statement)
	case *tenure.Complaint:
		return fmt.Sprintf("complaint(%d, %s)", m.Height, m.Waited())
	default:
		return "query"
	}
}

func describeStatus(s *tenure.Status) string {
	text := fmt.Sprintf("tip %d (%s)", s.Tip.Height, s.Tip.Hash.Short())
	if s.Mandate != nil {
		text += fmt.Sprintf(", turn %s of set %d", s.Mandate.Turn, s.Mandate.Epoch)
	}
	return text + describeProof(s.Pledged) + describeProof(s.Decided)
}

func describeProof(p *tenure.Proof) string {
	if p == nil {
		return ""
	}
	return ", certified " + describe(p.Statement)
}

func (w *world) nameOf(key ledger.Key) string {
	if id := idOf(key); id < len(w.members) {
		return w.members[id].name
	}
	return key.Short()
}

func (w *world) names(g group) string {
	if g == everyone || w.trace == nil {
		return "everyone"
	}
	var names []string
	for _, m := range w.members {
		if g.has(m.id) {
			names = append(names, m.name)
		}
	}
	return "{" + strings.Join(names, " ") + "}"
}

func (t traffic) String() string {
	return bitNames(t, "pledges locks signatures readies proposals statuses heartbeats questions bodies connections")
}

func (l lies) String() string {
	return bitNames(l, "twins shuns forges echoes understates equivocates ignores-locks spoils stalls feigns-start withholds forks overruns boasts")
}

func bitNames[T ~uint16](set T, names string) string {
	var present []string
	for i, name := range strings.Fields(names) {
		if set>>i&1 == 1 {
			present = append(present, name)
		}
	}
	return "[" + strings.Join(present, " ") + "]"
}
