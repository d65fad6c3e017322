//go:build gc && !purego

package wide

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"sync"
)

//go:noescape
func compress(state *[8][lanes]uint64, block *[16][lanes]uint64, constants *[80]uint64)

//go:noescape
func compressAVX2(state *[8][lanes]uint64, block *[16][lanes]uint64, constants *[80]uint64)

// sha512Constants are the first 64 bits of the fractions of roots of the first primes: square roots for the initial
// state, and cube roots for the rounds.
var sha512Constants = sync.OnceValues(func() (initial *[8][lanes]uint64, rounds *[80]uint64) {
	initial, rounds = new([8][lanes]uint64), new([80]uint64)
	for n, found := int64(2), 0; found < len(rounds); n++ {
		if !big.NewInt(n).ProbablyPrime(0) { // which is exact for numbers so small
			continue
		}
		for lane := 0; lane < lanes && found < len(initial); lane++ {
			initial[found][lane] = rootFraction(n, 2)
		}
		rounds[found] = rootFraction(n, 3)
		found++
	}
	return initial, rounds
})

// rootFraction finds the root bit by bit. It takes a number whose root is below 8.
func rootFraction(n, degree int64) uint64 {
	scaled, root, power := new(big.Int).Lsh(big.NewInt(n), uint(64*degree)), new(big.Int), new(big.Int)
	for bit := 66; bit >= 0; bit-- {
		if power.Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(scaled) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return binary.BigEndian.Uint64(root.FillBytes(make([]byte, 9))[1:])
}

// digest gives each of up to eight signatures the SHA-512 of its text. It pads the texts in place.
func digest(signatures []Signature, texts [][]byte) {
	if !withIFMA && (!Available() || len(texts) < lanes/2) {
		digestEach(signatures, texts)
		return
	}
	const lengthBytes = 16
	var zeros [sha512.BlockSize + lengthBytes]byte
	longest := 0
	for lane, text := range texts {
		padded := append(append(text, 0x80), zeros[:-(len(text)+1+lengthBytes)&(sha512.BlockSize-1)+lengthBytes-8]...)
		texts[lane] = binary.BigEndian.AppendUint64(padded, 8*uint64(len(text)))
		longest = max(longest, len(texts[lane]))
	}
	initial, rounds := sha512Constants()
	state := *initial
	var block [16][lanes]uint64
	for at := 0; at < longest; at += sha512.BlockSize {
		for lane, text := range texts {
			if at < len(text) {
				bytes := (*[sha512.BlockSize]byte)(text[at:])
				for word := range block {
					block[word][lane] = binary.BigEndian.Uint64(bytes[8*word:])
				}
			}
		}
		if withIFMA {
			compress(&state, &block, rounds)
		} else {
			compressAVX2(&state, &block, rounds)
		}
		for lane, text := range texts {
			if at+sha512.BlockSize == len(text) {
				for word := range state {
					binary.BigEndian.PutUint64(signatures[lane].digest[8*word:], state[word][lane])
				}
			}
		}
	}
}
