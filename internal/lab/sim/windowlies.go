package sim

import (
	"slices"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A line is the blocks that a lying producer proposes beside those that its rules seal.
type line struct {
	turn     ledger.Turn
	last     *ledger.Tip
	audience group // the rest get the true proposals
}

func (p *plot) withholds(from, to *node, b *block) bool {
	return from.lies != 0 && from != to && p.withheld[b.hash].has(to.id)
}

// misusesWindow may send something in place of a proposal, and reports whether it has dealt with it.
func (n *node) misusesWindow(to []ledger.Key, p *tenure.Proposal) bool {
	w, d := n.world, n.world.dice
	b, isNewTurn := w.blocks[p.Head.Hash()], n.line.turn != p.Mandate.Turn
	if _, chosen := w.plot.withheld[b.hash]; n.lies&withholds != 0 && !chosen {
		if w.plot.withheld == nil {
			w.plot.withheld = map[ledger.Hash]group{}
		}
		if w.plot.withheld[b.hash] = 0; d.chance(15) {
			w.counts["body withheld"]++
			w.plot.withheld[b.hash] = pick(d, everyone, ^w.plot.favoured, d.some())
		}
	}
	if n.lies&(forks|overruns) == 0 {
		return false
	}
	if isNewTurn {
		n.line = line{turn: p.Mandate.Turn}
	}
	if n.line.last == nil && (isNewTurn && d.chance(60) || d.chance(8)) {
		n.beginLine(to, p, b)
	}
	if n.line.last == nil {
		return false
	}
	isMisled := func(key ledger.Key) bool { return n.line.audience.has(idOf(key)) }
	others := slices.DeleteFunc(slices.Clone(to), isMisled)
	misled := slices.DeleteFunc(slices.Clone(to), func(key ledger.Key) bool { return !isMisled(key) })
	height := p.Head.Height
	if n.lies&overruns != 0 && d.chance(30) {
		w.counts["window overrun"]++
		height += 1 + d.Uint64N(3*b.parent.Window())
	}
	for ; n.line.last.Height < height; n.line.last = b.asTip() {
		parent := n.line.last
		order := tenure.Seal{Parent: parent, Mandate: &p.Mandate, TimeMillis: max(parent.TimeMillis+1, p.Head.TimeMillis)}
		b = w.makeLyingBlock(order, n.lies&spoils == 0 || d.chance(85))
		if n.lies&withholds != 0 && d.chance(15) {
			w.plot.blocks[b.hash] = pick(d, 0, d.some())
		}
		n.transmit(misled, n.proposal(&p.Mandate, b, nil))
	}
	n.transmit(others, p)
	return true
}

// beginLine picks the block to build on: the true parent, the tip, one between, or one with a stale certificate, which it may propose again.
func (n *node) beginLine(to []ledger.Key, p *tenure.Proposal, b *block) {
	w, d, tip := n.world, n.world.dice, n.disk.tip()
	n.line.last, n.line.audience = b.parent, pick(d, everyone, ^w.plot.favoured, d.some())
	if n.lies&forks == 0 {
		return
	}
	w.counts["window forked"]++
	stale := slices.DeleteFunc(slices.Clone(w.plot.pledged), func(old *tenure.Proof) bool { return old.Height < tip.Height })
	if len(stale) > 0 && d.chance(50) {
		proof := pick(d, stale...)
		n.line.last = w.blocks[proof.Hash].asTip()
		if n.transmit(to, proof); d.chance(60) {
			n.transmit(to, n.proposal(&p.Mandate, w.blocks[proof.Hash], proof))
		}
		return
	}
	for range d.IntN(int(tip.Window())) {
		if below := w.blocks[n.line.last.Hash]; below != nil && below.head.Height >= tip.Height {
			n.line.last = below.parent
		}
	}
}

// boast returns a status with the latest pledge certificate that the liars could make above their tip. Its block may be invalid, or one
// that nobody serves.
func (n *node) boast(s *tenure.Status) *tenure.Status {
	w, boasting := n.world, *s
	for _, b := range w.made[max(len(w.made)-4*ledger.MaxWindow, 0):] {
		for _, in := range w.oracle.pledges[b.hash] {
			vote, voters := ledger.Statement{Kind: ledger.KindPledge, Turn: in.turn, Height: b.head.Height, Hash: b.hash}, in.sent|w.liars&^w.plot.retired
			if n.isAbove(b) && (boasting.Pledged == nil || isLater(vote, boasting.Pledged.Statement)) && isQuorum(voters, b.parent.Signers) {
				boasting.Pledged = &tenure.Proof{Statement: vote, Certificate: certificateBy(voters, b.parent.Signers, vote)}
			}
		}
	}
	if boasting.Pledged != s.Pledged {
		w.counts["lock boasted of"]++
	}
	return &boasting
}
