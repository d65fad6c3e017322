package succession

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/catchup"
	"github.com/tallyport/quillway/ledger"
)

// gateways makes a member for each letter.
func gateways(letters string) (members ledger.Members) {
	for _, letter := range []byte(letters) {
		members = append(members, ledger.Member{Name: string(letter), Key: ledger.Key{letter}})
	}
	return members
}

// keeping founds a network with the gateways a, b and c.
func keeping(version uint32, keepers string) *ledger.Genesis {
	g := withSupply(founders.Genesis())
	if g.Settings.RuleVersion, g.Settings.Gateways = version, gateways("abc"); version > 1 {
		g.Settings.SetKeepers(gateways(keepers).Keys())
		g.Settings.SetSimulator(ledger.Key{7})
	}
	return g
}

func TestAProposalKeepsTheKeepersUnlessItSaysOtherwise(t *testing.T) {
	two, swap := new(uint32(2)), func(out, in string) MemberEdits { return MemberEdits{Remove: []string{out}, Add: gateways(in)} }
	for name, c := range map[string]struct {
		before         *ledger.Genesis
		edits          SettingsEdits
		keepers, shown string
	}{
		"another fee":              {keeping(2, "ab"), SettingsEdits{MinFee: new(uint64(1))}, "ab", "least fee"},
		"the upgrade":              {keeping(1, ""), SettingsEdits{RuleVersion: two}, "abc", "+ keeper c joins"},
		"the upgrade, by choice":   {keeping(1, ""), SettingsEdits{RuleVersion: two, Keepers: []string{"c", " a"}}, "ac", "all 2 keepers"},
		"one of three is unlisted": {keeping(2, "abc"), SettingsEdits{Gateways: swap("b", "")}, "ac", "- keeper b leaves"},
		"one of two is unlisted":   {keeping(2, "ab"), SettingsEdits{Gateways: swap("b", "")}, "", "signers keep every block"},
		"another is unlisted":      {keeping(2, "ab"), SettingsEdits{Gateways: swap("c", "")}, "ab", "gateway c leaves"},
		"one is replaced":          {keeping(2, "ab"), SettingsEdits{Gateways: swap("b", "d")}, "ad", "+ keeper d joins"},
		"a keeper moves":           {keeping(2, "ab"), SettingsEdits{Gateways: swap("a", "a")}, "ba", "order"},
		"another moves":            {keeping(2, "bc"), SettingsEdits{Gateways: swap("a", "a")}, "bc", "order"},
		"one with no bucket joins": {keeping(2, "ab"), SettingsEdits{Gateways: swap("c", "d"), NoBucket: gateways("d").Keys()}, "ab", "d joins"},
		"two join where none keep": {keeping(2, ""), SettingsEdits{Gateways: swap("c", "de")}, "", "signers keep every block"},
		"none":                     {keeping(2, "ab"), SettingsEdits{Keepers: []string{None}}, "", "- keeper a leaves"},
	} {
		proposal, err := draft(c.before, nil, Edits{Settings: c.edits})
		require.NoError(t, err, name)
		proposal = must(ParseProposal(c.before, proposal.Bytes()))
		require.Equal(t, gateways(c.keepers).Keys(), proposal.Settings.Keepers().Keys(), name)
		require.Equal(t, c.before.Settings.Additions().Simulator, proposal.Settings.Additions().Simulator, name)
		require.Contains(t, proposal.Describe(), c.shown, name)
		require.NotContains(t, proposal.Describe(), "cannot read", name)
	}
}

func TestAnApproverSeesAChangeOfTheSimulatorsKey(t *testing.T) {
	proposal := must(Propose(keeping(2, "ab"), nil, Edits{Settings: SettingsEdits{Simulator: &ledger.Key{}}}))
	require.Contains(t, proposal.Describe(), ledger.Key{7}.String()+" -> none")
}

