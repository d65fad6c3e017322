package h2

import (
	"bytes"
	"encoding/binary"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A decoder expands requests' headers.
type decoder struct{ table }

var errCompression = http2.ConnectionError(http2.ErrCodeCompression)

var scratches = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// decode hands over each field of a whole block. After an error the table is no longer the client's.
func (d *decoder) decode(block []byte, emit func(field hpack.HeaderField, valid bool)) error {
	in := blockReader{rest: block, scratch: scratches.Get().(*bytes.Buffer)}
	defer scratches.Put(in.scratch)
	for began := false; len(in.rest) > 0; {
		var e *entry
		var once entry
		switch kind := in.rest[0]; {
		case kind&indexed != 0:
			e = d.at(in.number(indexed))
		case kind&added != 0:
			if name, ok := d.name(&in, added); ok {
				e = d.add(requestEntries.share(name, string(in.text())))
			}
		case kind&resized != 0:
			size := in.number(resized)
			if began || in.failed || size > tableBytes {
				return errCompression
			}
			d.maxBytes = uint32(size)
			d.evict()
			continue
		default:
			if name, ok := d.name(&in, neverAdded); ok {
				once = newEntry(name, string(in.text()))
				e = &once
			}
		}
		if e == nil || in.failed {
			return errCompression
		}
		began = true
		emit(e.HeaderField, e.valid)
	}
	return nil
}

// name reads the name of a field whose value follows.
func (d *decoder) name(in *blockReader, kind byte) (name string, ok bool) {
	index := in.number(kind)
	if index == 0 {
		return string(in.text()), true
	}
	if e := d.at(index); e != nil {
		return e.Name, true
	}
	return "", false
}

// A blockReader reads numbers and strings. Once it has failed, what it returns means nothing.
type blockReader struct {
	rest    []byte
	scratch *bytes.Buffer
	failed  bool
}

// number is the reverse of appendNumber. There must be a byte to read.
func (r *blockReader) number(kind byte) uint64 {
	most := kind - 1
	first := uint64(r.rest[0] & most)
	r.rest = r.rest[1:]
	if first < uint64(most) {
		return first
	}
	more, length := binary.Uvarint(r.rest)
	if length <= 0 || length > binary.MaxVarintLen32 {
		r.failed = true
		return 0
	}
	r.rest = r.rest[length:]
	return first + more
}

// text returns a string's bytes, which are valid until the next call.
func (r *blockReader) text() []byte {
	if len(r.rest) == 0 {
		r.failed = true
		return nil
	}
	isCompressed := r.rest[0]&compressed != 0
	length := r.number(compressed)
	if length > uint64(len(r.rest)) {
		r.failed = true
		return nil
	}
	text := r.rest[:length]
	if r.rest = r.rest[length:]; !isCompressed {
		return text
	}
	r.scratch.Reset()
	if _, err := hpack.HuffmanDecode(r.scratch, text); err != nil {
		r.failed = true
	}
	return r.scratch.Bytes()
}
