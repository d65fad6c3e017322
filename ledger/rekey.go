package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// An account has two policies. Its spender signs what it sends, and its master approves changes of either. At first both are
// the key or policy behind its address. Each change begins a generation, and a transfer is valid only in the generation that
// it names, so a change ends all that was signed before it. docs/protocol/keys.md has the rules.
//
//	change   = generation:u32 | spender:policy | master:policy, or two zeros if that stays
//	approval = change | approver:policy | who:u8 | signatures
//	message  = "quillway/rekey/v1" | chain_id | account | change

// MaxGeneration is how often an account's keys can change.
const MaxGeneration = 1<<generationBits - 1

const (
	rekeyDomain = "quillway/rekey/v1"

	generationBytes, generationBits = 4, 24
	maxApprovalBytes                = generationBytes + 3*maxPolicyBytes + 1 + MaxNeeded*len(Signature{})
)

var errGeneration = fmt.Errorf("a generation is from 1 to %d", MaxGeneration)

// A KeyChange gives an account new keys.
type KeyChange struct {
	Account    Key
	Generation uint32 // 1 for the account's first change, and one more for each later one
	Spender    Policy // signs the account's transfers from then on
	Master     Policy // approves later changes; zero to leave the master as it is
}

// Records is how many records the change adds to the state.
func (c KeyChange) Records() (records uint64) {
	for _, adds := range [...]bool{true, c.Generation == 1, !c.Master.IsZero()} {
		if adds {
			records++
		}
	}
	return records
}

// RekeyFee is the least fee of a rekey, which pays a reserve for each record that it adds. On overflow it is more than any balance.
func (c *Currency) RekeyFee(change KeyChange) uint64 {
	if c.Reserve > (math.MaxUint64-c.MinFee)/change.Records() {
		return math.MaxUint64
	}
	return c.MinFee + change.Records()*c.Reserve
}

func (c KeyChange) bytes() []byte {
	master := c.Master.Bytes()
	if master == nil {
		master = make([]byte, policyKeysAt)
	}
	return slices.Concat(binary.BigEndian.AppendUint32(nil, c.Generation), c.Spender.Bytes(), master)
}

func appendChangeMessage(buffer []byte, chainID Hash, account Key, change []byte) []byte {
	return append(append(append(append(buffer, rekeyDomain...), chainID[:]...), account[:]...), change...)
}

// An Approval is a KeyChange with the signatures of the account's master, from KeyOrder.Finish. Any account can send it, in a Rekey.
type Approval struct {
	account Key
	bytes   []byte // well formed, or empty
}

// IsZero reports whether this is no approval.
func (a Approval) IsZero() bool { return len(a.bytes) == 0 }

// Change is what is approved.
func (a Approval) Change() KeyChange {
	if a.IsZero() {
		return KeyChange{}
	}
	at := partsOf(a.bytes, 0)
	return KeyChange{a.account, binary.BigEndian.Uint32(a.bytes), policyOf(a.bytes[at.spender:at.master]), policyOf(a.bytes[at.master:at.approver])}
}

// Approver is the policy under which it is signed. Only the state shows whether that is the account's master.
func (a Approval) Approver() Policy {
	if a.IsZero() {
		return Policy{}
	}
	at := partsOf(a.bytes, 0)
	return policyOf(a.bytes[at.approver:at.who])
}

// Verify reports whether the approver's signatures are good for this chain.
func (a Approval) Verify(chainID Hash) bool {
	at := partsOf(a.bytes, 0)
	if a.IsZero() {
		return false
	}
	message := appendChangeMessage(nil, chainID, a.account, a.bytes[:at.approver])
	for i := range int(a.bytes[at.approver]) {
		if key, signature := signerIn(a.bytes[at.approver:], i); !key.Verify(message, signature) {
			return false
		}
	}
	return true
}

// approvalParts says where each part of an approval begins, and where the last ends.
type approvalParts struct{ start, spender, master, approver, who, end int }

// partsOf gives an end beyond the data, if they are cut short.
func partsOf(data []byte, start int) (at approvalParts) {
	count := func(place int) int {
		if place >= len(data) {
			return 0
		}
		return int(data[place])
	}
	after := func(policyAt int) int { return policyAt + policyKeysAt + count(policyAt+1)*len(Key{}) }
	at.start, at.spender = start, start+generationBytes
	at.master = after(at.spender)
	at.approver = after(at.master)
	at.who = after(at.approver)
	at.end = at.who + 1 + count(at.approver)*len(Signature{})
	return at
}

func (t Transfer) approvalParts() approvalParts { return partsOf(t, t.extensionAt()) }

// Approval is zero unless this is a rekey. It is a view of the transfer.
func (t Transfer) Approval() Approval {
	if t.Kind() != Rekey {
		return Approval{}
	}
	at := t.approvalParts()
	return Approval{t.To(), t[at.start:at.end:at.end]}
}

func (a Approval) check() error {
	at := partsOf(a.bytes, 0)
	if at.end != len(a.bytes) {
		return errors.New("an approval is a change of keys, a policy and its signatures")
	}
	_, err := checkSigned(a.bytes[at.approver:])
	return cmp.Or(checkChange(a.account, a.bytes[:at.approver]), err)
}

func checkChange(account Key, change []byte) error {
	at := partsOf(change, 0)
	if at.approver != len(change) {
		return errors.New("a change of keys is a generation and two policies")
	} else if generation := binary.BigEndian.Uint32(change); generation == 0 || generation > MaxGeneration {
		return errGeneration
	} else if classOf(account[:]) >= MaxCurrencies {
		return errors.New("only an ordinary account has keys, and no pocket")
	} else if master := change[at.master:]; master[0] != 0 || master[1] != 0 {
		return cmp.Or(checkPolicyBytes(change[at.spender:at.master]), checkPolicyBytes(master))
	}
	return checkPolicyBytes(change[at.spender:at.master])
}

func (t Transfer) isKeyed() bool { return t[memoLengthAt]&keyedBit != 0 }

// generationAt is where the options would end with no generation.
func (t Transfer) generationAt() int {
	if t.isKeyed() {
		return t.extensionAt() - generationBytes
	}
	return t.extensionAt()
}

// Generation is how often the sender's keys had changed when this was signed. If it is 0, the key or policy behind the sender's
// address signs. Otherwise the transfer carries a policy, and only the state shows whether that is the sender's.
func (t Transfer) Generation() uint32 {
	if !t.isKeyed() {
		return 0
	}
	return binary.BigEndian.Uint32(t[t.generationAt():])
}
