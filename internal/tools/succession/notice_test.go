package succession

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOneRoundOfApprovalsCoversANoticeAndItsChange(t *testing.T) {
	genesis := withSupply(founders.Genesis())
	genesis.Settings.RuleVersion = ledger.Notices.Since()
	genesis.Settings.SetKeepers(nil)
	proposal, err := Propose(genesis, nil, Edits{Add: heirs.Set.Signers[:1]})
	require.NoError(t, err)
	proposal, err = ParseProposal(genesis, proposal.Bytes())
	require.NoError(t, err)
	require.Contains(t, proposal.Describe(), "epoch 0 would give way to epoch 2")
	require.Contains(t, proposal.Describe(), "A notice of the new members would begin epoch 1")

	tally, halved := proposal.NewTally(), approve(t, proposal, 0)
	halved.Notice = halved.Signature
	require.ErrorContains(t, tally.Add(halved), "signature for the notice")
	for founder := range 3 {
		require.NoError(t, tally.Add(approve(t, proposal, founder)))
	}
	changes, err := tally.Switches()
	require.NoError(t, err)
	require.Len(t, changes, 2)
	require.NoError(t, genesis.Tip().CheckSwitch(changes[0]))
	notice := founders.Next(genesis.Tip())
	notice.SetSwitch(changes[0])
	require.NoError(t, genesis.Tip().After(ledger.Signed{Head: notice.Head}).CheckSwitch(changes[1]))
}

func TestAnEarlierReleasesProposalOfNewMembersWithNoNoticeFailsItsCheck(t *testing.T) {
	proposal := must(ParseProposal(firstRules, must(draft(firstRules, nil, Edits{Add: heirs.Set.Signers[:1]})).Bytes()))
	require.Nil(t, proposal.Notice)
	require.ErrorContains(t, proposal.CheckNewcomers(), "--rule-version 3")
}

func TestApprovalsAreVoidOnceAnotherProposalsNoticeIsGiven(t *testing.T) {
	genesis := withSupply(founders.Genesis())
	genesis.Settings.RuleVersion = ledger.Notices.Since()
	genesis.Settings.SetKeepers(nil)
	approved := func(fee uint64, newcomers int) []*ledger.Switch {
		proposal, err := Propose(genesis, nil, Edits{Add: heirs.Set.Signers[:newcomers], Settings: SettingsEdits{MinFee: &fee}})
		require.NoError(t, err)
		tally := proposal.NewTally()
		for founder := range 3 {
			require.NoError(t, tally.Add(approve(t, proposal, founder)))
		}
		changes, err := tally.Switches()
		require.NoError(t, err)
		return changes
	}
	givenUp := approved(50, 1)
	for _, meant := range [][]*ledger.Switch{approved(5, 1), approved(5, 2)} {
		notice := founders.Next(genesis.Tip())
		notice.SetSwitch(meant[0])
		tip := genesis.Tip().After(ledger.Signed{Head: notice.Head})
		require.ErrorContains(t, tip.CheckSwitch(givenUp[1]), "another notice")
		require.NoError(t, tip.CheckSwitch(meant[1]))
	}
}
