package offers

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// ReceiveVouch takes the body of a FrameVouch. An error means that no honest peer would have sent it.
func (b *Book) ReceiveVouch(from ledger.Key, body []byte) error {
	if len(body) != len(ledger.Hash{}) {
		return fmt.Errorf("a vouch of %d bytes", len(body))
	}
	o := b.findOffer(ledger.Hash(body))
	if _, signer := b.Chain.Tip().Signers.Index(from); o != nil && signer && b.Role == tenure.Producer {
		b.mu.Lock()
		o.vouched[from] = time.Now()
		b.mu.Unlock()
		b.Choose()
	}
	return nil
}

// vouching returns the signers that have lately vouched for an offer. The caller holds the offers' lock.
func (o *offer) vouching(set *ledger.SignerSet) ledger.Bitmap {
	vouching := ledger.NewBitmap(len(set.Signers))
	for i, signer := range set.Signers {
		if at, ever := o.vouched[signer.Key]; ever && time.Since(at) < vouchLasts {
			vouching.Set(i)
		}
	}
	return vouching
}

// Choose gives a producer's builder the first offer for which a quorum would pledge, or none.
func (b *Book) Choose() {
	if b.Role != tenure.Producer {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	tip := b.Chain.Tip()
	var chosen *offer
	var change *ledger.Switch
	for _, o := range b.pendingOffers() {
		doubted := b.failedOn == tip.Hash || o.failed && time.Now().Before(b.resumeAt)
		if !o.waits() || !doubted && tip.Signers.IsQuorum(tip.Signers.Weight(o.vouching(tip.Signers))) {
			chosen, change = o, o.change
			break
		}
	}
	if chosen != b.included {
		b.included = chosen
		b.includes.Store(chosen != nil)
		b.Include(change)
	}
}

// Includes reports whether this producer's builder has a switch. It never waits.
func (b *Book) Includes() bool { return b.includes.Load() }

// Doubt has a producer whose turn has failed make one block without a switch that needs vouching. Signers that
// vouch and then do not pledge could otherwise fail every turn. If the same switch fails again it stays out until that failure
// no longer lengthens the slack, or they could put ever longer turns between any two blocks. It also goes behind the other
// offers, and the pause holds up none that has yet to fail, or they could keep out the switch that removes them.
//
// If no block comes without it either, the next turn has the switch again, since signers whose disks are full vote on no other block.
func (b *Book) Doubt() {
	b.mu.Lock()
	if o := b.included; o != nil && o.waits() {
		if o.failed {
			b.resumeAt = time.Now().Add(tenure.DefaultTiming.Under(b.Chain.Tip()).Memory)
		}
		b.failedOn, o.failed = b.Chain.Tip().Hash, true
		b.list = append(slices.DeleteFunc(b.list, func(held *offer) bool { return held == o }), o)
	} else if b.failedOn != (ledger.Hash{}) && b.failedOn == b.Chain.Tip().Hash {
		b.failedOn, b.resumeAt = ledger.Hash{}, time.Time{}
	}
	b.mu.Unlock()
	b.Choose()
}
