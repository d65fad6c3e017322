package sim

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// lies is a set of ways to lie. A liar runs the honest rules to keep up, and cheats around them.
type lies uint16

const (
	twins        lies = 1 << iota // runs two nodes with one key, each for some of its peers
	shuns                         // tells some peers nothing
	forges                        // alters, replays and makes up messages
	echoes                        // casts whatever vote an honest signer casts
	understates                   // reports an old tip and no lock
	equivocates                   // proposes another block to some peers
	ignoresLocks                  // proposes a new block, or one with a stale certificate
	spoils                        // proposes invalid blocks
	stalls                        // sends heartbeats, and few proposals
	feignsStart                   // answers no query, or says that it is still starting
	withholds                     // proposes blocks whose transfers it serves to some peers, or to none
	forks                         // proposes a line of blocks of its own, from anywhere in the window
	overruns                      // proposes many blocks at once, beyond the window, and on switch blocks
	boasts                        // reports, as its lock, the latest pledge certificate that liars could make

	signerLies   = twins | shuns | forges | echoes | understates
	producerLies = twins | shuns | forges | equivocates | ignoresLocks | spoils | stalls

	// Only the seeds from FirstWindow on draw these, and boasts.
	windowProducerLies = withholds | forks | overruns
)

func drawLies(d dice, among lies) lies {
	return among & (lies(d.Uint32()&d.Uint32()) | pick(d, 0, echoes|ignoresLocks|understates, echoes|equivocates))
}

// plot is what the liars know and have agreed, all together.
type plot struct {
	favoured  group                 // get the true proposal and the echoes, and are not shunned
	blocks    map[ledger.Hash]group // who may fetch each of the liars' blocks
	withheld  map[ledger.Hash]group // who may not fetch each of the blocks that their rules sealed
	pledged   []*tenure.Proof       // certificates seen, for later misuse
	overheard []tenure.Message      // a sample of all that was said
	retired   group                 // keys that the base chain has finally put out of office
	tidy      bool                  // retired signers are switched off, where otherwise their keys are sold
}

func (p *plot) shuns(liar *node, id int) bool { return liar.lies&shuns != 0 && !p.favoured.has(id) }

func (p *plot) serves(from, to *node, hash ledger.Hash) bool {
	return !from.honest() && p.blocks[hash].has(to.id)
}

func (w *world) keepPlotting() {
	w.plot.favoured = pick(w.dice, everyone, w.dice.some(), w.dice.some())
	for _, m := range w.members {
		if len(m.nodes) == 2 && m.lies&twins != 0 && w.dice.chance(50) {
			side := w.dice.some()
			m.nodes[0].hears, m.nodes[1].hears = side, ^side|w.dice.some()
			w.rewire()
		}
	}
	w.useRetiredKeys()
	w.after(w.dice.between(0, 3*time.Second), w.keepPlotting)
}

// reformSigners has the lying signers follow the rules from now on.
func (w *world) reformSigners() {
	for _, m := range w.withRole(tenure.Signer) {
		if w.plot.retired.has(m.id) {
			continue
		}
		m.lies, m.nodes[0].hears = 0, everyone
		for _, twin := range m.nodes[1:] {
			twin.hears = 0
		}
	}
}

func (w *world) makeLyingBlock(order tenure.Seal, valid bool) *block {
	b := w.makeBlock(order, valid)
	if w.plot.blocks == nil {
		w.plot.blocks = map[ledger.Hash]group{}
	}
	w.plot.blocks[b.head.Hash()] = everyone
	return b
}

// echo has the liars second an honest signer's vote to those who get it, or to that signer alone.
func (w *world) echo(voter *node, to []ledger.Key, message tenure.Message) {
	if w.adversary != nil {
		w.adversary.overhear(message)
		return
	}
	if w.liars == 0 {
		return
	}
	w.overhear(voter, message)
	if trafficOf(message)&(pledges|locks|signatures|readies) == 0 {
		return
	}
	for _, n := range w.nodes {
		if n.lies&echoes == 0 || !n.up() {
			continue
		}
		switch m := message.(type) {
		case *tenure.Ready:
			ready := *m
			ready.Signature = keys{n.key}.Vote(m.Statement())
			n.transmit(to, &ready)
		case *tenure.Vote:
			if m.Kind == ledger.KindPledge || w.plot.favoured.has(voter.id) {
				n.transmit([]ledger.Key{voter.key}, &tenure.Vote{Statement: m.Statement, Signature: keys{n.key}.Vote(m.Statement)})
			}
		}
	}
}

func (w *world) overhear(from *node, message tenure.Message) {
	p := &w.plot
	if lock := from.disk.record.Lock; lock != nil && !slices.Contains(p.pledged, lock) {
		p.pledged = append(slices.DeleteFunc(p.pledged, func(old *tenure.Proof) bool { return old.Height+from.disk.tip().Window() <= lock.Height }), lock)
	}
	if trafficOf(message)&(statuses|heartbeats) == 0 || w.dice.chance(10) {
		p.overheard = append(p.overheard, message)
	}
}

