package sim

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

// fault strikes at or around a victim, and returns what ends it, or nil.
type fault struct {
	name   string
	strike func(w *world, victim *node) (end func())
}

var faults = []fault{
	{"crash", func(_ *world, n *node) func() { n.crash(); return n.start }},
	{"pause", func(_ *world, n *node) func() { n.pause(); return n.resume }},
	{"sleep", func(_ *world, n *node) func() { n.crash(); return nil }},
	{"blackout", (*world).blackout},
	{"wipe", (*world).wipe},
	{"wipe", (*world).wipe},
	{"old disk", (*world).restore},
	{"wrong clock", (*world).missetClock},
	{"bad weather", (*world).spoilWeather},
	{"partition", func(w *world, _ *node) func() { return w.partition(w.dice.some(), w.drawOutage()) }},
	{"isolation", func(w *world, n *node) func() { return w.partition(n.alone(), w.drawOutage()) }},
	{"two audiences", func(w *world, _ *node) func() { return w.divide(w.plot.favoured) }},
	{"defection", (*world).defect},
	{"fickle votes", (*world).makeFickle},
	{"fickle votes", (*world).makeFickle},
	{"one-way cut", func(w *world, _ *node) func() {
		return w.sever(cut{w.dice.some(), w.dice.some(), allTraffic &^ connections})
	}},
	{"filter", func(w *world, _ *node) func() {
		return w.sever(cut{everyone, w.dice.some(), traffic(w.dice.IntN(int(connections)))})
	}},
	{"lone witness", (*world).loneWitness},
	{"lone witness", (*world).loneWitness},
	{"private cause", (*world).giveCause},
	{"reorg", func(w *world, _ *node) func() { w.reorg(1 + w.dice.IntN(3)); return nil }},
	{"base tie", func(w *world, _ *node) func() { w.tie(w.dice.some()); return w.withhold() }},
	{"withheld base", func(w *world, _ *node) func() { return w.withhold() }},
}

// moment is something that a node does: sending one kind of traffic, or one of these.
type moment traffic

const (
	writing = moment(allTraffic+1) << iota
	committing
)

// ambush holds a fault back until a node does something, since the moments that matter are brief.
type ambush struct {
	at    moment
	fault fault
}

// storm is the first part of a run. Each run draws only a few kinds of fault, and strikes with them
// often: all kinds at once would mostly just keep anything from happening.
func (w *world) storm() { w.stormOf(faults, (*node).crash) }

func (w *world) stormOf(faults []fault, sleep func(*node)) {
	d := w.dice
	length, gap := d.between(4*time.Second, 20*time.Second), pick(d, 400*time.Millisecond, time.Second, 3*time.Second)
	baseInterval, switchesBy := pick(d, time.Second, 4*time.Second, 20*time.Second), length
	if len(w.sets) > 1 && d.chance(40) {
		// One node sleeps through the switches, and the base chain has time to make them final.
		length, baseInterval, switchesBy = 20*time.Second, time.Second, 6*time.Second
		at, sleeper := d.between(time.Second, 3*time.Second), pick(d, w.nodes...)
		w.after(at, func() { sleep(sleeper) })
	}
	w.keepMining(baseInterval)
	w.plot.tidy = d.chance(30)
	w.keepPlotting()
	for range w.sets[1:] {
		w.after(d.between(0, switchesBy), w.offerSwitch)
	}
	kinds := shuffled(d, faults)[:1+d.IntN(6)]
	for at := d.between(0, 2*gap); at < length; at += d.between(0, 2*gap) {
		w.after(at, func() {
			if f := pick(d, kinds...); d.chance(40) {
				w.strike(f, pick(d, w.nodes...))
			} else {
				at := pick(d, moment(pledges), moment(locks), moment(signatures), moment(proposals), writing, committing)
				w.ambushes = append(w.ambushes, ambush{at, f})
			}
		})
	}
	w.runFor(length)
}

func (w *world) spring(n *node, at moment) {
	i := slices.IndexFunc(w.ambushes, func(a ambush) bool { return a.at == at })
	if i >= 0 && w.dice.chance(50) {
		f := w.ambushes[i].fault
		w.ambushes = slices.Delete(w.ambushes, i, i+1)
		w.after(w.dice.upTo(2*w.diskTime), func() { w.strike(f, n) })
	}
}

func (w *world) strike(f fault, victim *node) {
	if w.calmed {
		return
	}
	w.log("fault: %s", f.name)
	w.counts["fault: "+f.name]++
	if end := f.strike(w, victim); end != nil {
		w.after(pick(w.dice, w.dice.upTo(time.Second), w.dice.between(time.Second, 8*time.Second)), func() {
			if !w.calmed {
				end()
			}
		})
	}
}

func (w *world) offerSwitch() {
	w.epoch++
	w.log("producers are offered signer set %d", w.epoch)
	w.eachOf(everyone, (*node).hearOfSwitch)
}

func (w *world) drawOutage() traffic { return pick(w.dice, allTraffic, allTraffic&^connections) }

func (w *world) blackout(*node) func() {
	for _, n := range w.nodes {
		n.crash()
	}
	return w.startAll
}

