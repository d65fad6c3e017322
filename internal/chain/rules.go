package chain

import (
	"cmp"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// An UnknownRulesError says that the next block is under rules that this program does not know. It
// can tell neither that such a block is valid nor that it is not, so all it can do is stop.
type UnknownRulesError struct {
	Height         uint64 // of the last block that it has, or 0 if that has not been read
	InForce, Known uint32
}

func (e *UnknownRulesError) Error() string {
	var since string
	if e.Height > 0 {
		since = fmt.Sprintf("after block %d ", e.Height)
	}
	return fmt.Sprintf("%sthe network follows rule version %d, and this program knows only up to version %d; "+
		"install a release that knows it and start the node again on the same folders, which are intact", since, e.InForce, e.Known)
}

// NewestRules is the last rule version under which this chain takes blocks.
func (c *Chain) NewestRules() uint32 { return cmp.Or(c.config.NewestRules, ledger.NewestRuleVersion) }

// CheckRules returns an *UnknownRulesError unless this program knows the rules of the block after a tip.
func (c *Chain) CheckRules(tip *ledger.Tip) error {
	if tip.Settings.RuleVersion > c.NewestRules() {
		return &UnknownRulesError{Height: tip.Height, InForce: tip.Settings.RuleVersion, Known: c.NewestRules()}
	}
	return nil
}
