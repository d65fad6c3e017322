package client

import (
	"context"

	"github.com/tallyport/quillway/ledger"
)

// Await waits until each paid outcome has reached a status, or the context ends, and updates the outcomes. It sends nothing
// and needs no wallet, so a store can be closed first. An error means that this client could never prove that status.
func (c *Client) Await(ctx context.Context, outcomes []Outcome, wait Status) error {
	if err := c.checkGoal(wait); err != nil {
		return err
	}
	all := make([]*Outcome, len(outcomes))
	for i := range outcomes {
		all[i] = &outcomes[i]
	}
	c.settle(ctx, all, wait)
	return nil
}

// AwaitBlock waits until a proven block, such as that of an Account's proof, has reached a status. An error means that it is not known to have.
func (c *Client) AwaitBlock(ctx context.Context, header *ledger.Header, wait Status) error {
	if err := c.checkGoal(wait); err != nil || !wait.Reached(Anchored) {
		return err
	}
	return c.settleHeader(ctx, header, wait)
}
