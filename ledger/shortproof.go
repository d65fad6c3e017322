package ledger

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math"

	"github.com/tallyport/quillway/ledger/codec"
)

// A balance proof's short form leaves out its runs of zeros, the two hashes that a header repeats, and what its reader has
// Held. It is only for sending: what is checked and kept is the binary form. docs/reference/formats.md gives the bytes.
const (
	// packedBytes is the part of a proof that has a fixed size, which ends with its header.
	packedBytes, headerBytes = headerAt + headerBytes, 404
	leafAt, headerAt         = len(balanceProofMark) + 16, len(balanceProofMark) + AccountProofBytes
	turnAt, turnBytes        = headerAt + 40, 84 // with the producer
	// A header ends with its epoch, whose two hashes come last, the next epoch's two, and Extras.
	epochAt, epochBytes = packedBytes - 96 - epochBytes, 76
)

// flipNextEpoch turns the next epoch's hashes to zeros if they are this epoch's, and back again. It is given bytes that end with a header.
func flipNextEpoch(proof []byte) {
	this, next := proof[len(proof)-160:][:64], proof[len(proof)-96:][:64]
	subtle.XORBytes(next, next, this)
}

// AppendShort appends the short form.
func (p *BalanceProof) AppendShort(short []byte, offer Offer) []byte {
	start := len(short)
	short = codec.Append(short, p)
	whole := append(make([]byte, 0, packedBytes+256), short[start:]...)
	flipNextEpoch(whole[:packedBytes])
	var lacks byte
	if offer.Keys && !p.Account.IsHidden() && p.Account.Position|(AccountsPerLeaf-1) < p.Account.Accounts { // an older state's leaf may not be full yet
		lacks |= lacksKeys
	}
	if offer.Tenure != [8]byte{} && offer.Tenure == tenureOf(whole).name() {
		lacks |= lacksTenure
	}
	new(Held).put(whole, lacks)
	return append(appendRuns(append(short[:start], lacks), whole[:packedBytes]), whole[packedBytes:]...)
}

func appendRuns(short, rest []byte) []byte {
	for len(rest) > 0 {
		kept, _, _ := bytes.Cut(rest[:min(len(rest), math.MaxUint8)], []byte{0, 0, 0}) // a shorter run would save nothing
		rest = rest[len(kept):]
		zeros := 0
		for zeros < min(len(rest), math.MaxUint8) && rest[zeros] == 0 {
			zeros++
		}
		short, rest = append(append(append(short, byte(len(kept))), kept...), byte(zeros)), rest[zeros:]
	}
	return short
}

// readRuns expands runs until it has so many bytes. They have room after them for the rest.
func readRuns(short []byte, size int) (whole, rest []byte, err error) {
	whole = make([]byte, 0, size+len(short))
	for len(whole) < size && len(short) > 0 && len(short) >= int(short[0])+2 {
		end := 1 + int(short[0])
		whole, short = append(append(whole, short[1:end]...), make([]byte, short[end])...), short[end+1:]
	}
	if len(whole) != size {
		return nil, nil, fmt.Errorf("%w: its runs make %d bytes, not %d", codec.ErrMalformed, len(whole), size)
	}
	return whole, short, nil
}

// ParseShortBalanceProof reads the short form, given the Held that made the offer, or nil. It does not check the proof.
func ParseShortBalanceProof(short []byte, held *Held) (*BalanceProof, error) {
	if len(short) == 0 || short[0] > lacksKeys|lacksTenure || short[0] != 0 && held == nil {
		return nil, fmt.Errorf("not a short balance proof: %w: it leaves out what its reader does not hold", codec.ErrMalformed)
	}
	whole, rest, err := readRuns(short[1:], packedBytes)
	if err != nil {
		return nil, fmt.Errorf("not a short balance proof: %w", err)
	}
	held.put(whole, short[0])
	flipNextEpoch(whole)
	return ParseBalanceProof(append(whole, rest...))
}
