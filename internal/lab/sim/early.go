package sim

import (
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// leftEarly checks the certificates that a real node would send before a step's record is on its disk.
func (o *oracle) leftEarly(n *node, out tenure.Output) {
	for i, effect := range out.Effects {
		if !out.IsEarly(i) || !n.honest() || o.accounts[n.id].forgot {
			continue
		}
		proof := effect.(tenure.Send).Message.(*tenure.Proof)
		own, member := n.disk.tip().Signers.Index(n.key)
		slot := ledger.Statement{Kind: proof.Kind, Turn: proof.Turn, Height: proof.Height}
		isOut := o.accounts[n.id].said[slot] == proof.Hash // a later turn's vote may have replaced it on disk
		if member && proof.Certificate.Signers.Has(own) && !isOut && !o.isSaved(&n.disk, proof.Statement) {
			o.world.fail("P5", "%s would send a certificate with %s before that was on its disk", n.name, describe(proof.Statement))
		}
	}
}
