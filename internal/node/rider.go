package node

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// longestRide bounds how much later a signer commits a block.
const longestRide = 75 * time.Millisecond

// A rider is a signer's tenure.Crypto. No wallet waits for a signer's copy of a signature certificate, and with quick blocks
// another certificate is soon checked. So the loop holds one back, to share that check's pairing. To the rules it is only a
// message that came late, and they ask for its check as ever. See journal/cheap-blocks.md.
type rider struct {
	tenure.Keys

	waiting  *tenure.Proof // may be nil
	from     ledger.Key
	dueAt    time.Time
	released *tenure.Proof

	passed   ledger.Votes
	passedIn *ledger.SignerSet
}

// holdBack returns what the rules should have in place of an event: that, an earlier one, or nil. The mandate may be nil.
func (r *rider) holdBack(event tenure.Event, tip *ledger.Tip, mandate *ledger.Mandate) tenure.Event {
	received, _ := event.(tenure.Received)
	proof, ok := received.Message.(*tenure.Proof)
	if !ok || proof == r.released || proof.Kind != ledger.KindSign || tip.Window() == 1 || tip.BlockInterval() > 2*longestRide ||
		mandate == nil || received.From != mandate.Producer().Key {
		return event
	}
	earlier := r.release()
	r.waiting, r.from, r.dueAt = proof, received.From, time.Now().Add(min(tip.BlockInterval()*3/4, longestRide))
	return earlier
}

// due returns the message that was held back, once it has been checked or has waited long enough.
func (r *rider) due(now time.Time) tenure.Event {
	if now.Before(r.dueAt) {
		return nil
	}
	return r.release()
}

func (r *rider) release() tenure.Event {
	if r.waiting == nil {
		return nil
	}
	r.waiting, r.released = nil, r.waiting
	return tenure.Received{From: r.from, Message: r.released}
}

// wake brings a time forward to when due should be called.
func (r *rider) wake(at time.Time) time.Time {
	if r.waiting != nil && r.dueAt.Before(at) {
		return r.dueAt
	}
	return at
}

// VerifySum implements tenure.Crypto. If the two fail together, each is checked alone, and so nobody is blamed for another's.
func (r *rider) VerifySum(set *ledger.SignerSet, statement ledger.Statement, signers []int, sum ledger.VoteSignature) bool {
	if p := &r.passed; set == r.passedIn && statement == p.Statement && sum == p.Signature && slices.Equal(signers, p.Signers) {
		return true
	}
	if w := r.waiting; w != nil && !r.dueAt.IsZero() {
		r.dueAt = time.Time{}
		along := ledger.Votes{Statement: w.Statement, Signers: w.Certificate.Signers.Indexes(), Signature: w.Certificate.Signature}
		if set.VerifyBoth(r.ChainID, ledger.Votes{Statement: statement, Signers: signers, Signature: sum}, along) == nil {
			r.passed, r.passedIn = along, set
			return true
		}
	}
	return r.Keys.VerifySum(set, statement, signers, sum)
}
