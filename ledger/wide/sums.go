package wide

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	sumLanes = 16
	// leastLanes is the fewest messages that are hashed sooner side by side than one by one.
	leastLanes = 4
	// laneBytes has room for all but the longest transfers, and their padding.
	laneBytes   = 8 * sha256.BlockSize
	lengthBytes = 8
)

// SumEach sets each sum to the SHA-256 of its part of the texts, which are all of one size and lie end to end. It is quick if that
// size is a small multiple of 64. The sums must not overlap the texts.
func SumEach(sums [][sha256.Size]byte, texts []byte) {
	if len(sums) == 0 {
		return
	}
	size := len(texts) / len(sums)
	if !SumsSideBySide(len(sums)) || size == 0 || size >= laneBytes || size%sha256.BlockSize != 0 {
		for i := range sums {
			sums[i] = sha256.Sum256(texts[i*size:][:size])
		}
		return
	}
	for next := 0; next < len(sums); next += sumLanes {
		first := min(next, len(sums)-sumLanes) // the last sixteen may repeat some
		sumWholeBlocks((*[sumLanes][sha256.Size]byte)(sums[first:]), texts[first*size:][:sumLanes*size])
	}
}

// SumsSideBySide reports whether SumEach is any quicker than the library for so many texts, on this processor.
func SumsSideBySide(count int) bool { return count >= sumLanes && hasSumLanes() }

// A Hasher gathers messages of any sizes, and works out their SHA-256 together. The zero value is ready for use.
type Hasher struct {
	texts   [sumLanes][laneBytes]byte
	lengths [sumLanes]int
	into    [sumLanes]*[sha256.Size]byte
	used    int
}

// Add has the hash of a prefix and a message written to into, by the time that Flush returns. It keeps no reference to those two.
func (h *Hasher) Add(into *[sha256.Size]byte, prefix byte, message []byte) {
	if 1+len(message) >= laneBytes-lengthBytes {
		*into = sha256.Sum256(append([]byte{prefix}, message...))
		return
	}
	text := &h.texts[h.used]
	text[0], h.into[h.used], h.lengths[h.used] = prefix, into, 1+copy(text[1:], message)
	if h.used++; h.used == sumLanes {
		h.Flush()
	}
}

// Flush writes the hashes of all that has been added.
func (h *Hasher) Flush() {
	used := h.used
	if h.used = 0; used < leastLanes || !hasSumLanes() {
		for lane, into := range h.into[:used] {
			*into = sha256.Sum256(h.texts[lane][:h.lengths[lane]])
		}
		return
	}
	var blocks [sumLanes]uint32
	for lane, length := range h.lengths[:used] {
		blocks[lane] = uint32(pad(h.texts[lane][:], length) / sha256.BlockSize)
	}
	var sums [sumLanes][sha256.Size]byte
	sumPadded(&sums, &h.texts, &blocks)
	for lane, into := range h.into[:used] {
		*into = sums[lane]
	}
}

// pad follows the first bytes of a text with SHA-256's padding, and returns where that ends.
func pad(text []byte, length int) (end int) {
	end = (length + lengthBytes + sha256.BlockSize) &^ (sha256.BlockSize - 1)
	text[length] = 0x80
	clear(text[length+1 : end-lengthBytes])
	binary.BigEndian.PutUint64(text[end-lengthBytes:], 8*uint64(length))
	return end
}
