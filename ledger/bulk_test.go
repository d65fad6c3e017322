package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const bulkVectorsFile = "testdata/bulk.json"

var payroll = []ledger.Row{
	{To: payee, Amount: 250, Ref: ledger.NamedRef(payer, "wages 1")},
	{To: ledger.KeyOf(ledger.DevKey(2)), Amount: 1 << 40, Memo: []byte("March")},
	{To: payee, Amount: 0, Memo: bytes.Repeat([]byte("m"), ledger.MaxMemoBytes), Ref: ledger.NamedRef(payer, "wages 3")},
}

// bulkPayment has a fixed salt, so that the vectors stay as they are.
func bulkPayment(t testing.TB, rows []ledger.Row, change func(*ledger.Payment)) ledger.Transfer {
	p := ledger.Payment{Fee: 2, Nonce: 7, Ref: ledger.Ref{1, 2, 3}, Since: 100}
	change(&p)
	p, err := p.InBulk(chainID, payer, rows)
	require.NoError(t, err)
	salted := p.Sign(chainID, ledger.DevKey(0))
	saltAt := 98 + 24 + 8 + 8*min(p.DeadlineMillis, 1)
	copy(salted[saltAt:], "sixteen of salt.")
	return salted.Payment().Sign(chainID, ledger.DevKey(0))
}

func placed(bulk ledger.Transfer, number uint64, paid ...int) []ledger.Transfer {
	outcome := ledger.Outcome{Number: number}
	for _, row := range paid {
		outcome.SetPaid(row)
	}
	bulk = slices.Clone(bulk)
	bulk.SetOutcome(&outcome)
	return ledger.WithRows([]ledger.Transfer{bulk})
}

func TestABulkTransferIsVoidIfAnythingButItsOutcomeIsCutOrChanged(t *testing.T) {
	original := bulkPayment(t, payroll, dated)
	require.True(t, original.Verify(chainID))
	outcomeAt := len(original) - len(ledger.Signature{}) - 9
	for i := range original {
		_, err := ledger.ParseTransfer(original[:i:i])
		require.Error(t, err)
		for bit := range 8 {
			changed := bytes.Clone(original)
			changed[i] ^= 1 << bit
			if parsed, err := ledger.ParseTransfer(changed); err == nil && parsed.Verify(chainID) {
				require.True(t, outcomeAt <= i && i < outcomeAt+9, "byte %d", i)
				require.True(t, parsed.SameID(original) && parsed.ID(chainID) == original.ID(chainID))
			}
		}
	}
}

func TestNoOrderFileHidesRowsFromACoSigner(t *testing.T) {
	from := ledger.KeyOf(ledger.DevKey(1))
	p, err := ledger.Payment{Ref: ledger.NewUnnamedRef()}.InBulk(ledger.Hash{1}, from, []ledger.Row{{To: ledger.Key{2}, Amount: 5}})
	require.NoError(t, err)
	order, err := p.Order(ledger.Hash{1}, from, ledger.Policy{})
	require.NoError(t, err)
	file, err := order.MarshalJSON()
	require.NoError(t, err)
	require.ErrorContains(t, new(ledger.Order).UnmarshalJSON(file), "signed only by a wallet with all its keys")
}

func TestARowIsAPaymentThatNobodyCanSendAlone(t *testing.T) {
	block := placed(bulkPayment(t, payroll, dated), 9, 0, 1)
	split, err := ledger.SplitTransfers(nil, slices.Concat(block...))
	require.NoError(t, err)
	require.Equal(t, block, split)
	require.True(t, ledger.AllSignedParallel(chainID, block))
	require.Equal(t, []bool{true, false, false, false}, ledger.CheckSignatures(chainID, block))
	for i, want := range []ledger.Payment{
		{Kind: ledger.Pay, To: payee, Amount: 250, Nonce: 7, Ref: payroll[0].Ref, Since: 100, Memo: []byte{}},
		{Kind: ledger.Pay, To: payroll[1].To, Amount: 1 << 40, Nonce: 10, Memo: []byte("March")},
		{Kind: ledger.Skipped, To: payer, Nonce: 11, Memo: []byte{}},
	} {
		row := block[1+i]
		want.Fee, want.DeadlineMillis, want.Tag = 2, aDeadline, []byte{}
		require.Equal(t, want, row.Payment())
		require.False(t, row.Verify(chainID) || ledger.AllSigned(chainID, []ledger.Transfer{row, block[0]}))
		require.True(t, row.IsSignedFor(chainID) && !row.IsSignedFor(ledger.Hash{9}))
		require.ErrorIs(t, row.CheckRules(ledger.BulkTransfers.Since()-1), ledger.ErrNeedsVersion4)
		for size := range row {
			_, err := ledger.ParseTransfer(row[:size:size])
			require.Error(t, err)
		}
	}
	require.Zero(t, block[0].Fee())
}

