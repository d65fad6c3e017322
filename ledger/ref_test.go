package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const (
	refVectorsFile = "testdata/refs.json"
	aDeadline      = 1_800_000_007_000
)

var payer, payee = ledger.KeyOf(ledger.DevKey(0)), ledger.KeyOf(ledger.DevKey(1))

func refPayment(change func(*ledger.Payment)) ledger.Transfer {
	p := ledger.Payment{To: payee, Amount: 250, Fee: 2, Nonce: 7, Ref: ledger.NamedRef(payer, "invoice 77"), Since: 100}
	change(&p)
	return p.Sign(chainID, ledger.DevKey(0))
}

func dated(p *ledger.Payment) { p.DeadlineMillis = aDeadline }

func refTransfers() []ledger.Transfer {
	claimed := func(p *ledger.Payment) { p.Ref, p.Since = ledger.Ref{1, 2, 3}, 99 }
	return append(market.Exchange(market.Leg(dollarPurse, 10_000, noted, dated), market.Leg(pesoPurse, 170_500, dated)),
		refPayment(func(*ledger.Payment) {}),
		refPayment(func(p *ledger.Payment) { p.Ref, p.Since = ledger.Ref{0x7f, 15: 1}, 0 }),
		refPayment(func(p *ledger.Payment) {
			p.Memo, p.ValidUntil, p.DeadlineMillis = bytes.Repeat([]byte("m"), 64), 104, aDeadline
		}),
		refPayment(func(p *ledger.Payment) { p.To, p.Amount, p.Memo = payer, 0, []byte("cancelled") }),
		refPayment(func(p *ledger.Payment) { p.Ref, p.Since, p.DeadlineMillis = ledger.Ref{}, 0, ledger.MaxDeadlineMillis }),
		refPayment(func(p *ledger.Payment) {
			p.Ref, p.Since, p.Tag, p.DeadlineMillis = ledger.Ref{}, 0, []byte("12345678"), 1
		}),
		market.Hold(dollarPurse, 10_001, 60, claimed), market.Hold(pesoPurse, 170_520, 60, claimed, dated), market.Take(pesoPurse, 500, noted, dated))
}

func flawedRefTransfers() (list []flawed) {
	add := func(why string, t ledger.Transfer) { list = append(list, flawed{hex.EncodeToString(t), why}) }
	const memoAt = 98
	with := func(t ledger.Transfer, flag byte, field ...byte) ledger.Transfer {
		return slices.Concat([]byte{t[0] | flag}, t[1:memoAt], field, t[memoAt:])
	}
	plain, claim := ledger.Payment{To: payee, Amount: 1}.Sign(chainID, ledger.DevKey(0)), bytes.Repeat([]byte{1}, 24)
	add("cannot have both", refPayment(func(p *ledger.Payment) { p.Tag = []byte("12345678") }))
	add("never all zeros", with(plain, 0x40, make([]byte, 24)...))
	add("above 0", refPayment(func(p *ledger.Payment) { p.Amount = 0 }))
	add("above 0", ledger.Payment{To: payer}.Sign(chainID, ledger.DevKey(0)))
	add("only an account's owner", with(market.Govern(ledger.Seize, pesoPurse, 9), 0x40, claim...))
	add("only an account's owner", with(market.Take(pesoPurse, 1), 0x40, claim...))
	add("only an account's owner", with(market.Return(pesoPurse), 0x40, claim...))
	add("only an account's owner", with(aPair()[1], 0x40, claim...))
	add("a deadline is in Unix milliseconds", with(plain, 0x20, make([]byte, 8)...))
	add("a deadline is in Unix milliseconds", refPayment(func(p *ledger.Payment) { p.DeadlineMillis = ledger.MaxDeadlineMillis + 1 }))
	add("a return is from a pocket", with(market.Return(pesoPurse), 0x20, 0, 0, 0, 0, 0, 0, 0, 1))
	add("unknown kind", with(plain, 0x0e))
	return list
}

