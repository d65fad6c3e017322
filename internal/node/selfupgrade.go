package node

import (
	"context"

	"github.com/tallyport/quillway/ledger"
)

func (n *Node) selfUpgrade(ctx context.Context) error {
	if c := &n.config; !c.HoldRules {
		n.offers.SelfUpgrade(ctx, func(s ledger.Statement) ledger.VoteSignature { return c.VoteSecret.Vote(c.Genesis.ChainID(), s) })
	}
	return nil
}
