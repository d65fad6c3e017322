package ledger_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAPayoutsFileHasOnlyWhatItsSignersWereShown(t *testing.T) {
	signer := ledger.DevKey(1)
	from := ledger.KeyOf(signer)
	row := func(i int) ledger.Row {
		return ledger.Row{To: ledger.KeyOf(ledger.DevKey(2)), Amount: 5, Ref: ledger.NamedRef(from, fmt.Sprint(i))}
	}
	part := func(terms ledger.Payment, rows ...ledger.Row) *ledger.Order {
		terms.Ref = ledger.NewUnnamedRef()
		bulk, err := terms.InBulk(chainID, from, rows)
		require.NoError(t, err)
		order, err := bulk.Order(chainID, from, ledger.Policy{})
		require.NoError(t, err)
		return order
	}
	read := func(parts ...*ledger.Order) (*ledger.Payout, error) {
		file, err := json.Marshal(map[string]any{"parts": parts})
		require.NoError(t, err)
		payout := new(ledger.Payout)
		return payout, json.Unmarshal(file, payout)
	}
	first, next, signed := part(ledger.Payment{Nonce: 7, Fee: 1}, row(0), row(1)), ledger.Payment{Nonce: 10, Fee: 1}, part(ledger.Payment{Nonce: 10, Fee: 1}, row(2))
	require.NoError(t, signed.Sign(signer))
	plain, err := ledger.Payment{To: from, Amount: 9, Nonce: 10, Fee: 1, Ref: ledger.NewUnnamedRef()}.Order(chainID, from, ledger.Policy{})
	require.NoError(t, err)
	for why, second := range map[string]*ledger.Order{
		"a gap":               part(ledger.Payment{Nonce: 11, Fee: 1}, row(2)),
		"another fee":         part(ledger.Payment{Nonce: 10, Fee: 900}, row(2)),
		"another expiry":      part(ledger.Payment{Nonce: 10, Fee: 1, ValidUntil: 5}, row(2)),
		"a claim":             part(ledger.Payment{Nonce: 10, Fee: 1, Since: 5}, row(2)),
		"a row twice":         part(next, row(1)),
		"a row with no ref":   part(next, ledger.Row{To: from, Amount: 1}),
		"a total that wraps":  part(next, ledger.Row{To: from, Amount: 1<<63 - 1, Ref: row(2).Ref}),
		"other signers":       signed,
		"a payment by itself": plain,
	} {
		_, err := read(first, second)
		require.Error(t, err, why)
	}
	_, err = read()
	require.Error(t, err)

	payout, err := read(first, part(next, row(2)))
	require.NoError(t, err)
	other, err := read(first, part(next, row(3)))
	require.NoError(t, err)
	require.NoError(t, other.Sign(signer))
	require.Error(t, payout.Merge(other))
	require.Equal(t, 1, payout.Missing(), "not even the part that both have is merged")
	for i, shown := range payout.Rows() {
		require.Equal(t, row(i).Ref, shown.Ref)
	}
}
