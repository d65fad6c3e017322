package client_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

func makeVectors(t *testing.T) (v vectors) {
	c := newPaperChain()
	genesis, err := json.Marshal(c.genesis)
	require.NoError(t, err)
	v.Genesis, v.ChainID = genesis, c.genesis.ChainID()
	for _, i := range []uint64{0, 1, 39_999_999} {
		v.Keys = append(v.Keys, keyVector{i, ledger.DevKey(i).Seed(), dev(i), dev(i).Address()})
	}
	v.BadAddresses = badAddresses(t)
	for _, p := range []paymentVector{
		{To: dev(1), Amount: 1},
		{From: 1, To: dev(0), Amount: 250, Fee: 3, Nonce: 17, ValidUntil: 1000, Memo: []byte("café ☕")},
		{From: 2, To: dev(2), Amount: math.MaxUint64, Fee: math.MaxInt64, Nonce: 1<<53 - 1, ValidUntil: 1<<53 - 1, Memo: bytes.Repeat([]byte{0xff}, 64)},
		{To: dev(1), Amount: 1, Tag: []byte{1, 2, 3, 4, 5, 6, 7, 8}},
		{From: 1, To: dev(0), Amount: 1, Memo: bytes.Repeat([]byte{0xff}, 64), Tag: make([]byte, 8)},
	} {
		p.Transfer, p.ID = hexBytes(p.sign(v.ChainID)), p.sign(v.ChainID).ID(v.ChainID)
		v.Payments = append(v.Payments, p)
	}
	verifier := ledger.NewVerifier(c.genesis)
	_, err = verifier.Receipt(c.receipt(1, 6, 6, 0))
	require.NoError(t, err)
	v.KnownSigners, v.Knowledge = verifier.KnownSigners(), verifier.Knowledge()
	v.Transfers = oddTransfers(t, v.ChainID)
	v.Tokens = [][3]string{
		{"", "0000000000000009-ff", "0000000000000009-ff"},
		{"0000000000000009-ff", "000000000000000a-ff", "000000000000000a-ff"},
		{"0000000000000009-100", "000000000000000a-ff", "000000000000000a-100"},
		{"0000000000000009-", "0000000000000001-a", "0000000000000009-a"},
		{"0000000000000000-", "0000000000000009-0ff", "0000000000000009-ff"},
		{"0000000000000009-0100", "000000000000000a-0ff", "000000000000000a-100"},
		{"0000000000000009-0ff", "0000000000000009-ff", "0000000000000009-ff"},
		{"0000000000000009-0ff", "0000000000000008-100", "0000000000000009-100"},
		{"0000000000000009-0100", "0000000000000008-ff", "0000000000000009-100"},
	}
	v.Proofs = slices.Concat(c.trueReceipts(), c.falseReceipts(), c.balanceProofs())
	v.Bundles = c.bundles(v.Transfers)
	posting := ledger.NewPosting(v.ChainID, ledger.DevKey(0), c.blocks[1].Anchor(), 7)
	for _, transaction := range append(ledgertest.Carriers(posting.Anchor.Op()), ledgertest.Carrier(posting.Op(), nil)) {
		v.Carriers = append(v.Carriers, carrierVector{transaction, readings(transaction)})
	}
	return v
}

func readings(transaction []byte) ledger.Hash {
	all := sha256.New()
	for i := range 256 * len(transaction) {
		changed := bytes.Clone(transaction)
		changed[i/256] = byte(i)
		op, _ := ledger.CarriedOp(changed)
		read := []byte{0}
		a, err := ledger.ParseAnchor(op)
		if err == nil {
			read = slices.Concat(a.Hash[:], a.Certificate.Signers, a.Certificate.Signature[:])
		}
		all.Write(read)
	}
	return ledger.Hash(all.Sum(nil))
}

func badAddresses(t *testing.T) []string {
	key := dev(0)
	encode := func(encoder func(string, []byte) (string, error), prefix string, data []byte) string {
		groups, err := bech32.ConvertBits(data, 8, 5, true)
		require.NoError(t, err)
		address, err := encoder(prefix, groups)
		require.NoError(t, err)
		return address
	}
	address := key.Address()
	return []string{
		"", key.String()[1:], "0x" + key.String(), address[:len(address)-1], address[:9] + address[10:11] + address[9:10] + address[11:],
		strings.ToUpper(address[:20]) + address[20:], " " + address,
		encode(bech32.Encode, "qw", key[:]), encode(bech32.EncodeM, "bc", key[:]), encode(bech32.EncodeM, "qw", key[1:]),
	}
}

