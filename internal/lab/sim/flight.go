package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// This file models what packages blocks, chain and votes/locked do with the blocks above a node's tip. A block is sealed
// or fetched, waits in memory for its parent, is held on disk, and is committed.

// flight is the part of that which a crash loses.
type flight struct {
	wanted  map[ledger.Hash]bool // by an Obtain that has not ended
	sealed  []*block             // by this node, which serves them before they are on disk
	arrived []*block             // that wait for their parents
	traced  []*block             // whose heads came with a descendant's
	commits []tenure.Commit      // in order; the first is being written
}

// isAbove reports whether a block is above the node's tip, on whichever branch.
func (n *node) isAbove(b *block) bool { return b.head.Height > n.disk.tip().Height }

// seal reports a block before it is on disk, as the real builder does.
func (n *node) seal(order tenure.Seal) {
	n.later(n.writeTime(), func() {
		w, tip, parent := n.world, n.disk.tip(), order.Parent
		if !w.extends(parent.Hash, tip.Height, tip.Hash) {
			return
		}
		isOnTip := parent.Hash == tip.Hash
		if !isOnTip {
			w.counts["block sealed ahead"]++
		}
		b := w.makeBlockOf(order, true, isOnTip)
		b.upTo = max(b.upTo, min(w.wallets.forwardedTo(n), w.fullAt(b)))
		n.sealed, n.wanted[b.hash] = append(n.sealed, b), true
		n.later(n.writeTime(), func() { n.arrive(b) })
		n.step(tenure.Sealed{Head: b.head})
	})
}

// serves reports whether the node would hand over a block.
func (n *node) serves(b *block) bool {
	chain, height := n.disk.chain, b.head.Height
	return n.disk.held[b.hash] || slices.Contains(n.sealed, b) || height < uint64(len(chain)) && chain[height].Hash == b.hash
}

// beginObtaining has a signer pledge on a head that came with a proposal, whatever becomes of the transfers.
func (n *node) beginObtaining(want tenure.Obtain) {
	tip := n.disk.tip()
	if want.Height > tip.Height+ledger.MaxWindow { // the rules may not have heard of a switch to a narrower window
		n.world.fail("P5", "%s sends for block %d, which is beyond any window", n.name, want.Height)
	}
	n.wanted[want.Hash] = true
	if want.Streamed != nil && n.role == tenure.Signer && tip.Settings.Has(ledger.HeightWindow) {
		n.post(0, tenure.Found{Head: want.Streamed.Head})
	} else if i := slices.IndexFunc(n.traced, func(b *block) bool { return b.hash == want.Hash }); i >= 0 {
		n.post(0, tenure.Found{Head: n.traced[i].head})
	}
	n.obtain(want)
}

// obtain looks for a block until it is found or abandoned, or the tip reaches its height.
func (n *node) obtain(want tenure.Obtain) {
	w, b := n.world, n.world.blocks[want.Hash]
	if b == nil || !n.wanted[want.Hash] || want.Height != b.head.Height || !n.isAbove(b) {
		return
	}
	if n.disk.held[want.Hash] || slices.Contains(n.disk.locked, b) {
		n.later(0, func() { n.arrive(b) })
		return
	}
	for _, peer := range w.nodes {
		if (peer.serves(b) && !w.plot.withholds(peer, n, b) || w.plot.serves(peer, n, want.Hash)) && w.canFetch(n, peer) {
			n.later(w.delay()+n.writeTime(), func() {
				if want.Streamed == nil {
					n.trace(b)
				}
				n.arrive(b)
			})
			return
		}
	}
	n.later(min(retry, 2*n.disk.tip().BlockInterval()), func() { n.obtain(want) })
}

// trace takes the heads of a fetched block's ancestors, which come with its own.
func (n *node) trace(b *block) {
	n.traced = slices.DeleteFunc(n.traced, func(b *block) bool { return !n.isAbove(b) })
	for b = n.world.blocks[b.head.Parent]; b != nil && n.isAbove(b) && !slices.Contains(n.traced, b); b = n.world.blocks[b.head.Parent] {
		n.traced = append(n.traced, b)
	}
}

// canJudge reports whether a block's parent has been executed, or never will be. Nothing is held on a switch block before it is signed.
func (n *node) canJudge(b *block) bool {
	return b.head.Height == n.disk.tip().Height+1 || n.disk.held[b.head.Parent] && b.parent.Switch == nil
}

