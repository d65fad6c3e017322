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
		// The reader has held nothing, this very proof, or one of another tenure.
		other := *proof
		other.Header.Turn.Attempt++
		held := rapid.SampledFrom([]*ledger.Held{nil, proof.Held(), other.Held()}).Draw(t, "held")
		short := proof.AppendShort([]byte("before"), held.Offer(ledger.Key(proof.Account.Leaf[:])))
		require.Equal(t, "before", string(short[:6]))
		short = short[6:]

		again, err := ledger.ParseShortBalanceProof(short, held)
		require.NoError(t, err)
		require.Equal(t, data, again.Bytes())
		_, err = ledger.ParseShortBalanceProof(short[:rapid.IntRange(0, len(short)-1).Draw(t, "cut")], held)
		require.ErrorIs(t, err, codec.ErrMalformed)
		_, err = ledger.ParseShortBalanceProof(append([]byte{short[0], 0, 1}, short[1:]...), held)
		require.ErrorIs(t, err, codec.ErrMalformed)
	})
}

func TestAShortBalanceProofHasNoZerosAndRepeatsNoHash(t *testing.T) {
	proof := new(ledger.BalanceProof)
	empty := len(proof.AppendShort(nil, ledger.Offer{}))
	require.Less(t, empty, 130)
	header := &proof.Header
	header.Epoch.Signers, header.Epoch.Settings = ledger.StateRoot(1, ledger.Hash{}), ledger.StateRoot(2, ledger.Hash{})
	header.NextSigners, header.NextSettings = header.Epoch.Signers, header.Epoch.Settings
	require.InDelta(t, empty+2*len(ledger.Hash{}), len(proof.AppendShort(nil, ledger.Offer{})), 2)
}

func TestAShortBalanceProofLeavesOutOnlyWhatItsReaderHolds(t *testing.T) {
	full := &ledger.BalanceProof{Account: ledger.AccountProof{Accounts: 16, Position: 9}}
	for i := range uint64(ledger.AccountsPerLeaf) {
		key := ledger.IdleAccount(i)
		copy(full.Account.Leaf[i*ledger.AccountBytes:], key[:])
	}
	full.Header.Producer = ledger.IdleAccount(99)
	earlier, account := *full, ledger.IdleAccount(1)
	earlier.Account.Accounts--
	clear(earlier.Account.Leaf[7*ledger.AccountBytes:])
	saved := func(proof *ledger.BalanceProof, held *ledger.Held, account ledger.Key) int {
		short := proof.AppendShort(nil, held.Offer(account))
		again, err := ledger.ParseShortBalanceProof(short, held)
		require.NoError(t, err)
		require.Equal(t, proof.Bytes(), again.Bytes())
		return len(proof.AppendShort(nil, ledger.Offer{})) - len(short)
	}
	require.Greater(t, saved(full, full.Held(), account), 9*32)
	require.InDelta(t, 32, saved(full, full.Held(), ledger.IdleAccount(8)), 4, "another leaf")
	require.InDelta(t, 32, saved(full, earlier.Held(), account), 4, "the leaf has since been filled")
	require.InDelta(t, 32, saved(&earlier, full.Held(), account), 4, "the gateway is behind")

	short := full.AppendShort(nil, full.Held().Offer(account))
	_, err := ledger.ParseShortBalanceProof(short, nil)
	require.ErrorIs(t, err, codec.ErrMalformed)
	short[0] = 4
	_, err = ledger.ParseShortBalanceProof(short, full.Held())
	require.ErrorIs(t, err, codec.ErrMalformed)
}