func oddTransfers(t *testing.T, chainID ledger.Hash) []transferVector {
	payment := ledger.Payment{To: dev(1), Amount: 5, ValidUntil: math.MaxUint64, Memo: []byte("hi")}
	good := payment.Sign(chainID, ledger.DevKey(0))
	changed := func(at int, with ...byte) hexBytes {
		return hexBytes(slices.Concat(good[:at], with, good[at+len(with):]))
	}
	payment.Tag = []byte("8 bytes.")
	tagged := hexBytes(payment.Sign(chainID, ledger.DevKey(0)))
	payment.Tag = nil
	signatureAt := len(good) - 64
	identity := append([]byte{1}, make([]byte, 31)...)
	unreducedIdentity := slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})

	// With R the identity, S = H(R, A, message) times the secret scalar.
	expanded, challenge := sha512.Sum512(ledger.DevKey(0).Seed()), sha512.Sum512(good.AppendMessage(slices.Concat(unreducedIdentity, good[1:33]), chainID))
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, err := scalar.NewFromBytesModOrder(expanded[:32])
	require.NoError(t, err)
	s, err := scalar.NewFromBytesModOrderWide(challenge[:])
	require.NoError(t, err)
	sBytes, err := s.Mul(s, secret).MarshalBinary()
	require.NoError(t, err)

	return []transferVector{
		{"it is valid until the last height", hexBytes(good), "valid"},
		{"R is small and not canonical, as ZIP-215 allows", changed(signatureAt, slices.Concat(unreducedIdentity, sBytes)...), "valid"},
		{"anyone can sign for its small-order sender", slices.Concat(changed(1, identity...)[:signatureAt], identity, make([]byte, 32)), "bad_signature"},
		{"it is signed for another chain", hexBytes(payment.Sign(ledger.Hash{1}, ledger.DevKey(0))), "bad_signature"},
		{"its amount was changed", changed(72, 6), "bad_signature"},
		{"its amount is zero", changed(72, 0), "malformed"},
		{"its kind is unknown", changed(0, 99), "malformed"},
		{"it has a tag", tagged, "valid"},
		{"its tag was changed", slices.Concat(tagged[:signatureAt], hexBytes("8 bytes!"), tagged[signatureAt+8:]), "bad_signature"},
		{"its tag is passed off as memo", slices.Concat(changed(97, 10)[:98], tagged[98:]), "bad_signature"},
		{"it has a tag and an unknown kind", slices.Concat(hexBytes{0x80 + 99}, tagged[1:]), "malformed"},
		{"it lacks the tag that it announces", changed(0, 0x81), "malformed"},
		{"it has a tag that it does not announce", slices.Concat(hexBytes{1}, tagged[1:]), "malformed"},
		{"it has a tag and a memo of 65 bytes", slices.Concat(tagged[:97], hexBytes{65}, tagged[98:], make([]byte, 63)), "malformed"},
		{"it is cut short", hexBytes(good[:len(good)-1]), "malformed"},
		{"a byte follows it", slices.Concat(hexBytes(good), hexBytes{0}), "malformed"},
		{"its memo has 65 bytes", slices.Concat(changed(97, 65), make([]byte, 63)), "malformed"},
	}
}

// A paperChain is nine blocks made by hand, each with the same five transfers and the same state. Blocks 1 and 5
// change the signer set, and carry a mandate and none. Block 3 changes the fee, and block 8 the rule version.
type paperChain struct {
	genesis   *ledger.Genesis
	sets      []*ledgertest.Signers
	blocks    []ledger.Signed
	history   []ledger.Hash
	transfers []ledger.Transfer
	account   ledger.AccountProof // of dev(3)
}

