// Package wide checks ed25519 signatures eight at a time, on processors with AVX2 and FMA, or AVX-512 IFMA. Its rule is
// that of ledger.Key.Verify: ZIP-215, and no keys of small order.
//
// It may only say yes. Package ledger takes every no to the library, which is also the only check on
// other processors. It handles public data alone, and does not run in constant time.
//
// It also has SHA-256 of sixteen messages at a time, for the processors with IFMA: see Hasher and SumEach.
package wide

//go:generate go run -modfile generate.mod generate.go -out curve_amd64.s
//go:generate go run -modfile generate.mod generate_avx2.go generate_doubles.go -out field_amd64.s
//go:generate go run -modfile generate.mod generate_sums.go -out sums_amd64.s

import "crypto/sha512"

const lanes = 8

// LeastSummed is the fewest signatures for which All, which can add them up, is cheaper than Each.
const LeastSummed = 20

// A Signature is a signature with all that its check needs.
type Signature struct {
	key, r, s [32]byte
	digest    [64]byte // of R, the key and the message
}

// NewSignature hashes the message, and keeps no reference to it.
func NewSignature(key [32]byte, message []byte, signature [64]byte) Signature {
	return NewSignatures(1, func(int) ([32]byte, []byte, [64]byte) { return key, message, signature })[0]
}

// NewSignatures is NewSignature for many, which it hashes eight at a time. A message need last only until the next is asked for.
func NewSignatures(count int, parts func(i int) (key [32]byte, message []byte, signature [64]byte)) []Signature {
	const usualBytes = 3 * sha512.BlockSize
	signatures, room := make([]Signature, count), make([][usualBytes]byte, min(count, lanes))
	var texts [lanes][]byte
	for first := 0; first < count; first += lanes {
		eight := signatures[first:min(first+lanes, count)]
		for lane := range eight {
			key, message, signature := parts(first + lane)
			s := &eight[lane]
			s.key, s.r, s.s = key, [32]byte(signature[:32]), [32]byte(signature[32:])
			texts[lane] = append(append(append(room[lane][:0], s.r[:]...), key[:]...), message...)
		}
		digest(eight, texts[:len(eight)])
	}
	return signatures
}

func digestEach(signatures []Signature, texts [][]byte) {
	for i, text := range texts {
		signatures[i].digest = sha512.Sum512(text)
	}
}