func TestEachRuleOfARefsAndADeadlinesBytes(t *testing.T) {
	for _, f := range flawedRefTransfers() {
		data, _ := hex.DecodeString(f.Transfer)
		_, err := ledger.ParseTransfer(data)
		require.ErrorContains(t, err, f.Why)
	}
	_, err := ledger.Payment{To: payee, Amount: 1, Since: 5}.Order(chainID, payer, ledger.Policy{})
	require.ErrorContains(t, err, "only a transfer with a ref")
	_, err = ledger.NewTrade(chainID, market.Leg(dollarPurse, 1, dated), market.Leg(pesoPurse, 1))
	require.ErrorContains(t, err, "same height and time")
}

func TestRefsAndDeadlinesNeedVersion4(t *testing.T) {
	for _, transfer := range refTransfers() {
		for version := range ledger.RefTransfers.Since() {
			require.ErrorIs(t, transfer.CheckRules(version), ledger.ErrNeedsVersion4)
		}
		require.NoError(t, transfer.CheckRules(ledger.RefTransfers.Since()))
	}
}

func TestARefTransferIsVoidIfItIsCutOrChanged(t *testing.T) {
	all := refTransfers()
	split, err := ledger.SplitTransfers(nil, slices.Concat(all...))
	require.NoError(t, err)
	require.Equal(t, all, split)
	require.True(t, ledger.AllSigned(chainID, all))
	for _, original := range all {
		require.LessOrEqual(t, len(original), original.Weight()*ledger.WeightBytes)
		if original.Kind() == ledger.Pay {
			require.Equal(t, original, original.Payment().Sign(chainID, ledger.DevKey(0)))
		}
		for i := range original {
			_, err := ledger.ParseTransfer(original[:i:i])
			require.Error(t, err)
			for _, bit := range []byte{0x01, 0x20, 0x40, 0x80} {
				changed := bytes.Clone(original)
				changed[i] ^= bit
				parsed, err := ledger.ParseTransfer(changed)
				require.True(t, err != nil || !parsed.Verify(chainID), "byte %d of a %v", i, original.Kind())
			}
		}
	}
}

func TestNoNameGivesAnUnnamedRefOrAnotherAccountsStub(t *testing.T) {
	for i := range 200 {
		name := string(rune('a' + i))
		require.True(t, ledger.NamedRef(payer, name).IsNamed())
		require.False(t, ledger.NewUnnamedRef().IsNamed())
	}
	ref := ledger.NamedRef(payer, "a")
	require.NotEqual(t, ref, ledger.NamedRef(payee, "a"))
	require.NotEqual(t, ledger.StubOf(payer, ref), ledger.StubOf(payee, ref))

	var read ledger.Ref
	require.NoError(t, read.UnmarshalText([]byte(ref.String())))
	require.Equal(t, ref, read)
	require.ErrorContains(t, read.UnmarshalText([]byte("invoice 77")), "32 hex digits")
	require.ErrorContains(t, read.UnmarshalText([]byte("abcd")), "32 hex digits")
}

func TestTheFenceSharesARecordWithTheOtherFlags(t *testing.T) {
	record := make([]byte, ledger.AccountBytes)
	for _, account := range []ledger.Account{
		{Balance: 5, Nonce: 1<<58 - 1, Fenced: true, Rekeyed: true}, {Opened: true}, {Nonce: 1, Fenced: true, Frozen: true}, {Nonce: 3, Deadline: ledger.MaxDeadline},
	} {
		account.Put(record)
		require.Equal(t, account, ledger.AccountIn(record))
	}
}

