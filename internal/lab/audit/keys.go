package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

const (
	kindRekey = 10

	keyedFlag             = 0x80             // of the memo's length
	rekeyedBit, openedBit = 1 << 59, 1 << 58 // of a record that has no deadline
	generations           = 1 << 24

	ofKeys, ofSpender, ofMaster = 0, 1, 2 // what a key record is of
)

// A rekey is what only that kind has.
type rekey struct {
	change                    []byte // all that the master signs of it
	generation                uint64
	spender, master, approver []byte // policies; the master is nil if it stays
	who                       byte
	signatures                []byte
}

func readRekey(take func(int) []byte) *rekey {
	policy := func() []byte {
		sizes := take(2)
		return slices.Concat(sizes, take(keyBytes*int(sizes[1])))
	}
	generation := take(4)
	r := &rekey{generation: uint64(binary.BigEndian.Uint32(generation)), spender: policy(), master: policy(), approver: policy(), who: take(1)[0]}
	r.change, r.signatures = slices.Concat(generation, r.spender, r.master), take(signatureBytes*int(r.approver[0]))
	if bytes.Equal(r.master, []byte{0, 0}) {
		r.master = nil
	}
	return r
}

func (t *transfer) approvedMessage(chainID ledger.Hash) []byte {
	return slices.Concat([]byte("quillway/rekey/v1"), chainID[:], t.to[:], t.rekey.change)
}

// keysFlaw is the part of flaw that concerns changes of keys.
func (t *transfer) keysFlaw(version uint32) string {
	switch r := t.rekey; {
	case (t.keyed || r != nil) && version < refsFromVersion:
		return "changes keys or names their generation, which the rules in force do not allow"
	case t.keyed && (!t.byOwner() || isPocket(t.from) || t.generation == 0 || t.generation >= generations):
		return "names a generation that no account can have, or is not an owner's"
	case r == nil:
	case r.generation == 0 || r.generation >= generations || classOf(t.to) >= currencies:
		return "begins a generation that its receiver cannot have"
	case !isPolicy(r.spender) || !isPolicy(r.approver) || r.master != nil && !isPolicy(r.master):
		return "is a rekey with a policy that is not 1 to 3 of at most 5 keys in rising order"
	case bits.OnesCount8(r.who) != int(r.approver[0]) || r.who>>r.approver[1] != 0:
		return "is not approved by as many of its master's keys as it needs"
	}
	return ""
}

func keyRecordOf(of byte, account ledger.Key, generation uint64, policy []byte) ledger.Key {
	hash := sha256.Sum256(slices.Concat([]byte("quillway/keys/v1"), []byte{of}, account[:], binary.BigEndian.AppendUint32(nil, uint32(generation)), policy))
	return ledger.Key(slices.Concat([]byte(addressMark), []byte{3*currencies + classOf(account)}, hash[:]))
}

func (h holding) has(flag uint64) bool { return h.flaggedNonce&(pocketBit|flag) == flag }

// accountKeys are the generations that named an account's spender and its master.
type accountKeys struct{ generation, masterSince uint64 }

// keysOf gives an account's keys as they are now.
func (s *state) keysOf(account ledger.Key) accountKeys {
	word := s.holding(keyRecordOf(ofKeys, account, 0, nil)).flaggedNonce
	return accountKeys{word % generations, word / generations}
}

func (s *state) names(of byte, account ledger.Key, generation uint64, policy []byte) bool {
	return s.holding(keyRecordOf(of, account, generation, policy)).flaggedNonce != 0
}

func (s *state) isMaster(account ledger.Key, keys accountKeys, policy []byte) bool {
	if keys.masterSince > 0 {
		return s.names(ofMaster, account, keys.masterSince, policy)
	} else if isPolicyAddress(account) {
		return addressOf(policy, classOf(account)) == account
	}
	return bytes.Equal(policy, append([]byte{1, 1}, account[:]...))
}

// senderObstacle says why an owner's transfer is not signed with these keys of its sender's.
func (s *state) senderObstacle(t *transfer, keys accountKeys) string {
	switch {
	case t.generation != keys.generation:
		return "is signed for another generation of its sender's keys than the one that the last block left"
	case !t.keyed, s.names(ofSpender, t.from, t.generation, t.policy):
	case t.rekey == nil || t.to != t.from || !bytes.Equal(t.policy, t.rekey.approver) || !s.isMaster(t.from, keys, t.policy):
		return "is signed under a policy that is not its sender's spender"
	}
	return ""
}

