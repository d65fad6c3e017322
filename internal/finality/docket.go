package finality

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/ledger"
)

const (
	// headsPatience is how long heads may be missing before the judge acts on their absence.
	headsPatience = 5 * time.Second
	// blocksPatience is longer than it takes to fetch a full snapshot, during which the tip stands still.
	blocksPatience = 2 * time.Minute
	// nearBlocks is how far an anchor may run ahead of a node that is merely a moment behind.
	nearBlocks = 8
)

// A docket is the judge's rules and all that they remember. It touches no clock, socket, file or
// goroutine: hear takes the world as it is, and leaves a record to save and a View to show.
type docket struct {
	genesis *ledger.Genesis
	chain   Chain
	record  record

	now       time.Time
	tip       *ledger.Tip // the chain is read only up to here, since it grows meanwhile
	firstHead uint64      // the chain skipped the heads below it
	fork      *base.Fork

	next    place    // of the first anchor that has not been judged
	rulings []ruling // the valid anchors before next
	held    int      // how many of the rulings name committed blocks
	trail   trail

	shortcutDepth uint64
	skipThrough   uint64 // no higher anchor is judged by a link while heads can be had
	skipped       uint64 // the highest anchor that was; the trail starts above it
	learned       []Link // by which anchors were judged, and which are still to be saved

	awaited  *inquiry   // into the anchor at next
	suspects []*inquiry // into rivals that cannot be valid anchors
	overrule *Alarm     // the anchor at next is valid, and our chain contradicts it

	current  bool      // the base chain has been read
	settled  bool      // and judged
	advanced time.Time // when the chain last grew, or had nothing to reach
	view     *View
}

// A place is a position among the anchors of a fork.
type place struct {
	baseHeight uint64
	index      int
}

// A hearing is everything that the rules are told.
type hearing struct {
	now       time.Time
	fork      *base.Fork
	current   bool
	heads     []ledger.Head         // of consecutive heights, and unchecked
	links     []Link                // in base order, and unchecked
	certified map[place]ledger.Hash // anchors that the links point to, and the set that certified each
	retrace   *uint64
	reports   []report
	// These nodes have said that they lack this head.
	lacking []ledger.Key
	lacked  ledger.Hash
}

// A report is a peer's word that a block which is not ours has a certificate.
type report struct {
	from   ledger.Key
	anchor ledger.Anchor
}

func newDocket(genesis *ledger.Genesis, chain Chain, saved record) *docket {
	return &docket{
		genesis: genesis, chain: chain, record: saved, next: place{baseHeight: genesis.Base.Height + 1},
		shortcutDepth: shortcutDepth(genesis, DefaultTraceBlocks), skipThrough: math.MaxUint64,
	}
}

func (d *docket) hear(h hearing) *View {
	tip := d.chain.Tip()
	if d.tip == nil || tip.Height > d.tip.Height || d.held == len(d.rulings) {
		d.advanced = h.now
	}
	d.now, d.tip, d.firstHead, d.current = h.now, tip, d.chain.FirstHead(), h.current
	d.follow(h.fork)
	if d.view == nil && !d.followPrecedents() {
		d.record.precedents = precedents{}
	}
	d.noteLacking(h.lacked, h.lacking)
	d.compareChain()
	if h.retrace != nil {
		d.retrace(*h.retrace)
	}
	if len(h.links) > 1 {
		h.certified = d.certifyTogether(h.links)
	}
	d.readAnchors(&h)
	d.compareChain()
	for _, r := range h.reports {
		d.examine(r)
	}
	d.suspects = slices.DeleteFunc(d.suspects, func(q *inquiry) bool { return d.trySuspect(q, h.heads) })
	d.settled = d.settled || d.current && d.next.baseHeight > d.fork.Tip().Height
	d.view = d.sumUp()
	return d.view
}

// follow moves to another fork, and forgets what only the old one said.
func (d *docket) follow(fork *base.Fork) {
	if d.fork != nil {
		if shared := d.fork.Shared(fork); d.next.baseHeight > shared {
			d.reopen(shared + 1)
		}
	}
	d.fork = fork
	// A fork that is still being read lacks the block too, but has less work.
	if final := d.record.final; final.height > 0 && !fork.Contains(final.baseHash) && fork.Tip().Work.Compare(final.baseWork) > 0 {
		d.record.raise(FinalDropped, "a base reorg dropped base block %d, whose anchor had made block %d final. "+
			"The signed chain stays and will be anchored again; find out who rewrote the base chain", final.baseHeight, final.height)
	}
}

