package ledger

import (
	"fmt"
	"math"
	"time"
)

// SelfUpgrade is for how long nearly every member must have known the next rule version before signers approve it unasked, or 0 if they never do.
//
// That saves a round of approvals among all operators for each version; there is no figure to measure. It is off because a switch
// ends the way back to the release before, and stops whoever has not upgraded. Turn it on where operators are too many to
// gather. See journal/no-maintenance-window.md.
func (s *Settings) SelfUpgrade() time.Duration {
	return time.Duration(s.Additions().SelfUpgradeSeconds) * time.Second
}

// SetSelfUpgrade takes 0 to turn it off.
func (s *Settings) SetSelfUpgrade(after time.Duration) error {
	switch {
	case after != 0 && !s.Has(SelfUpgrade):
		return fmt.Errorf("only from rule version %d can the next switch on by itself", SelfUpgrade.Since())
	case after < 0 || after%time.Second != 0 || after > math.MaxUint32*time.Second:
		return fmt.Errorf("the wait before a rule version switches on by itself must be whole seconds, such as 336h, or 0; it cannot be %v", after)
	}
	a := s.Additions()
	a.SelfUpgradeSeconds = uint32(after / time.Second)
	s.setAdditions(a)
	return nil
}

// SelfUpgrade returns the switch, with no approval, that signers may approve unasked after this tip. It is nil unless the
// settings say so, while a notice of new members is in force, and if wallets would have to upgrade.
func (t *Tip) SelfUpgrade() *Switch {
	next := *t.Settings
	next.RuleVersion++
	if next.SelfUpgrade() == 0 || len(next.Additions().Joining) > 0 || StopsWallets(t.Settings.RuleVersion, next.RuleVersion) {
		return nil
	}
	return &Switch{Epoch: t.NextEpochNumber() + 1, Settings: &next}
}
