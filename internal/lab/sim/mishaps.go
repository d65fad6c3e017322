package sim

import (
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

// Seeds come in families, so that a new kind of fault changes no older seed's story.
const (
	FirstMishap = 1_000_000_000_000 // from here on, mishaps meet the other faults, and a node sleeps through switches by a pause
	FirstCrowd  = 2_000_000_000_000 // from here on, that befalls 20 to 47 signers
	FirstPaced  = 3_000_000_000_000 // from here on, it befalls a few signers again, and each epoch has its own interval and slack
	FirstWindow = 4_000_000_000_000 // from here on, epochs have any rule version, most blocks are quick, and liars use the window
)

var mishaps = []fault{
	{"hung disks", (*world).hangDisks},
	{"failed sync", (*world).failSync},
	{"clocks far off", (*world).missetClocks},
	{"long pause", (*world).pauseMany},
	{"new disks in turn", (*world).wipeInTurn},
}

var windowFaults = []fault{
	{"lost data", (*world).loseData},
	{"lost data", (*world).loseData},
	{"fickle turns", (*world).makeTurnsFickle},
	{"fickle turns", (*world).makeTurnsFickle},
	{"private cause", (*world).giveCause},
	{"stepped clocks", func(w *world, victim *node) func() {
		w.eachOf(w.andMaybeOthers(victim), func(n *node) { n.post(0, tenure.Resumed{Nonce: w.dice.hash()}) })
		return nil
	}},
}

// makeTurnsFickle also keeps blocks from some nodes, so that a successor may not be able to build on what a few have locked.
func (w *world) makeTurnsFickle(victim *node) func() {
	w.network.steady = true
	w.makeFickle(victim)
	return w.sever(cut{everyone, pick(w.dice, 0, w.dice.some()), bodies})
}

// withMishaps leaves few of the other faults, so that a storm is likely to draw both kinds.
func withMishaps(d dice) []fault { return append(shuffled(d, faults)[:len(mishaps)+1], mishaps...) }

func (w *world) eachOf(g group, do func(*node)) {
	for _, n := range w.nodes {
		if g.has(n.id) {
			do(n)
		}
	}
}

// andMaybeOthers is the victim alone, or some group with it.
func (w *world) andMaybeOthers(victim *node) group {
	return victim.alone() | pick(w.dice, 0, w.dice.some())
}

// hangDisks differs from a pause in that the rules go on, until they have something of their own to save.
func (w *world) hangDisks(victim *node) func() {
	until := w.now + w.dice.between(time.Second, 8*time.Second)
	w.eachOf(w.andMaybeOthers(victim), func(n *node) { n.hungUntil = max(n.hungUntil, until) })
	return nil
}

// failSync stops each node in its next write of a vote, which may have reached the disk or not.
func (w *world) failSync(victim *node) func() {
	failing := w.andMaybeOthers(victim)
	w.failing |= failing
	return func() {
		w.failing &^= failing
		w.eachOf(failing, (*node).start)
	}
}

// missetClocks is missetClock for nodes that follow one time server, by up to an hour. That may be put right again.
func (w *world) missetClocks(victim *node) func() {
	d := w.dice
	wrong, skew := pick(d, w.andMaybeOthers(victim), everyone), pick(d, 6*time.Second, 30*time.Second, time.Hour)*pick[time.Duration](d, -1, 1)
	set := func(skew time.Duration) {
		w.eachOf(wrong, func(n *node) {
			n.crash()
			n.skew = skew
			n.log("has its clock off by %s", skew)
			n.start()
		})
	}
	set(skew)
	return pick(d, nil, func() { set(0) })
}

func (w *world) pauseMany(victim *node) func() {
	paused := w.andMaybeOthers(victim)
	w.eachOf(paused, (*node).pause)
	w.after(w.dice.between(5*time.Second, 15*time.Second), func() { w.eachOf(paused, (*node).resume) })
	return nil
}

// wipeInTurn goes through all the nodes, and spares those that wipe spares.
func (w *world) wipeInTurn(*node) func() {
	gap := w.dice.between(200*time.Millisecond, 3*time.Second)
	for i, n := range shuffled(w.dice, w.nodes) {
		w.after(time.Duration(i)*gap, func() {
			if !w.calmed && w.wipe(n) != nil {
				n.start()
			}
		})
	}
	return nil
}