func (n *node) arrive(b *block) {
	switch {
	case !n.wanted[b.hash] || !n.isAbove(b):
	case n.canJudge(b):
		n.hold(b)
	case !slices.Contains(n.arrived, b):
		n.arrived = append(n.arrived, b)
		n.world.counts["block came before its parent"]++
		n.step(tenure.Found{Head: b.head})
	}
}

func (n *node) hold(b *block) {
	tip := n.disk.tip()
	valid := (b.head.Height > tip.Height+1 || b.head.Parent == tip.Hash) && b.isValid()
	if valid {
		n.disk.held[b.hash] = true
		n.judgeArrived()
	}
	n.step(tenure.Checked{Head: b.head, Valid: valid})
}

// judgeArrived follows a block that has become held, or the tip. The events of different heights may overtake each other.
func (n *node) judgeArrived() {
	n.arrived = slices.DeleteFunc(n.arrived, func(b *block) bool {
		isDue := n.canJudge(b)
		if isDue {
			n.later(n.world.dice.between(0, n.writeTime()/4), func() { n.arrive(b) })
		}
		return isDue || !n.isAbove(b)
	})
}

func (n *node) abandon(hash ledger.Hash) {
	delete(n.wanted, hash)
	n.arrived = slices.DeleteFunc(n.arrived, func(b *block) bool { return b.hash == hash })
}

// lockedCopies returns the blocks that must be in the votes' folder before a lock is saved: its own, and the ancestors above the tip.
// The signed blocks up to that tip are there too.
func (n *node) lockedCopies(lock *tenure.Proof) (copies []*block, tip uint64) {
	if before := n.disk.record.Lock; lock == nil || before != nil && before.Hash == lock.Hash {
		return n.disk.locked, n.disk.recentUpTo
	}
	for b := n.world.blocks[lock.Hash]; b != nil && n.isAbove(b); b = n.world.blocks[b.head.Parent] {
		copies = append(copies, b)
	}
	return copies, n.disk.tip().Height
}

// admits models the tracker: nothing is committed before the base chain is read, or against an anchor.
func (n *node) admits(height uint64, hash ledger.Hash) bool {
	return n.settled && (height > n.disk.base.anchored || n.world.oracle.chain[height].Hash == hash)
}

func (n *node) commit(e tenure.Commit) {
	if n.commits = append(n.commits, e); len(n.commits) == 1 {
		n.later(n.writeTime(), n.commitAll)
	}
}

// commitAll takes one write for all that wait.
func (n *node) commitAll() {
	for ; len(n.commits) > 0; n.commits = n.commits[1:] {
		switch e, tip := n.commits[0], n.disk.tip(); {
		case e.Height <= tip.Height:
		case e.Height == tip.Height+1 && !n.admits(e.Height, e.Hash):
			n.later(retry, n.commitAll)
			return
		case e.Height > tip.Height+1 || !n.disk.held[e.Hash]:
			n.world.fail("P5", "%s commits block %d (%s), which is not on its disk, or does not follow block %d", n.name, e.Height, e.Hash.Short(), tip.Height)
		default:
			n.extend(tip.After(ledger.Signed{Head: n.world.blocks[e.Hash].head, Certificate: e.Certificate}))
		}
	}
}

// extend tells the rules of a new tip a moment later, so they may miss some on the way.
func (n *node) extend(tip *ledger.Tip) {
	w := n.world
	w.oracle.committed(n, tip)
	n.disk.chain = append(n.disk.chain, tip)
	isGone := func(hash ledger.Hash) bool { return hash == tip.Hash || !w.extends(hash, tip.Height, tip.Hash) }
	maps.DeleteFunc(n.disk.held, func(hash ledger.Hash, _ bool) bool { return isGone(hash) })
	maps.DeleteFunc(n.wanted, func(hash ledger.Hash, _ bool) bool { return w.blocks[hash] != nil && !n.isAbove(w.blocks[hash]) })
	n.sealed = slices.DeleteFunc(n.sealed, func(b *block) bool { return isGone(b.hash) })
	n.judgeArrived()
	n.later(w.dice.upTo(time.Millisecond), func() {
		n.step(tenure.Advanced{Tip: n.disk.tip()})
		n.hearOfSwitch()
	})
	w.wallets.confirm(n, tip)
	w.spring(n, committing)
}

// hearOfSwitch has signers wait while the window drains for a switch that has been offered. A window of one needs no such word.
func (n *node) hearOfSwitch() {
	tip := n.disk.tip()
	if epoch := tip.NextEpochNumber() + 1; epoch <= n.world.epoch && tip.Window() > 1 && n.up() && n.role == tenure.Signer {
		n.post(0, tenure.Approved{Epoch: epoch})
	}
}
