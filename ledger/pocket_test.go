package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const pocketVectorsFile = "testdata/pockets.json"

var (
	update = flag.Bool("update", false, "write the vectors in testdata anew")

	dollarPurse, pesoPurse = ledgertest.NewPurse(ledger.DevUSD, 0), ledgertest.NewPurse(ledger.DevMXN, 7)
	pocketRecord           = ledger.Account{Balance: 170_500, Nonce: 3, Deadline: 302_400}

	market = ledgertest.Market{ChainID: chainID, Currencies: ledger.DevCurrencies(), Read: func(ledger.Key) (ledger.Account, uint64) { return pocketRecord, 100 }}
)

func noted(p *ledger.Payment) { p.Memo, p.Tag = []byte("for Luis"), []byte("12345678") }

func aPair() []ledger.Transfer {
	return market.Exchange(market.Leg(dollarPurse, 10_000, noted), market.Leg(pesoPurse, 170_500))
}

func pocketTransfers() []ledger.Transfer {
	return append(aPair(), market.Hold(dollarPurse, 10_001, 60), market.Hold(pesoPurse, 170_520, ledger.MaxHoldSeconds, noted),
		market.Take(pesoPurse, 500, noted), market.Take(pesoPurse, 500, func(p *ledger.Payment) { p.To = pesoPurse.Home }),
		market.Return(dollarPurse), market.Return(pesoPurse), market.Govern(ledger.Freeze, pesoPurse, 0), market.Govern(ledger.Seize, pesoPurse, 9))
}

type flawed struct {
	Transfer string `json:"transfer"`
	Why      string `json:"why"`
}

func flawedPocketTransfers() (list []flawed) {
	const from, to, amount, fee, validUntil, extension = 1, 33, 65, 73, 89, 98
	add := func(why string, t ledger.Transfer, at int, with ...byte) {
		t = slices.Clone(t)
		copy(t[at:], with)
		list = append(list, flawed{hex.EncodeToString(t), why})
	}
	hold, take, refund := market.Hold(dollarPurse, 1, 60), market.Take(pesoPurse, 1), market.Return(pesoPurse)
	plain, stranger, pocket, dollarPocket, zeros := ledger.KeyOf(ledger.DevKey(9)), ledger.DevPesos(9).Address(), pesoPurse.Address(), dollarPurse.Address(), make([]byte, 8)
	add("only a pocket's home", hold, from, plain[:]...)
	add("not those of the pocket", hold, to, plain[:]...)
	add("must expire", hold, validUntil, zeros...)
	add("a second to 30 days", hold, extension, 0, 0, 0, 0)
	add("a second to 30 days", hold, extension, 0, 0x27, 0x8d, 1)
	add("ordinary accounts", hold, extension+4+32, dollarPocket[:]...)
	add("the same currency", hold, extension+4+32, stranger[:]...)
	add("above 0", take, amount, zeros...)
	add("must expire", take, validUntil, zeros...)
	add("only its payee or its home", take, to, stranger[:]...)
	add("not those of the pocket", take, extension+64, 8)
	add("the receiver is a pocket", take, to, pocket[:]...)
	add("the receiver is a pocket", market.Govern(ledger.Seize, pesoPurse, 9), to, pocket[:]...)
	add("the receiver is a pocket", market.Govern(ledger.Freeze, pesoPurse, 0), amount, 1)
	add("a return is from a pocket", refund, from, stranger[:]...)
	add("a return is from a pocket", refund, fee, 1)
	add("a return is from a pocket", refund, validUntil, 1)
	add("a return is from a pocket", refund, extension, 1)
	add("different currencies", refund, to, plain[:]...)
	record := ledger.HomeRecordOf(pocket)
	add("number is below", market.Govern(ledger.Seize, pesoPurse, 9), from, slices.Repeat(record[:], 2)...)
	add("the first, 0, or the second, 1", aPair()[1], extension, 2)
	return list
}

