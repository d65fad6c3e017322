package ledger

import (
	"encoding/binary"
	"math"

	"github.com/tallyport/quillway/ledger/codec"
)

// MaxCarrierBytes bounds a base transaction that carries an operation. A larger one carries
// nothing, so that nobody can bloat the receipts of others.
const MaxCarrierBytes = 1024

// Bitcoin's opcodes.
const (
	opPushData1 = 0x4c
	opPushData4 = 0x4e
	opReturn    = 0x6a
)

// CarriedOp returns the operation in a base transaction and what it burnt, or nil. The transaction
// is serialised without its witness, and the script of its first output must be OP_RETURN and one push.
//
// Nodes and receipts both find an anchor by this function alone. Whoever posts a transaction
// chooses all its other bytes, so two ways of reading it could be made to disagree.
func CarriedOp(transaction []byte) (op []byte, burn uint64) {
	var c carrier
	if len(transaction) > MaxCarrierBytes || codec.Decode(transaction, &c) != nil || c.value > math.MaxInt64 {
		return nil, 0
	}
	return c.op, c.value
}

// A carrier is the first output of a base transaction. It is only ever decoded.
type carrier struct {
	value uint64
	op    pushed
}

// Code implements codec.Value.
func (x *carrier) Code(c *codec.Codec) {
	const versionBytes, coinBytes, sequenceBytes, valueBytes, lockTimeBytes = 4, 36, 4, 8, 4
	c.Take(versionBytes)
	for range compactSize(c) {
		c.Take(coinBytes)
		c.Take(compactSize(c))
		c.Take(sequenceBytes)
	}
	outputs := compactSize(c)
	x.value = littleEndian(c.Take(valueBytes))
	script := c.Take(compactSize(c))
	if outputs == 0 || codec.Decode(script, &x.op) != nil {
		c.Fail("its first output carries nothing")
	}
	for range outputs - 1 {
		c.Take(valueBytes)
		c.Take(compactSize(c))
	}
	c.Take(lockTimeBytes)
}

// pushed is the data of a script that is OP_RETURN and one push. It is only ever decoded.
type pushed []byte

// Code implements codec.Value.
func (p *pushed) Code(c *codec.Codec) {
	first := littleEndian(c.Take(1))
	length := littleEndian(c.Take(1))
	if first != opReturn || length > opPushData4 {
		c.Fail("it is another script")
	} else if length >= opPushData1 {
		length = littleEndian(c.Take(1 << (length - opPushData1)))
	}
	*p = c.Take(int(min(length, MaxCarrierBytes)))
}

// compactSize reads Bitcoin's count, as far as one that fits in a carrier can go.
func compactSize(c *codec.Codec) int {
	const twoBytes = 0xfd
	first := littleEndian(c.Take(1))
	if first < twoBytes {
		return int(first)
	}
	size := littleEndian(c.Take(2))
	if first > twoBytes || size < twoBytes || size > MaxCarrierBytes {
		c.Fail("a count is too large, or not in its shortest form")
		return 0
	}
	return int(size)
}

func littleEndian(data []byte) uint64 {
	var padded [8]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}