// withoutLocks keeps a producer's own rules from learning what is locked.
func withoutLocks(event tenure.Event) tenure.Event {
	received, _ := event.(tenure.Received)
	switch m := received.Message.(type) {
	case *tenure.Vote:
		if m.Kind != ledger.KindSign {
			return tenure.Tick{}
		}
	case *tenure.Proof:
		if m.Kind != ledger.KindSign {
			return tenure.Tick{}
		}
	case *tenure.Status:
		return tenure.Received{From: received.From, Message: &tenure.Status{Tip: m.Tip, Mandate: m.Mandate, Reply: true}}
	}
	return event
}

func (n *node) sendLies(to []ledger.Key, message tenure.Message) {
	w := n.world
	to = slices.DeleteFunc(slices.Clone(to), func(key ledger.Key) bool { return w.plot.shuns(n, idOf(key)) })
	switch m := message.(type) {
	case *tenure.Vote:
		if n.lies&echoes != 0 {
			return
		}
	case *tenure.Proposal:
		n.proposeLies(to, m)
		return
	case *tenure.Status:
		if n.lies&boasts != 0 {
			message = n.boast(m)
		}
		if n.lies&understates != 0 {
			message = &tenure.Status{Tip: w.genesis.Anchor(), Mandate: m.Mandate, Refusing: w.dice.chance(50), Reply: m.Reply}
		}
	case *tenure.Proof:
		if n.lies&understates != 0 {
			return
		}
	case *tenure.Answer:
		if n.lies&boasts != 0 {
			m = &tenure.Answer{Nonce: m.Nonce, Status: *n.boast(&m.Status), Switch: m.Switch, Starting: m.Starting}
			m.Signature, message = keys{n.key}.Sign(m.Statement()), m
		}
		if n.lies&feignsStart != 0 {
			answer := *m
			answer.Starting = true
			answer.Signature = keys{n.key}.Sign(answer.Statement())
			message, to = &answer, slices.DeleteFunc(to, func(key ledger.Key) bool { return !w.plot.favoured.has(idOf(key)) })
		}
		if n.lies&understates != 0 {
			answer := &tenure.Answer{Nonce: m.Nonce, Status: tenure.Status{Tip: w.genesis.Anchor()}}
			answer.Signature = keys{n.key}.Sign(answer.Statement())
			message = answer
		}
		n.temptSleepers()
	}
	n.transmitOrForge(to, message)
}

func (n *node) transmitOrForge(to []ledger.Key, message tenure.Message) {
	if n.lies&forges != 0 && n.world.dice.chance(15) {
		n.world.counts["message forged"]++
		message = n.forge(message)
	}
	n.transmit(to, message)
}

func (n *node) proposeLies(to []ledger.Key, p *tenure.Proposal) {
	w, d := n.world, n.world.dice
	if n.lies&stalls != 0 && d.chance(70) || n.misusesWindow(to, p) {
		return
	}
	order := tenure.Seal{Parent: w.blocks[p.Head.Hash()].parent, Mandate: &p.Mandate, TimeMillis: p.Head.TimeMillis}
	instead := func(b *block, pledged *tenure.Proof) *tenure.Proposal { return n.proposal(order.Mandate, b, pledged) }
	stale := slices.IndexFunc(w.plot.pledged, func(old *tenure.Proof) bool { return old.Height == p.Head.Height })
	switch {
	case n.lies&spoils != 0 && d.chance(50):
		valid := d.chance(50)
		if valid {
			order.TimeMillis = pick(d, order.Parent.TimeMillis, order.TimeMillis+4_000, order.TimeMillis+3_600_000)
		}
		p = instead(w.makeLyingBlock(order, valid), nil)
	case n.lies&ignoresLocks != 0 && stale >= 0 && d.chance(40):
		p = instead(w.blocks[w.plot.pledged[stale].Hash], w.plot.pledged[stale])
	}
	if n.lies&equivocates != 0 {
		favoured := func(key ledger.Key) bool { return w.plot.favoured.has(idOf(key)) }
		n.transmit(slices.DeleteFunc(slices.Clone(to), favoured), instead(w.makeLyingBlock(order, true), nil))
		to = slices.DeleteFunc(to, func(key ledger.Key) bool { return !favoured(key) })
	}
	n.transmitOrForge(to, p)
}

func (n *node) proposal(mandate *ledger.Mandate, b *block, pledged *tenure.Proof) *tenure.Proposal {
	p := &tenure.Proposal{Mandate: *mandate, Head: b.head, Pledged: pledged}
	p.Signature = keys{n.key}.Sign(p.Statement())
	return p
}
