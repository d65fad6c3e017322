package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// The shared vectors, in package client, hold more cases: those that every language must agree on.

// A tale is a chain whose every block has the same seven transfers. Its methods return longer copies.
type tale struct {
	tip       *ledger.Tip
	signers   *ledgertest.Signers
	blocks    []ledger.Signed
	transfers []ledger.Transfer
}

func newTale() tale {
	signers := ledgertest.NewSigners(0, 1)
	tip := signers.Genesis().Tip()
	s := tale{tip: tip, signers: signers, blocks: []ledger.Signed{tip.Signed}}
	for nonce := range uint64(7) {
		s.transfers = append(s.transfers, ledger.Payment{Amount: 1, Nonce: nonce}.Sign(s.chainID(), ledger.DevKey(0)))
	}
	return s
}

func (s tale) chainID() ledger.Hash       { return s.tip.Genesis.ChainID() }
func (s tale) verifier() *ledger.Verifier { return ledger.NewVerifier(s.tip.Genesis) }

func (s tale) ancestors(height uint64) (leaves []ledger.Hash) {
	for _, block := range s.blocks[:height] {
		hash := block.Hash()
		leaves = append(leaves, ledger.LeafHash(hash[:]))
	}
	return leaves
}

func (s tale) add(edit func(*ledger.Head)) tale {
	head := s.signers.Next(s.tip, s.transfers...).Head
	head.History = ledger.MerkleRoot(s.ancestors(head.Height))
	edit(&head)
	s.tip = s.tip.After(s.signers.Sign(s.chainID(), head))
	s.blocks = append(slices.Clip(s.blocks), s.tip.Signed)
	return s
}

func (s tale) plain() tale { return s.add(func(*ledger.Head) {}) }

// rival adds another block than plain does.
func (s tale) rival() tale { return s.add(func(h *ledger.Head) { h.TimeMillis++ }) }

func (s tale) handOver() tale {
	next := ledgertest.NewSigners(s.tip.Signers.Generation+1, 1)
	s = s.add(func(h *ledger.Head) { s.signers.SwitchTo(s.chainID(), h, next.Set) })
	s.signers = next
	return s
}

func (s tale) underRules(version uint32) tale {
	settings := ledgertest.Settings()
	settings.RuleVersion = version
	return s.add(func(h *ledger.Head) { h.SetSwitch(s.signers.Approve(s.chainID(), h.Epoch.Number+1, nil, settings)) })
}

func (s tale) switches() []ledger.Signed {
	return slices.DeleteFunc(slices.Clone(s.blocks), func(b ledger.Signed) bool { return b.Switch == nil })
}

func (s tale) lineage() ledger.Lineage {
	return slices.DeleteFunc(s.switches(), func(b ledger.Signed) bool { return !b.ChangesSigners() })
}

// receipt is what a gateway at the tale's tip would give.
func (s tale) receipt(height uint64) *ledger.Receipt {
	r := &ledger.Receipt{
		Transfer: s.transfers[0], Path: ledger.MerklePath(ledger.TransferLeaves(s.transfers), 0),
		Header: s.blocks[height].Header, Certificate: s.blocks[height].Certificate, Switches: s.lineage().For(height),
	}
	if last := len(r.Switches) - 1; last >= 0 && r.Switches[last].Height > height {
		r.Retirement = ledger.MerklePath(s.ancestors(r.Switches[last].Height), int(height))
	}
	return r
}

// tell shows a verifier a receipt from the tale's tip.
func (s tale) tell(v *ledger.Verifier) error {
	_, err := v.Receipt(s.receipt(s.tip.Height))
	return err
}

func (s tale) told(t *testing.T) *ledger.Verifier {
	v := s.verifier()
	require.NoError(t, s.tell(v))
	return v
}