func newPaperChain() *paperChain {
	c := &paperChain{sets: []*ledgertest.Signers{
		ledgertest.NewSigners(0, 30, 30, 20, 10, 9, 1), ledgertest.NewSigners(1, 2, 1), ledgertest.NewSigners(2, 5, 5, 5, 5, 5, 5, 5, 5, 5),
	}}
	c.sets[2].Set.Signers[0], c.sets[2].Secrets[0] = c.sets[1].Set.Signers[0], c.sets[1].Secrets[0] // one signer stays
	c.sets[2].Set.Signers[0].Weight = 5
	c.account = ledger.AccountProof{Accounts: 45, Position: 43}
	for i := range c.account.Path {
		c.account.Path[i] = sha256.Sum256([]byte{byte(i)})
	}
	key := dev(3)
	copy(c.account.Leaf[3*ledger.AccountBytes:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key[:], math.MaxInt64), 12))

	c.genesis = c.sets[0].Founding(ledger.FirstRuleVersion)
	c.genesis.Name, c.genesis.Settings.MinFee = "vectors ✓", 2
	root := ledger.StateRoot(45, ledger.ClimbState(sha256.Sum256(c.account.Leaf[:]), 43/ledger.AccountsPerLeaf, c.account.Path[:]))
	c.genesis.Opening = ledger.Opening{Accounts: 45, Supply: math.MaxInt64, Root: root}
	chainID, tip := c.genesis.ChainID(), c.genesis.Tip()
	for nonce := range uint64(5) {
		c.transfers = append(c.transfers, ledger.Payment{To: dev(1), Amount: 7, Fee: 2, Nonce: nonce, Memo: []byte("rent")}.Sign(chainID, ledger.DevKey(0)))
	}
	for c.blocks = append(c.blocks, tip.Signed); tip.Height < 9; c.blocks = append(c.blocks, tip.Signed) {
		c.history = append(c.history, ledger.LeafHash(tip.Hash[:]))
		signers, settings := c.sets[tip.Signers.Generation], *tip.Settings
		block := signers.Next(tip, c.transfers...)
		block.History = ledger.MerkleRoot(c.history)
		var next *ledger.SignerSet
		switch block.Height {
		case 1, 5:
			next = c.sets[tip.Signers.Generation+1].Set
		case 3:
			settings.MinFee--
		case 8:
			settings.RuleVersion, settings.More = 99, ledger.More("whatever it adds")
		}
		if next != nil || settings.Hash() != tip.NextSettings {
			block.SetSwitch(signers.Approve(chainID, block.Epoch.Number+1, next, &settings))
		}
		tip = tip.After(signers.Sign(chainID, block.Head))
	}
	return c
}

func (c *paperChain) switchesBelow(height uint64) ledger.Lineage {
	return slices.DeleteFunc(slices.Clone(c.blocks[:height]), func(b ledger.Signed) bool { return !b.ChangesSigners() })
}

// renewed adds what a gateway would once the signers of a receipt's top block have retired.
func (c *paperChain) renewed(r *ledger.Receipt, top uint64) *ledger.Receipt {
	r.Switches = c.switchesBelow(9).For(top)
	r.Retirement = ledger.MerklePath(c.history[:r.Switches[len(r.Switches)-1].Height], int(top))
	return r
}

// forged is a receipt from a block that never was, which the signers of a height made after they had retired.
func (c *paperChain) forged(like, height uint64) *ledger.Receipt {
	r := c.receipt(0, like, like, 0)
	r.Header.Height, r.Header.Producer = height, ledger.Key{6, 6, 6}
	r.Certificate = c.certify(len(r.Switches), r.Header)
	return r
}

// receipt is for a transfer in one block, under an anchor of another at some depth.
func (c *paperChain) receipt(position int, height, anchored uint64, depth int) *ledger.Receipt {
	r := &ledger.Receipt{
		Transfer: c.transfers[position], Position: uint32(position), Path: ledger.MerklePath(ledger.TransferLeaves(c.transfers), position),
		Header: c.blocks[height].Header, Certificate: c.blocks[height].Certificate, Switches: c.switchesBelow(anchored),
	}
	if depth > 0 {
		r.Settlement = new(ledger.Settlement)
		c.bury(r.Settlement, c.blocks[anchored].Anchor(), depth, c.genesis.Base.EasiestBits)
	}
	if anchored > height {
		r.Settlement.Anchored, r.Settlement.HistoryPath = &c.blocks[anchored].Header, ledger.MerklePath(c.history[:anchored], int(height))
	}
	return r
}

// bury puts an anchor last of three in a base block, where its path pairs it with itself.
func (c *paperChain) bury(s *ledger.Settlement, anchor ledger.Anchor, depth int, bits uint32) {
	c.buryTransaction(s, ledgertest.Carrier(anchor.Op(), nil), depth, bits)
}

func (c *paperChain) buryTransaction(s *ledger.Settlement, transaction []byte, depth int, bits uint32) {
	s.Transaction, s.Position = transaction, 2
	root, path := ledger.BaseMerkle([]ledger.Hash{{1}, {2}, ledger.BaseHash(s.Transaction)}, 2)
	s.Path, s.BaseHeaders, s.BaseTip = path, nil, c.genesis.Base.Header.Hash()
	for range depth {
		header := ledger.NewBaseHeader(s.BaseTip, root, c.genesis.Base.Header.Time(), bits)
		for nonce := uint32(0); header.CheckWork(bits) != nil; nonce++ {
			header.SetNonce(nonce)
		}
		s.BaseHeaders, s.BaseTip = append(s.BaseHeaders, header), header.Hash()
	}
}

