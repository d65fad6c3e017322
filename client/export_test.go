package client

// HoldAtMost makes a short backlog too long for Incoming to hold.
func (c *Client) HoldAtMost(receipts int) *Client {
	c.maxHeld = receipts
	return c
}