func TestRetiredKeysForgeNoFinalReceiptForAVerifierThatSawThemRetire(t *testing.T) {
	start := newTale().plain()
	truth := start.plain().handOver().plain() // the keys retire in block 3
	informed, forgery := truth.told(t), start
	for range 3 {
		forgery = forgery.rival()
		r := forgery.receipt(forgery.tip.Height)
		r.Settlement = new(ledger.Settlement)
		bury(start.tip.Genesis, r.Settlement, ledgertest.Carrier(new(forgery.tip.Anchor()).Op(), nil))
		proven, err := r.Verify(start.tip.Genesis)
		require.NoError(t, err, "the genesis alone is no defence")
		require.Equal(t, "final", proven.Claimed())

		_, err = informed.Receipt(r)
		require.ErrorContains(t, err, map[bool]string{true: "forged", false: "new proof"}[forgery.tip.Height > 3])
		require.Error(t, informed.Header(&ledger.HeaderProof{Header: r.Header, Certificate: r.Certificate}))
		r.Retirement = truth.receipt(2).Retirement
		_, err = informed.Receipt(r)
		require.ErrorContains(t, err, "forged")
	}
	require.NoError(t, truth.tell(informed), "and they have not stopped it")
}

func TestRetiredKeysCannotAnchorATrueBlock(t *testing.T) {
	start := newTale().plain()
	truth, forgery := start.plain().handOver().plain(), start.rival()
	r := start.receipt(1)
	r.Settlement = &ledger.Settlement{Anchored: &forgery.tip.Header, HistoryPath: ledger.MerklePath(start.ancestors(2), 1)}
	bury(start.tip.Genesis, r.Settlement, ledgertest.Carrier(new(forgery.tip.Anchor()).Op(), nil))
	_, err := r.Verify(start.tip.Genesis)
	require.NoError(t, err)
	r.Retirement = truth.receipt(1).Retirement
	_, err = truth.told(t).Receipt(r)
	require.ErrorContains(t, err, "forged")
}

func TestASwitchThatIsLearntDuringACheckStillCounts(t *testing.T) {
	start := newTale()
	truth, forgery := start.handOver().plain(), start.rival().rival()
	v := truth.told(t)
	require.ErrorIs(t, v.Believe(&forgery.tip.Header), ledger.ErrRetired)
	require.ErrorIs(t, start.rival().handOver().tell(v), ledger.ErrConflict)
	require.ErrorIs(t, v.Believe(&truth.tip.Header), ledger.ErrConflict)
}

func TestARenewedReceiptHoldsForEverAndDoesNotGrow(t *testing.T) {
	s := newTale().plain().handOver()
	renewed := s.receipt(1)
	s = s.underRules(1).handOver().handOver().plain()
	require.Equal(t, renewed.Bytes(), s.receipt(1).Bytes())
	_, err := s.told(t).Receipt(s.receipt(2))
	require.NoError(t, err, "the switch block itself is the old set's, and needs no path")
	renewed.Switches = nil
	proven, err := s.told(t).Receipt(renewed)
	require.NoError(t, err)
	require.Equal(t, s.lineage()[:1].ID(), proven.Switches.ID(), "with these it holds from the genesis")
}

func TestAVerifierStopsAtRulesThatItDoesNotKnow(t *testing.T) {
	before := newTale().underRules(ledger.FirstUnreadableVersion)
	after := before.plain()
	v := before.told(t)
	require.NoError(t, v.Err())
	require.ErrorIs(t, after.tell(v), ledger.ErrUnknownRules)
	require.ErrorIs(t, v.Err(), ledger.ErrUnknownRules)
	require.NoError(t, before.tell(v), "older blocks mean what they did")

	back := after.underRules(1).plain()
	r := back.receipt(2)
	r.Settlement = &ledger.Settlement{Anchored: &back.tip.Header, HistoryPath: ledger.MerklePath(back.ancestors(4), 2)}
	bury(back.tip.Genesis, r.Settlement, ledgertest.Carrier(new(back.tip.Anchor()).Op(), nil))
	_, err := r.Verify(back.tip.Genesis)
	require.ErrorIs(t, err, ledger.ErrUnknownRules, "the rules of the anchored block are not those of the transfer's")
	_, err = back.verifier().Follow(back.switches())
	require.ErrorIs(t, err, ledger.ErrUnknownRules)

	future := newTale().signers.Genesis()
	future.Settings.RuleVersion = ledger.FirstUnreadableVersion
	require.ErrorIs(t, ledger.NewVerifier(future).Header(&ledger.HeaderProof{Header: future.Tip().Header}), ledger.ErrUnknownRules)
}

