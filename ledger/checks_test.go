package ledger_test

import (
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// Each case in this file breaks one rule and keeps all the others, so that no check can hide behind another.

func TestEachRuleOfAHeadIsChecked(t *testing.T) {
	signers, heirs := ledgertest.NewSigners(0, 1), ledgertest.NewSigners(1, 1)
	genesis := signers.Founding(ledger.NewestRuleVersion)
	id := genesis.ChainID()
	tip := genesis.Tip().After(signers.Sign(id, signers.Next(genesis.Tip()).Head))
	newTurn := func(h *ledger.Head, turn ledger.Turn, change func(*ledger.Mandate)) {
		h.Turn, h.Mandate = turn, new(*tip.Tenure)
		h.Mandate.Turn = turn
		change(h.Mandate)
		h.Mandate.Certificate = signers.Certify(id, h.Mandate.Statement())
		h.Extras = h.HashExtras()
	}
	later, asIs := ledger.Turn{Work: ledger.WorkOf(2)}, func(*ledger.Mandate) {}
	switchTo := func(h *ledger.Head, by *ledgertest.Signers, next *ledger.SignerSet, settings *ledger.Settings) {
		h.SetSwitch(by.Approve(id, 1, next, settings))
	}
	extend := func(change func(*ledger.Head)) error {
		head := signers.Next(tip).Head
		change(&head)
		_, err := tip.Extend(signers.Sign(id, head))
		return err
	}
	require.NoError(t, extend(func(*ledger.Head) {}))
	require.NoError(t, extend(func(h *ledger.Head) { newTurn(h, later, asIs) }))
	require.NoError(t, extend(func(h *ledger.Head) { switchTo(h, signers, heirs.Set, tip.Settings) }))
	for name, flaw := range map[string]func(*ledger.Head){
		"height":                   func(h *ledger.Head) { h.Height++ },
		"parent":                   func(h *ledger.Head) { h.Parent[0]++ },
		"no later than its parent": func(h *ledger.Head) { h.TimeMillis -= 2000 },
		"a time that overflows":    func(h *ledger.Head) { h.TimeMillis = math.MaxUint64 },
		"an earlier turn":          func(h *ledger.Head) { newTurn(h, ledger.Turn{}, asIs) },
		"extras":                   func(h *ledger.Head) { h.Extras[0]++ },
		"a needless mandate":       func(h *ledger.Head) { newTurn(h, tip.Turn, asIs) },
		"another turn's mandate":   func(h *ledger.Head) { newTurn(h, later, asIs); h.Turn.Attempt++ },
		"another producer":         func(h *ledger.Head) { h.Producer[0]++ },
		"next signers":             func(h *ledger.Head) { h.NextSigners[0]++ },
		"next settings":            func(h *ledger.Head) { h.NextSettings[0]++ },
		"its own epoch":            func(h *ledger.Head) { h.Epoch.Number++ },
		"its own rules":            func(h *ledger.Head) { h.Epoch.RuleVersion++ },
		"its own signers":          func(h *ledger.Head) { h.Epoch.Signers[0]++; h.NextSigners[0]++ },
		"its own settings":         func(h *ledger.Head) { h.Epoch.Settings[0]++; h.NextSettings[0]++ },
		"a switch past an epoch":   func(h *ledger.Head) { h.SetSwitch(signers.Approve(id, 2, nil, tip.Settings)) },
		"another epoch's mandate":  func(h *ledger.Head) { newTurn(h, later, func(m *ledger.Mandate) { m.Epoch++ }) },
		"another set's mandate":    func(h *ledger.Head) { newTurn(h, later, func(m *ledger.Mandate) { m.Signers[0]++ }) },
		"a switch by its heirs":    func(h *ledger.Head) { switchTo(h, heirs, heirs.Set, tip.Settings) },
		"a switch past a generation": func(h *ledger.Head) {
			switchTo(h, signers, &ledger.SignerSet{Generation: 2, Signers: heirs.Set.Signers}, tip.Settings)
		},
		"a switch to nobody":       func(h *ledger.Head) { switchTo(h, signers, &ledger.SignerSet{Generation: 1}, tip.Settings) },
		"a switch to bad settings": func(h *ledger.Head) { switchTo(h, signers, heirs.Set, new(ledger.Settings)) },
		"signers that nobody approved": func(h *ledger.Head) {
			change := signers.Approve(id, 1, nil, tip.Settings)
			change.Signers = heirs.Set
			h.SetSwitch(change)
		},
		"a switch to no standing producer": func(h *ledger.Head) { // which CheckSuccessor would let through
			settings := *tip.Settings
			settings.Standing = nil
			switchTo(h, signers, heirs.Set, &settings)
		},
		"settings that nobody approved": func(h *ledger.Head) {
			change := signers.Approve(id, 1, heirs.Set, ledgertest.Settings())
			change.Settings.MinFee++
			h.SetSwitch(change)
		},
		"a ranking that nobody asked for": func(h *ledger.Head) {
			newTurn(h, later, asIs)
			h.Mandate.Ranking = append(slices.Clone(h.Mandate.Ranking), ledger.Producer{})
			h.Extras = h.HashExtras()
		},
	} {
		require.Error(t, extend(flaw), name)
	}

	head := signers.Next(tip).Head
	_, err := tip.Extend(heirs.Sign(id, head))
	require.Error(t, err, "strangers sign it")
	head.Extras[0]++
	require.Error(t, codec.Decode(codec.Encode(&head), new(ledger.Head)), "it lacks the extras that it names")

	head = signers.Next(tip).Head
	switchTo(&head, signers, heirs.Set, tip.Settings)
	require.True(t, tip.After(ledger.Signed{Head: head}).NeedsMandate(tip.Turn), "the old set's mandate ends with it")
}

func TestABlockMatchesItsRootOnlyWithItsOwnTransfers(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1)
	block := signers.Next(signers.Genesis().Tip(), payments(2, 2)...)
	miscounted, swapped := *block, *block
	miscounted.Count++
	swapped.Transfers = payments(2, 1)
	require.Equal(t, []bool{true, false, false}, []bool{block.MatchesRoot(), miscounted.MatchesRoot(), swapped.MatchesRoot()})
}

