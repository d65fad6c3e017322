package chain

import "github.com/tallyport/quillway/ledger"

// Window is accounts.State.Window at the signed tip.
func (c *Chain) Window(stubs []ledger.Stub, used []bool) (floor, height uint64) {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.Window(stubs, used)
}