func TestAVerifierGoesOnUnderLaterRulesThatKeepItsProofs(t *testing.T) {
	for _, version := range []uint32{ledger.NewestRuleVersion + 1, ledger.FirstUnreadableVersion - 1} {
		before := newTale().underRules(version)
		v := before.told(t)
		require.NoError(t, before.plain().tell(v))
		require.NoError(t, v.Err())
		require.False(t, ledger.StopsWallets(ledger.NewestRuleVersion, version))
	}
	require.True(t, ledger.StopsWallets(ledger.NewestRuleVersion, ledger.FirstUnreadableVersion))
	require.True(t, ledger.StopsWallets(ledger.ReaderVersions.Since()-1, ledger.ReaderVersions.Since()))
}

func TestTheSettingsOfALaterVersionKeepWhatThisOneKnows(t *testing.T) {
	settings := ledgertest.Settings()
	settings.SetSimulator(ledger.Key{1})
	settings.More = append(settings.More, 200, 1, 2)
	require.Zero(t, settings.Additions().Simulator)
	settings.RuleVersion++
	require.Equal(t, ledger.Key{1}, settings.Additions().Simulator)
}

func TestASwitchToUnknownRulesCanBeRead(t *testing.T) {
	s, settings := newTale(), ledgertest.Settings()
	settings.RuleVersion, settings.More = 99, ledger.More("a list of currencies")
	var read ledger.Switch
	require.NoError(t, codec.Decode(codec.Encode(s.signers.Approve(s.chainID(), 1, nil, settings)), &read))
	require.NoError(t, read.Verify(s.chainID(), 0, s.signers.Set))
}

func TestAProofOfPossessionIsCheckedOnlyWhenItsKeyJoins(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1, 1)
	signers.Set.Signers[1].Possession = ledger.VoteSignature{} // which would fail, if it were looked at
	stays := &ledger.SignerSet{Generation: 1, Signers: slices.Concat(signers.Set.Signers, ledgertest.NewSigners(1, 1).Set.Signers)}
	require.NoError(t, signers.Approve(chainID, 1, stays, ledgertest.Settings()).Verify(chainID, 0, signers.Set))

	stays = &ledger.SignerSet{Generation: 1, Signers: slices.Clone(signers.Set.Signers)}
	stays.Signers[0].Possession[1]++
	require.Error(t, signers.Approve(chainID, 1, stays, ledgertest.Settings()).Verify(chainID, 0, signers.Set))

	joins := &ledger.SignerSet{Generation: 1, Signers: ledgertest.NewSigners(1, 1).Set.Signers}
	joins.Signers[0].Possession = ledger.VoteSignature{}
	require.Error(t, signers.Approve(chainID, 1, joins, ledgertest.Settings()).Verify(chainID, 0, signers.Set))
}

func TestARememberedCertificateVouchesForNothingElse(t *testing.T) {
	s := newTale().plain()
	v, forged := s.told(t), s.receipt(1)
	forged.Header.TimeMillis++
	for range 2 {
		_, err := v.Receipt(forged)
		require.Error(t, err)
	}
}

func TestEachRuleOfAListOfSwitchesIsChecked(t *testing.T) {
	s := newTale().underRules(1).handOver().underRules(1).underRules(1)
	tip, err := s.verifier().Follow(s.switches())
	require.NoError(t, err)
	require.Equal(t, s.tip.NextEpoch(), tip.NextEpoch())
	resigned := func(list []ledger.Signed, edit func(*ledger.Head)) []ledger.Signed {
		edit(&list[3].Head)
		list[3] = s.signers.Sign(s.chainID(), list[3].Head)
		return list
	}
	type list = []ledger.Signed
	for name, flaw := range map[string]func(list) list{
		"one is left out":         func(l list) list { return slices.Delete(l, 2, 3) },
		"a known one is left out": func(l list) list { return l[:1] },
		"one is unsigned":         func(l list) list { l[3].Certificate = l[2].Certificate; return l },
		"one is no switch":        func(l list) list { return append(l, s.plain().tip.Signed) },
		"one is too low":          func(l list) list { return resigned(l, func(h *ledger.Head) { h.Height-- }) },
		"its extras":              func(l list) list { return resigned(l, func(h *ledger.Head) { h.Extras[0]++ }) },
		"its next settings":       func(l list) list { return resigned(l, func(h *ledger.Head) { h.NextSettings[0]++ }) },
		"one is not approved": func(l list) list {
			return resigned(l, func(h *ledger.Head) { h.SetSwitch(newTale().signers.Approve(s.chainID(), 4, nil, tip.Settings)) })
		},
	} {
		_, err := s.told(t).Follow(flaw(s.switches()))
		require.Error(t, err, name)
	}
}

