package finality

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Only somebody who holds 70% of a signer set's keys can reach these bounds.
const (
	maxSuspects = 8
	// maxTracedHeads is 128 MiB of hashes, or three months of 2 s blocks with no anchor. A longer
	// chain counts as one whose heads cannot be had.
	maxTracedHeads = 1 << 22
	// maxKeptHeadBytes, of one rival's heads, holds more than the blocks of ten slow base blocks.
	maxKeptHeadBytes = 2 << 20
)

// An inquiry follows a certified block's parents down until they meet our chain. Each head is
// vouched for by the hash in the one above it, so no peer can mislead it, and it checks no signature.
type inquiry struct {
	anchor   ledger.Anchor
	anchored bool
	hint     ledger.Key
	opened   time.Time

	hashes    []ledger.Hash // from the anchor's own downwards; the last one's head is wanted
	head      *ledger.Head  // the anchored block's, once it has been seen
	heads     []ledger.Head // downwards, while they fit
	headBytes int
	link      *Link               // to the last valid anchor
	needsLink bool                // its parents do not lead there, but its history root may
	lacking   map[ledger.Key]bool // signers that have said they lack a wanted head
}

// A finding is where an inquiry has led.
type finding int

const (
	undecided finding = iota
	extendsOurs
	contradictsFinal
	forksAboveFinal
)

func (d *docket) inquire(a ledger.Anchor, anchored bool, hint ledger.Key) *inquiry {
	return &inquiry{anchor: a, anchored: anchored, hint: hint, opened: d.now, hashes: []ledger.Hash{a.Hash}, lacking: map[ledger.Key]bool{}}
}

func (q *inquiry) lowest() uint64 { return q.anchor.Height - uint64(len(q.hashes)-1) }

func (q *inquiry) hashAt(height uint64) ledger.Hash { return q.hashes[q.anchor.Height-height] }

// descend takes one step down, if heads has the one that is wanted.
func (q *inquiry) descend(heads []ledger.Head) bool {
	height := q.lowest()
	if len(heads) == 0 || height-heads[0].Height >= uint64(len(heads)) || len(q.hashes) > maxTracedHeads {
		return false
	}
	head := &heads[height-heads[0].Height]
	if head.Hash() != q.hashAt(height) || head.Extras != head.HashExtras() {
		return false
	}
	q.hashes = append(q.hashes, head.Parent)
	if q.head == nil {
		q.head = new(*head)
	}
	// A copy, since a decoded head points into the whole of a peer's reply.
	if encoded := codec.Encode(head); q.headBytes+len(encoded) <= maxKeptHeadBytes {
		var kept ledger.Head
		if codec.Decode(encoded, &kept) == nil {
			q.heads, q.headBytes = append(q.heads, kept), q.headBytes+len(encoded)
			return true
		}
	}
	q.headBytes = maxKeptHeadBytes
	return true
}

// pursue takes an inquiry as far as heads allow. With extendsOurs and forksAboveFinal it returns
// the last height that the two chains share.
func (d *docket) pursue(q *inquiry, heads []ledger.Head) (finding, uint64) {
	if d.isOurs(q.anchor.Height, q.anchor.Hash) {
		return extendsOurs, q.anchor.Height
	}
	final := d.finalHeight()
	for !d.isOurs(q.lowest(), q.hashAt(q.lowest())) {
		if _, known := d.hashAt(q.lowest()); known && q.lowest() <= final {
			return contradictsFinal, 0
		}
		if q.lowest() == 0 || !q.descend(heads) {
			return undecided, 0
		}
	}
	shared := q.lowest()
	for d.isOurs(shared+1, q.hashAt(shared+1)) { // our chain may have grown since the inquiry passed
		shared++
	}
	switch _, known := d.hashAt(shared + 1); {
	case shared == d.end():
		return extendsOurs, shared
	case !known:
		return undecided, 0 // our own head is damaged, which proves nothing against anyone
	case shared < final:
		return contradictsFinal, 0
	}
	return forksAboveFinal, shared
}

func (d *docket) isOverdue(q *inquiry) bool { return d.now.Sub(q.opened) >= headsPatience }

// giveUp acts on an inquiry whose heads have not come, and reports whether its time is up.
func (d *docket) giveUp(q *inquiry) bool {
	if !d.isOverdue(q) {
		return false
	}
	// Above our chain, a withheld rival looks just like an honest block to a node that is cut off.
	// But an honest block is held by the quorum that signed it, and any other quorum overlaps that.
	if q == d.awaited && (q.lackedBy(d.signersAfter(d.rulings)) || q.lackedBy(d.tip.Signers)) {
		d.record.withhold(q.anchor.Hash)
	}
	if _, contradicted := d.hashAt(q.anchor.Height); contradicted && d.record.keep(q.rival(Untraced)) && q.anchored {
		d.record.raise(RivalWithheld, "the base chain holds a valid certificate for a rival to block %d (%s), and no peer has "+
			"shown its heads. At least 40%% of signer weight lied; this node confirms nothing until an operator runs acknowledge-alarms",
			q.anchor.Height, q.anchor.Hash.Short())
	}
	return true
}

