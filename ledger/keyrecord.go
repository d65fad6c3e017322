package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// A record's address never changes, and its two numbers are too short for a hash. So the state names a policy by the address
// of a record, which a change adds for good, and one more record says which generation is the present one. None holds money.

const (
	keyRecordDomain = "quillway/keys/v1"
	keyRecordClass  = 3 * MaxCurrencies
)

// The first byte of what a key record's address is the hash of.
const (
	ofKeys byte = iota
	ofSpender
	ofMaster
)

// Why some keys cannot sign for an account.
var (
	// ErrKeysChanged is for good. It says nothing of whether those keys were ever the account's.
	ErrKeysChanged = errors.New("the account's keys have changed since this was signed")
	// ErrWrongKeys is for good.
	ErrWrongKeys = errors.New("this is signed under a policy that is not the account's")
	ErrKeysAhead = errors.New("this is signed for a generation of the account's keys that has yet to begin")
)

func keyRecord(of byte, account Key, generation uint32, policy []byte) Key {
	message := append(append(make([]byte, 0, len(keyRecordDomain)+1+len(account)+generationBytes+maxPolicyBytes), keyRecordDomain...), of)
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint32(append(message, account[:]...), generation), policy...))
	address := markedAddress(keyRecordClass + account.Currency()%MaxCurrencies)
	copy(address[len(addressMark)+1:], hash[:])
	return address
}

// KeysRecordOf is the address of the record that holds the Keys of an account that is Rekeyed.
func KeysRecordOf(account Key) Key { return keyRecord(ofKeys, account, 0, nil) }

// SpenderRecordOf is the address of a record that exists just if the change that began a generation named this spender.
// Its nonce is that generation.
func SpenderRecordOf(account Key, generation uint32, spender Policy) Key {
	return keyRecord(ofSpender, account, generation, spender.Bytes())
}

// MasterRecordOf is SpenderRecordOf for a master.
func MasterRecordOf(account Key, generation uint32, master Policy) Key {
	return keyRecord(ofMaster, account, generation, master.Bytes())
}

// IsKeyRecord reports whether this could be one of those three addresses.
func (k Key) IsKeyRecord() bool { return classOf(k[:]) >= keyRecordClass }

// Keys says which changes named an account's present policies. Both are 0 for an account that is not Rekeyed.
type Keys struct {
	Generation  uint32 // of the last change, which named the spender
	MasterSince uint32 // the generation of the last change that named a master, or 0 if the master is behind the address
}

// KeysIn reads the nonce of the record at KeysRecordOf.
func KeysIn(nonce uint64) Keys {
	return Keys{uint32(nonce & MaxGeneration), uint32(nonce >> generationBits & MaxGeneration)}
}

// Nonce reverses KeysIn.
func (k Keys) Nonce() uint64 { return uint64(k.MasterSince)<<generationBits | uint64(k.Generation) }

// After returns the keys that a change leaves.
func (k Keys) After(change KeyChange) Keys {
	if k.Generation = change.Generation; !change.Master.IsZero() {
		k.MasterSince = change.Generation
	}
	return k
}

// IsBehind reports whether this is the policy behind an address. That of a plain key is its SoleKey.
func (p Policy) IsBehind(address Key) bool {
	if !address.HasPolicy() {
		return p.Needed == 1 && len(p.Keys) == 1 && p.Keys[0] == address
	}
	return p.Address(address.Currency()) == address
}

// A State reads the records of one state. One that does not exist is Empty.
type State func(address Key) Account

// KeysOf reads an account's keys.
func (read State) KeysOf(account Key) Keys { return KeysIn(read(KeysRecordOf(account)).Nonce) }

// CheckSpender checks that a policy is an account's spender, and that a generation is its present one. In generation 0 the zero
// Policy stands for a plain key.
func (read State) CheckSpender(account Key, generation uint32, spender Policy) error {
	if err := checkGeneration(generation, read.KeysOf(account).Generation); err != nil {
		return err
	} else if generation > 0 {
		return read.has(SpenderRecordOf(account, generation, spender))
	} else if spender.IsBehind(account) || spender.IsZero() && !account.HasPolicy() {
		return nil
	}
	return ErrWrongKeys
}

// CheckSender checks that a transfer is signed with its sender's present keys, if it is the owner's to sign. A master may sign
// one thing: a rekey of its own account that it has approved. So it needs no other account to replace a lost spender.
func (read State) CheckSender(t Transfer, sender Account) error {
	switch {
	case !t.isKeyed() && sender.Rekeyed && t.Kind().row().signedBy == byOwner:
		return ErrKeysChanged
	case !t.isKeyed():
		return nil
	}
	keys := read.KeysOf(t.From())
	if err := checkGeneration(t.Generation(), keys.Generation); err != nil {
		return err
	}
	err := read.has(keyRecord(ofSpender, t.From(), keys.Generation, t.policyBytes()))
	if err != nil && t.Kind() == Rekey && t.To() == t.From() && bytes.Equal(t.policyBytes(), t.Approval().Approver().Bytes()) {
		return read.CheckMaster(t.From(), keys, t.Policy())
	}
	return err
}

// CheckApproval checks that a change is its account's next, and that its approver is the account's master.
func (read State) CheckApproval(a Approval) error {
	keys := read.KeysOf(a.account)
	if err := checkGeneration(a.Change().Generation-1, keys.Generation); err != nil {
		return err
	}
	return read.CheckMaster(a.account, keys, a.Approver())
}

// CheckMaster checks that a policy is the master of an account that has these keys.
func (read State) CheckMaster(account Key, keys Keys, master Policy) error {
	if keys.MasterSince > 0 {
		return read.has(MasterRecordOf(account, keys.MasterSince, master))
	} else if !master.IsBehind(account) {
		return ErrWrongKeys
	}
	return nil
}

func (read State) has(record Key) error {
	if read(record).Nonce == 0 {
		return ErrWrongKeys
	}
	return nil
}

func checkGeneration(signed, present uint32) error {
	switch {
	case signed < present:
		return ErrKeysChanged
	case signed > present:
		return ErrKeysAhead
	}
	return nil
}