func TestNoSetSignsBeforeItTakesOffice(t *testing.T) {
	s := newTale().plain().handOver()
	heirs := s.handOver()
	early := func(by tale, block ledger.Signed, height uint64) []ledger.Signed {
		block.Height = height
		return ledger.Lineage{by.signers.Sign(s.chainID(), block.Head)}
	}
	v, r := s.told(t), s.receipt(2)
	r.Switches = early(s, heirs.tip.Signed, 1)
	_, err := v.Receipt(r)
	require.ErrorContains(t, err, "leads to its signers")
	r.Switches = early(newTale(), s.tip.Signed, 0)
	_, err = s.verifier().Receipt(r)
	require.ErrorContains(t, err, "leads to its signers")
}

func TestTwoSwitchesFromOneSetStopAVerifierWhicheverComesFirst(t *testing.T) {
	start := newTale()
	one, other := start.plain().handOver().plain(), start.rival().handOver().plain()
	require.NotEqual(t, one.told(t).KnownSigners(), other.told(t).KnownSigners(), "they hand over to the same set, yet a gateway must tell them apart")
	for _, order := range [][2]tale{{one, other}, {other, one}} {
		var saved []byte
		v := start.verifier()
		v.Save = func(knowledge []byte) { saved = knowledge }
		require.NoError(t, order[0].tell(v))

		restarted := start.verifier()
		restarted.Save = v.Save
		require.NoError(t, restarted.Restore(saved))
		require.ErrorIs(t, order[1].tell(restarted), ledger.ErrConflict, "having saved the first gives it no rank")
		require.ErrorIs(t, restarted.Header(&ledger.HeaderProof{Header: start.tip.Header}), ledger.ErrConflict)

		again := start.verifier()
		require.NoError(t, again.Restore(saved))
		require.ErrorIs(t, again.Err(), ledger.ErrConflict)
		require.ErrorIs(t, order[0].tell(again), ledger.ErrConflict)
		require.ErrorIs(t, start.verifier().Trust(saved), ledger.ErrConflict)

		// A trusted list settles it, for the switch that was saved or against it.
		updated := start.verifier()
		require.NoError(t, updated.Trust(one.told(t).Knowledge()))
		require.NoError(t, updated.Restore(saved))
		require.ErrorContains(t, other.tell(updated), "forged")
		require.NoError(t, one.tell(updated))
	}
}

func TestALineageIsNamedByAllItsBlocks(t *testing.T) {
	truth := newTale().plain().handOver().handOver().lineage()
	spliced := append(newTale().rival().handOver().lineage(), truth[1])
	require.NotEqual(t, truth.ID(), spliced.ID())
	require.Empty(t, truth[:0].ID())
}

func TestABlockBeyondItsSetsLastOneStopsTheVerifierThatBelievedIt(t *testing.T) {
	start := newTale().plain()
	truth := start.handOver().plain()
	for _, forgery := range []tale{start.rival(), start.rival().rival()} {
		v := forgery.told(t)
		require.NoError(t, start.tell(v), "a lower block does not make it forget")
		require.ErrorIs(t, truth.tell(v), ledger.ErrConflict)
	}
	// The switch block itself may come first without its switch, as it does in a balance proof.
	v, r := start.told(t), truth.receipt(2)
	r.Switches = nil
	_, err := v.Receipt(r)
	require.NoError(t, err)
	require.NoError(t, truth.tell(v))
}

func TestSavedKnowledgeIsNotCheckedAgainAndNeverShortensTheTrustedList(t *testing.T) {
	first := newTale().handOver()
	second := first.handOver().plain()
	short := second.receipt(3)
	short.Switches = nil
	for _, lists := range [][2]tale{{first, second}, {second, first}} {
		v := first.verifier()
		v.Save = func([]byte) { t.Error("it has learnt nothing") }
		require.NoError(t, v.Trust(lists[0].told(t).Knowledge()))
		require.NoError(t, v.Restore(lists[1].told(t).Knowledge()))
		require.Equal(t, second.lineage().ID(), v.KnownSigners())
		_, err := v.Receipt(short)
		require.NoError(t, err)
	}
}

