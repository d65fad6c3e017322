package client

import (
	"context"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// HoldAtMost makes a short backlog too long for Incoming to hold.
func (c *Client) HoldAtMost(receipts int) *Client {
	c.maxHeld = receipts
	return c
}

// SendUnchecked makes one pass over some transfers, and looks for no proof.
func SendUnchecked(ctx context.Context, c *Client, transfers []ledger.Transfer) {
	route, release := c.routeFor(transfers)
	defer release()
	_, all := c.newOutcomes(transfers)
	pass, ctx := route.newPass(ctx, posting{since: time.Now(), terms: terms{wait: true}}, all)
	defer pass.end()
	for b := pass.next(ctx); b != nil && b.err == nil; {
		b = pass.next(ctx)
	}
}