func TestKeepersThatAreUnfitAreNotProposed(t *testing.T) {
	for advice, c := range map[string]struct {
		version uint32
		edits   SettingsEdits
	}{
		"the only keeper":          {2, SettingsEdits{Keepers: []string{"a", "a"}}},
		"their names are: a, b, c": {2, SettingsEdits{Keepers: []string{"a", "x"}}},
		"--keepers is empty":       {2, SettingsEdits{Keepers: []string{}}},
		"name keepers; add":        {1, SettingsEdits{Keepers: []string{"a", "b"}}},
		"simulator's key; add":     {1, SettingsEdits{Simulator: &ledger.Key{1}}},
	} {
		_, err := Propose(keeping(c.version, "abc"), nil, Edits{Settings: c.edits})
		require.ErrorContains(t, err, advice)
	}
}

func TestEveryChangeOfKeepersIsJudgedByTheirBuckets(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		before  string
		buckets []byte // of a and b; 0 is none
		refusal string
	}{
		{"", []byte{1, 2}, ""}, {"", []byte{1}, ""}, {"", []byte{1, 1}, "share one bucket"}, {"ac", []byte{1, 0}, "b would be a keeper"},
		{"abc", []byte{1, 2}, ""}, {"abc", []byte{1, 1}, "share one bucket"}, {"abc", []byte{1, 0}, "b would be a keeper"},
		{"ab", []byte{1, 1}, ""}, {"ab", []byte{1, 0}, ""},
	} {
		proposal := must(Propose(keeping(2, c.before), nil, Edits{Settings: SettingsEdits{Keepers: []string{"a", "b"}, MinFee: new(uint64(77))}}))
		roll := must(proposal.CallRoll(ctx, 0))
		for i, name := range c.buckets {
			roll.noteBucket(gateways("ab")[i].Key, catchup.Bucket{Apart: name != 0, Name: ledger.Hash{name}})
		}
		if c.refusal == "" {
			require.NoError(t, roll.bucketsErr(), c)
		} else {
			require.ErrorContains(t, roll.Err(), c.refusal)
		}
	}
}

func TestAProposalKeepsCopiesAndStandInsUnlessItSaysOtherwise(t *testing.T) {
	spared := keeping(4, "abc")
	spared.Settings.SetCopies(2)
	copies := func(n uint8) BucketEdits { return BucketEdits{Copies: &n} }
	standIns := BucketEdits{StandIns: new(true)}
	for name, c := range map[string]struct {
		before *ledger.Genesis
		edits  SettingsEdits
		copies int
		shown  string // or refused with, if copies is -1
	}{
		"another fee":                {spared, SettingsEdits{MinFee: new(uint64(1))}, 2, "least fee"},
		"the upgrade lowers nothing": {keeping(3, "abc"), SettingsEdits{RuleVersion: new(uint32(4))}, 0, "rule version"},
		"the upgrade, with a spare":  {keeping(3, "abc"), SettingsEdits{RuleVersion: new(uint32(4)), Buckets: copies(2)}, 2, "So 1 may be dead"},
		"the spare leaves":           {spared, SettingsEdits{Keepers: []string{"a", "b"}}, 2, "One more keeper would be a spare"},
		"all leave":                  {spared, SettingsEdits{Keepers: []string{None}}, 0, "no keepers"},
		"all are needed again":       {spared, SettingsEdits{Buckets: copies(0)}, 0, "every keeper"},
		"stand-ins":                  {spared, SettingsEdits{Buckets: standIns}, 2, "once 2 keepers have read"},
		"one copy":                   {spared, SettingsEdits{Buckets: copies(1)}, -1, "give --copies from 2"},
		"more copies than keepers":   {spared, SettingsEdits{Buckets: copies(4)}, -1, "give --copies from 2"},
		"copies too early":           {keeping(3, "abc"), SettingsEdits{Buckets: copies(2)}, -1, "add --rule-version 4"},
		"stand-ins too early":        {keeping(3, "abc"), SettingsEdits{Buckets: standIns}, -1, "add --rule-version 4"},
		"stand-ins with no keepers":  {keeping(4, ""), SettingsEdits{Buckets: standIns}, -1, "no keepers"},
	} {
		proposal, err := draft(c.before, nil, Edits{Settings: c.edits})
		if c.copies < 0 {
			require.ErrorContains(t, err, c.shown, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, c.copies, proposal.Settings.Copies(), name)
		require.Contains(t, proposal.Describe(), c.shown, name)
	}
}
