package sim

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A bucket has a listed gateway's blocks a little later than its disk, and does not go back with that disk.
type bucket struct {
	chain []*ledger.Tip // by height
	isOut bool          // it can be neither read nor written
}

// giveBuckets is for a world that has not started.
func (w *world) giveBuckets() {
	for _, m := range w.listed {
		m.nodes[0].bucket = &bucket{chain: []*ledger.Tip{w.genesis}}
	}
}

// describeBucket is tenure.Config.Bucket.
func (n *node) describeBucket() func() tenure.Bucket {
	if n.bucket == nil {
		return nil
	}
	return func() tenure.Bucket {
		if !n.hasListed {
			return tenure.Bucket{Unread: true, Outside: true}
		} else if newest := n.bucket.chain[len(n.bucket.chain)-1]; newest.Height > 0 {
			return tenure.Bucket{Newest: newest.Anchor(), Outside: true}
		}
		return tenure.Bucket{Outside: true}
	}
}

// keepBucket lists the bucket, and then copies blocks whichever way they are missing.
func (n *node) keepBucket() {
	if n.bucket == nil {
		return
	}
	n.later(n.world.dice.between(100*time.Millisecond, time.Second), func() {
		defer n.keepBucket()
		switch b := n.bucket; {
		case b.isOut:
		case !n.hasListed:
			n.hasListed = true
			n.step(tenure.Tick{})
		case len(b.chain) <= len(n.disk.chain):
			b.chain = append(b.chain, n.disk.chain[len(b.chain):]...)
		case n.settled:
			n.world.counts["blocks taken from a bucket"]++
			for _, tip := range b.chain[len(n.disk.chain):] {
				n.extend(tip)
			}
		}
	})
}

// loseData deletes the folder `data` of some nodes or of all, at one moment. A signer still has what lies beside its votes: the blocks
// up to its tip when it last locked, and those from there to its lock. Below rule version 4 the loss of a pledged block costs a minute.
func (w *world) loseData(victim *node) func() {
	if !w.tipUnder(0).Settings.Has(ledger.HeightWindow) || w.plot.retired != 0 { // a retired signer may have taken the last copies with it
		return nil
	}
	losers := pick(w.dice, everyone, w.andMaybeOthers(victim))
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return w.oracle.accounts[n.id].forgot && n.role == tenure.Signer }) {
		return nil // the copies beside their votes are gone already
	}
	w.counts["data lost"]++
	window, _ := w.widest()
	w.unsafeUpTo = w.oracle.height() + 2*window
	w.eachOf(losers&^w.liars, (*node).loseData)
	return func() { w.eachOf(losers, (*node).start) }
}

// holdsLastCopies reports whether, after a loss of data, one disk may still be the last to have a block that was then signed or locked on.
func (w *world) holdsLastCopies() bool {
	return w.oracle.height() < w.unsafeUpTo
}

func (n *node) loseData() {
	n.crash()
	n.disk.chain = slices.Clone(n.disk.chain[:min(n.disk.recentUpTo, n.disk.tip().Height)+1])
	n.log("loses its data, and goes back to height %d", n.disk.tip().Height)
	clear(n.disk.held)
}
