package blocks

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The kinds of chunk. doc.go has their layouts.
const (
	chunkAppend  byte = iota
	chunkRestart      // the earlier chunks are void
	chunkCarry        // the block begins as an earlier turn's stream did: see carry.go
	chunkSupply       // some of that beginning, for nodes that lack it
)

// A chunk is a decoded payload.
type chunk struct {
	kind      byte
	earlier   edition // of a carry
	count     uint32  // of a carry, how many transfers; of a supply, how many come before these
	transfers []ledger.Transfer
}

// Code implements codec.Value. Decoded transfers point into the payload.
func (k *chunk) Code(c *codec.Codec) {
	switch c.U8(&k.kind); k.kind {
	case chunkAppend, chunkRestart:
	case chunkCarry:
		k.earlier.Code(c)
		c.U32(&k.count)
		return
	case chunkSupply:
		c.U32(&k.count)
	default:
		c.Fail("unknown kind of chunk")
	}
	if !c.Decoding() {
		for _, t := range ledger.WithoutRows(k.transfers) {
			c.Fixed(t)
		}
		return
	}
	var err error
	rest := c.Take(len(c.Rest()))
	if k.transfers, err = ledger.SplitTransfers(make([]ledger.Transfer, 0, len(rest)/ledger.MinTransferBytes), rest); err != nil {
		c.Fail("%v", err)
	} else if slices.ContainsFunc(k.transfers, ledger.Transfer.IsRow) {
		c.Fail("%v", ledger.ErrLoneRow)
	}
	k.transfers = ledger.WithRows(k.transfers)
}

func (k *chunk) beginsEdition() bool { return k.kind == chunkRestart || k.kind == chunkSupply }

// chunkHeaderBytes is the most that comes before a chunk's transfers.
const chunkHeaderBytes = 5

func (k *chunk) payload() []byte {
	return codec.Append(make([]byte, 0, chunkHeaderBytes+ledger.TransferBytes(ledger.WithoutRows(k.transfers))), k)
}

// Payload encodes a chunk of transfers.
func Payload(restart bool, transfers []ledger.Transfer) []byte {
	k := chunk{transfers: transfers}
	if restart {
		k.kind = chunkRestart
	}
	return k.payload()
}

// contents is what a stream's chunks add up to, since its last restart.
//
// Invariant: transfers[:held] never change, so they may be read with no lock. And transfers[:signed] have passed this node's own check.
type contents struct {
	transfers []ledger.Transfer // nil where a carried one is lacking
	held      int               // how many come before the first that is
	carried   int
	signed    int
	passed    map[int]int // the end of each later batch that has passed, by its start
}

func (c *contents) whole() []ledger.Transfer { return c.transfers[:c.held:c.held] }

// carry begins the contents with some of an earlier stream's transfers.
func (c *contents) carry(earlier voided, k *chunk) {
	if earlier.id != k.earlier {
		earlier = voided{}
	}
	count := int(k.count)
	c.transfers = append(c.transfers, make([]ledger.Transfer, count)...)
	c.carried, c.held, c.signed = count, copy(c.transfers, earlier.transfers), min(count, earlier.signed)
}

// add takes a chunk's transfers.
func (c *contents) add(k *chunk) error {
	switch {
	case k.kind != chunkSupply:
		c.transfers = append(c.transfers, k.transfers...)
	case int64(k.count)+int64(len(k.transfers)) > int64(c.carried):
		return fmt.Errorf("%w: a chunk supplies more than was carried", ledger.ErrMalformed)
	default:
		for i, t := range k.transfers {
			if place := &c.transfers[int(k.count)+i]; *place == nil {
				*place = t
			} else if !bytes.Equal(*place, t) {
				return fmt.Errorf("%w: a chunk supplies another transfer than was carried", ledger.ErrMalformed)
			}
		}
	}
	for c.held < len(c.transfers) && c.transfers[c.held] != nil {
		c.held++
	}
	return nil
}

// pass notes that some transfers are signed.
func (c *contents) pass(start, end int) {
	if c.passed == nil {
		c.passed = map[int]int{}
	}
	for c.passed[start] = end; c.passed[c.signed] > 0; {
		c.signed = c.passed[c.signed]
	}
}
