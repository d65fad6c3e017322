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
	packedBytes       = headerAt + 404
	leafAt, headerAt  = len(balanceProofMark) + 16, len(balanceProofMark) + AccountProofBytes
	turnAt, turnBytes = headerAt + 40, 84 // with the producer
	// A header ends with its epoch, whose two hashes come last, the next epoch's two, and Extras.
	epochAt, epochBytes   = nextEpochAt - 76, 76
	nextEpochAt, extrasAt = packedBytes - 96, packedBytes - 32
)

// flipNextEpoch turns the next epoch's hashes to zeros if they are this epoch's, and back again.
func flipNextEpoch(proof []byte) {
	next := proof[nextEpochAt:extrasAt]
	subtle.XORBytes(next, next, proof[nextEpochAt-len(next):nextEpochAt])
}

// AppendShort appends the short form.
func (p *BalanceProof) AppendShort(short []byte, offer Offer) []byte {
	start := len(short)
	short = codec.Append(short, p)
	whole := append(make([]byte, 0, packedBytes+256), short[start:]...)
	flipNextEpoch(whole)
	var lacks byte
	if offer.Keys && p.Account.Position|(AccountsPerLeaf-1) < p.Account.Accounts { // an older state's leaf may not be full yet
		lacks |= lacksKeys
	}
	if offer.Tenure != [8]byte{} && offer.Tenure == tenureOf(whole).name() {
		lacks |= lacksTenure
	}
	new(Held).put(whole, lacks)
	short = append(short[:start], lacks)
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

// ParseShortBalanceProof reads the short form, given the Held that made the offer, or nil. It does not check the proof.
func ParseShortBalanceProof(short []byte, held *Held) (*BalanceProof, error) {
	if len(short) == 0 || short[0] > lacksKeys|lacksTenure || short[0] != 0 && held == nil {
		return nil, fmt.Errorf("not a short balance proof: %w: it leaves out what its reader does not hold", codec.ErrMalformed)
	}
	lacks, short := short[0], short[1:]
	whole := make([]byte, 0, packedBytes+len(short))
	for len(whole) < packedBytes && len(short) > 0 && len(short) >= int(short[0])+2 {
		end := 1 + int(short[0])
		whole, short = append(append(whole, short[1:end]...), make([]byte, short[end])...), short[end+1:]
	}
	if len(whole) != packedBytes {
		return nil, fmt.Errorf("not a short balance proof: %w: its runs make %d bytes, not %d", codec.ErrMalformed, len(whole), packedBytes)
	}
	held.put(whole, lacks)
	flipNextEpoch(whole)
	return ParseBalanceProof(append(whole, short...))
}
