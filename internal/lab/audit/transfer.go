package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyport/quillway/ledger"
)

const (
	kindPay, kindFreeze, kindUnfreeze, kindSeize, kindAdmit = 1, 2, 3, 4, 5

	addressMark    = "qwacct"
	currencies     = 64
	keyBytes       = 32
	signatureBytes = 64
)

// A transfer is the audit's own reading of one. The nodes' parser also decides whose policy may sign for an address,
// so the audit cannot borrow it.
type transfer struct {
	kind                           byte
	from, to                       ledger.Key
	amount, fee, nonce, validUntil uint64

	tagged, dated         bool
	ref                   []byte // nil if it has none
	stub                  shortID
	since, deadlineMillis uint64

	keyed      bool
	generation uint64
	rekey      *rekey // nil for any other kind

	bulk *bulkFields // nil for any other kind
	rowState

	policy        []byte // nil if from is the key that signs
	who           byte
	unsigned      []byte
	signatures    []byte
	size          int
	id            ledger.Hash
	*pocketFields // nil unless it is of a pocket
}

// readTransfer only finds the fields. Whether they make sense together is for flaw to say.
func readTransfer(chainID ledger.Hash, raw []byte) (t transfer, err error) {
	rest := raw
	take := func(n int) []byte {
		if n > len(rest) {
			err = errors.New("it is cut short")
			return make([]byte, n)
		}
		rest = rest[n:]
		return raw[len(raw)-len(rest)-n:][:n]
	}
	number := func() uint64 { return binary.BigEndian.Uint64(take(8)) }
	first := take(1)[0]
	t.kind, t.from, t.to = first&kindBits, ledger.Key(take(keyBytes)), ledger.Key(take(keyBytes))
	t.amount, t.fee, t.nonce, t.validUntil = number(), number(), number(), number()
	memoLength := take(1)[0]
	memo := take(int(memoLength &^ keyedFlag))
	t.readOptions(first, take)
	if t.keyed = memoLength&keyedFlag != 0; t.keyed {
		t.generation = uint64(binary.BigEndian.Uint32(take(4)))
	}
	if t.isRow = first&rowFlag != 0; t.isRow {
		take(markBytes)
	} else if t.kind == kindBulk {
		t.readBulk(take, func() []byte { return raw[:len(raw)-len(rest)] }, len(memo) > 0)
	} else if t.kind == kindRekey {
		t.rekey = readRekey(take)
	} else if t.ofPocket() {
		t.pocketFields = &pocketFields{bare: first == t.kind && len(memo) == 0}
		t.readPocketFields(take, len(raw)-len(rest))
	}
	end, needed := len(raw)-len(rest), 1
	// Under the first rules a key that began with the mark paid like any other.
	if t.isRow {
		needed = 0
	} else if t.keyed || t.kind == kindSeize || t.byTakers() || isPolicyAddress(t.from) && t.kind != kindReturn && (t.kind != kindPay || len(rest) != signatureBytes) {
		sizes := take(2)
		take(keyBytes * int(sizes[1]))
		t.policy, end, needed = raw[end:len(raw)-len(rest)], len(raw)-len(rest), int(sizes[0])
		t.who = take(1)[0]
	}
	if t.byTakers() {
		t.terms = slices.Concat(t.terms, t.policy)
	}
	t.unsigned, t.signatures, t.size = raw[:end], take(signatureBytes*needed), len(raw)
	if err == nil && (len(rest) > 0 || len(memo) > 64 || t.kind < kindPay || t.kind > kindSkipped || t.isRow && t.kind != kindPay && t.kind != kindSkipped) {
		err = errors.New("it has an unknown kind, too long a memo, or bytes after its signatures")
	}
	t.id = sha256.Sum256(t.appendMessage(make([]byte, 0, 256), chainID))
	return t, err
}

func (t *transfer) message(chainID ledger.Hash) []byte { return t.appendMessage(nil, chainID) }

func (t *transfer) appendMessage(message []byte, chainID ledger.Hash) []byte {
	message = append(append(message, "quillway/transfer/v1"...), chainID[:]...)
	if t.bulk != nil {
		return append(append(message, t.bulk.head...), t.policy...)
	}
	return append(message, t.unsigned...)
}

func (t *transfer) currency() uint8 {
	if t.policy == nil && t.kind != kindReturn && !t.isRow {
		return 0
	}
	return currencyOf(t.from)
}

func isPolicyAddress(key ledger.Key) bool { return bytes.HasPrefix(key[:], []byte(addressMark)) }

func currencyOf(key ledger.Key) uint8 {
	if isPocket(key) {
		return classOf(key) - currencies
	}
	return classOf(key)
}

// classOf is the byte after the mark.
func classOf(key ledger.Key) uint8 {
	if isPolicyAddress(key) {
		return key[len(addressMark)]
	}
	return 0
}