func TestEachRuleOfSavedKnowledgeIsChecked(t *testing.T) {
	s := newTale().handOver().handOver().underRules(1)
	sealed := func(lineage ...ledger.Signed) []byte {
		id := s.chainID()
		body := slices.Concat([]byte("QWk1"), id[:], codec.Encode((*ledger.Lineage)(&lineage)), []byte{0})
		sum := sha256.Sum256(body)
		return append(body, sum[:]...)
	}
	good, low := sealed(s.blocks[1], s.blocks[2]), s.blocks[2]
	require.Equal(t, s.told(t).Knowledge(), good)
	damaged := bytes.Clone(good)
	damaged[60]++
	low.Height--
	for name, data := range map[string][]byte{
		"empty": nil, "damaged": damaged, "another chain's": ledger.NewVerifier(ledgertest.NewSigners(0, 2).Genesis()).Knowledge(),
		"a block is missing": sealed(s.blocks[2]), "a block is too low": sealed(s.blocks[1], low), "a switch of settings": sealed(s.blocks[1:]...),
	} {
		require.Error(t, s.verifier().Trust(data), name)
		require.Error(t, s.verifier().Restore(data), name)
	}
}

func TestWhatAVerifierKeepsSharesNoMemoryWithAProof(t *testing.T) {
	s := newTale().handOver()
	v, data := s.verifier(), s.receipt(1).Bytes()
	r, err := ledger.ParseReceipt(data)
	require.NoError(t, err)
	_, err = v.Receipt(r)
	require.NoError(t, err)
	clear(data)
	require.Equal(t, s.told(t).Knowledge(), v.Knowledge())
}

func TestSettingsAreReadOnlyUnderTheirHash(t *testing.T) {
	settings := ledgertest.Settings()
	read, err := ledger.ParseSettings(codec.Encode(settings), settings.Hash())
	require.NoError(t, err)
	require.Equal(t, settings, read)
	_, err = ledger.ParseSettings(codec.Encode(settings), ledger.Hash{})
	require.Error(t, err)
	_, err = ledger.ParseSettings(append(codec.Encode(settings), 0), settings.Hash())
	require.Error(t, err)
}

// Whatever a gateway's bundle proves is in a block that was signed, and holds by itself.
func FuzzBundle(f *testing.F) {
	s := newTale().plain().handOver().plain()
	bundle := ledger.Bundle{Switches: s.lineage()}
	for _, height := range []uint64{1, 3} {
		r := s.receipt(height)
		block := ledger.BundledBlock{Header: r.Header, Certificate: r.Certificate, Retirement: r.Retirement}
		for _, i := range []uint32{1, 4, 6} {
			block.Transfers = append(block.Transfers, ledger.Placed{Position: i, Transfer: s.transfers[i]})
		}
		for _, span := range ledger.OtherSubtrees(len(s.transfers), block.Transfers) {
			block.Hashes = append(block.Hashes, ledger.TransferRoot(s.transfers[span[0]:span[1]]))
		}
		bundle.Blocks = append(bundle.Blocks, block)
	}
	_, err := s.verifier().Bundle(&bundle)
	require.NoError(f, err)
	f.Add(codec.Encode(&bundle))
	f.Add(codec.Encode(&ledger.Bundle{Switches: ledger.Lineage{{}}, Blocks: bundle.Blocks}))
	f.Fuzz(func(t *testing.T, data []byte) {
		bundle, err := ledger.ParseBundle(data)
		if err != nil {
			return
		}
		v := s.verifier()
		blocks, _ := v.Bundle(bundle)
		require.NoError(t, v.Err(), "only signers can stop a verifier")
		for _, r := range slices.Concat(blocks...) {
			require.Equal(t, s.blocks[r.Height].Hash(), r.BlockHash)
			require.Equal(t, s.transfers[r.Proof.Position], r.Transfer)
			_, err := r.Proof.Verify(s.tip.Genesis)
			require.NoError(t, err)
		}
	})
}

func FuzzHeaderProof(f *testing.F) {
	s := newTale().plain().handOver().handOver().plain()
	for height := range uint64(len(s.blocks)) {
		r := s.receipt(height)
		f.Add(codec.Encode(&ledger.HeaderProof{Header: r.Header, Certificate: r.Certificate, Retirement: r.Retirement, Switches: r.Switches}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		proof, err := ledger.ParseHeaderProof(data)
		if v := s.verifier(); err == nil && v.Header(proof) == nil {
			require.Equal(t, s.blocks[proof.Header.Height].Header, proof.Header)
			require.NoError(t, s.tell(v))
		}
	})
}