// noteLacking keeps the word of signers that they lack the head which the awaited anchor leads to.
func (d *docket) noteLacking(hash ledger.Hash, peers []ledger.Key) {
	q := d.awaited
	if q == nil || hash != q.hashAt(q.lowest()) && (hash != q.anchor.Hash || !q.needsLink) {
		return
	}
	for _, key := range peers {
		_, certified := d.signersAfter(d.rulings).Index(key)
		if _, signs := d.tip.Signers.Index(key); certified || signs {
			q.lacking[key] = true
		}
	}
}

func (q *inquiry) lackedBy(signers *ledger.SignerSet) bool {
	var weight uint64
	for _, signer := range signers.Signers {
		if q.lacking[signer.Key] {
			weight += signer.Weight
		}
	}
	return signers.IsQuorum(weight)
}

func (d *docket) haltOnFork(q *inquiry, shared uint64) {
	if d.record.keep(q.rival(ForksAboveFinal)) {
		d.record.raise(RivalChain, "a certified chain, with block %d (%s), forks from this node's at block %d, which is not final. "+
			"At least 40%% of signer weight lied; this node confirms nothing until an operator runs acknowledge-alarms",
			q.anchor.Height, q.anchor.Hash.Short(), shared+1)
	}
}

func (q *inquiry) rival(verdict Verdict) Rival {
	rival := Rival{Anchor: q.anchor, Anchored: q.anchored, Verdict: verdict}
	if q.anchored && verdict != Untraced {
		rival.heads, rival.link = slices.Clone(q.heads), q.link
		slices.Reverse(rival.heads)
	}
	return rival
}

// examine looks into a peer's report. A node that is not settled cannot know whose keys still count.
func (d *docket) examine(r report) {
	if d.settled && !d.isOurs(r.anchor.Height, r.anchor.Hash) {
		d.suspect(r.anchor, false, r.from)
	}
}

// suspect opens an inquiry into a block that is not ours, if the signers of its height certified it.
func (d *docket) suspect(a ledger.Anchor, anchored bool, hint ledger.Key) {
	if i := slices.IndexFunc(d.suspects, func(q *inquiry) bool { return q.anchor.Hash == a.Hash }); i >= 0 {
		if anchored && a.Height == d.suspects[i].anchor.Height {
			d.suspects[i].anchored = true
		}
		return
	}
	if known := d.record.rival(a.Hash); known != nil && (known.Anchored || !anchored) {
		return
	}
	if signers := d.signersAt(a.Height); signers == nil || a.Verify(d.genesis.ChainID(), signers) != nil {
		return
	}
	q := d.inquire(a, anchored, hint)
	switch {
	case d.trySuspect(q, nil): // at a final height no heads are needed, so retired keys take up no room
	case len(d.suspects) < maxSuspects:
		d.suspects = append(d.suspects, q)
	case anchored:
		q.opened = time.Time{}
		d.giveUp(q)
	}
}

// trySuspect rules on a rival if it can, and reports whether it is done with it.
func (d *docket) trySuspect(q *inquiry, heads []ledger.Head) bool {
	switch finding, shared := d.pursue(q, heads); finding {
	case undecided:
		return d.giveUp(q)
	case contradictsFinal:
		d.record.keep(q.rival(ContradictsFinal))
	case forksAboveFinal:
		d.haltOnFork(q, shared)
	case extendsOurs:
	}
	return true
}

func (d *docket) wanted() (wants []Want) {
	add := func(q *inquiry) {
		want := Want{Height: q.lowest(), Hash: q.hashAt(q.lowest()), From: d.end() + 1, Hint: q.hint}
		if want.Height < want.From {
			want.From = min(d.finalHeight()+1, want.Height)
		}
		wants = append(wants, want)
	}
	switch q := d.awaited; {
	case q == nil:
	case q.needsLink:
		wants = append(wants, d.linkWanted(q))
	case q.link == nil && d.maySkip(q):
		want := d.linkWanted(q)
		want.From = want.AncestorHeight + 1
		wants = append(wants, want)
		if len(q.hashes) > 1 {
			add(q)
		}
	default:
		add(q)
	}
	for _, q := range d.suspects {
		add(q)
	}
	return wants
}
