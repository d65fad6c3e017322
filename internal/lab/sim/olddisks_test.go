package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

var accidents = flag.Uint64("accidents", 150, "how many seeds the tests of old disks and cold starts play")

func accidentSeeds() uint64 {
	if testing.Short() || raceDetector {
		return 20
	}
	return *accidents
}

// honestWorld has no liars, two listed gateways, and no base block that could expose anything.
func honestWorld(seed uint64) *world {
	d := newDice(seed)
	c := &cast{interval: pick(d, 300*time.Millisecond, time.Second), tellers: pick(d, 1, 2, tenure.DefaultTellers)}
	signers := c.addMany(d, tenure.Signer, pick(d, 4, 4, 5, 7, 10))
	c.addSet(signers, drawWeights(d, len(signers)))
	c.standing, c.listed = c.addMany(d, tenure.Producer, 3), c.addMany(d, tenure.Gateway, 2)
	w := newWorld(d, c, nil)
	w.startAll()
	w.runFor(9 * time.Second)
	return w
}

// drawSigners takes as many of some signers as it may.
func (w *world) drawSigners(among group, allowed func(group) bool) (g group) {
	for _, m := range shuffled(w.dice, w.withRole(tenure.Signer)) {
		if among.has(m.id) && allowed(g|m.alone()) {
			g |= m.alone()
		}
	}
	return g
}

// runToAFork goes on past the oracle's lesser complaints, which assume under 40%. It returns the first fork.
func (w *world) runToAFork(span time.Duration) (fork string) {
	end := w.now + span
	for len(w.agenda.tasks) > 0 && w.agenda.next() <= end {
		t := w.agenda.pop()
		if w.now, w.violation = t.at, nil; t.node != nil {
			t.node.handle(t)
		} else {
			t.do()
		}
		if w.violation != nil && strings.HasPrefix(w.violation.What, "fork") {
			return w.violation.What
		}
	}
	w.now = end
	return ""
}

// Signers with just under 70% go back to images, together or one after another, and so may producers. Meanwhile
// others are down, paused or cut off. A block that a listed gateway had by then must never be replaced.
func TestOldDisksNeverReplaceABlockThatAListedGatewayHad(t *testing.T) {
	var others int
	for seed := range accidentSeeds() {
		w := honestWorld(seed)
		d := w.dice
		var signers, producers group
		for _, m := range w.withRole(tenure.Signer) {
			signers |= m.alone()
		}
		for _, m := range w.standing {
			producers |= m.alone()
		}
		lagging := w.drawSigners(everyone, w.canSpare)
		old := w.drawSigners(^lagging, func(g group) bool { return !isQuorum(g, w.sets[0]) })
		if d.chance(70) { // leave one that remembers
			old &^= pick(d, w.withRole(tenure.Signer)...).alone()
		}
		lagging, old = lagging|d.some()&^signers, old|d.some()&producers

		w.eachOf(lagging, pick(d, (*node).crash, (*node).pause))
		w.eachOf(old, func(n *node) {
			w.after(pick(d, 0, 0, d.upTo(time.Second)), func() { n.backup = n.disk.clone() })
		})
		w.runToAFork(d.between(time.Second, 4*time.Second))

		away := ^lagging &^ old & pick(d, everyone, everyone, d.some())
		heal := func() {}
		if d.chance(30) {
			heal = w.partition(away, w.drawOutage())
		} else {
			w.eachOf(away, pick(d, (*node).crash, (*node).pause))
		}
		var had uint64
		for _, m := range w.listed {
			had = max(had, m.nodes[0].disk.tip().Height)
		}
		kept := slices.Clone(w.oracle.chain[:had+1])
		gap := pick(d, 0, 0, 300*time.Millisecond, 7*time.Second)
		var fork string
		run := func(span time.Duration) {
			if fork == "" {
				fork = w.runToAFork(span)
			}
		}
		wake := func(n *node) { n.resume(); n.start() }
		w.eachOf(old, func(n *node) {
			if n.putBack(); gap > 0 {
				w.eachOf(lagging, wake)
				n.start()
				run(gap)
			}
		})
		w.eachOf(old|lagging, wake)
		run(15 * time.Second)
		heal()
		w.eachOf(everyone, wake)
		run(5 * time.Second)

		replaced := slices.ContainsFunc(w.nodes, func(n *node) bool {
			height := min(had, n.disk.tip().Height)
			return n.disk.chain[height].Hash != kept[height].Hash
		})
		if replaced {
			t.Errorf("seed %d: %s", seed, fork)
		} else if fork != "" {
			others++
		}
	}
	t.Logf("%d forks were of blocks that no listed gateway had", others)
}