func TestAHeadBelongsToOneEpochAndSignerSet(t *testing.T) {
	signers, heirs := ledgertest.NewSigners(0, 1), ledgertest.NewSigners(1, 1)
	plain := signers.Next(signers.Genesis().Tip()).Head
	handsOver, keeps, leaps := plain, plain, plain
	signers.SwitchTo(chainID, &handsOver, heirs.Set)
	signers.SwitchTo(chainID, &keeps, nil)
	signers.SwitchTo(chainID, &leaps, ledgertest.NewSigners(2, 1).Set)
	belongs := func(head ledger.Head, epoch uint64, signers *ledgertest.Signers) bool {
		_, belongs := head.SignersAfter(epoch, signers.Set)
		return belongs
	}
	for head, want := range map[*ledger.Head]*ledger.SignerSet{&plain: signers.Set, &keeps: signers.Set, &handsOver: heirs.Set} {
		next, ok := head.SignersAfter(0, signers.Set)
		require.True(t, ok)
		require.Same(t, want, next)
		require.False(t, belongs(*head, 1, signers))
		require.False(t, belongs(*head, 0, ledgertest.NewSigners(0, 2)))
		head.NextSigners[0]++
		require.False(t, belongs(*head, 0, signers))
	}
	require.False(t, belongs(leaps, 0, signers))
	leaps.SetSwitch(signers.Approve(chainID, 2, nil, ledgertest.Settings()))
	require.False(t, belongs(leaps, 0, signers))
}

func TestAnApprovalAndAMandateCountInOneEpochOnly(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1)
	genesis := signers.Genesis()
	id, head := genesis.ChainID(), signers.Next(genesis.Tip()).Head
	signers.SwitchTo(id, &head, nil)
	tip, err := genesis.Tip().Extend(signers.Sign(id, head))
	require.NoError(t, err)
	require.Same(t, genesis.Signers, tip.Signers)
	change, mandate := *head.Switch, *head.Mandate
	require.True(t, tip.TookEffect(&change))
	require.False(t, genesis.Tip().TookEffect(&change))
	require.Error(t, change.Verify(id, 1, tip.Signers))
	require.Error(t, mandate.Verify(id, 1, tip.Signers))
	change.Epoch, mandate.Epoch = 2, 1
	require.False(t, tip.TookEffect(&change))
	require.Error(t, change.Verify(id, 1, tip.Signers))
	require.Error(t, mandate.Verify(id, 1, tip.Signers))
}

func TestEachRuleOfACertificateIsChecked(t *testing.T) {
	signers, statement := ledgertest.NewSigners(0, 1, 1, 1), ledger.Signing(1, ledger.Hash{9})
	for name, flaw := range map[string]func(*ledger.Certificate){
		"a longer bitmap": func(c *ledger.Certificate) { c.Signers = append(c.Signers, 0) },
		"a signer more":   func(c *ledger.Certificate) { c.Signers.Set(3) },
		"another chain":   func(c *ledger.Certificate) { *c = signers.Certify(ledger.Hash{2}, statement) },
		"another kind": func(c *ledger.Certificate) {
			*c = signers.Certify(chainID, ledger.Statement{Kind: ledger.KindLock, Height: 1, Hash: statement.Hash})
		},
		"another turn": func(c *ledger.Certificate) {
			*c = signers.Certify(chainID, ledger.Statement{Kind: ledger.KindSign, Turn: ledger.Turn{Attempt: 1}, Height: 1, Hash: statement.Hash})
		},
		"two thirds": func(c *ledger.Certificate) { *c = signers.Certify(chainID, statement, 0, 1) },
	} {
		good := ledger.Anchor{Height: 1, Hash: statement.Hash, Certificate: signers.Certify(chainID, statement)}
		bad := ledger.Anchor{Height: 1, Hash: statement.Hash, Certificate: signers.Certify(chainID, statement)}
		flaw(&bad.Certificate)
		require.Error(t, bad.Verify(chainID, signers.Set), name)
		require.Error(t, signers.Set.VerifyAll(chainID, []ledger.Anchor{good, good, bad}), name)
	}
}

