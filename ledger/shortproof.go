package ledger

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math"

	"github.com/tallyport/quillway/ledger/codec"
)

// A balance proof's short form leaves out its runs of zeros, and the two hashes that a header repeats. It is only for sending:
// what is checked and kept is the binary form. docs/reference/formats.md gives the bytes.
const (
	// packedBytes is the part of a proof that has a fixed size, which ends with its header.
	packedBytes = len(balanceProofMark) + AccountProofBytes + 404
	// A header ends with its epoch's two hashes, the next epoch's two, and Extras.
	epochAt, nextEpochAt, extrasAt = packedBytes - 160, packedBytes - 96, packedBytes - 32
)

// flipNextEpoch turns the next epoch's hashes to zeros if they are this epoch's, and back again.
func flipNextEpoch(proof []byte) {
	next := proof[nextEpochAt:extrasAt]
	subtle.XORBytes(next, next, proof[epochAt:nextEpochAt])
}

// AppendShort appends the short form.
func (p *BalanceProof) AppendShort(short []byte) []byte {
	start := len(short)
	short = codec.Append(short, p)
	whole := append(make([]byte, 0, packedBytes+256), short[start:]...)
	flipNextEpoch(whole)
	short = short[:start]
	for rest := whole[:packedBytes]; len(rest) > 0; {
		kept, _, _ := bytes.Cut(rest[:min(len(rest), math.MaxUint8)], []byte{0, 0, 0}) // a shorter run would save nothing
		rest = rest[len(kept):]
		zeros := 0
		for zeros < min(len(rest), math.MaxUint8) && rest[zeros] == 0 {
			zeros++
		}
		short, rest = append(append(append(short, byte(len(kept))), kept...), byte(zeros)), rest[zeros:]
	}
	return append(short, whole[packedBytes:]...)
}

// ParseShortBalanceProof reads the short form. It does not check the proof.
func ParseShortBalanceProof(short []byte) (*BalanceProof, error) {
	whole := make([]byte, 0, packedBytes+len(short))
	for len(whole) < packedBytes && len(short) > 0 && len(short) >= int(short[0])+2 {
		end := 1 + int(short[0])
		whole, short = append(append(whole, short[1:end]...), make([]byte, short[end])...), short[end+1:]
	}
	if len(whole) != packedBytes {
		return nil, fmt.Errorf("not a short balance proof: %w: its runs make %d bytes, not %d", codec.ErrMalformed, len(whole), packedBytes)
	}
	flipNextEpoch(whole)
	return ParseBalanceProof(append(whole, short...))
}
