package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Slow votes look the same whether the quorum is slow or the producer is keeping its blocks from some signers. So with a window, a
// node that is about to blame the producer first times a round trip to a quorum, in which the producer has no part. A probe waits
// wherever a vote does: on links, behind syncs, and for a processor, this node's own included.
//
// Invariant: liars can make that round trip no longer than the slowest honest signer's, unless they could stop the chain anyway.

// A Probe asks whether a node could do its work. A signer replies if it is active and keeps up, and a producer if it could lead.
type Probe struct {
	Serial uint32
	Reply  bool
}

// Code implements codec.Value.
func (p *Probe) Code(c *codec.Codec) {
	c.U32(&p.Serial)
	c.Bool(&p.Reply)
}

func (*Probe) frameKind() byte { return frames.Probe }

func (p *Probe) receive(m *Machine, from ledger.Key) {
	switch {
	case !p.Reply:
		asks := m.isSigner(from) || m.tip.Settings.Gateways.Has(from)
		if asks && (m.votes() && m.isActive() && !m.pacemaker.isOverwhelmed() || m.role == Producer && m.couldLead()) {
			m.sendTo(from, &Probe{Serial: p.Serial, Reply: true})
		}
	case m.isSigner(from):
		m.pacemaker.answered(from, p.Serial)
	case m.base != nil && from == m.rankingOf(m.base).At(0).Key:
		m.elections.answeredAt = m.now
	case m.inForce() && from == m.successor():
		m.elections.successorAnsweredAt = m.now
	}
}

const (
	// crossingsPerPayment is how many times a payment waits for the slowest member of a quorum: once for its block, and for three
	// votes. Each counts twice, since this node may be nearer to that signer than the producer and the tellers are.
	crossingsPerPayment = 2 * (1 + votesPerBlock)
	// maxOpenProbes reach back further than the longest round trip that counts.
	maxOpenProbes = 8
)

type probes struct {
	serial uint32
	sentAt time.Time
	open   []openProbe // that no quorum has answered, oldest first

	slowest   time.Duration // of those that one has
	slowestAt time.Time
}

type openProbe struct {
	serial   uint32
	sentAt   time.Time
	answered map[ledger.Key]bool
	weight   uint64
}

// probe is called while a wait is growing long.
func (pm *pacemaker) probe() {
	p := &pm.probes
	if pm.tip.Window() == 1 || pm.now.Sub(p.sentAt) < 2*pm.timing.Heartbeat {
		return
	}
	p.serial, p.sentAt = p.serial+1, pm.now
	p.open = append(p.open[max(len(p.open)+1-maxOpenProbes, 0):], openProbe{serial: p.serial, sentAt: pm.now, answered: map[ledger.Key]bool{}})
	pm.rules.send(pm.peersWhere(pm.isSigner), &Probe{Serial: p.serial})
	pm.answered(pm.self, p.serial)
}

func (pm *pacemaker) answered(from ledger.Key, serial uint32) {
	p := &pm.probes
	i := slices.IndexFunc(p.open, func(o openProbe) bool { return o.serial == serial })
	signer, member := pm.signers().Index(from)
	if i < 0 || !member || p.open[i].answered[from] {
		return
	}
	o := &p.open[i]
	if o.answered[from], o.weight = true, o.weight+pm.signers().Signers[signer].Weight; pm.signers().IsQuorum(o.weight) {
		p.slowest, p.slowestAt = max(pm.slowestProbe(), min(pm.now.Sub(o.sentAt), pm.longestProbe())), pm.now
		p.open = p.open[i+1:] // earlier ones were lost
	}
}

// longestProbe is the most that counts.
func (pm *pacemaker) longestProbe() time.Duration { return pm.timing.Slack * 2 / 3 }

// slowestProbe fades, since a block meets the quorum's bad moments more often than one probe does.
func (pm *pacemaker) slowestProbe() time.Duration {
	return pm.probes.slowest - min(pm.now.Sub(pm.probes.slowestAt), pm.timing.Drain)/crossingsPerPayment
}

// quorumsPart is how much longer than the slack allows for a payment must take, because the quorum is slow.
func (pm *pacemaker) quorumsPart() time.Duration {
	p, roundTrip := &pm.probes, pm.slowestProbe()
	if len(p.open) > 0 && pm.now.Sub(p.sentAt) < pm.timing.Slack {
		roundTrip = max(roundTrip, pm.now.Sub(p.open[0].sentAt))
	}
	return pm.partAfter(roundTrip)
}

func (pm *pacemaker) partAfter(roundTrip time.Duration) time.Duration {
	return crossingsPerPayment * max(min(roundTrip, pm.longestProbe())-pm.timing.Slack/3, 0)
}
