package h2

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2/hpack"
)

// An encoder compresses replies' headers (RFC 7541). x/net's looks each field up in four maps, which among thousands of
// connections are never in the processor's cache. A reply's few fields are found far sooner in one short list.
type encoder struct {
	table     []hpack.HeaderField // as the client has it, oldest first
	usedBytes uint32
	maxBytes  uint32
	announced bool // the client has been told maxBytes
}

// limit takes the client's bound on the table. It ignores a rise, since a table may always be smaller than is allowed.
func (e *encoder) limit(maxBytes uint32) {
	if maxBytes < e.maxBytes {
		e.maxBytes, e.announced = maxBytes, false
		e.evict()
	}
}

func (e *encoder) evict() {
	oldest := 0
	for ; e.usedBytes > e.maxBytes; oldest++ {
		e.usedBytes -= e.table[oldest].Size()
	}
	e.table = slices.Delete(e.table, 0, oldest)
}

// Each kind of entry begins with one set bit. The bits below that begin a number.
const (
	indexed    = 0x80
	added      = 0x40
	resized    = 0x20
	compressed = 0x80 // a string

	staticFields = 61
)

func (e *encoder) appendField(block []byte, field hpack.HeaderField) []byte {
	if !e.announced {
		block, e.announced = appendNumber(block, resized, uint64(e.maxBytes)), true
	}
	var sameName uint64
	for i := len(e.table) - 1; i >= 0; i-- {
		if known := &e.table[i]; known.Name == field.Name {
			if sameName = uint64(staticFields + len(e.table) - i); known.Value == field.Value {
				return appendNumber(block, indexed, sameName)
			}
		}
	}
	block = appendNumber(block, added, sameName)
	if sameName == 0 {
		block = appendString(block, field.Name)
	}
	e.table, e.usedBytes = append(e.table, field), e.usedBytes+field.Size()
	e.evict()
	return appendString(block, field.Value)
}

func appendNumber(block []byte, kind byte, n uint64) []byte {
	most := kind - 1
	if n < uint64(most) {
		return append(block, kind|byte(n))
	}
	return binary.AppendUvarint(append(block, kind|most), n-uint64(most))
}

func appendString(block []byte, text string) []byte {
	return hpack.AppendHuffmanString(appendNumber(block, compressed, hpack.HuffmanEncodeLength(text)), text)
}