// divide is a partition that the liars straddle.
func (w *world) divide(side group) (heal func()) {
	one, other, kinds := side&^w.liars, ^side&^w.liars, w.drawOutage()
	out, in := w.sever(cut{one, other, kinds}), w.sever(cut{other, one, kinds})
	return func() { out(); in() }
}

// defect lets some nodes fall behind, and then has one from the other side come back among them.
func (w *world) defect(n *node) func() {
	behind := w.dice.some() &^ n.alone()
	heal := w.divide(behind)
	w.after(w.dice.between(time.Second, 6*time.Second), func() {
		heal()
		w.strike(fault{"defection", func(w *world, n *node) func() {
			if w.dice.chance(70) {
				w.wipe(n)
			}
			n.crash()
			n.start()
			return w.divide(behind | n.alone())
		}}, n)
	})
	return nil
}

// makeFickle lasts for the rest of the storm, since it takes several turns to tell.
func (w *world) makeFickle(*node) func() {
	w.network.fickle = w.dice.Uint64() | 1
	return nil
}

// loneWitness lets one node alone see a step's votes, and tell nobody: the story behind every lock.
func (w *world) loneWitness(n *node) func() {
	step := pick(w.dice, pledges, locks, locks, signatures)
	deaf := w.sever(cut{everyone, ^n.alone(), step})
	mute := w.sever(cut{n.alone(), everyone, statuses | questions | bodies})
	return func() {
		deaf()
		w.after(w.dice.upTo(8*time.Second), mute)
	}
}

func (w *world) spoilWeather(*node) func() {
	d := w.dice
	w.network.weather = weather{
		lossPercent: pick(d, 0, 5, 20, 50), repeatPercent: pick(d, 0, 10, 30), latePercent: pick(d, 0, 10, 50, 100), lateness: d.upTo(6 * time.Second),
	}
	w.log("weather: %+v", w.network.weather)
	return func() { w.network.weather = weather{} }
}

// giveCause gives only some signers cause to end the turn, as a producer does that resigns to them alone.
func (w *world) giveCause(*node) func() {
	watchers := w.dice.some()
	for _, n := range w.nodes {
		if n.state.Mandate != nil && watchers.has(n.id) {
			n.post(w.delay(), tenure.Received{From: n.state.Mandate.Producer().Key, Message: &tenure.Heartbeat{Turn: n.state.Mandate.Turn, Resigned: true}})
		}
	}
	return nil
}

func (w *world) withhold() func() {
	w.base.withheld++
	return func() { w.base.withheld-- }
}

// missetClock takes a restart, since a running node times its waits by a clock that cannot jump.
func (w *world) missetClock(n *node) func() {
	n.crash()
	n.skew = w.dice.between(-10*time.Second, 10*time.Second)
	n.log("has its clock off by %s", n.skew)
	return n.start
}

// absent is the weight that the calm cannot count on until blocks are signed without it.
func (w *world) absent() (g group) {
	if w.canSpare(w.liars) {
		g = w.liars
	}
	for _, n := range w.nodes {
		if w.oracle.accounts[n.id].damaged {
			g |= n.alone()
		}
	}
	return g
}

// wipe loses the votes, the blocks or both. It spares a signer without which the chain would have to
// wait for ever, unless an operator may accept the loss.
func (w *world) wipe(n *node) func() {
	if w.holdsLastCopies() {
		return nil
	}
	if w.unsafeUpTo > 0 {
		w.counts["wipe after a loss of data"]++
	}
	votes := w.dice.chance(85)
	blocks := !votes || w.dice.chance(70)
	if !w.canSpare(w.absent() | n.alone()) {
		if blocks = false; !w.forgetful.has(n.id) {
			return nil
		}
		votes = true
	}
	n.erase(votes, blocks)
	return n.start
}

func (n *node) erase(votes, blocks bool) {
	n.crash()
	n.log("loses its votes: %t; its blocks: %t", votes, blocks)
	n.world.counts["disk wiped"]++
	n.world.oracle.wiped(n, votes)
	empty := n.world.emptyDisk()
	if votes {
		n.disk.record, n.disk.guard, n.disk.locked = tenure.VoteRecord{Lost: n.role == tenure.Signer}, empty.guard, nil
	}
	if blocks {
		n.disk.chain, n.disk.held, n.disk.evidence, n.disk.base = empty.chain, empty.held, nil, nil
	}
}

// restore takes a backup, and later puts it back with nothing to show that it is a copy. The votes may be on a
// disk of their own, and go back alone.
func (w *world) restore(n *node) func() {
	if n.role == tenure.Signer && !w.forgetful.has(n.id) {
		return nil
	}
	if w.dice.chance(70) {
		n.backup = n.disk.clone()
	}
	return func() {
		if w.holdsLastCopies() {
			return
		}
		present := n.disk
		n.putBack()
		if w.dice.chance(25) {
			w.counts["old journal beside present blocks"]++
			present.record, present.guard, present.locked = n.disk.record, n.disk.guard, n.disk.locked
			n.disk = present
		}
		w.after(w.dice.upTo(time.Second), n.start)
	}
}

func (n *node) putBack() {
	n.crash()
	n.log("is restored to height %d", n.backup.tip().Height)
	n.world.counts["old disk put back"]++
	n.world.oracle.forgot(n)
	n.disk = n.backup.clone()
}