// reopen makes the anchors from a base height on be judged again.
func (d *docket) reopen(baseHeight uint64) {
	if kept := countThrough(d.rulings, baseHeight-1); kept < len(d.rulings) {
		d.rulings = d.rulings[:kept:kept] // Views still read the rest
		d.held, d.skipped = min(d.held, kept), min(d.skipped, heightOf(d.rulings))
		d.trail = d.trail.through(heightOf(d.rulings))
	}
	d.next, d.awaited, d.overrule = place{baseHeight: baseHeight}, nil, nil
}

// compareChain notes which anchored blocks have been committed. Admits and Commit are two steps, so
// a rival can slip in between them; its anchor is then judged again, against the chain as it is.
func (d *docket) compareChain() {
	for ; d.held < len(d.rulings) && d.rulings[d.held].height <= d.tip.Height; d.held++ {
		if r := d.rulings[d.held]; !d.isOurs(r.height, r.hash) {
			break
		}
	}
	if d.held < len(d.rulings) {
		fixed, known := d.trail.at(d.tip.Height)
		if first := d.rulings[d.held]; first.height <= d.tip.Height || known && fixed != d.tip.Hash {
			d.reopen(first.baseHeight)
		}
	}
	d.trail = d.trail.above(d.tip.Height)
}

// readAnchors judges anchors in base order, until one has to wait.
func (d *docket) readAnchors(h *hearing) {
	for d.next.baseHeight <= d.fork.Tip().Height {
		block := d.fork.At(d.next.baseHeight)
		if block == nil {
			return // damaged on disk, and being fetched again
		}
		for ; d.next.index < len(block.Anchors); d.next.index++ {
			if d.overrule != nil || !d.judge(block, &block.Anchors[d.next.index], h) {
				return
			}
		}
		d.next = place{baseHeight: block.Height + 1}
	}
}

// judge rules on one anchor, and reports whether it is done with it.
func (d *docket) judge(block *base.Block, a *base.Anchor, h *hearing) bool {
	if d.awaited == nil {
		if d.isDamaged(a.Height) {
			return a.Height <= heightOf(d.rulings) // otherwise it may be valid, and has to wait for the repair
		}
		ours := d.isOurs(a.Height, a.Hash)
		foreign := !ours && !d.isPruned(a.Height)
		if foreign && d.dismissedBefore(block, &a.Anchor) {
			return true
		}
		inForce := d.signersAfter(d.rulings)
		switch {
		case a.Height <= heightOf(d.rulings) || foreign && d.isFinal(a.Height):
			d.ignore(&a.Anchor, ours, nil)
			return true
		case h.certified[d.next] != inForce.Hash() && !d.certifies(inForce, &a.Anchor, ours):
			d.ignore(&a.Anchor, ours, inForce)
			return true
		}
		d.awaited = d.inquire(a.Anchor, true, ledger.Key{})
	}
	return d.tryAwaited(h)
}

// tryAwaited rules on a well-certified anchor, if its link or its heads now show where it leads.
func (d *docket) tryAwaited(h *hearing) bool {
	q := d.awaited
	d.findLink(q, h.links)
	if d.skip(q) {
		d.awaited = nil
		return true
	}
	finding, shared := d.pursue(q, h.heads)
	switch {
	case finding == extendsOurs && !d.accept(q, shared):
		return false
	case finding == undecided, finding != extendsOurs && !d.ruleOnRival(q, finding, shared):
		d.giveUp(q)
		return false
	}
	d.awaited = nil
	return d.overrule == nil
}

// ruleOnRival rules on an awaited anchor whose parents leave our chain, unless that takes its link.
func (d *docket) ruleOnRival(q *inquiry, finding finding, shared uint64) bool {
	last, belongs := heightOf(d.rulings), false
	if q.head != nil {
		_, belongs = q.head.SignersAfter(d.signersAfter(d.rulings))
	}
	// A block that was shown as final stays, even if a reorg has taken its anchor away.
	valid := belongs && (finding == forksAboveFinal || last >= d.finalHeight())
	if valid && (finding == contradictsFinal || shared < last) {
		q.needsLink = q.link == nil
		if q.needsLink {
			return false
		}
		valid = d.linksToLast(q)
	}
	if finding == contradictsFinal && !valid {
		d.record.keep(q.rival(ContradictsFinal))
		return true
	}
	d.haltOnFork(q, max(shared, d.finalHeight()))
	if valid {
		d.overrule = &Alarm{RivalChain, fmt.Sprintf("base block %d holds a valid anchor, of block %d, that this node's chain contradicts. "+
			"To follow the base chain, stop the node and delete its chain folder", d.next.baseHeight, q.anchor.Height)}
	}
	return true
}

