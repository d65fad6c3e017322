package node

import (
	"fmt"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// OfferSwitch checks an approved change of the signer set, and passes it to the producers after each
// block until one includes it.
func (n *Node) OfferSwitch(change *ledger.Switch) error {
	tip := n.chain.Tip()
	if change.Next.Hash() == tip.NextSigners && change.Settings.Hash() == tip.NextSettings {
		return nil
	}
	if err := change.Verify(tip.Genesis.ChainID(), tip.Signers); err != nil {
		return err
	}
	n.change.Store(change)
	n.passOnSwitch()
	return nil
}

func (n *Node) passOnSwitch() {
	change := n.change.Load()
	if change == nil || change.Next.Epoch != n.chain.Tip().Signers.Epoch+1 {
		return
	}
	if n.builder != nil {
		n.builder.Offer(change)
		return
	}
	frame := codec.Append([]byte{frameSwitch}, change)
	for _, producer := range n.producers() {
		n.network.Send(producer.Key, peer.Bulk, frame)
	}
}

func (n *Node) receiveSwitch(body []byte) error {
	var change ledger.Switch
	if err := codec.Decode(body, &change); err != nil {
		return err
	}
	epoch, held := n.chain.Tip().Signers.Epoch, n.change.Load()
	if n.builder == nil || change.Next.Epoch != epoch+1 || held != nil && held.Next.Epoch == epoch+1 {
		return nil
	}
	if err := n.OfferSwitch(&change); err != nil && n.chain.Tip().Signers.Epoch == epoch {
		return fmt.Errorf("a switch of signers: %w", err)
	}
	return nil
}