func TestEachRuleOfASignerSetIsChecked(t *testing.T) {
	for name, flaw := range map[string]func(s []ledger.Signer){
		"one node key twice": func(s []ledger.Signer) { s[1].Key = s[0].Key },
		"one vote key twice": func(s []ledger.Signer) { s[1].VoteKey, s[1].Possession = s[0].VoteKey, s[0].Possession },
		"a long name":        func(s []ledger.Signer) { s[0].Name = strings.Repeat("n", 65) },
		"no weight":          func(s []ledger.Signer) { s[0].Weight = 0 },
		"too much weight":    func(s []ledger.Signer) { s[0].Weight = ledger.MaxWeight + 1 },
		"the identity": func(s []ledger.Signer) {
			s[0].VoteKey, s[0].Possession = ledger.VoteKey{0xc0}, ledger.VoteSignature{0xc0}
		},
	} {
		set := ledgertest.NewSigners(0, 1, 1).Set
		flaw(set.Signers)
		require.Error(t, set.Validate(), name)
	}
}

func TestEachRuleOfAGenesisIsChecked(t *testing.T) {
	for name, flaw := range map[string]func(*ledger.Genesis){
		"no block interval":  func(g *ledger.Genesis) { g.BlockIntervalMillis = 0 },
		"no base interval":   func(g *ledger.Genesis) { g.Base.IntervalMillis = 0 },
		"too much supply":    func(g *ledger.Genesis) { g.Opening.Supply = 1 << 63 },
		"no ranking":         func(g *ledger.Genesis) { g.Ranking = nil },
		"a later generation": func(g *ledger.Genesis) { g.Signers.Generation = 1 },
		"no signers":         func(g *ledger.Genesis) { g.Signers.Signers = nil },
		"no rule version":    func(g *ledger.Genesis) { g.Settings.RuleVersion = 0 },
		"more, in version 1": func(g *ledger.Genesis) { g.Settings.More = ledger.More{0} },
		"too much more":      func(g *ledger.Genesis) { g.Settings.RuleVersion, g.Settings.More = 2, make(ledger.More, 64<<10+1) },
		"huge blocks":        func(g *ledger.Genesis) { g.Settings.MaxBlockBytes = ledger.MaxBlockBytes + 1 },
		"a huge fee":         func(g *ledger.Genesis) { g.Settings.MinFee = 1 << 63 },
		"a huge reserve":     func(g *ledger.Genesis) { g.Settings.Reserve = 1 << 63 },
		"nobody standing":    func(g *ledger.Genesis) { g.Settings.Standing = nil },
		"a member twice":     func(g *ledger.Genesis) { g.Settings.Gateways = g.Settings.Standing },
	} {
		genesis := ledgertest.NewSigners(0, 1).Genesis()
		require.NoError(t, genesis.Validate())
		flaw(genesis)
		require.Error(t, genesis.Validate(), name)
	}
}

func TestOnlyItsAuthorCanSignAnOperation(t *testing.T) {
	key := ledgertest.Key("producer")
	bid, posting := ledger.NewCommitment(chainID, key, "host:1", 5, 7), ledger.NewPosting(chainID, key, ledger.Anchor{Height: 3}, 7)
	counts := func(id ledger.Hash, op []byte) bool {
		_, bidErr := ledger.ParseCommitment(id, op)
		p, err := ledger.ParsePosting(op)
		return bidErr == nil || err == nil && p.Signed(id)
	}
	for _, op := range [][]byte{bid.Op(), posting.Op()} {
		require.True(t, counts(chainID, op))
		require.False(t, counts(ledger.Hash{2}, op))
		for i := range op {
			changed := slices.Clone(op)
			changed[i] ^= 1
			require.False(t, counts(chainID, changed), "byte %d", i)
		}
	}
}

