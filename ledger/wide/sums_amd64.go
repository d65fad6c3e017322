//go:build gc && !purego

package wide

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// sumSixteen reads so many blocks of each text, and hashes as many of them as that text's count. If there is an ending, one more
// block follows in every lane.
//
//go:noescape
func sumSixteen(sums *[sumLanes][sha256.Size]byte, texts *byte, stride, blocks int, counts *[sumLanes]uint32, constants *sumConstants, ending *ending)

// Earlier processors with AVX-512 slow their clocks for it.
func hasSumLanes() bool { return withIFMA }

type sumConstants struct {
	rounds  [64]uint32
	initial [8]uint32
	endings [laneBytes / sha256.BlockSize]ending // by the number of blocks before
}

// An ending is a block of padding alone, as what each round adds for it.
type ending [64]uint32

// sha256Constants are the upper halves of SHA-512's.
var sha256Constants = sync.OnceValue(func() *sumConstants {
	c := new(sumConstants)
	initial, rounds := sha512Constants()
	for i := range c.initial {
		c.initial[i] = uint32(initial[i][0] >> 32)
	}
	for i := range c.rounds {
		c.rounds[i] = uint32(rounds[i] >> 32)
	}
	for blocks := range c.endings {
		var text [laneBytes]byte
		pad(text[:], blocks*sha256.BlockSize)
		for t, word := range scheduleOf(text[blocks*sha256.BlockSize:]) {
			c.endings[blocks][t] = c.rounds[t] + word
		}
	}
	return c
})

func scheduleOf(block []byte) (w [64]uint32) {
	sigma := func(x uint32, first, second, shift int) uint32 {
		return bits.RotateLeft32(x, -first) ^ bits.RotateLeft32(x, -second) ^ x>>shift
	}
	for t := range w {
		if t < 16 {
			w[t] = binary.BigEndian.Uint32(block[4*t:])
		} else {
			w[t] = sigma(w[t-2], 17, 19, 10) + w[t-7] + sigma(w[t-15], 7, 18, 3) + w[t-16]
		}
	}
	return w
}

var everyBlock = [sumLanes]uint32(slices.Repeat([]uint32{laneBytes / sha256.BlockSize}, sumLanes))

func sumWholeBlocks(sums *[sumLanes][sha256.Size]byte, texts []byte) {
	size, constants := len(texts)/sumLanes, sha256Constants()
	sumSixteen(sums, &texts[0], size, size/sha256.BlockSize, &everyBlock, constants, &constants.endings[size/sha256.BlockSize])
}

func sumPadded(sums *[sumLanes][sha256.Size]byte, texts *[sumLanes][laneBytes]byte, blocks *[sumLanes]uint32) {
	sumSixteen(sums, &texts[0][0], laneBytes, int(slices.Max(blocks[:])), blocks, sha256Constants(), nil)
}