// redate gives one base header another date, and links the rest to it again.
func redate(s *ledger.Settlement, index int, date time.Time) {
	s.BaseTip = s.BaseHeaders[0].Parent()
	for i, old := range s.BaseHeaders {
		at := old.Time()
		if i == index {
			at = date
		}
		s.BaseHeaders[i] = ledger.NewBaseHeader(s.BaseTip, old.Root(), at, old.Bits())
		s.BaseTip = s.BaseHeaders[i].Hash()
	}
}

func (c *paperChain) certify(generation int, header ledger.Header, signers ...int) ledger.Certificate {
	return c.sets[generation].Certify(c.genesis.ChainID(), ledger.Signing(header.Height, header.Hash()), signers...)
}

func (c *paperChain) trueReceipts() (proofs []proofVector) {
	add := func(name string, r *ledger.Receipt, f facts) {
		f.TimeMs = int64(r.Header.TimeMillis)
		f.Height, f.ID, f.BlockHash = r.Header.Height, r.Transfer.ID(c.genesis.ChainID()), r.Header.Hash()
		proofs = append(proofs, proofVector{Name: name, Proof: r.Bytes(), Proves: &f})
		if f.Depth > 0 {
			proofs[len(proofs)-1].Trusted = r.Settlement.BaseHeaders[f.Depth-1].Hash()
		}
	}
	barely := c.receipt(0, 1, 1, 0)
	barely.Certificate = c.certify(0, barely.Header, 0, 1, 3)
	add("confirmed by exactly 70%", barely, facts{Status: "confirmed", Weight: 70})
	add("anchored in its own block", c.receipt(4, 1, 1, 1), facts{Status: "anchored", Weight: 100, Depth: 1})
	add("five deep", c.receipt(2, 1, 1, 5), facts{Status: "anchored", Weight: 100, Depth: 5})
	add("in a switch block", c.receipt(1, 5, 5, 0), facts{Status: "confirmed", Generation: 1, Weight: 3})
	add("after two switches", c.receipt(1, 6, 6, 0), facts{Status: "confirmed", Generation: 2, Weight: 45})
	add("final, with a switch before its anchor", c.receipt(3, 3, 7, 6), facts{Status: "final", Generation: 1, Weight: 3, Depth: 6})

	add("six base headers that nobody vouches for", c.receipt(2, 1, 1, 6), facts{Status: "confirmed", Weight: 100})
	add("six base headers, of which two are trusted", c.receipt(2, 1, 1, 6), facts{Status: "anchored", Weight: 100, Depth: 2})
	posting := ledger.NewPosting(c.genesis.ChainID(), ledger.DevKey(0), c.blocks[1].Anchor(), 7)
	decoyed := c.receipt(2, 1, 1, 1)
	c.buryTransaction(decoyed.Settlement, ledgertest.Carriers(posting.Op())[2], 1, 0x2100ffff)
	add("a signed posting among decoys, after difficulty has fallen", decoyed, facts{Status: "anchored", Weight: 100, Depth: 1})

	// What a verifier makes of these depends on what it has seen.
	const informed = "after two switches"
	after := func(first string) { proofs[len(proofs)-1].After = first }
	refuse := func(name, first string, r *ledger.Receipt, verdict string) {
		proofs = append(proofs, proofVector{Name: name, After: first, Proof: r.Bytes(), Verdict: verdict})
	}
	bySecond := facts{Status: "confirmed", Generation: 1, Weight: 3}
	add("signed by a retired set, unbeknown", c.forged(4, 6), bySecond)
	add("a retired set's block, with the path to its retirement", c.renewed(c.receipt(0, 2, 2, 0), 2), bySecond)
	add("the same, after that retirement was seen", c.renewed(c.receipt(0, 2, 2, 0), 2), bySecond)
	after(informed)
	add("a retired set's last block, which needs no path", c.receipt(1, 5, 5, 0), bySecond)
	after(informed)
	add("a retired set's block, under its successors' anchor", c.receipt(1, 2, 7, 6), facts{Status: "final", Generation: 1, Weight: 3, Depth: 6})
	after(informed)
	add("a retired set's anchor, with the path to its retirement", c.renewed(c.receipt(1, 2, 4, 6), 4), facts{Status: "final", Generation: 1, Weight: 3, Depth: 6})
	after(informed)
	short, other, spoilt := c.receipt(1, 7, 7, 0), c.receipt(0, 6, 6, 0), c.receipt(0, 6, 6, 0)
	short.Switches = nil
	add("it leaves out the switches that are known", short, facts{Status: "confirmed", Generation: 2, Weight: 45})
	after(informed)
	other.Switches[0].Certificate, spoilt.Switches[0].Certificate = barely.Certificate, c.certify(0, barely.Header, 0)
	add("a known switch with another certificate", other, facts{Status: "confirmed", Generation: 2, Weight: 45})
	after(informed)
	add("in the last block under rules that are known", c.receipt(0, 8, 8, 0), facts{Status: "confirmed", Generation: 2, Weight: 45})

	refuse("under rule version 99", "", c.receipt(0, 9, 9, 0), "unknown_rules")
	refuse("under an anchor of rule version 99", "", c.receipt(0, 8, 9, 1), "unknown_rules")
	refuse("a known switch with a bad certificate", informed, spoilt, "")
	refuse("a true receipt from before its signers retired", informed, c.receipt(0, 2, 2, 0), "retired")
	refuse("a true final receipt from before its signers retired", informed, c.receipt(0, 2, 4, 6), "retired")
	saved, settled := c.receipt(0, 2, 4, 6), facts{Status: "final", Generation: 1, Weight: 3, Depth: 6}
	add("final on the base chain before its signers retired", saved, settled)
	after(informed)
	saved.Switches = c.switchesBelow(6)
	add("final on the base chain before the retirement that it shows", saved, settled)
	refuseTrusting := func(name string, depth int) {
		refuse(name, "", saved, "retired")
		proofs[len(proofs)-1].Trusted = saved.Settlement.BaseHeaders[depth-1].Hash()
	}
	refuseTrusting("a retired set's anchor, of whose base blocks only five are trusted", 5)
	redate(saved.Settlement, 2, c.blocks[5].Time())
	refuseTrusting("a retired set's anchor, under one base block from the second in which it retired", 6)
	saved.Settlement = c.receipt(0, 2, 4, 5).Settlement
	refuseTrusting("a retired set's anchor, five deep", 5)
	refuse("forged by a retired set, above its last block", informed, c.forged(4, 6), "")
	refuse("forged by a retired set, below its last block", informed, c.forged(4, 4), "retired")
	refuse("forged by a retired set, in place of its last block", informed, c.forged(4, 5), "retired")
	refuse("forged by a retired set, with the true block's path", informed, c.renewed(c.forged(4, 4), 4), "")
	upgrade, pathless := c.forged(4, 4), c.renewed(c.receipt(0, 2, 2, 0), 2)
	upgrade.Header.Epoch.RuleVersion = 99
	upgrade.Certificate, pathless.Retirement = c.certify(1, upgrade.Header), nil
	refuse("forged by a retired set, under rule version 99", informed, upgrade, "retired")
	refuse("it shows its signers' retirement, and no path to it", "", pathless, "retired")
	rival, unsigned := c.receipt(0, 2, 2, 0), c.receipt(0, 2, 2, 0)
	rival.Switches[0].TimeMillis++
	unsigned.Switches[0].TimeMillis++
	rival.Switches[0].Certificate = c.certify(0, rival.Switches[0].Header)
	add("a forged switch, unbeknown", rival, bySecond)
	refuse("a rival of a known switch", informed, rival, "conflict")
	refuse("a rival of a known switch, which nobody signed", informed, unsigned, "")
	refuse("the true switch, after a forged one", "a forged switch, unbeknown", c.receipt(0, 2, 2, 0), "conflict")
	refuse("the true switch, after a forged block above it", "signed by a retired set, unbeknown", c.receipt(0, 6, 6, 0), "conflict")
	return proofs
}