func TestEqualRowsHaveOtherIDsAndLeavesThatNoPayeeCanGuess(t *testing.T) {
	seen := map[ledger.Hash]bool{}
	for range 2 {
		p, err := ledger.Payment{Ref: ledger.Ref{1}}.InBulk(chainID, payer, []ledger.Row{payroll[0], payroll[0]})
		require.NoError(t, err)
		for _, row := range p.Sign(chainID, ledger.DevKey(0)).AppendRows(nil) {
			seen[row.ID(chainID)], seen[ledger.LeafHash(row)] = true, true
		}
	}
	require.Len(t, seen, 8)
}

func TestTheLongestBulkTransferKeepsToItsBounds(t *testing.T) {
	for _, count := range []int{1, 2, ledger.MaxBulkRows} {
		long := payroll[2]
		long.Amount = 1
		bulk, all := bulkPayment(t, slices.Repeat([]ledger.Row{long}, count), dated), make([]int, count)
		for i := range all {
			all[i] = i
		}
		block := placed(bulk, 1, all...)
		_, err := ledger.ParseTransfer(bulk)
		require.NoError(t, err)
		require.LessOrEqual(t, ledger.TransferBytes(block), min(bulk.BlockBytes(), len(block)*ledger.MaxTransferBytes))
		require.LessOrEqual(t, bulk.BlockBytes(), bulk.Weight()*ledger.WeightBytes)
		require.Equal(t, bulk.Weight(), ledger.TotalWeight(block))
		short := placed(bulkPayment(t, slices.Repeat([]ledger.Row{{To: payee, Amount: 1}}, count), func(*ledger.Payment) {}), 1)
		require.GreaterOrEqual(t, ledger.TransferBytes(short), len(short)*ledger.MinTransferBytes)
	}
	_, err := ledger.Payment{Ref: ledger.Ref{1}}.InBulk(chainID, payer, make([]ledger.Row, ledger.MaxBulkRows+1))
	require.ErrorContains(t, err, "1 to 1024 rows")
}

func flawedBulks(t testing.TB) (list []flawed) {
	bulk := bulkPayment(t, payroll, func(*ledger.Payment) {})
	block := placed(bulk, 9, 0, 1)
	add := func(why string, of ledger.Transfer, at int, flip byte) {
		changed := slices.Clone(of)
		changed[(at+len(of))%len(of)] ^= flip
		list = append(list, flawed{hex.EncodeToString(changed), why})
	}
	const toAt, amountEnd, feeAt, countEnd = 33, 72, 73, 98 + 24 + 25
	add("to its own sender", bulk, toAt+9, 1)
	add("is of 0", bulk, amountEnd, 1)
	add("fit in 63 bits", bulk, feeAt, 0x40)
	add("not those that were signed", bulk, 200, 1)
	add("follow the last row", bulk, countEnd, 1)
	add("row 3 is cut short", bulk, countEnd, 7)
	add("names a row", bulk, -65, 8)
	add("has no tag", block[2], 0, 0x03)
	add("a skipped row is of 0", block[3], amountEnd, 1)
	add("above 0", block[3], 0, 0x0d)
	add("only a row", ledger.Payment{Kind: ledger.Skipped, To: payer}.Sign(chainID, ledger.DevKey(0)), 0, 0)
	p := bulk.Payment()
	p.Memo = []byte("payroll")
	add("has no memo", p.Sign(chainID, ledger.DevKey(0)), 0, 0)
	p.Memo, p.Ref = nil, ledger.Ref{}
	add("needs a ref", p.Sign(chainID, ledger.DevKey(0)), 0, 0)
	return list
}

// The vectors are for clients in other languages.
func TestTheBulkVectorsAreCurrent(t *testing.T) {
	for _, f := range flawedBulks(t) {
		data, _ := hex.DecodeString(f.Transfer)
		_, err := ledger.ParseTransfer(data)
		require.ErrorContains(t, err, f.Why)
	}
	var bulks, listed []any
	for _, row := range payroll {
		listed = append(listed, map[string]any{"to": row.To, "amount": row.Amount, "memo": hex.EncodeToString(row.Memo), "ref": row.Ref})
	}
	for _, change := range []func(*ledger.Payment){func(*ledger.Payment) {}, func(p *ledger.Payment) { p.ValidUntil, p.DeadlineMillis = 104, aDeadline }} {
		signed := bulkPayment(t, payroll, change)
		var block []any
		for _, x := range placed(signed, 9, 0, 1) {
			block = append(block, map[string]any{
				"transfer": hex.EncodeToString(x), "id": x.ID(chainID), "kind": x.Kind(), "to": x.To(), "amount": x.Amount(), "fee": x.Fee(),
				"nonce": x.SignedNonce(), "memo": hex.EncodeToString(x.Memo()), "ref": x.Ref(), "deadline_ms": x.DeadlineMillis(),
			})
		}
		bulks = append(bulks, map[string]any{"signed": hex.EncodeToString(signed), "weight": signed.Weight(), "block_bytes": signed.BlockBytes(), "block": block})
	}
	made, err := json.MarshalIndent(map[string]any{"chain_id": chainID, "rows": listed, "bulks": bulks, "malformed": flawedBulks(t)}, "", "\t")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(bulkVectorsFile, append(made, '\n'), 0o644))
	}
	saved, err := os.ReadFile(bulkVectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(saved), string(made), "run go test ./ledger -update")
}
