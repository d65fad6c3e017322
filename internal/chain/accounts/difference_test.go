package accounts

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

func pieceOf(list []Account) []byte {
	piece := make([]byte, pieceHeaderBytes)
	binary.BigEndian.PutUint64(piece, uint64(len(list)))
	for i, a := range list {
		var r accountRecord
		*r.key() = ledger.IdleAccount(uint64(i))
		r.setAccount(a)
		piece = append(piece, r[:]...)
	}
	return piece
}

func TestADifferenceRestoresThePieceWhateverTheAskerHolds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		anyAccount := rapid.Make[Account]()
		before := rapid.SliceOfN(anyAccount, 1, 30).Draw(t, "before")
		after := slices.Concat(before, rapid.SliceOfN(anyAccount, 0, 3).Draw(t, "new"))
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(before)-1), 0, 5).Draw(t, "changed") {
			after[i] = anyAccount.Draw(t, "to")
		}
		if rapid.Bool().Draw(t, "backwards") {
			before, after = after, before
		}
		spoil := func(half []byte) []byte {
			half, at := slices.Clone(half), rapid.IntRange(0, len(half)-1).Draw(t, "at")
			switch rapid.IntRange(0, 4).Draw(t, "damage") {
			case 3:
				return half[:at]
			case 4:
				half[len(half)-1-at] ^= 0x80
			}
			return half
		}
		oldKeys, oldValues := Split(nil, nil, pieceOf(before))
		heldKeys, heldValues := spoil(oldKeys), spoil(oldValues)
		keys, values := Split(nil, nil, pieceOf(after))
		for _, older := range [][]byte{nil, oldValues, heldValues} {
			reply := Difference(Summarize(heldKeys, heldValues), keys, values, older)
			require.Equal(t, pieceOf(after), Restore(reply, heldKeys, heldValues))
		}
	})
}

func FuzzRestore(f *testing.F) {
	keys, values := Split(nil, nil, pieceOf([]Account{{Balance: 1, Nonce: 2}, {Balance: 300, Nonce: 4}}))
	f.Add(Difference(Summarize(keys, values), keys, values, nil))
	f.Add([]byte{differenceMark, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 1, 1})
	f.Add([]byte{differenceMark, 64, 1, 0})
	f.Add([]byte{differenceMark, 64, 0, 0, 0, 0, 9})
	f.Fuzz(func(t *testing.T, reply []byte) {
		require.LessOrEqual(t, len(Restore(reply, keys, values)), 2*(len(reply)+len(keys)+len(values)))
	})
}
