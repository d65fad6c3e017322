package ledger

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A cosigning collects the signatures of one message under a policy. Each has been checked.
type cosigning struct {
	policy     Policy
	message    []byte
	signatures map[Key]Signature
}

func newCosigning(policy Policy, message []byte) cosigning {
	return cosigning{policy, message, map[Key]Signature{}}
}

// Signers are the keys that have signed, in rising order.
func (c *cosigning) Signers() []Key {
	return slices.DeleteFunc(slices.Clone(c.policy.Keys), func(key Key) bool {
		_, signed := c.signatures[key]
		return !signed
	})
}

// Missing is how many more keys must sign.
func (c *cosigning) Missing() int { return max(c.policy.Needed-len(c.signatures), 0) }

// Sign adds the signature of one key, which may be kept elsewhere, as in a hardware module.
func (c *cosigning) Sign(signer crypto.Signer) error {
	key, err := AccountOf(signer)
	if err != nil {
		return err
	}
	if !slices.Contains(c.policy.Keys, key) {
		return fmt.Errorf("the key %s is not one of those that may sign this order", key)
	}
	signature, err := SignWith(signer, key, c.message)
	if err == nil {
		c.signatures[key] = signature
	}
	return err
}

func (c *cosigning) merge(other *cosigning) error {
	if !bytes.Equal(c.message, other.message) || !bytes.Equal(c.policy.Bytes(), other.policy.Bytes()) {
		return errors.New("those are different orders; every co-signer must sign a copy of the same file")
	}
	maps.Copy(c.signatures, other.signatures)
	return nil
}

// adopt adds the signatures in a file.
func (c *cosigning) adopt(signatures map[Key]Signature) error {
	for key, signature := range signatures {
		if !slices.Contains(c.policy.Keys, key) || !key.Verify(c.message, signature) {
			return fmt.Errorf("the signature of %s is not good for this order; the file was changed after that key signed", key)
		}
		c.signatures[key] = signature
	}
	return nil
}

// finish returns the byte that says which keys sign, and then their signatures. If more have signed than are needed, it
// uses the lowest.
func (c *cosigning) finish() ([]byte, error) {
	if c.Missing() > 0 {
		return nil, fmt.Errorf("the order has %d of the %d signatures that it needs", len(c.signatures), c.policy.Needed)
	}
	signed := make([]byte, 1, 1+c.policy.Needed*len(Signature{}))
	for _, key := range c.Signers()[:c.policy.Needed] {
		signature := c.signatures[key]
		signed[0] |= 1 << slices.Index(c.policy.Keys, key)
		signed = append(signed, signature[:]...)
	}
	return signed, nil
}
