package tenure

import (
	"cmp"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// VoteRecord is all that a node must remember of its own words. A signer votes in rising order of
// turn and height, so its last vote of each step stands for all earlier ones, and the record never
// grows. The zero VoteRecord belongs to a key that has never voted.
type VoteRecord struct {
	Mandate *ledger.Mandate  // of the latest turn in which it voted or led, or that it asked to end
	Pledge  ledger.Statement // its last pledge
	Lock    *Proof           // the pledge certificate on which it last locked
	Decided *Proof           // the lock certificate on which it last signed

	Lost     bool          // it may have cast votes that are not recorded here
	Floor    ledger.Anchor // the block signed without it after it lost its votes; it never votes this low
	Accepted bool          // an operator has accepted the loss, and it has not caught up since
	Excused  uint64        // the height up to which that acceptance reaches
	Released bool          // an operator has let it go on with no witness, and it has not been active since

	Spread // zero while the window has only ever been one height
}

// Spread is what a record needs beside its last votes, when a signer votes at several heights at once.
type Spread struct {
	Ahead uint64 // how many unsigned blocks may lie below the highest of those votes
	Reach uint64 // the highest height at which it has voted or proposed, if that is above them
	Fence Fence
	// Dropped surrounds the pledges and locks that lower ones have replaced, until the tip has passed them.
	Dropped Fence
}

// A Fence surrounds what a node said in an earlier epoch, on a branch that the switch block left dead. A new epoch takes up
// the turn of that block, and so can come to the same turns and heights again. A second vote or proposal there would convict
// the node, so it casts none, and the turn fails if it is needed.
type Fence struct {
	Turn   ledger.Turn
	Height uint64
}

func (f Fence) covers(s ledger.Statement) bool {
	return s.Kind != ledger.KindSign && f.Height > 0 && s.Height <= f.Height && !s.Turn.After(f.Turn)
}

// widen takes in a turn and a height, if that is above a tip.
func (f *Fence) widen(turn ledger.Turn, height, tip uint64) {
	if height <= tip {
		return
	}
	if f.Height = max(f.Height, height); turn.After(f.Turn) {
		f.Turn = turn
	}
}

// Code implements codec.Value.
func (s *Spread) Code(c *codec.Codec) {
	c.U64(&s.Ahead)
	c.U64(&s.Reach)
	for _, f := range []*Fence{&s.Fence, &s.Dropped} {
		f.Turn.Code(c)
		c.U64(&f.Height)
	}
}

// Code implements codec.Value.
func (r *VoteRecord) Code(c *codec.Codec) {
	codec.Optional(c, &r.Mandate)
	r.Pledge.Code(c)
	codec.Optional(c, &r.Lock)
	codec.Optional(c, &r.Decided)
	c.Bool(&r.Lost)
	r.Floor.Code(c)
	hasSpread := r.codeFlags(c)
	c.U64(&r.Excused)
	if hasSpread {
		r.Spread.Code(c)
	}
}

// codeFlags keeps them in one byte, so that a record with neither Released nor a Spread is as the first release wrote it.
func (r *VoteRecord) codeFlags(c *codec.Codec) (hasSpread bool) {
	const accepted, released, spread = 1, 2, 4
	var bits uint8
	if r.Accepted {
		bits |= accepted
	}
	if r.Released {
		bits |= released
	}
	if r.Spread != (Spread{}) {
		bits |= spread
	}
	if c.U8(&bits); bits > accepted|released|spread {
		c.Fail("there are no flags %d", bits)
	} else if c.Decoding() {
		r.Accepted, r.Released = bits&accepted != 0, bits&released != 0
	}
	return bits&spread != 0
}

// last returns the latest recorded vote of one step, or the zero statement.
func (r *VoteRecord) last(kind ledger.Kind) ledger.Statement {
	switch {
	case kind == ledger.KindPledge:
		return r.Pledge
	case kind == ledger.KindLock && r.Lock != nil:
		return ledger.Statement{Kind: kind, Turn: r.Lock.Turn, Height: r.Lock.Height, Hash: r.Lock.Hash}
	case kind == ledger.KindSign && r.Decided != nil:
		return ledger.Signing(r.Decided.Height, r.Decided.Hash)
	}
	return ledger.Statement{}
}

// height is where the record ends.
func (r *VoteRecord) height() uint64 {
	return max(r.Floor.Height, r.Pledge.Height, r.last(ledger.KindLock).Height, r.last(ledger.KindSign).Height)
}

// reach is the highest height of any vote, recorded or replaced.
func (r *VoteRecord) reach() uint64 { return max(r.height(), r.Reach) }

// knownSigned is a height that the signer's tip had reached when it last voted.
func (r *VoteRecord) knownSigned() uint64 { return max(r.height(), r.Ahead+1) - r.Ahead - 1 }

// update records a vote that is cast above a tip of this height.
func (r *VoteRecord) update(tip uint64, change func(*VoteRecord)) {
	signed, reach := max(r.knownSigned(), tip), r.reach()
	before := [...]ledger.Statement{r.Pledge, r.last(ledger.KindLock)}
	if change(r); r.Dropped.Height <= tip {
		r.Dropped = Fence{}
	}
	for _, vote := range before {
		if vote.Height > r.last(vote.Kind).Height {
			r.Dropped.widen(vote.Turn, vote.Height, tip)
		}
	}
	if r.Ahead, r.Reach = max(r.height(), signed+1)-signed-1, 0; reach > r.height() {
		r.Reach = reach
	}
}

// raiseFence is for a record whose epoch has ended, at a tip of this height or below. Each fenced turn may cost a hand-off, and many
// may have failed since a signer last voted above the tip. So its fence ends at the turn of that vote. Proposals are not recorded.
func (r *VoteRecord) raiseFence(tip uint64, role Role) {
	if role == Producer {
		r.Fence.widen(r.Mandate.Turn, r.reach(), tip)
	}
	lock := r.last(ledger.KindLock)
	for _, said := range [...]Fence{r.Dropped, {r.Pledge.Turn, r.Pledge.Height}, {lock.Turn, lock.Height}} {
		r.Fence.widen(said.Turn, said.Height, tip)
	}
}

// compareVotes orders the votes and certificates of one window.
func compareVotes(a, b ledger.Statement) int {
	return cmp.Or(a.Turn.Compare(b.Turn), cmp.Compare(a.Height, b.Height))
}

func isLater(a, b ledger.Statement) bool { return compareVotes(a, b) > 0 }

// binds reports whether a recorded vote still limits those above a tip of this height.
func (r *VoteRecord) binds(vote ledger.Statement, tip uint64) bool {
	return vote.Height > tip && !r.Fence.covers(vote)
}

// allows reports whether a pledge or lock, above a tip of this height, would come after the signer's others. A lock may be
// lower than the pledges of its turn.
func (r *VoteRecord) allows(vote ledger.Statement, tip uint64) bool {
	pledge, lock, last := r.Pledge, r.last(ledger.KindLock), r.last(vote.Kind)
	return vote.Height > max(r.Floor.Height, r.knownSigned()) && !r.Fence.covers(vote) &&
		(!r.binds(last, tip) || isLater(vote, last)) &&
		(!r.binds(pledge, tip) || !pledge.Turn.After(vote.Turn)) &&
		(!r.binds(lock, tip) || !isLater(lock, vote))
}

// explains reports whether the signer can have cast this vote, given what it recorded.
func (r *VoteRecord) explains(vote ledger.Statement) bool {
	if r.Accepted || vote.Height <= max(r.Floor.Height, r.Excused) || r.Fence.covers(vote) {
		return true
	}
	last := r.last(vote.Kind)
	signedSince := vote.Height < last.Height && vote.Height <= r.knownSigned() // its turn says nothing, since a switch may have come between
	return vote == last || signedSince || isLater(last, vote) && vote.Height <= r.reach()
}
