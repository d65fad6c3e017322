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
	bulk := func(terms ledger.Payment, rows ...ledger.Row) *ledger.Order {
		terms.Ref = ledger.NewUnnamedRef()
		listed, err := terms.InBulk(chainID, from, rows)
		require.NoError(t, err)
		order, err := listed.Order(chainID, from, ledger.Policy{})
		require.NoError(t, err)
		return order
	}
	type fields = map[string]any
	read := func(file fields) (*ledger.Payout, error) {
		data, err := json.Marshal(file)
		require.NoError(t, err)
		payout := new(ledger.Payout)
		return payout, json.Unmarshal(data, payout)
	}
	terms := ledger.Payment{Nonce: 7, Fee: 1}
	first, next := bulk(terms, row(0), row(1)), bulk(ledger.Payment{Nonce: 10, Fee: 1}, row(2))
	plain, err := ledger.Payment{To: from, Amount: 9, Nonce: 10, Fee: 1, Ref: ledger.NewUnnamedRef()}.Order(chainID, from, ledger.Policy{})
	require.NoError(t, err)
	for why, file := range map[string]fields{
		"a claim":             {"bulk": bulk(ledger.Payment{Nonce: 7, Fee: 1, Since: 5}, row(2))},
		"a row twice":         {"bulk": bulk(terms, row(1), row(1))},
		"a row with no ref":   {"bulk": bulk(terms, ledger.Row{To: from, Amount: 1})},
		"a total that wraps":  {"bulk": bulk(terms, row(1), ledger.Row{To: from, Amount: 1<<63 - 7, Ref: row(2).Ref})},
		"a payment by itself": {"bulk": plain},
		"nothing":             {},
		"several parts":       {"parts": []any{first, next}},
		"a list of two":       {"bulk": []any{first, next}},
		"a part beside it":    {"bulk": first, "parts": []any{next}},
	} {
		_, err := read(file)
		require.Error(t, err, why)
	}

	payout, err := read(fields{"bulk": first})
	require.NoError(t, err)
	other, err := read(fields{"bulk": bulk(terms, row(0), row(3))})
	require.NoError(t, err)
	require.NoError(t, other.Sign(signer))
	require.Error(t, payout.Merge(other))
	require.Equal(t, 1, payout.Missing())
	for i, shown := range payout.Rows() {
		require.Equal(t, row(i).Ref, shown.Ref)
	}
}
