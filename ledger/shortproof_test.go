package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestAShortBalanceProofStandsForExactlyTheProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := new(ledger.BalanceProof).Bytes()
		fixed := data[len("QWb1"):][:ledger.AccountProofBytes+len(codec.Encode(new(ledger.Header)))]
		for len(fixed) > 0 {
			kept := rapid.IntRange(1, 600).Draw(t, "kept")
			copy(fixed, rapid.SliceOfN(rapid.Byte(), kept, kept).Draw(t, "bytes"))
			fixed = fixed[min(len(fixed), kept+rapid.IntRange(0, 600).Draw(t, "zeros")):]
		}
		proof, err := ledger.ParseBalanceProof(data)
		require.NoError(t, err)
		short := proof.AppendShort([]byte("before"))
		require.Equal(t, "before", string(short[:6]))
		short = short[6:]

		again, err := ledger.ParseShortBalanceProof(short)
		require.NoError(t, err)
		require.Equal(t, data, again.Bytes())
		_, err = ledger.ParseShortBalanceProof(short[:rapid.IntRange(0, len(short)-1).Draw(t, "cut")])
		require.ErrorIs(t, err, codec.ErrMalformed)
		_, err = ledger.ParseShortBalanceProof(append([]byte{0, 1}, short...))
		require.ErrorIs(t, err, codec.ErrMalformed)
	})
}

func TestAShortBalanceProofHasNoZerosAndRepeatsNoHash(t *testing.T) {
	proof := new(ledger.BalanceProof)
	empty := len(proof.AppendShort(nil))
	require.Less(t, empty, 130)
	header := &proof.Header
	header.Epoch.Signers, header.Epoch.Settings = ledger.StateRoot(1, ledger.Hash{}), ledger.StateRoot(2, ledger.Hash{})
	header.NextSigners, header.NextSettings = header.Epoch.Signers, header.Epoch.Settings
	require.InDelta(t, empty+2*len(ledger.Hash{}), len(proof.AppendShort(nil)), 2)
}
