// Package wide checks ed25519 signatures eight at a time, on processors with AVX-512 IFMA. Its rule is
// that of ledger.Key.Verify: ZIP-215, and no keys of small order.
//
// It may only say yes. Package ledger takes every no to the library, which is also the only check on
// other processors. It handles public data alone, and does not run in constant time.
package wide

//go:generate go run -modfile generate.mod generate.go -out curve_amd64.s

import "crypto/sha512"

// LeastSummed is the fewest signatures for which All, which can add them up, is cheaper than Each.
const LeastSummed = 57

// A Signature is a signature with all that its check needs.
type Signature struct {
	key, r, s [32]byte
	digest    [64]byte // of R, the key and the message
}

// NewSignature hashes the message, and keeps no reference to it.
func NewSignature(key [32]byte, message []byte, signature [64]byte) Signature {
	const usualBytes = 320
	hashed := append(append(append(make([]byte, 0, usualBytes), signature[:32]...), key[:]...), message...)
	return Signature{key: key, r: [32]byte(signature[:32]), s: [32]byte(signature[32:]), digest: sha512.Sum512(hashed)}
}