func TestATransferExpiresAtItsHeightOrItsDeadlineWhicheverComesFirst(t *testing.T) {
	transfer := refPayment(func(p *ledger.Payment) { p.ValidUntil, p.DeadlineMillis = 104, aDeadline })
	require.False(t, transfer.ExpiredOn(aDeadline))
	require.False(t, transfer.ExpiredAfter(&ledger.Header{Height: 103, TimeMillis: aDeadline - 1}))
	require.True(t, transfer.ExpiredAfter(&ledger.Header{Height: 103, TimeMillis: aDeadline}))
	require.True(t, transfer.ExpiredAfter(&ledger.Header{Height: 104, TimeMillis: aDeadline - 1}))
	require.False(t, refPayment(func(*ledger.Payment) {}).ExpiredAfter(&ledger.Header{Height: 1 << 40, TimeMillis: 1 << 60}))
}

type expiryVector struct {
	Why            string `json:"why"`
	Height         uint64 `json:"height"`
	TimeMillis     uint64 `json:"time_ms"`
	IntervalMillis int64  `json:"interval_ms"`
	NowMillis      int64  `json:"now_ms"`
	SpanMillis     int64  `json:"span_ms"`
	ValidUntil     uint64 `json:"valid_until"`
	DeadlineMillis uint64 `json:"deadline_ms"`
}

const noon = 1_800_000_000_000

var expiryVectors = []expiryVector{
	{"clocks agree", 100, noon - 1500, 2000, noon, 7000, 105, noon + 7000},
	{"quick blocks", 100, noon - 100, 50, noon, 7000, 262, noon + 7000},
	{"dates run 5 s ahead", 100, noon + 5000, 2000, noon, 3000, 102, noon + 8000},
	{"dates stand an hour ahead", 100, noon + 3_600_000, 2000, noon, 7000, 104, noon + 3_607_000},
	{"the last block is a minute old", 100, noon - 60_000, 2000, noon, 7000, 134, noon + 7000},
}

func TestAPaymentGetsItsWholeSpanWhereverDatesAre(t *testing.T) {
	for _, v := range expiryVectors {
		recent, interval := &ledger.Header{Height: v.Height, TimeMillis: v.TimeMillis}, time.Duration(v.IntervalMillis)*time.Millisecond
		validUntil, deadline := ledger.ExpiryAfter(recent, interval, time.UnixMilli(v.NowMillis), time.Duration(v.SpanMillis)*time.Millisecond)
		require.Equal(t, []uint64{v.ValidUntil, v.DeadlineMillis}, []uint64{validUntil, deadline}, v.Why)
	}
}

// The vectors are for clients in other languages.
func TestTheRefVectorsAreCurrent(t *testing.T) {
	var names, transfers []any
	for _, name := range []string{"invoice 77", "", "nómina ✓"} {
		ref := ledger.NamedRef(payer, name)
		stub := ledger.StubOf(payer, ref)
		names = append(names, map[string]any{"account": payer, "name": name, "ref": ref, "stub": hex.EncodeToString(stub[:])})
	}
	for _, x := range refTransfers() {
		fields := map[string]any{
			"transfer": hex.EncodeToString(x), "id": x.ID(chainID), "kind": x.Kind(), "nonce": x.SignedNonce(), "valid_until": x.ValidUntil(),
			"deadline_ms": x.DeadlineMillis(), "memo": hex.EncodeToString(x.Memo()), "tag": hex.EncodeToString(x.Tag()), "weight": x.Weight(),
		}
		if x.HasRef() {
			fields["ref"], fields["since"], fields["close"] = x.Ref(), x.Since(), x.IsClose()
		}
		transfers = append(transfers, fields)
	}
	record := make([]byte, ledger.AccountBytes)
	copy(record, payer[:])
	ledger.Account{Balance: 1000, Nonce: 8, Fenced: true}.Put(record)
	made, err := json.MarshalIndent(map[string]any{
		"chain_id": chainID, "names": names, "transfers": transfers, "malformed": flawedRefTransfers(), "expiries": expiryVectors,
		"record": map[string]any{"bytes": hex.EncodeToString(record), "balance": "1000", "nonce": 8, "fenced": true},
	}, "", "\t")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(refVectorsFile, append(made, '\n'), 0o644))
	}
	saved, err := os.ReadFile(refVectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(saved), string(made), "run go test ./ledger -update")
}