// approvalObstacle says why a rekey is not its receiver's next change.
func (s *state) approvalObstacle(t *transfer) string {
	if keys := s.keysOf(t.to); t.rekey.generation != keys.generation+1 {
		return "does not begin its receiver's next generation of keys"
	} else if !s.isMaster(t.to, keys, t.rekey.approver) {
		return "is not approved by its receiver's master"
	}
	return ""
}

// isEndedByKeys reports whether no later block can have a transfer, because of who signed it.
func (s *state) isEndedByKeys(t *transfer) bool {
	keys := s.keysOf(t.from)
	return t.byOwner() && t.generation <= keys.generation && s.senderObstacle(t, keys) != "" ||
		t.rekey != nil && t.rekey.generation <= s.keysOf(t.to).generation+1 && s.approvalObstacle(t) != ""
}

// keysObstacle is the part of obstacle that concerns changes of keys. They take effect at the end of their block.
func (e *execution) keysObstacle(t *transfer, sender holding) string {
	currency := e.listed.Of(t.currency())
	seizer := cmp.Or(currency.Seizer, currency.Issuer)
	if t.kind == kindSeize && e.holding(seizer).has(rekeyedBit) {
		return "is a seizure under a policy that its account has replaced"
	}
	if t.byOwner() && !t.isRow && (t.keyed || sender.has(rekeyedBit)) {
		keys, hasChanged := e.keysBefore[t.from]
		if !hasChanged {
			keys = e.keysOf(t.from)
		}
		if flaw := e.senderObstacle(t, keys); flaw != "" {
			return flaw
		}
	}
	if t.rekey == nil {
		return ""
	}
	records := uint64(len(t.addedRecords()))
	if t.rekey.generation == 1 {
		records++
	}
	switch _, hasChanged := e.keysBefore[t.to]; {
	case hasChanged:
		return "changes an account's keys for the second time in one block"
	case t.to == seizer:
		return "changes the keys of the account whose policy seizes"
	case e.hasOpeners(t.currency()) && !slices.Contains(e.openers, t.from):
		return "adds records of keys, but is not an opener's"
	case (t.fee-currency.MinFee)/records < currency.Reserve:
		return "is a rekey that does not pay for its records"
	}
	return e.approvalObstacle(t)
}

// addedRecords name a rekey's new policies.
func (t *transfer) addedRecords() []ledger.Key {
	records := []ledger.Key{keyRecordOf(ofSpender, t.to, t.rekey.generation, t.rekey.spender)}
	if t.rekey.master != nil {
		records = append(records, keyRecordOf(ofMaster, t.to, t.rekey.generation, t.rekey.master))
	}
	return records
}

// changeKeys follows the payment in a rekey.
func (e *execution) changeKeys(t *transfer, account uint32) {
	keys := e.keysOf(t.to)
	if e.keysBefore[t.to] = keys; t.rekey.master != nil {
		keys.masterSince = t.rekey.generation
	}
	e.change(account).flaggedNonce |= rekeyedBit
	e.at(e.credit(keyRecordOf(ofKeys, t.to, 0, nil), 0)).flaggedNonce = keys.masterSince*generations + t.rekey.generation
	for _, record := range t.addedRecords() {
		e.at(e.credit(record, 0)).flaggedNonce = t.rekey.generation
	}
}

func (e *execution) hasOpeners(currency uint8) bool {
	return slices.ContainsFunc(e.openers, func(opener ledger.Key) bool { return classOf(opener) == currency })
}

// openingObstacle says why a transfer may not add its receiver to the state, if it would.
func (e *execution) openingObstacle(t *transfer) string {
	currency, hasOpeners := e.listed.Of(t.currency()), e.hasOpeners(t.currency())
	isNamed := slices.Contains(e.openers, t.to) || t.to != ledger.Key{} && (t.to == currency.Issuer || t.to == currency.Freezer)
	switch {
	case !hasOpeners && (t.kind == kindHold || t.amount >= max(currency.Reserve, 1)), e.holding(t.to) != holding{}:
		return ""
	case hasOpeners && !isNamed && (!t.byOwner() || !slices.Contains(e.openers, t.from)):
		return "opens an account or a pocket, but is not an opener's"
	case hasOpeners && (isPocket(t.to) || t.amount >= currency.Reserve && (t.amount > 0 || t.to != t.from)):
		return ""
	}
	return "opens an account with nothing, or less than the reserve"
}