// falseReceipts hang together, and each tell one lie.
func (c *paperChain) falseReceipts() (proofs []proofVector) {
	chainID, bits := c.genesis.ChainID(), c.genesis.Base.EasiestBits
	add := func(name string, r *ledger.Receipt, lie func(*ledger.Receipt, *ledger.Settlement)) {
		lie(r, r.Settlement)
		proofs = append(proofs, proofVector{Name: name, Proof: r.Bytes()})
	}
	type (
		R = *ledger.Receipt
		S = *ledger.Settlement
	)
	first, second := func() R { return c.receipt(3, 1, 1, 2) }, func() R { return c.receipt(3, 2, 3, 2) }
	add("69% signed", first(), func(r R, _ S) { r.Certificate = c.certify(0, r.Header, 0, 1, 4) })
	add("it counts a signer who did not sign", first(), func(r R, _ S) {
		r.Certificate = c.certify(0, r.Header, 0, 1, 4)
		r.Certificate.Signers.Set(5)
	})
	add("it counts a signer who does not exist", first(), func(r R, _ S) { r.Certificate.Signers = ledger.Bitmap{0x7f} })
	add("the votes are locks", first(), func(r R, _ S) {
		r.Certificate = c.sets[0].Certify(chainID, ledger.Statement{Kind: ledger.KindLock, Height: 1, Hash: r.Header.Hash()})
	})
	add("the signature is the point at infinity", first(), func(r R, _ S) { r.Certificate.Signature = ledger.VoteSignature{0xc0} })
	add("the signature is not marked as compressed", first(), func(r R, _ S) { r.Certificate.Signature[0] &^= 0x80 })
	add("the signature is negated", first(), func(r R, _ S) { r.Certificate.Signature[0] ^= 0x20 })
	add("the signature is outside the group", first(), func(r R, _ S) { r.Certificate.Signature = ledger.VoteSignature{0: 0x80, 47: 4} })
	add("the transfer is another", first(), func(r R, _ S) { r.Transfer = c.transfers[2] })
	add("the path is too long", first(), func(r R, _ S) { r.Path = append(r.Path, ledger.Hash{}) })
	add("the transaction is its own twin", first(), func(_ R, s S) { s.Position = 3 })
	add("the position has bits to spare", first(), func(_ R, s S) { s.Position = 6 })
	add("a base header is used twice", first(), func(_ R, s S) { s.BaseHeaders[1], s.BaseTip = s.BaseHeaders[0], s.BaseHeaders[0].Hash() })
	add("there is no base header", first(), func(_ R, s S) { s.BaseHeaders = nil })
	add("the anchor is where no node reads it", first(), func(_ R, s S) {
		op, _ := ledger.CarriedOp(s.Transaction)
		c.buryTransaction(s, ledgertest.SecondOutput(op), 2, bits)
	})
	add("the anchor is of an earlier block", second(), func(_ R, s S) {
		s.Anchored, s.HistoryPath = nil, nil
		c.bury(s, c.blocks[1].Anchor(), 2, bits)
	})
	add("the anchored block does not descend from it", second(), func(_ R, s S) { s.HistoryPath = ledger.MerklePath(c.history[:3], 1) })
	add("retired signers certify the anchor", c.receipt(3, 1, 3, 2), func(_ R, s S) {
		c.bury(s, ledger.Anchor{Height: 3, Hash: s.Anchored.Hash(), Certificate: c.certify(0, *s.Anchored)}, 2, bits)
	})
	add("the switch is left out", second(), func(r R, _ S) { r.Switches = nil })
	add("it has a path to a retirement that it does not show", c.renewed(c.receipt(3, 2, 2, 0), 2), func(r R, _ S) { r.Switches = r.Switches[:1] })
	add("it has a switch that changes no signer", c.receipt(3, 4, 4, 0), func(r R, _ S) { r.Switches = append(r.Switches, c.blocks[3]) })
	add("a switch comes twice", second(), func(r R, _ S) { r.Switches = slices.Repeat(r.Switches, 2) })
	add("the next set signs in its predecessor's place", c.receipt(3, 2, 2, 0), func(r R, _ S) {
		r.Header.Height = 1
		r.Certificate = c.certify(1, r.Header)
	})
	add("its header names other signers than the founders who signed", c.receipt(3, 1, 1, 0), func(r R, _ S) {
		r.Header.Epoch.Signers[0]++
		r.Certificate = c.certify(0, r.Header)
	})
	add("its header names other signers than those who signed", c.receipt(3, 2, 2, 0), func(r R, _ S) {
		r.Header.Epoch.Signers[0]++
		r.Certificate = c.certify(1, r.Header)
	})
	add("the new set signed its own switch", second(), func(r R, _ S) { r.Switches[0].Certificate = c.certify(1, r.Switches[0].Header) })

	// Each of these is a switch block that the old set did sign.
	// The receipt's own block names the set that the switch does, and that set signs it.
	switchTo := func(name string, height uint64, change func(*ledger.Switch), edit func(*ledger.Head), approvers ...int) {
		add(name, c.receipt(3, height+1, height+1, 0), func(r R, _ S) {
			last := len(r.Switches) - 1
			head, terms := r.Switches[last].Head, *r.Switches[last].Switch
			terms.Signers = &ledger.SignerSet{Generation: terms.Signers.Generation, Signers: slices.Clone(terms.Signers.Signers)}
			change(&terms)
			head.SetSwitch(c.sets[last].Approve(chainID, terms.Epoch, terms.Signers, terms.Settings, approvers...))
			edit(&head)
			r.Switches[last], r.Header.Epoch.Signers = c.sets[last].Sign(chainID, head), head.NextSigners
			r.Certificate = c.certify(last+1, r.Header)
		})
	}
	type W = *ledger.Switch
	same, asIs := func(W) {}, func(*ledger.Head) {}
	switchTo("69% approved the switch", 1, same, asIs, 0, 1, 4)
	switchTo("the switch skips an epoch", 1, func(w W) { w.Epoch++ }, asIs)
	switchTo("the switch skips a generation", 1, func(w W) { w.Signers.Generation++ }, asIs)
	switchTo("the switch block names other signers", 1, same, func(h *ledger.Head) { h.NextSigners[0]++ })
	switchTo("the switch block names other settings", 1, same, func(h *ledger.Head) { h.NextSettings[0]++ })
	switchTo("a new signer's key is the point at infinity", 1, func(w W) {
		w.Signers.Signers[0].VoteKey, w.Signers.Signers[0].Possession = ledger.VoteKey{0xc0}, ledger.VoteSignature{0xc0}
	}, asIs)
	switchTo("a new signer has no proof of possession", 1, func(w W) { w.Signers.Signers[0].Possession = w.Signers.Signers[1].Possession }, asIs)
	switchTo("two new signers have each other's proofs of possession", 1, func(w W) {
		s := w.Signers.Signers
		s[0].Possession, s[1].Possession = s[1].Possession, s[0].Possession
	}, asIs)
	switchTo("a signer who stays has lost its proof of possession", 5, func(w W) { w.Signers.Signers[0].Possession = w.Signers.Signers[1].Possession }, asIs)
	switchTo("a signer who stays has over 30%", 5, func(w W) { w.Signers.Signers[0].Weight = 18 }, asIs)
	switchTo("a new signer has no weight", 5, func(w W) { w.Signers.Signers[1].Weight = 0 }, asIs)
	switchTo("two new signers share a node key", 5, func(w W) { w.Signers.Signers[1].Key = w.Signers.Signers[2].Key }, asIs)
	return proofs
}

