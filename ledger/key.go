package ledger

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/btcsuite/btcd/address/v2/bech32"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyport/quillway/ledger/codec"
)

const addressPrefix = "qw"

// Key names a node or an account. It is an ed25519 public key, unless it is the address of a Policy. Its text form is hex.
type Key [32]byte

// Signature is an ed25519 signature. Its text form is hex.
type Signature [64]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// KeyOf returns the public half of a private key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private[32:]) }

// AccountOf returns the account that a signer signs for.
func AccountOf(signer crypto.Signer) (Key, error) {
	public, ok := signer.Public().(ed25519.PublicKey)
	if !ok || len(public) != len(Key{}) {
		return Key{}, fmt.Errorf("an account's key is an ed25519.PublicKey, not a %T", signer.Public())
	}
	return Key(public), nil
}

// Sign signs a message.
func Sign(private ed25519.PrivateKey, message []byte) Signature {
	return Signature(voi.Sign(voi.PrivateKey(private), message))
}

// zip215 is the one rule for every ed25519 signature, under which batch and single checks agree.
// Small-order keys are refused on top of it, since anyone can sign for them.
var zip215 = &voi.Options{Verify: &voi.VerifyOptions{
	AllowSmallOrderR:   true,
	AllowNonCanonicalA: true,
	AllowNonCanonicalR: true,
}}

// Verify reports whether this key signed the message.
func (k Key) Verify(message []byte, signature Signature) bool {
	return voi.VerifyWithOptions(k[:], message, signature[:], zip215)
}

// Address is the form that people see: bech32m with the prefix qw.
func (k Key) Address() string {
	groups, _ := bech32.ConvertBits(k[:], 8, 5, true) // fails only for other group sizes
	address, _ := bech32.EncodeM(addressPrefix, groups)
	return address
}

// ParseAddress reads a bech32m address, or 64 hex digits.
func ParseAddress(text string) (Key, error) {
	var key Key
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err == nil && prefix == addressPrefix && version == bech32.VersionM {
		if raw, err := bech32.ConvertBits(groups, 5, 8, false); err == nil && len(raw) == len(key) {
			return Key(raw), nil
		}
	}
	return Key{}, fmt.Errorf("%.80q is not an address: check for a typo; it should be qw1... or 64 hex digits", text)
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Short returns enough of the key for a person to recognise it.
func (k Key) Short() string { return hex.EncodeToString(k[:4]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// Code implements codec.Value.
func (k *Key) Code(c *codec.Codec) { c.Fixed(k[:]) }
