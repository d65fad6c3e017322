package chain

import (
	"errors"
	"runtime"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// LastAccounts is for a chain that is not running, and that will only be closed afterwards. It calls use with the accounts
// after the tip, or after next if that is not nil. It executes that held block in memory alone.
func (c *Chain) LastAccounts(next *ledger.Block, use func(*accounts.State) error) error {
	defer runtime.KeepAlive(c) // whose end frees the accounts
	v := c.view.Load()
	if v.missing {
		return errors.New("this node's disk has no sound copy of the accounts")
	}
	if next != nil {
		held := c.findHeld(v, next.Hash())
		if held == nil {
			return ErrStale
		}
		if err := v.state.Commit(held.draft, nil); err != nil {
			return err
		}
	}
	return use(v.state)
}
