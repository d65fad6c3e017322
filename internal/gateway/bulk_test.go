package gateway

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func (w *world) bulk(from uint64, rows []ledger.Row) ledger.Transfer {
	account, height := w.chain.Account(key(from))
	p, err := ledger.Payment{Fee: w.genesis.Settings.MinFee, Ref: ledger.NewUnnamedRef(), Since: height, Nonce: account.Nonce}.InBulk(w.genesis.ChainID(), key(from), rows)
	require.NoError(w.t, err)
	return p.Sign(w.genesis.ChainID(), ledger.DevKey(from))
}

// placed returns a bulk transfer and its rows, as the next block would have them.
func (w *world) placed(bulk ledger.Transfer) []ledger.Transfer {
	_, _, draft := w.chain.Next()
	require.NoError(w.t, draft.Apply(bulk))
	return draft.Placed([]ledger.Transfer{bulk})
}

func TestEachRowOfABulkTransferHasASmallReceiptThatShowsNoOtherRow(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal(w.ordered(0, "paid before"))
	rows := make([]ledger.Row, ledger.MaxBulkRows)
	for i := range rows {
		rows[i] = ledger.Row{To: ledger.IdleAccount(uint64(1000 + i)), Amount: max(w.genesis.Settings.Reserve, 1), Memo: bytes.Repeat([]byte("m"), ledger.MaxMemoBytes), Ref: ledger.NewUnnamedRef()}
	}
	rows[7].Ref = ledger.NamedRef(key(0), "paid before")
	bulk := w.bulk(0, rows)
	block := w.placed(bulk)
	require.Equal(t, api.CodeMalformed, s.send(block[1], "").Code, "a row cannot be sent alone")

	reply := later(func() answer { return s.send(bulk, "?wait=confirmed") })
	s.awaitWaiters(1)
	w.seal(block...)
	result := as[api.Result](reply())
	require.Equal(t, []any{api.Confirmed, 1}, []any{result.Status, result.Skipped})
	require.Equal(t, result, as[api.Result](s.send(bulk, "")))
	require.Equal(t, api.Confirmed, as[api.Result](s.send(block[1], "")).Status)

	row := as[api.Transfer](s.about(block[3], ""))
	require.Equal(t, []any{"pay", rows[2].To.String(), true}, []any{row.Kind, row.To, row.Row})
	require.Equal(t, "skipped", as[api.Transfer](s.about(block[8], "")).Kind)
	data := unhex(t, as[api.Receipt](s.about(block[3], "/receipt")).Receipt)
	receipt, err := ledger.ParseReceipt(data)
	require.NoError(t, err)
	proven, err := receipt.Verify(w.genesis)
	require.NoError(t, err)
	require.Equal(t, block[3], proven.Transfer)
	require.Less(t, len(data), 1500)
	require.False(t, slices.ContainsFunc(slices.Delete(rows, 2, 3), func(other ledger.Row) bool { return bytes.Contains(data, other.To[:]) }))
}

func TestRowsAreReadFromTheDiskWhereverTheyFallOnItsPages(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal()
	_, _, draft := w.chain.Next()
	var sent []ledger.Transfer
	for i, count := range []int{1, 60, 0, 200, 63, 64, 0, 0, 130} {
		next := w.ordered(0, fmt.Sprint(i))
		if count > 0 {
			next = w.bulk(0, slices.Repeat([]ledger.Row{{To: key(1), Amount: uint64(i % 4)}}, count))
		}
		require.NoError(t, draft.Apply(next))
		sent = append(sent, next)
	}
	block := draft.Placed(sent)
	w.seal(block...)
	for s.settle(); s.store.IsRecent(2); s.settle() {
		w.seal()
	}
	for i, want := range block {
		got := as[api.Transfer](s.about(want, ""))
		require.Equal(t, []any{uint32(i), hex.EncodeToString(want)}, []any{got.Index, got.Raw})
	}
	require.Len(t, as[api.History](s.get("/v1/accounts/"+key(0).String()+"/transfers?limit=1000")).Transfers, len(block))
}

func TestABulkTransferMayBeSentAgainWithItsOutcome(t *testing.T) {
	w := newWorld(t)
	s := w.open()
	w.seal()
	for count := 1; count <= 3; count++ {
		bulk := w.bulk(0, slices.Repeat([]ledger.Row{{To: key(1), Amount: 1}}, count))
		block := w.placed(bulk)
		require.Equal(t, api.Pending, as[api.Result](s.settle().send(block[0], "")).Status)
		pending := as[api.Transfer](s.about(bulk, ""))
		require.Equal(t, []any{hex.EncodeToString(bulk), bulk.Fee()}, []any{pending.Raw, pending.Fee})
		w.seal(block...)
		require.Equal(t, api.Confirmed, as[api.Result](s.settle().send(block[0], "")).Status)
	}
}
