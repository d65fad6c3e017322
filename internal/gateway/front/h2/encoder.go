package h2

import (
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

// An encoder compresses replies' headers.
type encoder struct {
	table
	announced bool // the client has been told maxBytes
}

// limit takes the client's bound on the table. It ignores a rise, since a table may always be smaller than is allowed.
func (e *encoder) limit(maxBytes uint32) {
	if maxBytes < e.maxBytes {
		e.maxBytes, e.announced = maxBytes, false
		e.evict()
	}
}

// Each kind of entry begins with one set bit. The bits below that begin a number.
const (
	indexed    = 0x80
	added      = 0x40
	resized    = 0x20
	neverAdded = 0x10 // without it too, the field is not added this time
	compressed = 0x80 // a string

	staticFields   = 61
	lengthNotAdded = "\x0f\x0d" // begins a field that is not added, with the 28th of those names: content-length
)

func (e *encoder) appendField(block []byte, field hpack.HeaderField) []byte {
	if !e.announced {
		block, e.announced = appendNumber(block, resized, uint64(e.maxBytes)), true
	}
	if field.Name == "content-length" { // lengths differ, so they would keep pushing every other field out of the table
		return appendString(append(block, lengthNotAdded...), field.Value)
	}
	shared := replyEntries.share(field.Name, field.Value)
	if index := e.index(func(known *entry) bool { return known == shared }); index > 0 {
		return appendNumber(block, indexed, index)
	}
	sameName := e.index(func(known *entry) bool { return known.Name == field.Name })
	block = appendNumber(block, added, sameName)
	if sameName == 0 {
		block = appendString(block, field.Name)
	}
	e.add(shared)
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