// Up to 30% of the signers are dead for good, or else one gateway is, or both are. The rest restart in any order.
// Only a cold start with both gateways dead may stop the blocks. The signers must then say so, and either remedy must work.
func TestBlocksGoOnAfterRestartsWhileOnlySignersOrOnlyGatewaysAreDead(t *testing.T) {
	for seed := range accidentSeeds() {
		w, dead, cold := restartBesideTheDead(seed, true)
		gatewaysDead := dead.has(w.listed[1].id)
		if !w.blocksGoOn() {
			waiting := w.where(func(s tenure.State) bool { return s.NoWitness })
			if !gatewaysDead || !cold || !isQuorum(waiting, w.sets[0]) || w.violation != nil {
				t.Errorf("seed %d: no blocks; %v", seed, w.violation)
			}
			w.eachOf(w.listed[1].alone(), (*node).start)
			if !w.blocksGoOn() {
				t.Errorf("seed %d: no blocks once a gateway is back; %v", seed, w.violation)
			}
			w, _, _ = restartBesideTheDead(seed, true)
			w.releaseOverThirtyPercent()
			if !w.blocksGoOn() {
				t.Errorf("seed %d: no blocks once operators have stepped in; %v", seed, w.violation)
			}
		}
		if gatewaysDead {
			if w, _, _ = restartBesideTheDead(seed, false); !w.blocksGoOn() {
				t.Errorf("seed %d: no blocks with one gateway dead; %v", seed, w.violation)
			}
		}
	}
}

// restartBesideTheDead plays a seed. It reports who is dead, and whether 70% of the weight was ever not active at once.
func restartBesideTheDead(seed uint64, bothGateways bool) (w *world, dead group, cold bool) {
	w = honestWorld(seed)
	d := w.dice
	dead = pick(d, w.drawSigners(everyone, w.canSpare), w.listed[0].alone()|w.listed[1].alone())
	if !bothGateways {
		dead &^= w.listed[1].alone()
	}
	w.eachOf(dead, (*node).crash)
	for range 1 + d.IntN(6) {
		victims := pick(d, everyone, d.some(), d.some()) &^ dead
		w.eachOf(victims, (*node).crash)
		cold = cold || isQuorum(^w.where(func(s tenure.State) bool { return s.Phase == tenure.Active }), w.sets[0])
		w.eachOf(victims, func(n *node) { w.after(d.upTo(2*time.Second), n.start) })
		w.runFor(d.upTo(8 * time.Second))
	}
	return w, dead, cold
}

func (w *world) blocksGoOn() bool {
	height := w.oracle.height()
	return w.runUntil(25*time.Second, func() bool { return w.oracle.height() > height+1 })
}

// where returns the nodes that are up, and in such a state.
func (w *world) where(is func(tenure.State) bool) (g group) {
	for _, n := range w.nodes {
		if n.up() && is(n.state) {
			g |= n.alone()
		}
	}
	return g
}

// releaseOverThirtyPercent is "accept-lost-votes --without-witness", on no more signers than it takes.
func (w *world) releaseOverThirtyPercent() {
	var released group
	for _, m := range shuffled(w.dice, w.withRole(tenure.Signer)) {
		if w.canSpare(released) {
			released |= m.alone()
		}
	}
	w.eachOf(released, func(n *node) {
		n.crash()
		n.disk.record.Released = true
		n.start()
	})
}