func TestEachRuleOfAReceiptIsChecked(t *testing.T) {
	first, second := ledgertest.NewSigners(0, 1, 1, 1), ledgertest.NewSigners(1, 1, 1)
	anchorWith := func(genesis *ledger.Genesis, s *ledger.Settlement, change func(*ledger.Anchor)) {
		a := ledger.Anchor{Height: s.Anchored.Height, Hash: s.Anchored.Hash()}
		a.Certificate = second.Certify(genesis.ChainID(), ledger.Signing(a.Height, a.Hash))
		change(&a) // which leaves a true certificate, in an anchor that no node would count
		bury(genesis, s, ledgertest.Carrier(a.Op(), nil))
	}
	for name, lie := range map[string]func(*ledger.Genesis, *ledger.Receipt, *ledger.Settlement){
		"another position":  func(_ *ledger.Genesis, r *ledger.Receipt, _ *ledger.Settlement) { r.Position-- },
		"another history":   func(_ *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) { s.HistoryPath[0][0]++ },
		"another base path": func(_ *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) { s.Path[1][0]++ },
		"bits to spare":     func(_ *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) { s.Position += 4 },
		"another base tip":  func(_ *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) { s.BaseTip[0]++ },
		"another block's anchor": func(g *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) {
			anchorWith(g, s, func(a *ledger.Anchor) { a.Hash[0]++ })
		},
		"another height's anchor": func(g *ledger.Genesis, _ *ledger.Receipt, s *ledger.Settlement) {
			anchorWith(g, s, func(a *ledger.Anchor) { a.Height++ })
		},
		"a path to nowhere": func(g *ledger.Genesis, r *ledger.Receipt, s *ledger.Settlement) {
			a := ledger.Anchor{Height: r.Header.Height, Hash: r.Header.Hash(), Certificate: r.Certificate}
			bury(g, s, ledgertest.Carrier(a.Op(), nil))
			s.Anchored, r.Switches = nil, nil
		},
		"signers took a forged transfer": func(g *ledger.Genesis, r *ledger.Receipt, _ *ledger.Settlement) {
			forged := payments(1, 1) // for another chain
			signed := first.Sign(g.ChainID(), first.Next(g.Tip(), forged...).Head)
			*r = ledger.Receipt{Transfer: forged[0], Header: signed.Header, Certificate: signed.Certificate}
		},
	} {
		genesis, r := finalReceipt()
		lie(genesis, r, r.Settlement)
		_, err := r.Verify(genesis)
		require.Error(t, err, name)
	}
}

func TestEachRuleOfABalanceProofIsChecked(t *testing.T) {
	signers, key := ledgertest.NewSigners(0, 1), ledger.Key{7}
	account := ledger.AccountProof{Accounts: 1, Leaf: [ledger.LeafBytes]byte{7}}
	genesis := signers.Genesis()
	genesis.Opening.Root = ledger.StateRoot(1, ledger.ClimbState(sha256.Sum256(account.Leaf[:]), 0, account.Path[:]))
	signed := signers.Sign(genesis.ChainID(), signers.Next(genesis.Tip()).Head)
	check := func(key ledger.Key, change func(*ledger.BalanceProof)) error {
		proof := ledger.BalanceProof{Account: account, Header: signed.Header, Certificate: signed.Certificate}
		change(&proof)
		_, _, err := proof.Verify(genesis, key)
		return err
	}
	require.NoError(t, check(key, func(*ledger.BalanceProof) {}))
	require.Error(t, check(ledger.Key{8}, func(*ledger.BalanceProof) {}), "another account")
	require.Error(t, check(ledger.Key{}, func(p *ledger.BalanceProof) { p.Account.Position = 1 }), "the leaf's padding")
	require.Error(t, check(key, func(p *ledger.BalanceProof) { p.Account.Leaf[39]++ }), "another balance")
	require.Error(t, check(key, func(p *ledger.BalanceProof) { p.Header.Count++ }), "an unsigned block")
	require.Error(t, check(key, func(p *ledger.BalanceProof) { p.Header.Height = 0 }), "a false block 0")
}

func TestABaseHeaderMustShowItsWork(t *testing.T) {
	const hard, quarter, eighth = 0x2000ffff, 0x2003fffc, 0x2007fff8
	mined := func(bits uint32) *ledger.BaseHeader {
		header := ledger.NewBaseHeader(ledger.Hash{}, ledger.Hash{}, time.Unix(0, 0), bits)
		for nonce := uint32(1); header.Hash()[31] != 0; nonce++ {
			header.SetNonce(nonce)
		}
		return &header
	}
	require.NoError(t, mined(hard).CheckWork(hard))
	require.Error(t, mined(0x1a00ffff).CheckWork(hard), "it misses its target")
	require.Error(t, mined(quarter).CheckWorkAfter(mined(hard), 2015, hard), "it is no time for a retarget")
	require.NoError(t, mined(quarter).CheckWorkAfter(mined(hard), 2016, hard))
	require.Error(t, mined(eighth).CheckWorkAfter(mined(hard), 2016, hard), "no retarget goes so far")
}