// accept adds an anchor whose chain is ours up to the shared height, unless it skips a switch. It
// fails only if the disk has lost the anchored head.
func (d *docket) accept(q *inquiry, shared uint64) bool {
	a, head := q.anchor, q.head
	if a.Height <= d.tip.Height {
		signed, err := d.chain.Signed(a.Height)
		if err != nil {
			return false
		}
		head = &signed.Head
	}
	signers, valid := head.SignersAfter(d.signersAfter(d.rulings))
	if !valid {
		return true
	}
	for height := shared + 1; height <= a.Height; height++ {
		d.trail.hashes = append(d.trail.hashes, q.hashAt(height))
	}
	d.trail.end = a.Height
	d.rulings = append(d.rulings, ruling{a.Height, a.Hash, d.next.baseHeight, d.next.index, signers})
	return true
}

// dismissedBefore reports whether an anchor that is not ours was found invalid before a restart.
// Its heads may have gone since, and junk need not be checked twice.
func (d *docket) dismissedBefore(block *base.Block, a *ledger.Anchor) bool {
	if rival := d.record.rival(a.Hash); rival != nil && rival.Verdict == ContradictsFinal && rival.link != nil {
		return true
	}
	final := d.record.final
	return block.Height < final.baseHeight && d.tip.Height >= final.height && d.fork.Contains(final.baseHash)
}

// ignore passes over an invalid anchor, unless it proves that the signers of its height lied.
func (d *docket) ignore(a *ledger.Anchor, ours bool, failed *ledger.SignerSet) {
	if ours || failed != nil && d.signs(failed, a.Height) {
		return
	}
	// Above our chain this may be an honest anchor of a new set that came before its switch block's.
	if _, contradicted := d.hashAt(a.Height); contradicted {
		d.suspect(*a, true, ledger.Key{})
	}
}

// certifies checks an anchor's certificate. Most are the very one that the chain checked and kept.
func (d *docket) certifies(signers *ledger.SignerSet, a *ledger.Anchor, ours bool) bool {
	if ours && a.Height <= d.tip.Height && d.signs(signers, a.Height) {
		kept, err := d.chain.Signed(a.Height)
		if err == nil && kept.Certificate.Signature == a.Certificate.Signature && bytes.Equal(kept.Certificate.Signers, a.Certificate.Signers) {
			return true
		}
	}
	return a.Verify(d.genesis.ChainID(), signers) == nil
}

// end is the last height whose hash is known, from the chain or from a valid anchor.
func (d *docket) end() uint64 { return max(d.tip.Height, d.trail.end) }

// hashAt knows only the anchored blocks among those whose heads were skipped.
func (d *docket) hashAt(height uint64) (ledger.Hash, bool) {
	if height <= d.tip.Height && !d.isPruned(height) {
		hash, err := d.chain.HashAt(height)
		return hash, err == nil
	}
	if i := firstCovering(d.rulings, height); i < len(d.rulings) && d.rulings[i].height == height {
		return d.rulings[i].hash, true
	}
	return d.trail.at(height)
}

// isPruned reports whether a block is committed, and its head was skipped.
func (d *docket) isPruned(height uint64) bool {
	return height > 0 && height < d.firstHead && height <= d.tip.Height
}

func (d *docket) isOurs(height uint64, hash ledger.Hash) bool {
	ours, known := d.hashAt(height)
	return known && ours == hash
}

func (d *docket) isDamaged(height uint64) bool {
	_, known := d.hashAt(height)
	return !known && height <= d.tip.Height && !d.isPruned(height)
}

func (d *docket) signs(signers *ledger.SignerSet, height uint64) bool {
	set := d.signersAt(height)
	return set != nil && set.Hash() == signers.Hash()
}

// signersAt returns the set that signs a height as far as this node knows, or nil if the disk has
// lost its switch block.
func (d *docket) signersAt(height uint64) *ledger.SignerSet {
	below := d.rulings[:firstCovering(d.rulings, height)]
	switch {
	case heightOf(below) > d.tip.Height:
		return d.signersAfter(below)
	case height > d.tip.Height:
		return d.tip.Signers
	}
	signers, _ := d.chain.SignersAt(height) // which notes the damage, to be repaired
	return signers
}

func (d *docket) signersAfter(rulings []ruling) *ledger.SignerSet {
	return signersAfter(d.genesis, rulings)
}

