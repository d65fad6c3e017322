package sim

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// readers plays package standing at every gateway, with clients that keep reading there. No read may be served that lacks a
// block which was confirmed before it came, or 2.5 s before that if it has a token.
//
// No vote depends on any of this, so it has its own agenda and dice, and changes no seed's story.
type readers struct {
	world    *world
	dice     dice
	agenda   agenda
	gateways []*readGateway
	config   map[*member]standing.Config
}

// tokenAllowance is written out so that the check shares nothing with the rule.
const tokenAllowance = 2500 * time.Millisecond

// A readGateway is a gateway node's standing.Machine, and the reads that wait for it.
type readGateway struct {
	*node
	standing *standing.Machine // nil while the node is down
	life     int               // the node's incarnation that the machine belongs to
	clock    time.Time         // which stands still while the node is paused, as a virtual machine's does
	lookedAt time.Duration
	waiting  []read // that have no token
	past     []read // one for each look, to say what a read with a token must have
}

type read struct {
	came     time.Time
	mustHave uint64
}

func newReaders(w *world, seed uint64) *readers {
	r := &readers{world: w, dice: newDice(^seed), config: map[*member]standing.Config{}}
	attest := func(signer ledger.Key, text []byte) (signature ledger.Signature) {
		sum := sha256.Sum256(append(signer[:], text...))
		copy(signature[:], sum[:])
		return signature
	}
	for _, m := range w.members {
		r.config[m] = standing.Config{
			Self: m.key, Gateway: m.role == tenure.Gateway, Sign: func(text []byte) ledger.Signature { return attest(m.key, text) },
			Verify:   func(signer ledger.Key, text []byte, s ledger.Signature) bool { return attest(signer, text) == s },
			NewNonce: func() standing.Nonce { hash := r.dice.hash(); return standing.Nonce(hash[:]) },
		}
	}
	for _, m := range w.listed {
		g := &readGateway{node: m.nodes[0], clock: dawn}
		r.gateways = append(r.gateways, g)
		r.after(0, func() { r.look(g) })
	}
	return r
}

func (r *readers) after(wait time.Duration, do func()) {
	r.agenda.push(task{at: r.world.now + wait, do: do})
}

// runBefore does all that is due before a time. It does nothing in a world that has no readers.
func (r *readers) runBefore(end time.Duration) {
	for r != nil && len(r.agenda.tasks) > 0 && r.agenda.next() < end {
		t := r.agenda.pop()
		r.world.now = t.at
		t.do()
	}
}

// runs brings a gateway's clock up to date, and reports whether its process is running.
func (r *readers) runs(g *readGateway) bool {
	if !g.paused {
		g.clock = g.clock.Add(r.world.now - g.lookedAt)
	}
	g.lookedAt = r.world.now
	if g.life != g.incarnation {
		g.life, g.standing, g.waiting = g.incarnation, nil, nil
	}
	if g.standing == nil && g.up() {
		g.standing = standing.New(g.clock, r.config[g.member], r.gatewayFacts(g))
	}
	return g.up() && !g.paused
}

// look steps a gateway's machine, and has a client come.
func (r *readers) look(g *readGateway) {
	r.after(r.dice.between(time.Millisecond, 200*time.Millisecond), func() { r.look(g) })
	if !r.runs(g) {
		return
	}
	now := read{g.clock, r.world.oracle.height()}
	g.past = append(g.past, now)
	if len(g.waiting) < 4 && r.dice.chance(30) {
		g.waiting = append(g.waiting, now)
		g.standing.Hurry(g.clock)
	}
	r.send(g.node, g.standing.Step(g.clock, r.gatewayFacts(g)).Sends)

	g.waiting = slices.DeleteFunc(g.waiting, func(waiting read) bool { return r.serve(g, waiting, false) })
	for len(g.past) > 1 && g.clock.Sub(g.past[1].came) >= tokenAllowance {
		g.past = g.past[1:]
	}
	if g.clock.Sub(g.past[0].came) >= tokenAllowance {
		r.serve(g, read{g.clock, g.past[0].mustHave}, true)
	}
}

