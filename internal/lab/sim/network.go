package sim

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// traffic is a set of kinds of message.
type traffic uint16

const (
	pledges traffic = 1 << iota
	locks
	signatures
	readies
	proposals
	statuses
	heartbeats
	questions // with their answers, and accusations
	bodies
	connections // nodes notice when these are cut

	allTraffic = connections<<1 - 1
)

func trafficOf(message tenure.Message) traffic {
	switch m := message.(type) {
	case *tenure.Vote:
		switch m.Kind {
		case ledger.KindPledge:
			return pledges
		case ledger.KindLock:
			return locks
		}
		return signatures
	case *tenure.Ready:
		return readies
	case *tenure.Proposal:
		return proposals
	case *tenure.Status, *tenure.Proof:
		return statuses
	case *tenure.Heartbeat:
		return heartbeats
	default:
		return questions
	}
}

// cut stops some traffic in one direction.
type cut struct {
	from, to group
	traffic  traffic
}

// weather befalls each message by chance.
type weather struct {
	lossPercent, repeatPercent, latePercent int
	lateness                                time.Duration // at most
}

type network struct {
	latency time.Duration // at most, one way; messages overtake each other within it
	weather weather
	cuts    []*cut
	fickle  uint64 // unless zero, draws an audience for each step of each turn
	steady  bool   // at every height of a turn alike, or in a window each certificate would make up for the one before
}

// audience is who may hear a message. A fickle network shows each step's votes, and the certificate
// of them, to a few nodes only, so that turn after turn ends with the signers locked differently.
func (net *network) audience(message tenure.Message) group {
	if net.fickle == 0 {
		return everyone
	}
	switch m := message.(type) {
	case *tenure.Vote:
		return net.audienceOf(m.Statement)
	case *tenure.Proof:
		return net.audienceOf(m.Statement)
	case *tenure.Status:
		if m.Decided != nil {
			return net.audienceOf(m.Decided.Statement)
		} else if m.Pledged != nil {
			return net.audienceOf(m.Pledged.Statement)
		}
	}
	return everyone
}

func (net *network) audienceOf(step ledger.Statement) group {
	if step.Hash = (ledger.Hash{}); net.steady {
		step.Height = 0
	}
	a := mix(net.fickle, digest(step))
	b, c := mix(a, 1), mix(a, 2)
	switch choice := mix(a, 3) % 4; {
	case step.Kind == ledger.KindSign:
		return everyone
	case step.Kind == ledger.KindPledge:
		return group([]uint64{a & b, a, a | b, a | b | c}[choice])
	default:
		return group([]uint64{0, a & b & c, a & b, a}[choice])
	}
}

func (w *world) delay() time.Duration {
	delay := w.dice.between(w.network.latency/4, w.network.latency)
	if weather := w.network.weather; w.dice.chance(weather.latePercent) {
		delay += w.dice.between(0, weather.lateness)
	}
	return delay
}

func (w *world) passes(from, to *node, kind traffic) bool {
	for _, c := range w.network.cuts {
		if c.traffic&kind != 0 && c.from.has(from.id) && c.to.has(to.id) {
			return false
		}
	}
	return to.up() && from.hears.has(to.id) && to.hears.has(from.id)
}

// sever returns the function that heals the cut.
func (w *world) sever(c cut) (heal func()) {
	w.log("cut: %s from %s to %s", c.traffic, w.names(c.from), w.names(c.to))
	w.network.cuts = append(w.network.cuts, &c)
	w.rewireFor(c)
	return func() {
		w.log("healed: %s from %s to %s", c.traffic, w.names(c.from), w.names(c.to))
		w.network.cuts = slices.DeleteFunc(w.network.cuts, func(other *cut) bool { return other == &c })
		w.rewireFor(c)
	}
}

func (w *world) partition(side group, kinds traffic) (heal func()) {
	out, in := w.sever(cut{side, ^side, kinds}), w.sever(cut{^side, side, kinds})
	return func() { out(); in() }
}

func (w *world) rewireFor(c cut) {
	if c.traffic&connections != 0 {
		w.rewire()
	}
}

// rewire has each node notice, in its own time, whom it can now reach.
func (w *world) rewire() {
	for _, n := range w.nodes {
		if n.up() {
			n.later(w.dice.upTo(time.Second), n.noticeLinks)
		}
	}
}

func (n *node) noticeLinks() {
	w := n.world
	for _, m := range w.members {
		incarnation := 0
		for _, peer := range m.nodes {
			if m != n.member && peer.up() && w.passes(n, peer, connections) && w.passes(peer, n, connections) {
				incarnation = peer.incarnation
			}
		}
		if before := n.links[m.id]; before != incarnation {
			n.links[m.id] = incarnation
			if before != 0 {
				n.inbox = append(n.inbox, task{event: tenure.Disconnected{Peer: m.key}})
			}
			if incarnation != 0 {
				n.inbox = append(n.inbox, task{event: tenure.Connected{Peer: m.key}})
			}
		}
	}
}

func (w *world) canFetch(n, peer *node) bool {
	return peer.up() && !peer.paused && n.opening == nil && peer.opening == nil && n.links[peer.id] != 0 && w.passes(peer, n, bodies) &&
		!w.plot.shuns(peer, n.id) && !w.dice.chance(w.network.weather.lossPercent)
}

func (n *node) send(to []ledger.Key, message tenure.Message) {
	w := n.world
	if n.lies != 0 {
		n.sendLies(to, message)
		return
	}
	w.oracle.said(n, message)
	n.transmit(to, message)
	w.echo(n, to, message)
	w.spring(n, moment(trafficOf(message)))
}

func (n *node) transmit(to []ledger.Key, message tenure.Message) {
	w, kind, audience := n.world, trafficOf(message), n.world.network.audience(message)
	var event tenure.Event = tenure.Received{From: n.key, Message: message}
	for _, key := range to {
		for _, peer := range w.members[idOf(key)].nodes {
			if n.links[peer.id] == 0 || !audience.has(peer.id) || !w.passes(n, peer, kind) || w.dice.chance(w.network.weather.lossPercent) {
				continue
			}
			peer.post(w.delay(), event)
			if w.dice.chance(w.network.weather.repeatPercent) {
				peer.post(w.delay()+w.dice.upTo(5*time.Second), event)
			}
		}
	}
}
