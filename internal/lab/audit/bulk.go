package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

const (
	kindBulk, kindSkipped = 11, 12

	rowFlag       = 0x10   // of a transfer's first byte
	listedRefFlag = 0x80   // of a listed row's memo's length
	partFlag      = 0x8000 // of a bulk's count
	mostRows      = 1024

	networkBytes, saltBytes, markBytes = 8, 16, 32
)

// bulkFields are what only a bulk transfer has.
type bulkFields struct {
	head       []byte // its body, up to the rows
	network    []byte
	count      int
	hash       ledger.Hash
	listed     []byte
	number     uint64
	paid       []byte
	feeEach    uint64
	hasMemo    bool
	isFollowed bool // by just its rows
	isPart     bool
	lead       shortID // the stub that a payout's first part leaves, and its others need
}

// A rowState is what a row's bulk transfer says of it.
type rowState struct {
	isRow, isDue bool
	// kept is the fees of its bulk's later rows, which it may not spend. A bulk keeps those of all its rows.
	kept uint64
	// listed is a skipped row as it was signed.
	listed *transfer
}

// readBulk takes the bytes that have been read so far. A bulk pays no fee itself, since its rows do.
func (t *transfer) readBulk(take func(int) []byte, sofar func() []byte, hasMemo bool) {
	network, salt, count := take(networkBytes), take(saltBytes), int(binary.BigEndian.Uint16(take(2)))
	b := &bulkFields{network: network, count: count &^ partFlag, isPart: count&partFlag != 0, feeEach: t.fee, hasMemo: hasMemo}
	if b.isPart {
		sum := sha256.Sum256(slices.Concat([]byte("quillway/lead/v1"), t.from[:], binary.BigEndian.AppendUint64(nil, t.nonce), salt))
		b.lead = shortID(sum[:])
	}
	size := min(binary.BigEndian.Uint32(take(4)), 1<<20)
	b.hash = ledger.Hash(take(len(b.hash)))
	b.head = sofar()
	b.listed, b.number, b.paid = take(int(size)), binary.BigEndian.Uint64(take(8)), take((b.count+7)/8)
	t.bulk, t.fee, t.kept = b, 0, b.feeEach*uint64(b.count)
}

func (t *transfer) leads() bool   { return t.bulk != nil && t.bulk.isPart && t.since == 0 }
func (t *transfer) follows() bool { return t.bulk != nil && t.bulk.isPart && t.since > 0 }

// listedRows returns a bulk's rows as a block would have them if all were paid, or false if the list is malformed.
func (t *transfer) listedRows() (rows [][]byte, ok bool) {
	b, seed := t.bulk, sha256.Sum256(slices.Concat([]byte("quillway/rows/v1"), t.bulk.head))
	const lengthAt = keyBytes + 8
	for rest := b.listed; len(rest) > 0; {
		if len(rest) <= lengthAt {
			return nil, false
		}
		memoEnd := lengthAt + 1 + int(rest[lengthAt]&^listedRefFlag)
		end := memoEnd + int(rest[lengthAt]/listedRefFlag)*refBytes
		if end > len(rest) || memoEnd > lengthAt+1+64 || end > memoEnd && [refBytes]byte(rest[memoEnd:]) == [refBytes]byte{} {
			return nil, false
		}
		mark := sha256.Sum256(binary.BigEndian.AppendUint16(append(make([]byte, 0, 40), seed[:]...), uint16(len(rows))))
		rows, rest = append(rows, t.row(kindPay, len(rows), rest[:lengthAt], rest[lengthAt+1:memoEnd], rest[memoEnd:end], mark[:markBytes-networkBytes])), rest[end:]
	}
	return rows, len(rows) == b.count
}

// row lays out one of a bulk's rows.
func (t *transfer) row(kind byte, i int, toAndAmount, memo, ref, mark []byte) []byte {
	row, nonce := append(append(append(make([]byte, 0, 170+len(memo)), kind|rowFlag), t.from[:]...), toAndAmount...), t.bulk.number+uint64(i)
	if len(ref) > 0 {
		row[0], nonce = row[0]|refFlag, t.nonce
	}
	for _, field := range []uint64{t.bulk.feeEach, nonce, t.validUntil} {
		row = binary.BigEndian.AppendUint64(row, field)
	}
	if row = append(append(row, byte(len(memo))), memo...); len(ref) > 0 {
		row = binary.BigEndian.AppendUint64(append(row, ref...), t.since)
	}
	if t.dated {
		row[0] |= deadlineFlag
		row = binary.BigEndian.AppendUint64(row, t.deadlineMillis)
	}
	if t.keyed && kind == kindPay {
		row[1+2*keyBytes+4*8] |= keyedFlag
		row = binary.BigEndian.AppendUint32(row, uint32(t.generation))
	}
	return append(append(row, t.bulk.network...), mark...)
}

