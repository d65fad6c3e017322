package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var heirSeeds = flag.Uint64("heirs", 50, "how many seeds to play in which the standing producers change")

// playHeirs is a seeded run in which every switch names other standing producers, and only the first producer and
// some liars ever bid. In the calm, the honest producers that are no longer standing have gone.
func playHeirs(seed uint64) *Violation {
	d := newDice(seed)
	c := drawCast(d)
	for len(c.sets) < 3 {
		c.sets = append(c.sets, &ledger.SignerSet{Generation: uint64(len(c.sets)), Signers: c.sets[len(c.sets)-1].Signers})
	}
	honest := append(c.addMany(d, tenure.Producer, 2), c.standing[0])
	w := newWorld(d, c, nil)
	w.base.abstain = ^(c.standing[0].alone() | c.liars&d.some())
	w.base.tip.ranking = ledger.Ranking{{Key: c.standing[0].key}}
	var rename func()
	rename = func() {
		heirs := []*member{pick(d, honest...)}
		for _, m := range shuffled(d, c.withRole(tenure.Producer)) {
			if m != heirs[0] && len(heirs) < ledger.MaxStanding && d.chance(30) {
				heirs = append(heirs, m)
			}
		}
		w.heirs = named(shuffled(d, heirs))
		w.after(time.Second, rename)
	}
	w.play(func() {
		rename()
		w.startAll()
		w.storm()
		w.standing = c.withRole(tenure.Producer) // any of them may be, for the bound
		w.calm()
		if !w.runUntil(calmLimit, func() bool { return w.oracle.chain[w.oracle.height()].NextEpochNumber() == w.epoch }) {
			w.fail("liveness", "a switch is never made:%s", w.rollCall())
		}
		w.runFor(time.Second)
		w.base.withheld = 1
		height := w.oracle.height()
		standing := w.oracle.chain[height].Settings.Standing
		for _, n := range w.nodes {
			if n.role == tenure.Producer && n.honest() && !standing.Has(n.key) {
				n.crash()
			}
		}
		if !w.runUntil(calmLimit, func() bool { return w.oracle.height() > height+calmBlocks }) {
			w.fail("liveness", "no blocks once the former standing producers have gone:%s", w.rollCall())
		}
	})
	return w.violation
}

func TestEveryPromiseHoldsWhileTheStandingProducersChange(t *testing.T) {
	for seed := uint64(1); seed <= *heirSeeds; seed++ {
		if violation := playHeirs(seed); violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}
