//go:build gc && !purego

package wide

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
)

// A factor is 16 random signed digits in base 256, which is one of 2^128 numbers.
const factorBytes = 16

// A factor is kept as its size and its sign.
type factor struct {
	size     [2]uint64
	negative uint64 // all ones, or 0
}

// newFactor takes each byte, less 128, as a digit.
func newFactor(random []byte) factor {
	const bias = 0x8080808080808080
	low, borrow := bits.Sub64(binary.LittleEndian.Uint64(random), bias, 0)
	high, borrow := bits.Sub64(binary.LittleEndian.Uint64(random[8:]), bias, borrow)
	low, carry := bits.Add64(low^-borrow, borrow, 0)
	return factor{[2]uint64{low, (high ^ -borrow) + carry}, -borrow}
}

// A tally is a sum of products, each of a factor and a number of up to 512 bits. It is a whole number in two's complement,
// lowest word first, with room for 2^63 of them. Reducing each product modulo the group's order would cost ten times as much.
type tally [11]uint64

// add takes a number of 32 or 64 bytes, lowest first.
func (t *tally) add(z factor, number []byte) {
	var product tally
	for i := range len(number) / 8 {
		word := binary.LittleEndian.Uint64(number[8*i:])
		high0, low0 := bits.Mul64(word, z.size[0])
		high1, low1 := bits.Mul64(word, z.size[1])
		middle, carry := bits.Add64(high0, low1, 0)
		high1 += carry
		product[i], carry = bits.Add64(product[i], low0, 0)
		product[i+1], carry = bits.Add64(product[i+1], middle, carry)
		product[i+2] = high1 + carry // the product so far fits, so this does not overflow
	}
	t.addSigned(&product, z.negative)
}

// addSigned subtracts instead if negative is all ones.
func (t *tally) addSigned(other *tally, negative uint64) {
	carry := negative & 1
	for i := range t {
		t[i], carry = bits.Add64(t[i], other[i]^negative, carry)
	}
}

var twoTo512 = func() *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetUniformBytes((&[64]byte{32: 1})[:])
	return s.Multiply(s, s)
}()

// reduce sets s to the tally modulo the group's order.
func (t *tally) reduce(s *edwards25519.Scalar) *edwards25519.Scalar {
	var size tally
	negative := -(t[len(t)-1] >> 63)
	size.addSigned(t, negative)
	var written [96]byte
	for i, word := range size {
		binary.LittleEndian.PutUint64(written[8*i:], word)
	}
	var high edwards25519.Scalar
	_, _ = s.SetUniformBytes(written[:64])      // it fails only for other lengths
	_, _ = high.SetCanonicalBytes(written[64:]) // 192 bits are always below the order
	if s.MultiplyAdd(&high, twoTo512, s); negative != 0 {
		s.Negate(s)
	}
	return s
}

// order is that of the group, lowest word first.
var order = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// isReduced reports whether a number is below the group's order.
func isReduced(number *[32]byte) bool {
	var borrow uint64
	for i, word := range order {
		_, borrow = bits.Sub64(binary.LittleEndian.Uint64(number[8*i:]), word, borrow)
	}
	return borrow == 1
}
