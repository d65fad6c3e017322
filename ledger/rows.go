package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A block has each row of a bulk transfer as a transfer of its own, straight after the bulk. So a row has an id, a leaf
// and a receipt, and whoever reads payments needs to know nothing of bulks.
//
//	row  = a body, with rowBit in its first byte | mark
//	mark = network:8 | the first 24 bytes of SHA-256(seed | the row's number:u16)
//	seed = SHA-256("quillway/rows/v1" | the bulk's body, up to its rows)
//
// A paid row's kind is Pay. Any other's is Skipped: it is of 0 to the sender, has no memo, ref or generation, and only pays its fee.
// The fee, the last height and the deadline are the bulk's, and so is a paid row's generation, though no policy follows it.
// A row with a ref has the bulk's claim, and one with none has its
// true nonce. The mark makes its id unique. It also keeps its leaf from being guessed, since the seed covers the bulk's salt,
// so a receipt tells nothing of the other rows.
//
// A row has no signature, and so never passes Verify. Signers check the bulk's, and refuse a block with any other row.

const (
	rowsDomain = "quillway/rows/v1"

	markBytes = len(Hash{})
	// minRowBytes is below MinTransferBytes. But a row is also listed in its bulk, so a block still has that many for each transfer.
	minRowBytes = memoAt + markBytes
)

// ErrLoneRow means that a row came without the bulk transfer that pays it.
var ErrLoneRow = fmt.Errorf("%w: this is one row of a bulk transfer, and only the bulk transfer can be sent", ErrMalformed)

// IsRow reports whether this is a row of a bulk transfer. Its kind is Pay, or else Skipped.
func (t Transfer) IsRow() bool { return t[0]&rowBit != 0 }

// IsSignedFor is Verify for a transfer that its own wallet has stored. Of a row it shows only that its bulk named this chain.
func (t Transfer) IsSignedFor(chainID Hash) bool {
	if t.IsRow() {
		return bytes.HasPrefix(t[len(t)-markBytes:], chainID[:networkBytes])
	}
	return t.Verify(chainID)
}

// AppendRows appends the rows that follow a bulk transfer in its block. For one that no block has, it appends each as it would be if it
// were paid, but for the nonce of one that has no ref. They lie end to end in new memory.
func (t Transfer) AppendRows(list []Transfer) []Transfer {
	at, count, listed := t.extensionAt(), t.RowCount(), t.listed()
	var preimage [len(Hash{}) + 2]byte
	seed := sha256.Sum256(append(append(make([]byte, 0, maxMessageBytes), rowsDomain...), t[:at+bulkRowsAt]...))
	copy(preimage[:], seed[:])
	since, network := binary.BigEndian.AppendUint64(make([]byte, 0, 8), t.Since()), t[at:at+networkBytes]
	options := t[t.memoEnd()+claimBytes : at] // any deadline, and any generation
	first, keyed, outcome := t[0]&datedBit|rowBit|byte(Pay), t[memoLengthAt]&keyedBit, t.Outcome()

	list = slices.Grow(list, count)
	room := make([]byte, 0, len(listed)+count*(minRowBytes-listedMemoAt+len(since)+len(options)))
	for i := range count {
		size, length := listedRowBytes(listed), listed[listedLengthAt]
		row := Transfer(append(append(room, t[:toAt]...), listed[:listedLengthAt]...))
		row = append(append(append(row, t[feeAt:memoLengthAt]...), length&^listedRefBit|keyed), listed[listedMemoAt:size]...)
		if row[0] = first; length&listedRefBit != 0 {
			row[0] |= refBit
			row = append(row, since...)
		}
		binary.BigEndian.PutUint16(preimage[len(seed):], uint16(i))
		mark := sha256.Sum256(preimage[:])
		row = append(append(append(row, options...), network...), mark[:markBytes-networkBytes]...)
		if outcome.Number > 0 {
			row = row.Settle(isSet(outcome.paid[:], i), outcome.Number+uint64(i))
		}
		list, room, listed = append(list, row[:len(row):len(row)]), row[len(row):], listed[size:]
	}
	return list
}

// Settle takes a row of a bulk transfer that no block has yet, and changes it in place to what a block has, given its number
// among its account's transfers.
func (t Transfer) Settle(isPaid bool, nonce uint64) Transfer {
	if !isPaid {
		deadline, mark := t[t.generationAt()-int(t[0]&datedBit/datedBit)*deadlineBytes:t.generationAt()], t[t.extensionAt():]
		t[0], t[memoLengthAt] = t[0]&datedBit|rowBit|byte(Skipped), 0
		copy(t[toAt:], t[fromAt:toAt])
		clear(t[amountAt:feeAt])
		t = append(append(t[:memoAt], deadline...), mark...)
	}
	if !t.HasRef() {
		binary.BigEndian.PutUint64(t[nonceAt:], nonce)
	}
	return t
}

// WithoutRows leaves out every row. It returns the list itself if that has none.
func WithoutRows(transfers []Transfer) []Transfer {
	first := slices.IndexFunc(transfers, Transfer.IsRow)
	if first < 0 {
		return transfers
	}
	signed := slices.Clone(transfers[:first])
	for _, t := range transfers[first:] {
		if !t.IsRow() {
			signed = append(signed, t)
		}
	}
	return signed
}

// WithRows undoes WithoutRows for a part of a block that has whole bulk transfers. It returns the list itself if that has none.
func WithRows(signed []Transfer) []Transfer {
	if !slices.ContainsFunc(signed, Transfer.IsBulk) {
		return signed
	}
	count := len(signed)
	for _, t := range signed {
		count += t.RowCount()
	}
	all := make([]Transfer, 0, count)
	for _, t := range signed {
		if all = append(all, t); t.IsBulk() {
			all = t.AppendRows(all)
		}
	}
	return all
}

// firstRow is firstTransfer for bytes that begin with a row.
func firstRow(t Transfer) (Transfer, error) {
	var err error
	switch {
	case len(t) < minRowBytes || len(t) < t.bodyBytes():
		err = errCutShort
	case t[0]&taggedBit != 0 || t.Kind() != Pay && t.Kind() != Skipped:
		err = errors.New("a row of a bulk transfer is a payment or is skipped, and has no tag")
	case len(t.Memo()) > MaxMemoBytes:
		err = fmt.Errorf("a memo has at most %d bytes", MaxMemoBytes)
	case t.Kind() == Skipped && (t.HasRef() || t[memoLengthAt] > 0 || t.Amount() > 0 || t.To() != t.From()):
		err = errors.New("a skipped row is of 0, to its own sender, and has no memo, ref or generation")
	case t.Kind() == Pay && t.Amount() == 0:
		err = errZeroAmount
	default:
		err = t.checkOptions()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	size := t.bodyBytes()
	return t[:size:size], nil
}

// checkRow is CheckRules for a row, which its bulk may have listed with any amount and receiver.
func (t Transfer) checkRow() error {
	switch {
	case t.Kind() == Pay && t.Amount() == 0:
		return fmt.Errorf("%w: %w", ErrMalformed, errZeroAmount)
	case isPocket(t[toAt:]):
		return ErrPaysPocket
	case classOf(t[toAt:]) != classOf(t[fromAt:]):
		return ErrOtherCurrency
	}
	return nil
}
