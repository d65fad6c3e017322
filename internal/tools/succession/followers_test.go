package succession

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAMemberThatLeavesAPrivateNetworkReadsNoMoreUnlessTheProposalSaysSo(t *testing.T) {
	private := keeping(ledger.NewestRuleVersion, "ab")
	private.Signers, private.Settings.Standing = ledgertest.NewSigners(0, 10, 10, 10, 10, 10).Set, gateways("pq")
	signer, gateway, producer := private.Signers.Signers[4], private.Settings.Gateways[2], private.Settings.Standing[1]
	auditor := ledger.KeyOf(ledgertest.Key("auditor"))
	followers := []ledger.Key{signer.Key, gateway.Key, producer.Key, auditor}
	private.Settings.SetPrivacy(ledger.Privacy{Private: true, Followers: followers})
	unlist := MemberEdits{Remove: []string{gateway.Name}}

	for name, c := range map[string]struct {
		edits   Edits
		dropped []ledger.Key
	}{
		"a signer is removed":   {Edits{Remove: []string{signer.Name}}, []ledger.Key{signer.Key}},
		"a signer is replaced":  {Edits{Replace: map[string]ledger.Signer{signer.Name: heirs.Set.Signers[0]}}, []ledger.Key{signer.Key}},
		"a gateway is removed":  {Edits{Settings: SettingsEdits{Gateways: unlist}}, []ledger.Key{gateway.Key}},
		"a producer is removed": {Edits{Settings: SettingsEdits{Standing: MemberEdits{Remove: []string{producer.Name}}}}, []ledger.Key{producer.Key}},
		"both flags name it":    {Edits{Settings: SettingsEdits{Gateways: unlist, Followers: FollowerEdits{Remove: []ledger.Key{gateway.Key}}}}, []ledger.Key{gateway.Key}},
		"its role changes":      {Edits{Settings: SettingsEdits{Gateways: unlist, Standing: MemberEdits{Add: []ledger.Member{gateway}}}}, nil},
		"nobody leaves":         {Edits{Weights: map[string]uint64{signer.Name: 11}}, nil},
	} {
		p, err := Propose(private, nil, c.edits)
		require.NoError(t, err, name)
		p = must(ParseProposal(private, p.Bytes()))
		require.ElementsMatch(t, followers, append(c.dropped, p.Settings.Additions().Privacy.Followers...), name)
		require.NotContains(t, p.Describe(), "would still read", name)
	}

	kept := must(Propose(private, nil, Edits{Remove: []string{signer.Name}, Settings: SettingsEdits{Followers: FollowerEdits{Add: []ledger.Key{signer.Key}}}}))
	require.ElementsMatch(t, followers, kept.Settings.Additions().Privacy.Followers)
	require.Contains(t, must(ParseProposal(private, kept.Bytes())).Describe(), signer.Key.String()+" leaves, and would still read the whole ledger")
}