// serve reports whether the rule lets a read be answered, and checks that answer against the signed chain.
func (r *readers) serve(g *readGateway, asked read, hasToken bool) bool {
	w, view, height := r.world, g.standing.View(), g.disk.tip().Height
	need := standing.Need{Came: asked.came, HasToken: hasToken, Present: true, Marked: g.disk.tip().HasSignedStatus()}
	if view.Judge(g.clock, need, standing.Progress{Height: height}) != standing.Met {
		if height < asked.mustHave {
			w.counts["old read held back"]++
		}
		return false
	}
	w.counts["read served"]++
	if height < asked.mustHave {
		w.fail("P5", "%s answers a read (with a token: %t) from block %d, though %d had been confirmed", g.name, hasToken, height, asked.mustHave)
	}
	return true
}

// awaitCurrent checks, once blocks flow again, that reads do too.
func (r *readers) awaitCurrent() {
	const limit = 5 * time.Second
	refuses := func(g *readGateway) bool {
		if !r.runs(g) {
			return true
		}
		view := g.standing.View()
		return !view.Current(g.clock)
	}
	if w := r.world; slices.ContainsFunc(r.gateways, refuses) && !w.runUntil(limit, func() bool { return !slices.ContainsFunc(r.gateways, refuses) }) {
		w.fail("liveness", "blocks have flowed for %s, and a gateway still refuses reads", limit)
	}
}

func factsOf(n *node) standing.Facts {
	return standing.Facts{Tip: n.disk.tip(), LastSigned: n.state.Signed, CaughtUp: n.state.Phase == tenure.Active}
}

// gatewayFacts leaves out what the base chain would show, so that the signers' answers alone must keep reads right.
// They cannot once keys of the tip's set have been sold, so then the gateway goes by the anchors too.
func (r *readers) gatewayFacts(g *readGateway) standing.GatewayFacts {
	facts := standing.GatewayFacts{Facts: factsOf(g.node), InOffice: true}
	sold := slices.ContainsFunc(facts.Tip.Signers.Signers, func(s ledger.Signer) bool { return r.world.plot.retired.has(idOf(s.Key)) })
	facts.AnchorAbove = sold && g.disk.base != nil && g.disk.base.anchored > facts.Tip.Height // on its present fork, as a real one does
	for _, m := range r.world.members {
		if g.links[m.id] != 0 {
			facts.Connected = append(facts.Connected, m.key)
		}
	}
	return facts
}

func (r *readers) send(from *node, sends []standing.Send) {
	w, weather := r.world, r.world.network.weather
	for _, send := range sends {
		for _, key := range send.To {
			for _, to := range w.members[idOf(key)].nodes {
				if !w.passes(from, to, questions) || r.dice.chance(weather.lossPercent) {
					continue
				}
				deliver := func() { r.receive(from, to, send.Message) }
				r.after(r.dice.between(w.network.latency/4, w.network.latency), deliver)
				if r.dice.chance(weather.latePercent + weather.repeatPercent) {
					r.after(r.dice.upTo(5*time.Second), deliver)
				}
			}
		}
	}
}

func (r *readers) receive(from, to *node, message standing.Message) {
	if question, ok := message.(*standing.Question); ok {
		if to.up() && !to.paused {
			answer := r.config[to.member].Answer(to.clock(), r.claimOf(to), from.key, question)
			r.send(to, []standing.Send{{To: []ledger.Key{from.key}, Message: answer}})
		}
		return
	}
	for _, g := range r.gateways {
		if g.node == to && r.runs(g) {
			r.send(to, g.standing.Receive(g.clock, from.key, message))
		}
	}
}

// claimOf returns what a node says of itself. In the storm a liar vouches for every gateway. In the calm it vouches for
// none, unless there is no quorum without it.
func (r *readers) claimOf(n *node) standing.Facts {
	if w := r.world; !n.honest() {
		return standing.Facts{Tip: w.genesis, CaughtUp: !w.calmed || !w.canSpare(w.liars)}
	}
	return factsOf(n)
}
