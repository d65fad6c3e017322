package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func settingsWithKeepers(ruleVersion uint32, keepers int) *ledger.Settings {
	s := ledgertest.SettingsUnder(ruleVersion)
	s.Gateways = nil
	for i := range 5 {
		s.Gateways = append(s.Gateways, ledger.Member{Key: ledger.KeyOf(ledger.DevKey(uint64(i)))})
	}
	s.SetKeepers(s.Gateways[:keepers].Keys())
	return s
}

func TestCopiesAndStandInsNeedKeepersAndRuleVersionFour(t *testing.T) {
	for _, c := range []struct {
		ruleVersion    uint32
		keepers        int
		copies         uint8
		standIns, isOK bool
	}{
		{4, 3, 2, true, true}, {4, 3, 3, false, true}, {4, 0, 0, false, true},
		{4, 3, 1, false, false}, {4, 3, 4, false, false}, {4, 0, 2, false, false}, {4, 0, 0, true, false},
		{3, 3, 2, false, false}, {3, 3, 0, true, false},
	} {
		s := settingsWithKeepers(c.ruleVersion, c.keepers)
		s.SetCopies(c.copies)
		s.SetStandIns(c.standIns)
		require.Equal(t, c.isOK, s.Validate() == nil, "%+v", c)
	}
}

func TestANewNetworkNeedsMoreThanHalfOfItsKeepers(t *testing.T) {
	for keepers, copies := range map[int]int{0: 0, 2: 2, 3: 2, 4: 3, 5: 3} {
		for ruleVersion, want := range map[uint32]int{3: 0, 4: copies} {
			s := settingsWithKeepers(ruleVersion, keepers)
			s.SpareSomeKeepers()
			require.Equal(t, want, s.Copies())
			require.NoError(t, s.Validate())
		}
	}
}
