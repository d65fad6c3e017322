package chain

import (
	"cmp"
	"sort"

	"github.com/tallyport/quillway/ledger"
)

// Window is accounts.State.Window at the signed tip.
func (c *Chain) Window(stubs []ledger.Stub, used []bool) (floor, height uint64) {
	c.stateMu.RLock()
	defer c.stateMu.RUnlock()
	return c.view.Load().state.Window(stubs, used)
}

// FirstWith returns the height of the first block whose rules have a feature, or MaxHeight if no switch has led there yet.
func (c *Chain) FirstWith(feature ledger.Feature) (height uint64, err error) {
	if c.config.Genesis.Settings.Has(feature) {
		return 1, nil
	}
	switches := c.Switches()
	first := sort.Search(len(switches), func(i int) bool { // no switch lowers the version
		head, readErr := c.Signed(switches[i])
		err = cmp.Or(err, readErr)
		return readErr != nil || head.NextEpoch().Has(feature)
	})
	if err != nil || first == len(switches) {
		return MaxHeight, err
	}
	return switches[first] + 1, nil
}