func (c *paperChain) balanceProofs() []proofVector {
	proof := func(height uint64, lie func(*ledger.BalanceProof)) hexBytes {
		p := &ledger.BalanceProof{Account: c.account, Header: c.blocks[height].Header, Certificate: c.blocks[height].Certificate, Switches: c.switchesBelow(height)}
		lie(p)
		return p.Bytes()
	}
	truth := func(*ledger.BalanceProof) {}
	return []proofVector{
		{Name: "an opening balance", Account: dev(3), Proof: proof(0, truth), Proves: &facts{Balance: math.MaxInt64, Nonce: 12}},
		{Name: "a balance after a switch", Account: dev(3), Proof: proof(2, truth), Proves: &facts{Height: 2, Balance: math.MaxInt64, Nonce: 12}},
		{Name: "a balance in the last block of a retired set", After: "after two switches", Account: dev(3), Proof: proof(5, truth), Proves: &facts{Height: 5, Balance: math.MaxInt64, Nonce: 12}},
		{Name: "a balance below a known switch", After: "after two switches", Account: dev(3), Proof: proof(4, truth), Verdict: "retired"},
		{Name: "a balance in an earlier switch block", After: "after two switches", Account: dev(3), Proof: proof(1, truth), Verdict: "retired"},
		{Name: "an opening balance, after a switch was seen", After: "after two switches", Account: dev(3), Proof: proof(0, truth), Verdict: "retired"},
		{Name: "a balance under rule version 99", Account: dev(3), Proof: proof(9, truth), Verdict: "unknown_rules"},
		{Name: "another's balance", Account: dev(4), Proof: proof(1, truth)},
		{Name: "an altered nonce", Account: dev(3), Proof: proof(1, func(p *ledger.BalanceProof) { p.Account.Leaf[4*ledger.AccountBytes-1]++ })},
		{Name: "a false block 0", Account: dev(3), Proof: proof(0, func(p *ledger.BalanceProof) { p.Header.TimeMillis++ })},
		{Name: "a balance that 69% signed", Account: dev(3), Proof: proof(1, func(p *ledger.BalanceProof) { p.Certificate = c.certify(0, p.Header, 0, 1, 4) })},
	}
}