func TestEachRuleOfAPocketsBytes(t *testing.T) {
	for _, f := range flawedPocketTransfers() {
		data, _ := hex.DecodeString(f.Transfer)
		_, err := ledger.ParseTransfer(data)
		require.ErrorContains(t, err, f.Why)
	}
	payment := ledger.Payment{To: dollarPurse.Address(), Amount: 1}.Sign(chainID, ledger.DevKey(0))
	require.NoError(t, payment.CheckRules(ledger.FirstRuleVersion))
	require.ErrorIs(t, payment.CheckRules(ledger.NewestRuleVersion), ledger.ErrPaysPocket)
	crowded := pesoPurse.Pocket
	crowded.Takers = ownerOf(1, ledger.MaxTakers+1).Policy
	require.ErrorContains(t, crowded.Validate(), "at most 3 takers")

	settings, list := ledgertest.Settings(), ledger.DevCurrencies()
	settings.RuleVersion, list[ledger.DevMXN].Issuer = ledger.NewestRuleVersion, pesoPurse.Address()
	settings.SetCurrencies(list)
	require.ErrorContains(t, settings.Validate(), "its issuer must be")
}

func TestAPocketsTransferIsVoidIfItIsCutOrChanged(t *testing.T) {
	all := pocketTransfers()
	split, err := ledger.SplitTransfers(nil, slices.Concat(all...))
	require.NoError(t, err)
	require.Equal(t, all, split)
	for _, original := range all {
		for i := range original {
			_, err := ledger.ParseTransfer(original[:i:i])
			require.Error(t, err)
			changed := bytes.Clone(original)
			changed[i] ^= 1
			parsed, err := ledger.ParseTransfer(changed)
			require.True(t, err != nil || !parsed.Verify(chainID) || original.Kind() == ledger.Return, "byte %d of a %v", i, original.Kind())
		}
	}
}

func TestReturnsHideNoForgeryInABatch(t *testing.T) {
	defer ledger.SetWideCheck(true)
	for _, wide := range []bool{false, true} {
		ledger.SetWideCheck(wide)
		used, returns, batch := ledger.UsesWideCheck(), slices.Repeat([]ledger.Transfer{market.Return(pesoPurse)}, 3), slices.Repeat(pocketTransfers(), 9)
		require.True(t, ledger.AllSigned(chainID, returns))
		require.True(t, ledger.AllSigned(chainID, slices.Concat(returns, batch, returns)))
		forged := market.Take(pesoPurse, 1)
		forged[len(forged)-40]++
		require.False(t, ledger.AllSigned(chainID, append(batch, forged)))
		require.Equal(t, []bool{true, true, true, false}, ledger.CheckSignatures(chainID, append(returns, forged)))
		require.Equal(t, used, ledger.UsesWideCheck())
	}
}

func TestTheLongestHoldHasWeightFour(t *testing.T) {
	home := ownerOf(ledger.MaxNeeded, ledger.MaxPolicyKeys)
	pocket := ledger.Pocket{Home: home.Address(), Payee: home.Address(), Takers: ownerOf(1, ledger.MaxTakers).Policy}
	payment := ledger.Payment{Kind: ledger.Hold, To: pocket.Address(), Amount: 1, ValidUntil: 1, Memo: make([]byte, ledger.MaxMemoBytes), Tag: ledger.NewTag(), Pocket: &pocket, HoldSeconds: 1}
	hold, err := home.Sign(chainID, payment)
	require.NoError(t, err)
	require.Equal(t, []int{692, 3}, []int{len(hold), hold.Weight()})
	require.Equal(t, payment, hold.Payment())

	payment.Tag, payment.Ref, payment.DeadlineMillis = []byte{}, ledger.NewUnnamedRef(), 1
	order, err := payment.Order(chainID, home.Address(), home.Policy)
	require.NoError(t, err)
	hold = order.Preview()
	require.Equal(t, []int{716, 4}, []int{len(hold), hold.Weight()})
	require.Equal(t, payment, hold.Payment())
}

