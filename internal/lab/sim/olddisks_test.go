package sim

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
func honestWorld(seed uint64) *world { return honestWorldWith(seed, func(*world) {}) }

func honestWorldWith(seed uint64, prepare func(*world)) *world {
	d := newDice(seed)
	c := &cast{interval: pick(d, 300*time.Millisecond, time.Second), tellers: pick(d, 1, 2, tenure.DefaultTellers)}
	signers := c.addMany(d, tenure.Signer, pick(d, 4, 4, 5, 7, 10))
	c.addSet(signers, drawWeights(d, len(signers)))
	c.standing, c.listed = c.addMany(d, tenure.Producer, 3), c.addMany(d, tenure.Gateway, 2)
	w := newWorld(d, c, nil)
	prepare(w)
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

// Any nodes go back to images, which may be from before block 1, or lose their disks. Only one signer or listed gateway is
// sure to remember, and it is away for longer than anything but a cold start would wait.
func TestOldDisksNeverReplaceABlockThatAnyMemberRemembers(t *testing.T) {
	for seed := range accidentSeeds() {
		w := honestWorld(seed)
		d := w.dice
		last := pick(d, slices.Concat(w.withRole(tenure.Signer), w.listed)...)
		old := pick(d, everyone, everyone, d.some()|^d.some()) &^ last.alone()
		if d.chance(75) {
			w.eachOf(old, func(n *node) { n.backup = n.disk.clone() })
		}
		w.runFor(d.between(time.Second, 4*time.Second))
		w.eachOf(everyone, (*node).crash)
		kept, frail := slices.Clone(last.nodes[0].disk.chain), d.some()
		empty := pick(d, 0, frail&^d.some())
		w.eachOf(old, (*node).putBack)
		w.eachOf(old&empty, func(n *node) { n.erase(true, true) })
		w.eachOf(old, func(n *node) { w.after(d.upTo(2*time.Second), n.start) })
		w.runToAFork(20 * time.Second)
		w.startAll()
		w.runToAFork(10 * time.Second)
		for _, n := range w.nodes {
			if height := min(len(kept), len(n.disk.chain)) - 1; n.disk.chain[height].Hash != kept[height].Hash {
				t.Errorf("seed %d: %s has another block %d than %s", seed, n.name, height, last.name)
				break
			}
		}
	}
}

// Every disk goes back, with a window of blocks in flight, and one bucket may be out for a while. Only the buckets remember.
func TestOldDisksNeverReplaceABlockThatTheBucketsHave(t *testing.T) {
	for seed := range min(accidentSeeds(), 60) {
		w := honestWorldWith(seed, (*world).giveBuckets)
		d, buckets := w.dice, [...]*bucket{w.listed[0].nodes[0].bucket, w.listed[1].nodes[0].bucket}
		w.eachOf(everyone, func(n *node) { w.after(d.upTo(time.Second), func() { n.backup = n.disk.clone() }) })
		w.runFor(d.between(4*time.Second, 6*time.Second))
		w.eachOf(everyone, (*node).putBack)
		kept := buckets[0].chain[min(len(buckets[0].chain), len(buckets[1].chain))-1]
		require.Greater(t, kept.Height, w.listed[0].nodes[0].disk.tip().Height)

		for _, b := range buckets {
			b.isOut = d.chance(50)
			w.after(d.between(0, 15*time.Second), func() { b.isOut = false })
		}
		w.eachOf(everyone, func(n *node) { w.after(d.upTo(2*time.Second), n.start) })
		w.runToAFork(25 * time.Second)
		for _, n := range w.nodes {
			require.GreaterOrEqual(t, n.disk.tip().Height, kept.Height, "seed %d:%s", seed, w.rollCall())
			require.Equal(t, kept.Hash, n.disk.chain[kept.Height].Hash, "seed %d", seed)
		}
	}
}

// Up to 30% of the signers are dead for good, or else one gateway is, or both are. The rest restart in any order.
// Only a cold start may stop the blocks. The signers must then name the dead, and each remedy must work.
func TestAfterRestartsBesideTheDeadOnlyAColdStartWaitsAndEachRemedyEndsThat(t *testing.T) {
	remedies := map[string]func(w *world, dead group){
		"the dead are back": func(w *world, dead group) { w.eachOf(dead, (*node).start) },
		"the dead are back on empty disks": func(w *world, dead group) {
			w.eachOf(dead, func(n *node) { n.erase(true, true); n.start() })
		},
		"operators have restarted signers with their consent": func(w *world, dead group) {
			w.eachOf(w.drawOverThirtyPercent(^dead), func(n *node) {
				n.crash()
				n.disk.record.Released = true
				n.start()
			})
		},
		"operators have run stop-waiting": func(w *world, dead group) {
			w.eachOf(w.drawOverThirtyPercent(^dead), func(n *node) { n.post(0, tenure.StopWaiting{}) })
		},
	}
	play := func(t *testing.T, seed uint64, bothGateways bool) (gatewaysDead bool) {
		w, dead, cold := restartBesideTheDead(seed, bothGateways)
		if gatewaysDead = dead.has(w.listed[1].id); w.blocksGoOn() {
			return gatewaysDead
		}
		waiting := w.where(func(s tenure.State) bool { return s.NoWitness })
		require.Nil(t, w.violation)
		require.True(t, cold && isQuorum(waiting|dead, w.sets[0]), "no blocks:%s", w.rollCall())
		w.eachOf(waiting, func(n *node) {
			require.True(t, n.role != tenure.Signer || groupOfKeys(n.machine.Missing()) == dead, "%s names others than the dead", n.name)
		})
		for name, remedy := range remedies {
			w, _, _ = restartBesideTheDead(seed, bothGateways)
			w.runUntil(calmLimit, func() bool { return w.where(func(s tenure.State) bool { return s.NoWitness }) == waiting })
			remedy(w, dead)
			require.True(t, w.blocksGoOn(), "no blocks once %s; %v", name, w.violation)
		}
		return gatewaysDead
	}
	for seed := range accidentSeeds() {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			if play(t, seed, true) {
				play(t, seed, false)
			}
		})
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

// Liars with up to 30% are no witnesses, and a listed gateway is dead, so a cold start would never end. Honest signers
// restart, each as soon as the last is active, while clocks are stepped and the signers change.
func TestNoLiarMakesARunningNetworkWaitForTheDead(t *testing.T) {
	var switches int
	for seed := range accidentSeeds() {
		d := newDice(seed)
		c := &cast{interval: pick(d, 300*time.Millisecond, time.Second), tellers: tenure.DefaultTellers}
		signers := c.addMany(d, tenure.Signer, pick(d, 4, 5, 7, 10))
		c.addSet(signers, drawWeights(d, len(signers)))
		leaving := d.IntN(len(signers) + 1)
		c.addSet(slices.Concat(signers[leaving:], c.addMany(d, tenure.Signer, leaving)), drawWeights(d, len(signers)))
		c.standing, c.listed = c.addMany(d, tenure.Producer, 3), c.addMany(d, tenure.Gateway, 2)
		w := newWorld(d, c, nil)
		w.startAll()
		w.runFor(9 * time.Second)

		w.listed[0].nodes[0].crash()
		w.liars, w.plot.favoured = w.drawSigners(everyone, w.canSpare), pick(d, 0, everyone, d.some())
		w.eachOf(w.liars, func(n *node) { n.lies = feignsStart })
		w.after(d.upTo(5*time.Second), w.offerSwitch)
		w.after(d.upTo(5*time.Second), func() {
			w.eachOf(pick(d, 0, everyone, d.some()), func(n *node) { n.post(0, tenure.Resumed{Nonce: d.hash()}) })
		})
		for _, m := range slices.Concat(shuffled(d, w.withRole(tenure.Signer)), shuffled(d, w.withRole(tenure.Signer))) {
			if n := m.nodes[0]; n.honest() {
				n.crash()
				w.runFor(d.upTo(time.Second))
				n.start()
				if !w.runUntil(25*time.Second, func() bool { return n.state.Phase == tenure.Active }) {
					t.Fatalf("seed %d: %s does not come back; %v%s", seed, n.name, w.violation, w.rollCall())
				}
			}
		}
		if switches += w.counts["switch"]; !w.blocksGoOn() {
			t.Errorf("seed %d: no blocks; %v", seed, w.violation)
		}
	}
	require.Positive(t, switches)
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

// drawOverThirtyPercent takes no more signers than that needs.
func (w *world) drawOverThirtyPercent(among group) (g group) {
	for _, m := range shuffled(w.dice, w.withRole(tenure.Signer)) {
		if among.has(m.id) && w.canSpare(g) {
			g |= m.alone()
		}
	}
	return g
}