// bundled returns some of a block's transfers, with all that their receipts share.
func bundled(all []ledger.Transfer, shared *ledger.Receipt, positions ...int) ledger.BundledBlock {
	b := ledger.BundledBlock{Header: shared.Header, Certificate: shared.Certificate, Settlement: shared.Settlement, Retirement: shared.Retirement}
	for _, position := range positions {
		b.Transfers = append(b.Transfers, ledger.Placed{Position: uint32(position), Transfer: all[position]})
	}
	for _, subtree := range ledger.OtherSubtrees(len(all), b.Transfers) {
		b.Hashes = append(b.Hashes, ledger.TransferRoot(all[subtree[0]:subtree[1]]))
	}
	return b
}

func (c *paperChain) bundles(odd []transferVector) (bundles []bundleVector) {
	add := func(name string, lie func(*ledger.Bundle), receipts ...*ledger.Receipt) {
		b := &ledger.Bundle{Switches: c.switchesBelow(7), Blocks: []ledger.BundledBlock{
			bundled(c.transfers, c.receipt(0, 1, 1, 0), 4), bundled(c.transfers, c.receipt(0, 3, 7, 6), 0, 1, 3),
		}}
		lie(b)
		vector := bundleVector{Name: name, Bundle: codec.Encode(b)}
		for _, r := range receipts {
			vector.Receipts = append(vector.Receipts, r.Bytes())
		}
		bundles = append(bundles, vector)
	}
	type B = *ledger.Bundle
	last := c.receipt(4, 1, 1, 0)
	last.Switches = c.switchesBelow(2)
	add("two blocks, one of them under an anchor", func(B) {}, last, c.receipt(0, 3, 7, 6), c.receipt(1, 3, 7, 6), c.receipt(3, 3, 7, 6))
	renewed := c.renewed(c.receipt(2, 2, 2, 0), 2)
	add("a retired set's block, with the path to its retirement", func(b B) { b.Blocks = []ledger.BundledBlock{bundled(c.transfers, renewed, 2)} }, renewed)
	add("a retired set's block, with no such path", func(b B) { b.Blocks[0] = bundled(c.transfers, c.receipt(2, 2, 2, 0), 2) })
	add("a later transfer is another", func(b B) { b.Blocks[1].Transfers[2].Transfer = c.transfers[2] })
	add("a transfer comes twice", func(b B) { b.Blocks[0].Transfers = slices.Repeat(b.Blocks[0].Transfers, 2) })
	add("a position is beyond the block", func(b B) { b.Blocks[0].Transfers[0].Position = 5 })
	add("a later position is beyond the block", func(b B) {
		b.Blocks[0] = bundled(c.transfers, c.receipt(0, 1, 1, 0), 0, 4)
		b.Blocks[0].Transfers[1].Position = 5
	})
	add("a hash is missing", func(b B) { b.Blocks[1].Hashes = b.Blocks[1].Hashes[:1] })
	add("a hash is left over", func(b B) { b.Blocks[1].Hashes = append(b.Blocks[1].Hashes, ledger.Hash{}) })
	add("a block has no transfer", func(b B) { b.Blocks[0] = bundled(c.transfers, c.receipt(0, 1, 1, 0)) })
	add("a block comes twice", func(b B) { b.Blocks[1] = b.Blocks[0] })
	add("a later block has another's certificate", func(b B) { b.Blocks[1].Certificate = c.blocks[2].Certificate })
	add("a switch is left out", func(b B) { b.Switches = b.Switches[:1] })

	// Signers who lie could put these in a block, after one that is sound.
	for _, vector := range odd {
		if vector.Verdict == "malformed" {
			continue
		}
		all := []ledger.Transfer{c.transfers[0], ledger.Transfer(vector.Transfer)}
		block := c.sets[0].Sign(c.genesis.ChainID(), c.sets[0].Next(c.genesis.Tip(), all...).Head)
		var receipts []*ledger.Receipt
		for i, t := range all {
			receipts = append(receipts, &ledger.Receipt{
				Transfer: t, Position: uint32(i), Path: ledger.MerklePath(ledger.TransferLeaves(all), i), Header: block.Header, Certificate: block.Certificate,
			})
		}
		only := bundled(all, receipts[0], 0, 1)
		if vector.Verdict != "valid" {
			receipts = nil
		}
		add("of its second transfer: "+vector.Name, func(b B) { *b = ledger.Bundle{Blocks: []ledger.BundledBlock{only}} }, receipts...)
	}
	return bundles
}
