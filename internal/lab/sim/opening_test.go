package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
)

func TestAColdStartDoesNotWaitForSignersThatAreStillOpening(t *testing.T) {
	for seed := range accidentSeeds() / 4 {
		w := honestWorld(seed)
		slow := w.drawSigners(everyone, w.canSpare)
		w.runFor(w.dice.upTo(time.Second))
		w.eachOf(everyone, (*node).crash)
		w.eachOf(slow, func(n *node) { n.startSlowly(time.Minute) })
		w.eachOf(^slow, func(n *node) { n.startSlowly(w.dice.upTo(5 * time.Second)) })
		require.True(t, w.blocksGoOn(), "seed %d: %v%s", seed, w.violation, w.rollCall())
		w.eachOf(slow, func(n *node) { require.NotNil(t, n.opening) })
	}
}

// Any nodes go back to images, or lose their disks, and any are slow to open. The one signer that is sure to remember is the slowest.
func TestOldDisksNeverReplaceABlockThatASignerRemembersWhileItOpens(t *testing.T) {
	for seed := range accidentSeeds() / 4 {
		w := honestWorld(seed)
		d := w.dice
		last := pick(d, w.withRole(tenure.Signer)...).nodes[0]
		old := pick(d, everyone, everyone, d.some()|^d.some()) &^ last.alone()
		if d.chance(75) {
			w.eachOf(old, func(n *node) { n.backup = n.disk.clone() })
		}
		w.runFor(d.between(time.Second, 4*time.Second))
		w.eachOf(everyone, (*node).crash)
		kept := slices.Clone(last.disk.chain)
		w.eachOf(old, (*node).putBack)
		w.eachOf(old&pick(d, 0, d.some()), func(n *node) { n.erase(true, true) })
		if d.chance(25) { // its blocks alone remember
			last.disk.record, last.disk.guard = last.backup.record, last.backup.guard
		}
		last.startSlowly(20 * time.Second)
		w.eachOf(everyone, func(n *node) { n.startSlowly(d.upTo(15 * time.Second)) })
		w.runToAFork(35 * time.Second)
		for _, n := range w.nodes {
			height := min(len(kept), len(n.disk.chain)) - 1
			require.Equal(t, kept[height].Hash, n.disk.chain[height].Hash, "seed %d: %s has another block %d", seed, n.name, height)
		}
	}
}
