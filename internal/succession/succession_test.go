package succession

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	founders = ledgertest.NewSigners(0, 30, 20, 20, 15, 15)
	heirs    = ledgertest.NewSigners(1, 10, 10, 10, 10)
	genesis  = founders.Genesis()
)

func propose(t testing.TB, edits Edits) *Proposal {
	proposal, err := Propose(genesis, nil, edits)
	require.NoError(t, err)
	return proposal
}

func addHeir(t testing.TB) *Proposal { return propose(t, Edits{Add: heirs.Set.Signers[:1]}) }

func approve(t testing.TB, p *Proposal, founder int) Approval {
	approval, err := p.Approve(founders.Set.Signers[founder].Key, founders.Secrets[founder])
	require.NoError(t, err)
	approval, err = ParseApproval(approval.Bytes())
	require.NoError(t, err)
	return approval
}

func TestSeventyPercentOfWeightMakeASwitchAndLessDoNot(t *testing.T) {
	proposal, err := ParseProposal(genesis, addHeir(t).Bytes())
	require.NoError(t, err)
	tally := proposal.NewTally()
	for _, founder := range []int{0, 1, 1, 0} {
		require.NoError(t, tally.Add(approve(t, proposal, founder)))
	}
	_, err = tally.Switch()
	require.ErrorContains(t, err, "50.0% of the weight has approved, and 70% must; still missing are signer-0-2 (20.0%), signer-0-3")

	require.NoError(t, tally.Add(approve(t, proposal, 2)))
	change, err := tally.Switch()
	require.NoError(t, err)
	require.NoError(t, change.Verify(genesis.ChainID(), founders.Set))
}

func TestAnApprovalCountsOnlyForItsSignerAndItsProposal(t *testing.T) {
	proposal, other := addHeir(t), propose(t, Edits{Add: heirs.Set.Signers[:2]})
	relabelled, borrowed := approve(t, other, 0), approve(t, proposal, 4)
	relabelled.Next, borrowed.Signer = proposal.Next.Hash(), founders.Set.Signers[0].Key
	for _, approval := range []Approval{approve(t, other, 0), relabelled, borrowed} {
		require.Error(t, proposal.NewTally().Add(approval))
	}
	_, err := proposal.Approve(heirs.Set.Signers[0].Key, heirs.Secrets[0])
	require.ErrorContains(t, err, "not in signer set 0")
}

func TestAnApproverSeesEveryDifference(t *testing.T) {
	for shown, change := range map[string]func(*ledger.Signer){
		"weight    15 (15.0%) -> 16 (15.8%)": func(s *ledger.Signer) { s.Weight++ },
		`address   "" -> elsewhere:1`:        func(s *ledger.Signer) { s.Address = "elsewhere:1" },
		`signer-0-4 -> "\x1b[2K\u0430"`:      func(s *ledger.Signer) { s.Name = "\x1b[2K\u0430" },
		"+ signer-0-4 joins":                 func(s *ledger.Signer) { s.Key = heirs.Set.Signers[0].Key },
		"- signer-0-4 leaves":                func(s *ledger.Signer) { s.Key = heirs.Set.Signers[0].Key },
		"New keys would hold 15.0%":          func(s *ledger.Signer) { s.VoteKey = heirs.Set.Signers[0].VoteKey },
		"vote key  ":                         func(s *ledger.Signer) { s.VoteKey = heirs.Set.Signers[0].VoteKey },
	} {
		next := &ledger.SignerSet{Epoch: 1, Signers: append([]ledger.Signer(nil), founders.Set.Signers...)}
		change(&next.Signers[4])
		text := (&Proposal{Current: founders.Set, Next: next}).Describe()
		require.Contains(t, text, shown)
		require.Contains(t, text, "Unchanged signers: 4.")
		require.NotContains(t, text, "\x1b")
	}
}

func TestEditsAddRemoveReplaceAndReweigh(t *testing.T) {
	old, fresh := founders.Set.Signers, heirs.Set.Signers
	proposal := propose(t, Edits{
		Remove: []string{old[0].Key.String()}, Replace: map[string]ledger.Signer{old[1].Name: fresh[0]}, Add: fresh[1:2],
		Weights: map[string]uint64{fresh[1].Name: 11, old[2].Name: 19}, Addresses: map[string]string{old[3].Name: "moved:1"},
	})
	want := []ledger.Signer{fresh[0], old[2], old[3], old[4], fresh[1]}
	want[0].Weight, want[1].Weight, want[2].Address, want[4].Weight = 20, 19, "moved:1", 11
	require.Equal(t, want, proposal.Next.Signers)
}

func TestASetThatIsUnfitIsNotProposed(t *testing.T) {
	namesake, rogue := heirs.Set.Signers[0], heirs.Set.Signers[0]
	namesake.Name, rogue.VoteKey = "signer-0-0", heirs.Set.Signers[1].VoteKey
	for advice, edits := range map[string]Edits{
		"change nothing":      {},
		"no signer has":       {Remove: []string{"nobody"}},
		"more than 30%":       {Remove: []string{"signer-0-4"}},
		"the same key":        {Add: founders.Set.Signers[4:]},
		"have the name":       {Add: []ledger.Signer{namesake}},
		"proof of possession": {Add: []ledger.Signer{rogue}},
	} {
		_, err := Propose(genesis, nil, edits)
		require.ErrorContains(t, err, advice)
	}
}

func TestAProposerCannotMisstateTheCurrentSet(t *testing.T) {
	switchTo := func(by *ledgertest.Signers) []ledger.Signed {
		head := founders.Next(genesis.Tip()).Head
		by.SwitchTo(genesis.ChainID(), &head, heirs.Set)
		return []ledger.Signed{by.Sign(genesis.ChainID(), head)}
	}
	proposal, err := Propose(genesis, switchTo(founders), Edits{Remove: []string{"signer-1-0"}})
	require.NoError(t, err)
	read, err := ParseProposal(genesis, proposal.Bytes())
	require.NoError(t, err)
	require.Equal(t, heirs.Set.Hash(), read.Current.Hash())

	for _, switches := range [][]ledger.Signed{nil, switchTo(heirs)} {
		proposal.switches = switches
		_, err = ParseProposal(genesis, proposal.Bytes())
		require.Error(t, err)
	}
	_, err = ParseProposal(ledgertest.NewSigners(0, 1).Genesis(), addHeir(t).Bytes())
	require.ErrorContains(t, err, "it is for chain")
}

func TestASetThatDoesNotAnswerIsNotReady(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	roll, err := CallRoll(ctx, genesis.ChainID(), founders.Set, 100)
	require.NoError(t, err)
	for signer, height := range []uint64{100, 100 - maxLagBlocks, 99 - maxLagBlocks} {
		roll.note(answer{signer, height}, 100)
	}
	require.ErrorContains(t, roll.Err(), "50.0% of signer set 0 is following")
	roll.note(answer{2, 101}, 100)
	require.NoError(t, roll.Err())
}

func FuzzDocuments(f *testing.F) {
	proposal := addHeir(f)
	f.Add(proposal.Bytes())
	f.Add(bytes.Replace(proposal.Bytes(), []byte("[]"), []byte(`["00"]`), 1))
	f.Add(approve(f, proposal, 0).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := ParseProposal(genesis, data); err == nil {
			require.NotContains(t, p.Describe(), "\x1b")
		}
		if approval, err := ParseApproval(data); err == nil {
			_ = proposal.NewTally().Add(approval)
		}
	})
}
