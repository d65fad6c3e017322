package chain

import (
	"cmp"
	"errors"
	"runtime"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// LastAccounts is for a chain that is not running, and that will only be closed afterwards. It calls use with the accounts
// after the tip and the blocks in next, which it checks and executes in memory alone. The caller has checked the signatures
// of their transfers.
func (c *Chain) LastAccounts(next []*ledger.Block, use func(*accounts.State) error) error {
	defer runtime.KeepAlive(c) // whose end frees the accounts
	v := c.view.Load()
	if v.missing {
		return errors.New("this node's disk has no sound copy of the accounts")
	}
	f := footing{headState: v.headState, state: v.state}
	for _, b := range next {
		if err := cmp.Or(c.CheckRules(f.tip), f.checkShape(b)); err != nil {
			return err
		}
		held, err := f.check(b, nil, b.MatchesRoot)
		if err != nil {
			return err
		}
		if err := v.state.Commit(held.draft, nil); err != nil {
			return err
		}
		f.headState = held.headState
	}
	return use(v.state)
}
