// Package codec is Quillway's binary encoding: big-endian integers, fixed-size arrays and
// length-prefixed lists, with exactly one encoding for each value.
//
// A type describes its layout once, in a Code method that serves both directions, so its encoder
// and decoder cannot drift apart. Decoding never panics, and allocates in proportion to its input.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed")

// Value is anything that can describe its layout. While encoding, Code must not change the value.
type Value interface{ Code(*Codec) }

// Codec writes or reads the fields that it is shown. After an error it reads only zeros.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
}

// Encode returns the encoding of v.
func Encode(v Value) []byte { return Append(nil, v) }

// Append appends the encoding of v to buffer.
func Append(buffer []byte, v Value) []byte {
	c := Codec{buffer: buffer}
	v.Code(&c)
	return c.buffer
}

// Decode fills v from the whole of data. Byte strings in v point into data.
func Decode(data []byte, v Value) error {
	c := Codec{buffer: data, decoding: true}
	v.Code(&c)
	if len(c.buffer) > 0 {
		c.Fail("%d bytes left over", len(c.buffer))
	}
	return c.err
}

// Decoding reports the direction.
func (c *Codec) Decoding() bool { return c.decoding }

// Fail refuses the input. It has no effect on encoding.
func (c *Codec) Fail(format string, args ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
		c.buffer = nil
	}
}

// Rest returns the input that has not been read yet.
func (c *Codec) Rest() []byte { return c.buffer }

// Take reads n bytes without copying them, or fails and returns nil.
func (c *Codec) Take(n int) []byte {
	if n > len(c.buffer) {
		c.Fail("cut short")
		return nil
	}
	taken := c.buffer[:n:n]
	c.buffer = c.buffer[n:]
	return taken
}

// Fixed codes bytes whose length both sides know.
func (c *Codec) Fixed(b []byte) {
	if c.decoding {
		copy(b, c.Take(len(b)))
	} else {
		c.buffer = append(c.buffer, b...)
	}
}

func integer[T uint8 | uint32 | uint64](c *Codec, v *T, size int) {
	var b [8]byte
	if c.decoding {
		c.Fixed(b[8-size:])
		*v = T(binary.BigEndian.Uint64(b[:]))
		return
	}
	binary.BigEndian.PutUint64(b[:], uint64(*v))
	c.Fixed(b[8-size:])
}

// U8 codes one byte.
func (c *Codec) U8(v *uint8) { integer(c, v, 1) }

// U32 codes four bytes.
func (c *Codec) U32(v *uint32) { integer(c, v, 4) }

// U64 codes eight bytes.
func (c *Codec) U64(v *uint64) { integer(c, v, 8) }

// Bool codes one byte, 0 or 1.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	c.U8(&b)
	if b > 1 {
		c.Fail("flag %d is neither 0 nor 1", b)
	}
	if c.decoding {
		*v = b == 1
	}
}

// Length codes a count of at most limit items, in four bytes, and returns it.
func (c *Codec) Length(n, limit int) int {
	length := uint32(n)
	c.U32(&length)
	if c.decoding && (int64(length) > int64(limit) || int64(length) > int64(len(c.buffer))) {
		c.Fail("length %d is over the limit of %d, or past the end", length, limit)
		return 0
	}
	return int(length)
}

// Bytes codes a length and then at most limit bytes.
func (c *Codec) Bytes(v *[]byte, limit int) {
	switch n := c.Length(len(*v), limit); {
	case !c.decoding:
		c.Fixed(*v)
	case n == 0:
		*v = nil
	default:
		*v = c.Take(n)
	}
}

// String codes a string as Bytes does.
func (c *Codec) String(v *string, limit int) {
	b := []byte(*v)
	c.Bytes(&b, limit)
	if c.decoding {
		*v = string(b)
	}
}

// Pointer is a pointer to T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Optional codes a flag and then, unless it is nil, the value.
func Optional[T any, P Pointer[T]](c *Codec, v **T) {
	present := *v != nil
	c.Bool(&present)
	if c.decoding {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}

// List codes a length and then at most limit values.
func List[T any, P Pointer[T]](c *Codec, list *[]T, limit int) {
	n := c.Length(len(*list), limit)
	if c.decoding {
		*list = nil
	}
	for i := 0; i < n && c.err == nil; i++ {
		if c.decoding {
			*list = append(*list, *new(T))
		}
		P(&(*list)[i]).Code(c)
	}
}
