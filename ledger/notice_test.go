package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestFromRuleVersionThreeASwitchAddsOnlyMembersThatANoticeNames(t *testing.T) {
	founders, heirs := ledgertest.NewSigners(0, 1, 1), ledgertest.NewSigners(1, 1, 1)
	check := func(version uint32, joining ...ledger.Key) error {
		genesis := founders.Genesis()
		genesis.Settings.RuleVersion = version
		next := genesis.Settings
		genesis.Settings.More = ledger.Additions{Joining: joining}.More()
		return genesis.Tip().CheckSwitch(founders.Approve(genesis.ChainID(), 1, heirs.Set, &next))
	}
	first, second := heirs.Set.Signers[0].Key, heirs.Set.Signers[1].Key
	require.NoError(t, check(2))
	require.ErrorContains(t, check(3), "no notice has named")
	require.ErrorContains(t, check(3, first), "no notice has named")
	require.NoError(t, check(3, first, second))
}

func TestThoseWhoAreJoiningHaveOneEncodingAndNoneUnderRuleVersionTwo(t *testing.T) {
	validate := func(version uint32, joining ...ledger.Key) error {
		settings := ledgertest.Settings()
		settings.RuleVersion, settings.More = version, ledger.Additions{Joining: joining}.More()
		return settings.Validate()
	}
	require.NoError(t, validate(3, ledger.Key{1}, ledger.Key{2}))
	require.ErrorContains(t, validate(3, ledger.Key{2}, ledger.Key{1}), "must rise")
	require.ErrorContains(t, validate(3, ledger.Key{1}, ledger.Key{1}), "must rise")
	require.ErrorContains(t, validate(2, ledger.Key{1}), "rule version 3")
}

func TestATiedChangeFollowsOnlyItsOwnNotice(t *testing.T) {
	founders := ledgertest.NewSigners(0, 1, 1)
	check := func(given, demanded ledger.Hash) error {
		genesis := founders.Genesis()
		genesis.Settings.RuleVersion = ledger.Notices.Since()
		next := genesis.Settings
		genesis.Settings.More, next.More = ledger.Additions{NoticeID: given}.More(), ledger.Additions{NoticeID: demanded}.More()
		return genesis.Tip().CheckSwitch(founders.Approve(genesis.ChainID(), 1, nil, &next))
	}
	require.NoError(t, check(ledger.Hash{1}, ledger.Hash{1}))
	require.ErrorContains(t, check(ledger.Hash{1}, ledger.Hash{2}), "another notice")
	require.ErrorContains(t, check(ledger.Hash{}, ledger.Hash{2}), "another notice")
}
