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

// Up to 30% of the signers are dead for good, or else a gateway is. The rest restart in any order. The other gateway
// may be away until they have, and blocks must then go on as soon as it is back.
func TestBlocksGoOnAfterRestartsWhileOnlySignersOrOnlyGatewaysAreDead(t *testing.T) {
	for seed := range accidentSeeds() {
		for _, otherIsAway := range []bool{true, false} {
			w := honestWorld(seed)
			d, other := w.dice, w.listed[1].alone()
			dead := pick(d, w.drawSigners(everyone, w.canSpare), w.listed[0].alone()|other)
			if !otherIsAway && dead&other == 0 {
				continue
			} else if !otherIsAway {
				dead &^= other
			}
			w.eachOf(dead, (*node).crash)
			for range 1 + d.IntN(6) {
				victims := pick(d, everyone, d.some(), d.some()) &^ dead
				w.eachOf(victims, (*node).crash)
				w.eachOf(victims, func(n *node) { w.after(d.upTo(2*time.Second), n.start) })
				w.runFor(d.upTo(8 * time.Second))
			}
			w.eachOf(dead&other, (*node).start)
			height := w.oracle.height()
			if !w.runUntil(25*time.Second, func() bool { return w.oracle.height() > height+1 }) {
				t.Errorf("seed %d: no blocks; %v", seed, w.violation)
			}
		}
	}
}