// signedAs is the account, in the transfer's currency, of those who signed it.
func (t *transfer) signedAs() ledger.Key {
	if t.policy == nil || t.keyed { // whose that policy is, only the state shows
		return t.from
	} else if t.byTakers() {
		return pocketOf(t.terms)
	}
	return addressOf(t.policy, t.currency())
}

func addressOf(policy []byte, currency uint8) ledger.Key {
	hash := sha256.Sum256(append([]byte("quillway/policy/v1"), policy...))
	return ledger.Key(slices.Concat([]byte(addressMark), []byte{currency}, hash[:]))
}

func networkAccount(currency uint8) (key ledger.Key) {
	if currency == 0 {
		copy(key[:], "quillway/network-account")
	} else {
		copy(key[:], append([]byte(addressMark), currency))
	}
	return key
}

// flaw says what the bytes alone show to be wrong under a version of the rules, and which check that fails.
func (t *transfer) flaw(version uint32) (Check, string) {
	switch own := t.signedAs() == t.from; {
	case t.refFlaw(version) != "":
		return CheckOrder, t.refFlaw(version)
	case t.keysFlaw(version) != "":
		return CheckControl, t.keysFlaw(version)
	case t.bulkFlaw() != "":
		return CheckControl, t.bulkFlaw()
	case t.amount == 0 && !t.byFreezer() && t.rekey == nil && t.kind < kindBulk && !t.closes():
		return CheckReplay, "moves nothing"
	case version == 1 && (t.kind != kindPay || t.policy != nil):
		return CheckControl, "is of a kind that the first rules do not have"
	case version == 1:
	case t.policy == nil && isPolicyAddress(t.from) && t.kind != kindReturn && !t.isRow:
		return CheckControl, "reads a policy's address as a key"
	case t.currency() != currencyOf(t.to) || t.currency() >= currencies:
		return CheckSupply, "does not stay within one currency"
	case t.policy != nil && !isPolicy(t.policy):
		return CheckControl, "has a policy that is not 1 to 3 of at most 5 keys in rising order"
	case t.policy != nil && (bits.OnesCount8(t.who) != int(t.policy[0]) || t.who>>t.policy[1] != 0):
		return CheckControl, "is not signed by as many of its policy's keys as it needs"
	case t.kind != kindSeize && !own:
		return CheckControl, "has a policy that is not its sender's"
	case t.kind == kindSeize && own:
		return CheckControl, "seizes an account under its own policy"
	case t.kind == kindFreeze && (t.to == t.from || t.to == networkAccount(t.currency())):
		return CheckControl, "freezes the freezer or the network's account"
	case t.pocketFlaw() != "":
		return CheckControl, t.pocketFlaw()
	}
	return "", ""
}

func isPolicy(policy []byte) bool {
	needed, keys := int(policy[0]), slices.Collect(slices.Chunk(policy[2:], keyBytes))
	for i := 1; i < len(keys); i++ {
		if bytes.Compare(keys[i-1], keys[i]) >= 0 {
			return false
		}
	}
	return 1 <= needed && needed <= 3 && needed <= len(keys) && len(keys) <= 5
}

// signers are the keys that the signatures should be by, in order.
func (t *transfer) signers() [][]byte {
	if t.policy == nil {
		return [][]byte{t.from[:]}
	}
	return keysThatSign(t.policy, t.who)
}

func keysThatSign(policy []byte, who byte) (keys [][]byte) {
	for i := range int(policy[1]) {
		if who>>i&1 == 1 {
			keys = append(keys, policy[2+i*keyBytes:][:keyBytes])
		}
	}
	return keys
}

// zip215 is the rule for transfers' signatures. The protocol also refuses a key that has small order.
var zip215 = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalA: true, AllowNonCanonicalR: true}}

func allSigned(chainID ledger.Hash, transfers []transfer) bool {
	var forged atomic.Bool
	batches := slices.Collect(slices.Chunk(transfers, signatureBatch))
	inShares(len(batches), 1, func(share int) {
		some := batches[share]
		batch := ed25519.NewBatchVerifierWithCapacity(len(some)).ForceNoPublicKeyExpansion()
		signed := false
		add := func(keys [][]byte, message, signatures []byte) {
			if signed = true; len(keys)*signatureBytes != len(signatures) {
				forged.Store(true)
				return
			}
			for j, key := range keys {
				batch.AddWithOptions(key, message, signatures[j*signatureBytes:][:signatureBytes], zip215)
			}
		}
		for i := range some {
			t := &some[i]
			if t.kind != kindReturn && !t.isRow {
				add(t.signers(), t.message(chainID), t.signatures)
			}
			if r := t.rekey; r != nil {
				add(keysThatSign(r.approver, r.who), t.approvedMessage(chainID), r.signatures)
			}
		}
		if signed && !batch.VerifyBatchOnly(nil) {
			forged.Store(true)
		}
	})
	return !forged.Load()
}