// matchRows compares each bulk transfer of a block with the transfers that follow it.
func matchRows(chainID ledger.Hash, transfers []transfer) {
	var bulks []int
	for i := range transfers {
		if transfers[i].bulk != nil {
			bulks = append(bulks, i)
		}
	}
	inShares(len(bulks), 1, func(n int) {
		t, after := &transfers[bulks[n]], transfers[bulks[n]+1:]
		rows, ok := t.listedRows()
		if !ok || len(rows) > len(after) {
			return
		}
		for i, row := range rows {
			var listed *transfer
			if t.bulk.paid[i/8]>>(i%8)&1 == 0 {
				signed, _ := readTransfer(chainID, row) // listedRows has made it
				listed, row = &signed, t.row(kindSkipped, i, append(t.from[:], make([]byte, 8)...), nil, nil, row[len(row)-markBytes+networkBytes:])
			}
			if !bytes.Equal(row, after[i].unsigned) {
				return
			}
			state := rowState{isRow: true, isDue: true, kept: t.bulk.feeEach * uint64(len(rows)-1-i)}
			if after[i].rowState = state; listed != nil {
				listed.rowState, after[i].listed = state, listed
			}
		}
		t.bulk.isFollowed = true
	})
}

// bulkFlaw is the part of flaw that concerns bulk transfers and their rows.
func (t *transfer) bulkFlaw() string {
	b := t.bulk
	if b == nil {
		if t.isRow != t.isDue || t.kind == kindSkipped && !t.isRow {
			return "is a row that no bulk transfer just before it has"
		}
		return ""
	}
	switch over, fees := bits.Mul64(b.feeEach, uint64(b.count)); {
	case t.ref == nil || t.to != t.from || t.amount != 0 || b.hasMemo:
		return "is a bulk transfer that lacks a ref, or has a receiver, an amount or a memo"
	case b.count == 0 || b.count > mostRows || over > 0 || fees >= 1<<63 || b.count%8 > 0 && b.paid[b.count/8]>>(b.count%8) > 0:
		return "is a bulk transfer with no rows or too many, or whose fees overflow"
	case sha256.Sum256(b.listed) != b.hash:
		return "lists other rows than its sender signed"
	case !b.isFollowed:
		return "is a bulk transfer that is not followed by just its rows"
	}
	return ""
}

// leastFeePaid is what the least fee in force is compared with.
func (t *transfer) leastFeePaid() uint64 {
	if t.bulk != nil {
		return t.bulk.feeEach
	}
	return t.fee
}

// bulkObstacle says why a bulk transfer, or a row that it skipped, may not be in a block, although all that holds for any
// transfer allows it. For a skipped row, lastUsed is of the ref with which it was signed.
func (a *auditor) bulkObstacle(e *execution, t *transfer, sender holding, head *ledger.Header, lastUsed uint64) string {
	const growth = 109 // at most, from a listed row to one in a block
	switch b, listed := t.bulk, t.listed; {
	case b != nil && uint64(t.size+len(b.listed)+b.count*growth) > a.chain.settings.MaxBlockBytes/4:
		return "is a bulk transfer that could take over a quarter of a block"
	case b != nil && (e.state != nil || a.chain.nonces != nil) && b.number != sender.nonce()+1:
		return "is a bulk transfer that gives its rows the wrong numbers"
	case listed != nil && e.state != nil && lastUsed <= a.chain.window.floor:
		_, flaw := listed.flaw(e.version)
		if _, obstacle := e.obstacle(listed, sender, head); flaw == "" && obstacle == "" {
			return "stands for a row that was skipped, although it could be paid"
		}
	}
	return ""
}

// countBulk follows a bulk transfer that the rules allow.
func (a *auditor) countBulk(t *transfer) {
	skipped := t.bulk.count
	for _, flags := range t.bulk.paid {
		skipped -= bits.OnesCount8(flags)
	}
	if a.inBulk += uint64(t.bulk.count - skipped); skipped > 0 {
		a.chain.skipped.set(shorten(t.id), skipped)
	}
}