func signersAfter(genesis *ledger.Genesis, rulings []ruling) *ledger.SignerSet {
	if len(rulings) == 0 {
		return genesis.Signers
	}
	return rulings[len(rulings)-1].signers
}

// isFinal reports whether our block at a height is known and final. It may run ahead of the View.
func (d *docket) isFinal(height uint64) bool { return height <= d.finalHeight() }

func (d *docket) finalHeight() uint64 {
	return max(min(d.record.final.height, d.end()), heightOf(d.rulings[:countFinal(d.rulings, d.fork)]))
}

// sumUp makes the View, and brings the record up to it.
func (d *docket) sumUp() *View {
	v := &View{Settled: d.settled, Goal: d.trail.end, Rivals: d.record.rivals, Alarms: d.alarms(), Wanted: d.wanted()}
	if d.skipped > d.tip.Height {
		v.Skipped, v.judged = d.skipped, d.rulings
	}
	v.Halted = slices.ContainsFunc(v.Alarms, func(a Alarm) bool { return a.Kind.halts() })
	v.Fork, v.rulings = d.shown(v.Halted)
	v.AnchoredHeight = heightOf(v.rulings)
	if n := countFinal(v.rulings, v.Fork); n > 0 {
		d.record.finalize(v.rulings[n-1], v.Fork)
		d.record.precedents.extend(v.rulings[:n], v.Fork)
	}
	if d.held < len(d.rulings) && d.rulings[d.held].height == d.tip.Height+1 {
		if cover, ok := d.rulings[d.held].cover(d.fork); ok {
			v.Next = &cover.Anchor.Anchor
		}
	}
	v.FinalHeight = d.record.final.height
	if d.view != nil {
		v.Needed = d.view.Needed
	}
	if d.view == nil || !d.view.Settled || v.Goal > d.tip.Height+nearBlocks {
		v.Needed = max(v.Needed, v.Goal, v.FinalHeight)
	}
	v.gate = gate{open: d.current && d.overrule == nil && !d.record.halted(), trail: d.trail, lenient: d.settled && !v.Halted}
	if q := d.awaited; q != nil {
		// Committing under an anchor that is just ahead is no worse than seeing its base block a moment later.
		v.gate.awaited = &q.anchor
		v.gate.lenient = v.gate.lenient && !d.isOverdue(q) && q.anchor.Height > d.end() && q.anchor.Height <= d.tip.Height+nearBlocks
	}
	return v
}

// shown returns as much of the fork as this node can speak for, with its valid anchors.
func (d *docket) shown(halted bool) (*base.Fork, []ruling) {
	if halted {
		return d.fork, d.rulings[:d.held]
	}
	through := d.next.baseHeight - 1
	if d.held < len(d.rulings) {
		through = d.rulings[d.held].baseHeight - 1
	}
	switch fork := d.fork.Through(through); {
	case fork != nil && (d.view == nil || fork.Tip().Work.Compare(d.view.Fork.Tip().Work) > 0 || fork.Tip().Hash == d.view.Fork.Tip().Hash):
		return fork, d.rulings[:countThrough(d.rulings, through)]
	case d.view != nil:
		return d.view.Fork, d.view.rulings // what clients are shown never loses work
	}
	return d.fork, d.rulings[:d.held]
}

func (d *docket) alarms() []Alarm {
	alarms := slices.Clip(d.record.alarms)
	if d.overrule != nil {
		alarms = append(alarms, *d.overrule)
	}
	if q := d.awaited; q != nil {
		anchored := fmt.Sprintf("base block %d anchors block %d (%s) with a valid certificate", d.next.baseHeight, q.anchor.Height, q.anchor.Hash.Short())
		if q.anchor.Hash == d.record.withheld {
			alarms = append(alarms, Alarm{HeadsWithheld, anchored + ", yet 70% of signer weight does not have it. Signers lied, or their keys " +
				"were stolen; this node confirms nothing until some peer shows where that chain forks"})
		} else if d.isOverdue(q) {
			alarms = append(alarms, Alarm{HeadsMissing, anchored + ", and no peer has shown its heads. Check this node's connections; " +
				"it waits until one does"})
		}
	}
	if d.now.Sub(d.advanced) >= blocksPatience {
		alarms = append(alarms, Alarm{BlocksMissing, fmt.Sprintf("a valid anchor covers block %d, and no peer has given it or a later "+
			"snapshot. Check this node's connections; it waits until one does", d.tip.Height+1)})
	}
	return alarms
}
