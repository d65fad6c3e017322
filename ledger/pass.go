package ledger

import (
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger/codec"
)

// MaxPassBytes is the size of a pass with the largest policy.
const MaxPassBytes = len(Key{}) + 8 + 4 + 1 + 4 + maxPolicyBytes + 1 + len(Signature{})

// A Pass lets whoever shows it read one account of a private network, at any gateway, until it expires or the account's
// keys change. One key of the account signs it, with no help from the network. It can move no money. Its text form is hex.
type Pass struct {
	Account       Key
	ExpiresMillis uint64
	Generation    uint32 // how often the account's keys have changed
	// Wide adds what the account may read in its roles: everything if its key is among the Readers, the pockets of which its key is a
	// taker, and the frozen accounts of a currency whose freezer or seizer it is.
	Wide      bool
	Policy    Policy // zero if the Account is the key that signs
	Signer    uint8  // the place in Policy of that key
	Signature Signature
}

// SignedBy returns the pass with the signature of one of its keys.
func (p Pass) SignedBy(chainID Hash, signer crypto.Signer) (*Pass, error) {
	key, err := AccountOf(signer)
	if err != nil {
		return nil, err
	}
	p.Signer = uint8(max(slices.Index(p.Policy.Keys, key), 0))
	if p.Key() != key {
		return nil, fmt.Errorf("%s is no key of %s, so it cannot sign a pass for that account", key.Address(), p.Account.Address())
	}
	p.Signature, err = SignWith(signer, key, p.message(chainID))
	return &p, err
}

// Key is the one that signs.
func (p *Pass) Key() Key {
	if p.Policy.IsZero() {
		return p.Account
	}
	return p.Policy.Keys[p.Signer]
}

// Expires is when gateways stop taking the pass, by their clocks.
func (p *Pass) Expires() time.Time { return time.UnixMilli(int64(min(p.ExpiresMillis, 1<<62))) }

// Verify checks the signature. Anyone can sign under a policy of their own, so only the state says whether the pass is the account's.
func (p *Pass) Verify(chainID Hash) bool { return p.Key().Verify(p.message(chainID), p.Signature) }

func (p *Pass) message(chainID Hash) []byte { return tagged("pass", chainID[:], layout(p.codeSigned)) }

func (p *Pass) codeSigned(c *codec.Codec) {
	p.Account.Code(c)
	c.U64(&p.ExpiresMillis)
	c.U32(&p.Generation)
	c.Bool(&p.Wide)
	policy := p.Policy.Bytes()
	if c.Bytes(&policy, maxPolicyBytes); c.Decoding() && len(policy) > 0 {
		var err error
		if p.Policy, err = ParsePolicy(policy); err != nil {
			c.Fail("%v", err)
		}
	}
	if c.U8(&p.Signer); int(p.Signer) >= max(len(p.Policy.Keys), 1) {
		c.Fail("it has no key number %d", p.Signer)
	}
}

// Code implements codec.Value.
func (p *Pass) Code(c *codec.Codec) {
	p.codeSigned(c)
	c.Fixed(p.Signature[:])
}

func (p *Pass) String() string { return hex.EncodeToString(codec.Encode(p)) }

// ErrNotAPass is the error of ParsePass. It never quotes the text, which may be a secret.
var ErrNotAPass = errors.New("that is not a pass; `quillway pass` makes one")

// ParsePass reads the text form. It does not check the signature.
func ParsePass(text string) (*Pass, error) {
	p := new(Pass)
	if data, err := hex.DecodeString(text); err != nil || codec.Decode(data, p) != nil {
		return nil, ErrNotAPass
	}
	return p, nil
}
