package tenure

import (
	"cmp"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// VoteRecord is all that a node must remember of its own words. A signer votes in rising order of
// height and turn, so its last vote of each step stands for all earlier ones, and the record never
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
}

// Code implements codec.Value.
func (r *VoteRecord) Code(c *codec.Codec) {
	codec.Optional(c, &r.Mandate)
	r.Pledge.Code(c)
	codec.Optional(c, &r.Lock)
	codec.Optional(c, &r.Decided)
	c.Bool(&r.Lost)
	r.Floor.Code(c)
	r.codeConsent(c)
	c.U64(&r.Excused)
}

// codeConsent keeps Accepted and Released in one byte, so that a record from before Released reads as it did.
func (r *VoteRecord) codeConsent(c *codec.Codec) {
	const accepted, released = 1, 2
	var bits uint8
	if r.Accepted {
		bits |= accepted
	}
	if r.Released {
		bits |= released
	}
	if c.U8(&bits); bits > accepted|released {
		c.Fail("there is no consent %d", bits)
	} else if c.Decoding() {
		r.Accepted, r.Released = bits&accepted != 0, bits&released != 0
	}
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

func compareVotes(a, b ledger.Statement) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), a.Turn.Compare(b.Turn))
}

// allows reports whether a pledge or lock would be the signer's first of that step in its turn,
// and in no lower turn or height than a vote before.
func (r *VoteRecord) allows(vote ledger.Statement) bool {
	return vote.Height > r.Floor.Height && vote.Height >= r.height() &&
		compareVotes(vote, r.last(vote.Kind)) > 0 &&
		compareVotes(vote, r.Pledge) >= 0 && compareVotes(vote, r.last(ledger.KindLock)) >= 0
}

// explains reports whether the signer can have cast this vote, given what it recorded.
func (r *VoteRecord) explains(vote ledger.Statement) bool {
	if r.Accepted || vote.Height <= max(r.Floor.Height, r.Excused) {
		return true
	}
	last := r.last(vote.Kind)
	return vote == last || compareVotes(vote, last) < 0
}
