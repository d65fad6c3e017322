package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
)

// A KeyOrder is a change of keys that is collecting the signatures of the account's master. Like an Order it travels as a
// JSON file, is always well formed, and has only signatures that have been checked.
type KeyOrder struct {
	chainID Hash
	change  KeyChange
	cosigning
}

// Order begins the approval of a change. The approver is the account's present master, and for a plain key its SoleKey.
func (c KeyChange) Order(chainID Hash, approver Policy) (*KeyOrder, error) {
	err := cmp.Or(c.Spender.Validate(), approver.Validate())
	if err == nil && !c.Master.IsZero() {
		err = c.Master.Validate()
	}
	if err == nil {
		err = checkChange(c.Account, c.bytes())
	}
	if err == nil {
		err = cmp.Or(c.Spender.CheckKeys(), c.Master.CheckKeys())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return &KeyOrder{chainID, c, newCosigning(approver, appendChangeMessage(nil, chainID, c.Account, c.bytes()))}, nil
}

// ChainID names the network that the order is for. Check it before signing.
func (o *KeyOrder) ChainID() Hash { return o.chainID }

// ID is the hash of what the master signs.
func (o *KeyOrder) ID() Hash { return sha256.Sum256(o.message) }

// Change is what the master is asked to approve. Show it to whoever signs.
func (o *KeyOrder) Change() KeyChange { return o.change }

// Approver is the policy whose keys sign.
func (o *KeyOrder) Approver() Policy { return o.policy }

// Merge adds the signatures on another copy of the same order.
func (o *KeyOrder) Merge(other *KeyOrder) error { return o.merge(&other.cosigning) }

// Finish returns the approval, for a Payment of the kind Rekey.
func (o *KeyOrder) Finish() (Approval, error) {
	signed, err := o.finish()
	if err != nil {
		return Approval{}, err
	}
	return Approval{o.change.Account, slices.Concat(o.change.bytes(), o.policy.Bytes(), signed)}, nil
}

type keyOrderFile struct {
	ChainID    Hash              `json:"chain_id"`
	Account    Key               `json:"account"`
	Change     string            `json:"change"`
	Approver   Policy            `json:"approver"`
	Signatures map[Key]Signature `json:"signatures"`
}

// MarshalJSON implements json.Marshaler.
func (o *KeyOrder) MarshalJSON() ([]byte, error) {
	return json.Marshal(keyOrderFile{o.chainID, o.change.Account, hex.EncodeToString(o.change.bytes()), o.policy, o.signatures})
}

// UnmarshalJSON implements json.Unmarshaler. It refuses an order with a signature that is not good.
func (o *KeyOrder) UnmarshalJSON(data []byte) error {
	var file keyOrderFile
	fields := map[string]any{"chain_id": &file.ChainID, "account": &file.Account, "change": &file.Change, "approver": &file.Approver, "signatures": &file.Signatures}
	err := decodeFields(data, fields)
	var read *KeyOrder
	if err == nil {
		read, err = file.order()
	}
	if err != nil {
		return fmt.Errorf("not a change of keys: %w", err)
	} else if err := read.adopt(file.Signatures); err != nil {
		return err
	}
	*o = *read
	return nil
}

func (f *keyOrderFile) order() (*KeyOrder, error) {
	change, err := hex.DecodeString(f.Change)
	if err == nil {
		err = checkChange(f.Account, change)
	}
	if err != nil {
		return nil, err
	}
	return Approval{f.Account, change}.Change().Order(f.ChainID, f.Approver)
}

// ParseApproval reads what Bytes returned for an account. It checks no signature.
func ParseApproval(account Key, data []byte) (Approval, error) {
	a := Approval{account, data}
	if err := a.check(); err != nil {
		return Approval{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return a, nil
}

// Bytes returns the binary form, which leaves out the account.
func (a Approval) Bytes() []byte { return a.bytes }
