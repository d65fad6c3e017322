package accounts

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A node that asks for a piece often has its keys already, and its values at an earlier height. It says so with a
// summary, and is sent only the difference:
//
//	summary    = bytes of keys:u32 | digest of the keys:14 | digest of the values:14
//	difference = 0x01 | one splice for the keys | splices for the values
//	splice     = keep:uvarint | drop:uvarint | length:uvarint | bytes
//
// A splice keeps so many of the asker's next bytes, drops so many, and adds its own. A whole piece begins with 0x00.
const (
	differenceMark = 1
	digestBytes    = 14
)

func digest(half []byte) []byte {
	sum := sha256.Sum256(half)
	return sum[:digestBytes]
}

// Summarize describes what a node holds of a piece. Either half may be empty, damaged or from any height.
func Summarize(keys, values []byte) ledger.Hash {
	return ledger.Hash(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(keys))), digest(keys), digest(values)))
}

// Difference returns what the sender of a summary lacks of a piece's two halves. The older values are the same
// piece's in another snapshot, or nil. They need not be checked, since they are used only if the asker has the same.
func Difference(summary ledger.Hash, keys, values, older []byte) []byte {
	held := int(binary.BigEndian.Uint32(summary[:]))
	keysDigest, valuesDigest := summary[4:4+digestBytes], summary[4+digestBytes:]
	if held > len(keys) || !bytes.Equal(digest(keys[:held]), keysDigest) {
		held = 0
	}
	const framingBytes = 32
	out := append(make([]byte, 0, framingBytes+len(keys)-held+len(values)), differenceMark)
	out = appendSplice(out, held, 0, keys[held:])
	switch {
	case bytes.Equal(digest(values), valuesDigest):
		return appendSplice(out, len(values), 0, nil)
	case len(older) >= pieceHeaderBytes && bytes.Equal(digest(older), valuesDigest):
		out = appendSplice(out, 0, pieceHeaderBytes, values[:pieceHeaderBytes])
		return appendChanges(out, older[pieceHeaderBytes:], values[pieceHeaderBytes:])
	}
	return appendSplice(out, 0, 0, values)
}

// appendChanges appends a splice for each account that has changed, and one for all that are new.
func appendChanges(out, older, newer []byte) []byte {
	same := 0
	for len(older) > 0 && len(newer) > 0 {
		was, is := firstValue(older), firstValue(newer)
		if bytes.Equal(was, is) {
			same += len(was)
		} else {
			out, same = appendSplice(out, same, len(was), is), 0
		}
		older, newer = older[len(was):], newer[len(is):]
	}
	return appendSplice(out, same, 0, newer)
}

// firstValue returns the bytes of the first balance and nonce, or all that are left if those are cut short.
func firstValue(values []byte) []byte {
	ended := 0
	for i, b := range values {
		if ended += int(^b >> 7); ended == 2 { // a uvarint ends with a byte whose top bit is clear
			return values[:i+1]
		}
	}
	return values
}

func appendSplice(out []byte, keep, drop int, add []byte) []byte {
	for _, field := range [...]int{keep, drop, len(add)} {
		out = binary.AppendUvarint(out, uint64(field))
	}
	return append(out, add...)
}

// Restore returns the piece that a peer's reply stands for, given the halves that were summarized to that peer.
// If the reply is false it returns something that CheckPiece refuses.
func Restore(reply, keys, values []byte) []byte {
	if len(reply) == 0 || reply[0] != differenceMark {
		return reply
	}
	newKeys, _, reply := splice(nil, keys, reply[1:])
	newValues := make([]byte, 0, len(values)+len(reply))
	for len(reply) > 0 {
		newValues, values, reply = splice(newValues, values, reply)
	}
	size := min(PieceBytes, pieceHeaderBytes+len(newKeys)/KeyBytes*ledger.AccountBytes)
	return Join(make([]byte, 0, size), newKeys, newValues)
}

// splice applies the first of some splices, and returns what is left of old and of them. A malformed one gives nothing.
func splice(out, old, splices []byte) (_, restOfOld, restOfSplices []byte) {
	var fields [3]int
	for i := range fields {
		field, n := binary.Uvarint(splices)
		if n <= 0 || field > PieceBytes {
			return nil, nil, nil
		}
		fields[i], splices = int(field), splices[n:]
	}
	keep, drop, length := fields[0], fields[1], fields[2]
	if keep+drop > len(old) || length > len(splices) {
		return nil, nil, nil
	}
	return append(append(out, old[:keep]...), splices[:length]...), old[keep+drop:], splices[length:]
}
