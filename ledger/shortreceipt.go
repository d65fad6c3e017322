package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger/codec"
)

// A receipt's short form is for the one who has just sent its transfer. It is the header, packed as in a balance proof's short
// form, and then all else that follows the transfer.

// AppendShort appends the short form.
func (r *Receipt) AppendShort(short []byte) []byte {
	const usualBytes = 2 << 10
	start := len(short)
	short = codec.Append(short, r)
	whole := append(make([]byte, 0, usualBytes), short[start+len(receiptMark)+4+len(r.Transfer):]...)
	at := placeBytes + len(r.Path)*len(Hash{})
	header := whole[at : at+headerBytes]
	flipNextEpoch(header)
	return append(append(appendRuns(short[:start], header), whole[:at]...), whole[at+headerBytes:]...)
}

// placeBytes are the transfer's position, and the length of its path.
const placeBytes = 8

// ParseShortReceipt reads the short form of a transfer's receipt. It does not check it.
func ParseShortReceipt(short []byte, sent Transfer) (*Receipt, error) {
	header, rest, err := readRuns(short, headerBytes)
	if err != nil {
		return nil, fmt.Errorf("not a short receipt: %w", err)
	}
	if len(rest) < placeBytes {
		return nil, fmt.Errorf("not a short receipt: %w: it ends too soon", codec.ErrMalformed)
	}
	flipNextEpoch(header)
	at := min(placeBytes+uint64(binary.BigEndian.Uint32(rest[4:]))*uint64(len(Hash{})), uint64(len(rest)))
	return ParseReceipt(slices.Concat(binary.BigEndian.AppendUint32([]byte(receiptMark), uint32(len(sent))), sent, rest[:at], header, rest[at:]))
}
