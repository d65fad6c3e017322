package chain

import (
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// IsHome reports whether an account is a pocket's home.
func (c *Chain) IsHome(pocket, account ledger.Key) bool {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.IsHome(pocket, account)
}

// Returns is accounts.State.Returns at the signed tip.
func (c *Chain) Returns(r *accounts.Round, returns []ledger.Transfer) (_ []ledger.Transfer, more bool) {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.Returns(r, returns)
}