func TestNobodyIsAskedToSignOneLegOrAPairThatNoBlockTakes(t *testing.T) {
	strangers := pesoPurse
	strangers.Takers = ownerOf(1, 2).Policy
	for why, second := range map[string]ledger.Payment{
		"the same takers": market.Leg(strangers, 1),
		"two pockets":     market.Leg(dollarPurse, 1),
		"the same height": market.Leg(pesoPurse, 1, func(p *ledger.Payment) { p.ValidUntil++ }),
	} {
		_, err := ledger.NewTrade(chainID, market.Leg(dollarPurse, 1), second)
		require.ErrorContains(t, err, why)
	}
	legsOf := func(amount uint64) []json.RawMessage {
		trade, err := ledger.NewTrade(chainID, market.Leg(dollarPurse, 1), market.Leg(pesoPurse, amount))
		require.NoError(t, err)
		require.NoError(t, trade.Sign(ledger.DevKey(0)))
		var file struct{ Legs []json.RawMessage }
		data, _ := json.Marshal(trade)
		require.NoError(t, json.Unmarshal(data, &file))
		return file.Legs
	}
	read := func(legs ...json.RawMessage) error {
		data, _ := json.Marshal(map[string]any{"legs": legs})
		return json.Unmarshal(data, new(ledger.Trade))
	}
	fair, mean := legsOf(17), legsOf(1)
	require.NoError(t, read(fair...))
	require.ErrorIs(t, read(mean[0], fair[1]), ledger.ErrLoneLeg)
	require.ErrorIs(t, read(fair[1], fair[0]), ledger.ErrLoneLeg)
	require.ErrorContains(t, read(fair[0]), "a list of two")
	require.ErrorContains(t, json.Unmarshal(fair[0], new(ledger.Order)), "one leg of an exchange")
}

// Other languages' clients are held to this file.
func TestThePocketVectorsAreCurrent(t *testing.T) {
	type object = map[string]any
	var pockets, transfers []object
	for _, p := range []ledgertest.Purse{dollarPurse, pesoPurse} {
		pockets = append(pockets, object{"home": p.Home, "payee": p.Payee, "number": p.Number, "takers": p.Takers, "terms": p.Pocket, "key": p.Address()})
	}
	for _, x := range pocketTransfers() {
		transfers = append(transfers, object{
			"transfer": hex.EncodeToString(x), "id": x.ID(chainID), "kind": x.Kind(), "currency": x.Currency(),
			"terms": x.Pocket(), "hold_seconds": x.HoldSeconds(), "refund": x.IsRefund(), "weight": x.Weight(),
		})
	}
	trade, err := ledger.NewTrade(chainID, aPair()[0].Payment(), aPair()[1].Payment())
	require.NoError(t, err)
	require.NoError(t, trade.Sign(ledger.DevKey(0)))
	record := make([]byte, ledger.AccountBytes)
	pocketRecord.Put(record)
	require.Equal(t, pocketRecord, ledger.AccountIn(record))
	made, err := json.MarshalIndent(object{
		"chain_id": chainID, "pockets": pockets, "transfers": transfers, "malformed": flawedPocketTransfers(),
		"trade":  trade, // once devnet key 1 has signed too, it gives the first two transfers
		"record": object{"last_16_bytes": hex.EncodeToString(record[32:]), "balance": pocketRecord.Balance, "nonce": pocketRecord.Nonce, "deadline": pocketRecord.Deadline},
	}, "", " ")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(pocketVectorsFile, append(made, '\n'), 0o644))
	}
	saved, err := os.ReadFile(pocketVectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(saved), string(made), "a format has changed")
}

func TestAHoldGetsTheFewestBlocksThatAreSureToLastItsTime(t *testing.T) {
	for _, interval := range []time.Duration{ledger.MinBlockInterval, 777 * time.Millisecond, ledger.MaxBlockInterval} {
		for _, span := range []time.Duration{time.Second, time.Hour, ledger.MaxHoldSeconds * time.Second} {
			blocks := ledger.HoldDeadline(9, span, interval) - 9
			require.GreaterOrEqual(t, ledger.LeastTime(blocks, interval), span)
			require.Less(t, ledger.LeastTime(blocks-1, interval), span)
		}
	}
	require.Zero(t, ledger.LeastTime(1, time.Second))
}
