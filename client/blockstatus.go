package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// settleTransfers waits until a block's transfers have a status. They all have the same, so the first one's receipt shows it.
func (c *Client) settleTransfers(ctx context.Context, b *Block, goal Status) error {
	if len(b.Transfers) == 0 {
		return nil
	}
	first := c.newOutcome(b.Transfers[0])
	first.Status, first.Height, first.BlockHash = Confirmed, b.Height, b.Hash()
	switch c.settle(ctx, []*Outcome{&first}, goal); {
	case !first.Status.Reached(goal):
		return cmp.Or(c.verifier.Err(), ctx.Err())
	case first.BlockHash != b.Hash():
		return fmt.Errorf("block %d is not the one that is %s: %w", b.Height, goal, ErrOtherChain)
	}
	return nil
}

// settleHeader waits until a block that has no transfer, and so no receipt, has a status.
func (c *Client) settleHeader(ctx context.Context, header *ledger.Header, goal Status) error {
	status, r := Confirmed, request{path: fmt.Sprintf("/v1/blocks/%d/settlement", header.Height), tokenless: true}
	for misses := 0; !status.Reached(goal); misses++ {
		if err := cmp.Or(c.verifier.Err(), ctx.Err()); err != nil {
			return err
		}
		began := time.Now()
		_, err := callChecking(ctx, c, r, func(reply *api.BlockSettlement, s stamp) (err error) {
			status, err = c.checkSettlement(ctx, s.gateway, header, reply.Settlement)
			return err
		})
		if err != nil || !status.Reached(goal) {
			c.moveOn(ctx, began, misses)
		}
	}
	return nil
}

// checkSettlement returns the status that the base chain bears out.
func (c *Client) checkSettlement(ctx context.Context, gateway string, header *ledger.Header, text string) (Status, error) {
	if text == "" {
		return Confirmed, nil
	}
	settlement, err := fromHex(text, func(data []byte) (*ledger.Settlement, error) {
		s := new(ledger.Settlement)
		return s, codec.Decode(data, s)
	})
	if err != nil {
		return Confirmed, err
	}
	if anchored := settlement.Anchored; anchored != nil { // its proof also brings any change of signers since
		top, err := c.blockHeader(ctx, anchored.Height)
		if err != nil || top.Hash() != anchored.Hash() {
			return Confirmed, fmt.Errorf("its anchored block %d is not proven to be of the chain", anchored.Height)
		}
	}
	proven, err := c.verifier.Settlement(header, settlement)
	if err != nil {
		return Confirmed, err
	}
	if err := proven.CheckBase(ctx, c.config.Base); err != nil {
		return Confirmed, err
	}
	if err := c.admitFinal(ctx, gateway, proven, cmp.Or(settlement.Anchored, header)); err != nil {
		return Confirmed, err
	}
	return Status(proven.Status()), nil
}
