package offers

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func (b *Book) mayPassOn(o *offer) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(o.passedAt) < PassOnPause {
		return false
	}
	o.passedAt = time.Now()
	return true
}

// Advanced follows each block.
func (b *Book) Advanced() {
	tip := b.Chain.Tip()
	for _, o := range b.lookAtOffers() {
		if age := tip.Height - o.since; age < passOnBlocks || age%tip.BlocksIn(passOnEvery, passOnBlocks) == 0 {
			b.passOn(o)
		}
	}
	b.Choose()
}

// Repeat reaches the nodes that were away when a switch was offered, if no block has come since.
func (b *Book) Repeat(ctx context.Context) error {
	for height := b.Chain.Tip().Height; wait.For(ctx, passOnInAStall); height = b.Chain.Tip().Height {
		if b.Chain.Tip().Height == height {
			for _, o := range b.lookAtOffers() {
				b.passOn(o)
			}
		}
	}
	return nil
}

func (b *Book) passOn(o *offer) {
	frame := codec.Append([]byte{FrameSwitch}, o.change)
	if b.Role != tenure.Producer {
		for _, producer := range b.Producers() {
			b.Network.Send(producer.Key, peer.Bulk, frame)
		}
	}
	// A gateway may have told only some signers: too few for the switch, yet enough to end turns with the liars' help.
	set := b.Chain.Tip().Signers
	b.mu.Lock()
	vouching := o.vouching(set)
	b.mu.Unlock()
	if weight := set.Weight(vouching); b.Role == tenure.Gateway || weight > 0 && !set.IsQuorum(weight) {
		for i, signer := range set.Signers {
			if !vouching.Has(i) {
				b.Network.Send(signer.Key, peer.Bulk, frame)
			}
		}
	}
}

// introduce sends a switch to next members that lack links. If both ends of a link are new, neither dials until it has the switch.
func (b *Book) introduce(o *offer, members []ledger.Key) {
	b.mu.Lock()
	isDue := len(members) > 0 && time.Since(o.introducedAt) >= passOnEvery
	if isDue {
		o.introducedAt = time.Now()
	}
	b.mu.Unlock()
	if isDue {
		frame := codec.Append([]byte{FrameSwitch}, o.change)
		for _, key := range members {
			b.Network.Send(key, peer.Bulk, frame)
		}
	}
}

// ReceiveSwitch takes the body of a FrameSwitch. An error means that no honest peer would have sent it.
func (b *Book) ReceiveSwitch(body []byte) error {
	var change ledger.Switch
	if err := codec.Decode(body, &change); err != nil {
		return err
	}
	epoch := b.Chain.Tip().NextEpochNumber()
	if b.Role == tenure.Gateway || change.Epoch != epoch+1 || b.findOffer(change.Statement().Hash) != nil {
		return nil
	}
	if err := b.Offer(&change); err != nil && b.Chain.Tip().NextEpochNumber() == epoch {
		return fmt.Errorf("a switch of signers: %w", err)
	}
	return nil
}

// IsSwitchFrame reports whether a frame between peers carries an approved change.
func IsSwitchFrame(frame []byte) bool { return len(frame) > 0 && frame[0] == FrameSwitch }
