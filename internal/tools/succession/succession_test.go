package succession

import (
	"bytes"
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

var (
	founders = ledgertest.NewSigners(0, 30, 20, 20, 15, 15)
	heirs    = ledgertest.NewSigners(1, 10, 10, 10, 10)
	genesis  = withSupply(founders.Genesis())
	// firstRules is for the tests of what only earlier versions do.
	firstRules = withSupply(founders.Founding(ledger.FirstRuleVersion))
)

func withSupply(g *ledger.Genesis) *ledger.Genesis {
	g.Opening = ledger.Opening{Accounts: 10, Supply: 1e12}
	return g
}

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
	proposal, err := ParseProposal(genesis, propose(t, Edits{Weights: map[string]uint64{"signer-0-4": 16}}).Bytes())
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
	require.NoError(t, change.Verify(genesis.ChainID(), 0, founders.Set))
}

func TestAnApprovalCountsOnlyForItsSignerAndItsProposal(t *testing.T) {
	proposal, other := addHeir(t), propose(t, Edits{Add: heirs.Set.Signers[:2]})
	relabelled, borrowed := approve(t, other, 0), approve(t, proposal, 4)
	relabelled.Proposal, borrowed.Signer = proposal.Hash(), founders.Set.Signers[0].Key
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
		next := &ledger.SignerSet{Generation: 1, Signers: append([]ledger.Signer(nil), founders.Set.Signers...)}
		change(&next.Signers[4])
		text := (&Proposal{genesis: genesis, tip: genesis.Tip(), Current: founders.Set, Next: next, CurrentSettings: &genesis.Settings, Settings: &genesis.Settings}).Describe()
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

func TestNobodyIsReadyWhoIsSilentOrBehindOrLacksTheRules(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	roll, err := must(Propose(firstRules, nil, Edits{Settings: SettingsEdits{RuleVersion: new(uint32(2))}})).CallRoll(ctx, 100)
	require.NoError(t, err)
	answer := func(key ledger.Key, height uint64, rules uint32) {
		roll.noteHeight(key, height)
		roll.noteRelease(key, rollcall.Release{NewestRules: rules, Height: height})
	}
	signers, standing := founders.Set.Signers, genesis.Settings.Standing[0].Key
	answer(signers[0].Key, 100, 2)
	answer(signers[1].Key, 100-maxLagBlocks, 3)
	answer(signers[2].Key, 99-maxLagBlocks, 2)
	answer(signers[3].Key, 100, 1)
	roll.noteRelease(signers[4].Key, rollcall.Release{NewestRules: 2, Height: 100}) // but it would not answer a node
	require.ErrorContains(t, roll.Err(), "50.0% of signer set 0 is following")
	require.Contains(t, roll.List(), "would stop")

	answer(signers[2].Key, 101, 2)
	answer(standing, 100, 1)
	require.EqualError(t, roll.Err(), "no standing producer is following the chain and knows rule version 2")
	answer(standing, 100, 2)
	require.NoError(t, roll.Err())
}

func TestAChangeThatRisksTheListedGatewaysNeedsOneThatIsReady(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	old, fresh := ledger.Member{Name: "old", Key: ledger.Key{1}}, ledger.Member{Name: "fresh", Key: ledger.Key{2}}
	listing := withSupply(founders.Founding(ledger.FirstRuleVersion))
	listing.Settings.Gateways = ledger.Members{old}
	for name, c := range map[string]struct {
		edits SettingsEdits
		risks bool
	}{
		"another gateway": {SettingsEdits{Gateways: MemberEdits{Remove: []string{"old"}, Add: ledger.Members{fresh}}}, true},
		"other rules":     {SettingsEdits{RuleVersion: new(uint32(2))}, true},
		"one more":        {SettingsEdits{Gateways: MemberEdits{Add: ledger.Members{fresh}}}, false},
	} {
		proposal := must(draft(listing, nil, Edits{Settings: c.edits}))
		roll := must(proposal.CallRoll(ctx, 0))
		for _, signer := range founders.Set.Signers {
			roll.noteHeight(signer.Key, 0)
			roll.noteRelease(signer.Key, rollcall.Release{NewestRules: 2})
		}
		roll.noteRelease(listing.Settings.Standing[0].Key, rollcall.Release{NewestRules: 2})
		require.Equal(t, c.risks, roll.Err() != nil, name)
		roll.noteRelease(proposal.Settings.Gateways[0].Key, rollcall.Release{NewestRules: 2})
		require.NoError(t, roll.Err(), name)
	}
}

func TestOnlyKeysThatRetireAreToBeDestroyed(t *testing.T) {
	require.Empty(t, addHeir(t).DescribeRetiredKeys())
	replaced := propose(t, Edits{Replace: map[string]ledger.Signer{"signer-0-4": heirs.Set.Signers[0]}})
	require.Contains(t, replaced.DescribeRetiredKeys(), "keys of signer-0-4 until that block is final and six base intervals")
}

func TestASignerThatLacksItsVoteKeyIsNotReady(t *testing.T) {
	proposal := propose(t, Edits{Weights: map[string]uint64{"signer-0-4": 16}})
	signer := &proposal.Next.Signers[0]
	held, claim := signer.VoteKey, must(ports.Find(1))
	defer claim.Close()
	signer.Address = claim.Address(0)
	self := &standIn{condition: standing.Condition{Phase: tenure.Active, BaseRead: true, VoteKey: held}}
	self.mesh.Store(must(peer.Listen(peer.Config{ChainID: genesis.ChainID(), Key: founders.Keys[0], Listen: signer.Address}, self)))
	defer self.mesh.Load().Close()
	for want, given := range map[string]ledger.VoteKey{"ready": held, "does not hold the vote key": heirs.Set.Signers[0].VoteKey} {
		signer.VoteKey = given
		roll, err := proposal.callRoll(t.Context(), 0, func(*Roll) bool { return true })
		require.NoError(t, err)
		require.Contains(t, roll.note(signer.Key), want)
		require.Equal(t, given == held, roll.Ready(signer.Key))
	}
}

func TestAFullSignerIsReadyForAChangeOfSettingsButNotOfSigners(t *testing.T) {
	signer, fee := founders.Set.Signers[0], uint64(5)
	full := &standing.Condition{Phase: tenure.Active, BaseRead: true, VoteKey: signer.VoteKey, DiskFull: true}
	require.Empty(t, propose(t, Edits{Settings: SettingsEdits{MinFee: &fee}}).misfit(signer, full))
	require.Equal(t, standing.DiskFull, propose(t, Edits{Add: heirs.Set.Signers[:1]}).misfit(signer, full))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A standIn answers a roll call as a signer at the genesis would.
type standIn struct {
	answers
	mesh      atomic.Pointer[peer.Mesh]
	condition standing.Condition
}

func (s *standIn) Receive(from ledger.Key, frame []byte) {
	if query, ok := must(tenure.Decode(frame)).(*tenure.Query); ok {
		s.mesh.Load().Send(from, peer.Votes, tenure.Encode(&tenure.Answer{Nonce: query.Nonce}))
	}
}

func (s *standIn) Serve(_ context.Context, _ ledger.Key, request []byte) ([]byte, error) {
	if request[0] == 0x5d {
		return codec.Encode(&rollcall.Release{NewestRules: ledger.NewestRuleVersion}), nil
	}
	return codec.Encode(&s.condition), nil
}

// Each field of the settings is changed in turn, so that one added later cannot be left out.
func TestAnApproverSeesEveryDifferenceInTheSettings(t *testing.T) {
	member := func(name string) ledger.Member {
		return ledger.Member{Name: name, Key: ledger.KeyOf(ledgertest.Key(name)), Address: name + ":1"}
	}
	current := func() *ledger.Settings {
		return &ledger.Settings{Standing: ledger.Members{member("a"), member("b")}, Gateways: ledger.Members{member("g"), member("h")}}
	}
	requireShown := func(shown string, change func(reflect.Value), field int) {
		next := current()
		change(reflect.ValueOf(next).Elem().Field(field))
		text := (&Proposal{genesis: genesis, tip: genesis.Tip(), Current: founders.Set, Next: founders.Set, CurrentSettings: current(), Settings: next}).Describe()
		require.Contains(t, text, shown)
		require.NotContains(t, text, "\x1b")
	}
	for field := range reflect.TypeFor[ledger.Settings]().NumField() {
		if reflect.ValueOf(*current()).Field(field).CanUint() {
			requireShown("-> 4321", func(v reflect.Value) { v.SetUint(4321) }, field)
			continue
		}
		if reflect.TypeFor[ledger.Settings]().Field(field).Type == reflect.TypeFor[ledger.More]() {
			requireShown("to 4321", func(v reflect.Value) { v.SetBytes([]byte{0x43, 0x21}) }, field)
			continue
		}
		for shown, change := range map[string]func(ledger.Members){
			"leaves":             func(l ledger.Members) { l[0] = member("x") },
			"x joins":            func(l ledger.Members) { l[0] = member("x") },
			":1 -> moved:2":      func(l ledger.Members) { l[0].Address = "moved:2" },
			`-> "\x1b[2K"`:       func(l ledger.Members) { l[0].Name = "\x1b[2K" },
			"change their order": func(l ledger.Members) { l[0], l[1] = l[1], l[0] },
		} {
			requireShown(shown, func(v reflect.Value) { change(v.Interface().(ledger.Members)) }, field)
		}
	}
}

func TestAnApprovalOfOneFeeIsNoneOfAnother(t *testing.T) {
	withFee := func(fee uint64) *Proposal { return propose(t, Edits{Settings: SettingsEdits{MinFee: &fee}}) }
	swapped, err := ParseProposal(genesis, bytes.Replace(withFee(5).Bytes(), []byte(`"min_fee": "5"`), []byte(`"min_fee": "500"`), 1))
	require.NoError(t, err)
	require.Contains(t, swapped.Describe(), "least fee 0 -> 500")
	approval := approve(t, withFee(5), 0)
	approval.Proposal = swapped.Hash()
	require.Error(t, swapped.NewTally().Add(approval))
}

func TestSettingsThatAreUnfitAreNotProposed(t *testing.T) {
	for advice, edits := range map[string]SettingsEdits{
		"1 to 4 standing":         {Standing: MemberEdits{Remove: []string{"producer"}}},
		"0 of the listed":         {Gateways: MemberEdits{Remove: []string{"nobody"}}},
		"its key twice":           {Gateways: MemberEdits{Add: genesis.Settings.Standing}},
		"max_block_bytes":         {MaxBlockBytes: new(uint64(1))},
		"lower the promised rate": {PromisedRate: new(uint32(1e9)), Gateways: MemberEdits{Add: ledger.Members{{Name: "g", Key: ledger.Key{1}}}}},
		"no gateway is listed":    {PromisedRate: new(uint32(1))},
		"rule_version":            {RuleVersion: new(uint32(0))},
		"the whole supply":        {Reserve: new(uint64(1e12))},
	} {
		_, err := Propose(genesis, nil, Edits{Settings: edits})
		require.ErrorContains(t, err, advice)
	}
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

// Nothing proves that a signer holds the node key in its descriptor.
func TestNoSignerIsProposedWithTheKeyOfAProducerOrAGateway(t *testing.T) {
	impostor, signer := heirs.Set.Signers[0], ledger.Members{{Name: "other", Key: founders.Set.Signers[0].Key}}
	impostor.Key = genesis.Settings.Standing[0].Key
	for _, edits := range []Edits{
		{Add: []ledger.Signer{impostor}},
		{Settings: SettingsEdits{Standing: MemberEdits{Add: signer}}},
		{Settings: SettingsEdits{Gateways: MemberEdits{Add: signer}}},
	} {
		_, err := Propose(genesis, nil, edits)
		require.ErrorContains(t, err, "has the key of a standing producer or a listed gateway")
	}
}

func TestNoMemberIsAddedUnderRulesThatGiveNoNotice(t *testing.T) {
	for version := range uint32(ledger.NewestRuleVersion) {
		old := withSupply(founders.Founding(version + 1))
		for _, edits := range []Edits{{Add: heirs.Set.Signers[:1]}, {Replace: map[string]ledger.Signer{"signer-0-1": heirs.Set.Signers[0]}}} {
			_, err := Propose(old, nil, edits)
			require.Equal(t, ledger.Notices.In(version+1), err == nil, "version %d: %v", version+1, err)
		}
		_, err := Propose(old, nil, Edits{Weights: map[string]uint64{"signer-0-1": 21}})
		require.NoError(t, err)
	}
}
