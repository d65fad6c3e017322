package catchup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALiarCannotHoldANodeByGivingItTrueBlocksUpToAnAnchor(t *testing.T) {
	catchUpBesideSkippedHeads(t, 5)
}

func TestALiarCannotHoldANodeByGivingItTrueBlocksShortOfAnAnchor(t *testing.T) {
	catchUpBesideSkippedHeads(t, 3)
}

// catchUpBesideSkippedHeads has a node to which a liar gave its first blocks, and gives no more. Block 5 has an anchor.
// The honest peer skipped those heads, so it needs their hashes to prove that the node's last block is below its own.
func catchUpBesideSkippedHeads(t *testing.T, blocks uint64) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		w.honest.Grow(39).Renew().Grow(80)
		server, honest := w.oldServer(64, 5, 40), w.holder(w.honest, 0)
		honest.link(server.respond)
		honest.start().reaches(80)

		n := w.holder(w.honest, blocks)
		n.link(lacks(lacks(lacks(server.respond, kindOffers, 80), kindHeads, 80), kindLink, 80))
		n.start()
		time.Sleep(10 * time.Second)
		n.linkAs(w.honest.Signers[80].Set.Signers[0].Key, honest.respond)
		n.catchesUp(80, 5*time.Minute)
	})
}
