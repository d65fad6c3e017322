package ledger_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// ownerOf is an account in pesos for any needed of so many keys.
func ownerOf(needed, keys int) ledger.DevOwner {
	owner := ledger.DevOwner{Currency: ledger.DevMXN}
	var public []ledger.Key
	for i := range uint64(keys) {
		owner.Signers, public = append(owner.Signers, ledger.DevKey(i)), append(public, ledger.KeyOf(ledger.DevKey(i)))
	}
	owner.Policy, _ = ledger.NewPolicy(needed, public...)
	return owner
}

func paymentOf(t testing.TB, owner ledger.DevOwner, memoBytes int) ledger.Transfer {
	payment := ledger.Payment{To: ledger.NetworkAccountOf(owner.Currency), Amount: 1, Memo: make([]byte, memoBytes), Tag: make([]byte, ledger.TagBytes)}
	transfer, err := owner.Sign(chainID, payment)
	require.NoError(t, err)
	return transfer
}

func TestAUnitOfWeightHasAtMostOneSignatureAndThePlainBytes(t *testing.T) {
	longest := 0
	for keys := 1; keys <= ledger.MaxPolicyKeys; keys++ {
		for needed := 1; needed <= min(keys, ledger.MaxNeeded); needed++ {
			for _, memoBytes := range []int{0, ledger.MaxMemoBytes} {
				transfer := paymentOf(t, ownerOf(needed, keys), memoBytes)
				require.LessOrEqual(t, needed, transfer.Weight())
				require.LessOrEqual(t, len(transfer), transfer.Weight()*ledger.WeightBytes)
				require.LessOrEqual(t, transfer.Weight(), ledger.MaxTransferWeight)
				longest = max(longest, len(transfer))
			}
		}
	}
	require.Equal(t, 525, longest)
	require.Equal(t, 4, ledger.TotalWeight(append(payments(3, 1), paymentOf(t, ownerOf(1, 1), 0))))
}

func TestChangingAnyByteOfAPolicysTransferVoidsIt(t *testing.T) {
	original := paymentOf(t, ownerOf(2, 3), 1)
	for i := range original {
		changed := bytes.Clone(original)
		changed[i] ^= 1
		forged, err := ledger.ParseTransfer(changed)
		require.True(t, err != nil || !forged.Verify(chainID), "byte %d", i)
	}
}

func TestABatchFindsAForgeryInAnyOfAPolicysSignatures(t *testing.T) {
	eitherWay(t, func(t *testing.T) {
		plain, shared := payments(1, 1)[0], paymentOf(t, ownerOf(3, 5), 0)
		for _, pairs := range []int{1, 20} { // which is enough for the wide check to add them up
			batch := slices.Repeat([]ledger.Transfer{shared, plain}, pairs)
			require.True(t, ledger.AllSigned(chainID, batch))
			for fromEnd := range 3 {
				forged := bytes.Clone(shared)
				forged[len(forged)-64*fromEnd-32]++
				spoilt := slices.Concat(batch, []ledger.Transfer{forged, plain, shared})
				require.False(t, ledger.AllSigned(chainID, spoilt))
				require.Equal(t, append(slices.Repeat([]bool{true}, len(batch)), false, true, true), ledger.CheckSignatures(chainID, spoilt))
			}
		}
	})
}

// A module is a key that is kept elsewhere, and may be faulty.
type module struct {
	crypto.Signer
	faulty bool
}

func (m module) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if m.faulty {
		message = message[1:]
	}
	return m.Signer.Sign(random, message, options)
}

func TestCoSignersSignCopiesSideBySideAndMergeThem(t *testing.T) {
	owner := ownerOf(2, 3)
	begin := func(amount uint64) *ledger.Order {
		order, err := ledger.Payment{To: owner.Address(), Amount: amount}.Order(chainID, owner.Address(), owner.Policy)
		require.NoError(t, err)
		return order
	}
	passed := func(order *ledger.Order) (read *ledger.Order) {
		file, err := json.Marshal(order)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(file, &read))
		return read
	}
	ours, theirs, other := begin(5), passed(begin(5)), begin(6)
	require.NoError(t, ours.Sign(owner.Signers[0]))
	require.NoError(t, ours.Sign(owner.Signers[0]))
	require.Error(t, ours.Sign(ledger.DevKey(9)), "a stranger")
	require.Error(t, ours.Sign(module{owner.Signers[1], true}))
	require.NoError(t, other.Sign(owner.Signers[1]))
	require.Error(t, ours.Merge(other))
	_, err := ours.Finish()
	require.ErrorContains(t, err, "1 of the 2")

	require.NoError(t, theirs.Sign(module{Signer: owner.Signers[2]}))
	require.NoError(t, ours.Merge(passed(theirs)))
	transfer, err := ours.Finish()
	require.NoError(t, err)
	require.True(t, transfer.Verify(chainID))
	require.False(t, ours.Preview().Verify(chainID))
	require.Equal(t, []any{ours.ID(), ours.Preview().Payment()}, []any{transfer.ID(chainID), transfer.Payment()})
}

// An approver's page in TypeScript and a signing service in Go must find the same order in one file.
func TestAnOrdersFileHasOnlyOneReading(t *testing.T) {
	treasury := ledger.DevShared(1)
	unsigned := func(amount uint64) []byte {
		order, err := ledger.Payment{To: ledger.Key{1}, Amount: amount}.Order(chainID, treasury.Address(), treasury.Policy)
		require.NoError(t, err)
		return order.Preview().Unsigned()
	}
	for _, alias := range []string{"Unsigned", "unſigned"} {
		var order ledger.Order
		file := fmt.Appendf(nil, `{"chain_id": "%s", "unsigned": "%x", "%s": "%x", "Chain_ID": "%s"}`, chainID, unsigned(5), alias, unsigned(5000), ledger.Hash{7})
		require.ErrorContains(t, json.Unmarshal(file, &order), "is repeated")
	}
}

func TestAPolicyIsMadeOfKeysAndNotOfAddresses(t *testing.T) {
	_, err := ledger.NewPolicy(1, ownerOf(1, 1).Address())
	require.Error(t, err)
}

// moneySettings has dollars and pesos, as edit leaves them.
func moneySettings(edit func(list *ledger.Currencies, pesos *ledger.Currency)) *ledger.Settings {
	settings, list := ledgertest.Settings(), ledger.DevCurrencies()
	settings.RuleVersion, list[ledger.DevMXN].Supply = ledger.NewestRuleVersion, 100
	if edit != nil {
		edit(&list, &list[ledger.DevMXN])
	}
	settings.SetCurrencies(list)
	return settings
}

type (
	L = *ledger.Currencies
	C = *ledger.Currency
)

func TestEachRuleOfACurrency(t *testing.T) {
	require.NoError(t, moneySettings(nil).Validate())
	for name, spoil := range map[string]func(L, C){
		"no code":                      func(_ L, c C) { c.Code = "" },
		"a code that looks like a sum": func(_ L, c C) { c.Code = "0MXN" },
		"a code with an escape":        func(_ L, c C) { c.Code = "M\x1bN" },
		"a long code":                  func(_ L, c C) { c.Code = "ABCDEFGHIJKLM" },
		"another's code":               func(_ L, c C) { c.Code = "USD" },
		"too many decimals":            func(_ L, c C) { c.Decimals = ledger.MaxDecimals + 1 },
		"an issuer of dollars":         func(_ L, c C) { c.Issuer = ledger.DevIssuer(ledger.DevUSD).Address() },
		"a seizer of dollars":          func(_ L, c C) { c.Seizer = ledger.DevSeizer(ledger.DevUSD).Address() },
		"the network as issuer":        func(_ L, c C) { c.Issuer = ledger.NetworkAccountOf(ledger.DevMXN) },
		"a freezer of dollars":         func(_ L, c C) { c.Freezer = ledger.Key{1} },
		"the issuer as freezer":        func(_ L, c C) { c.Freezer = c.Issuer },
		"the seizer as freezer":        func(_ L, c C) { c.Freezer = c.Seizer },
		"closed, with no freezer":      func(_ L, c C) { c.Closed, c.Freezer = true, ledger.Key{} },
		"a plain key as issuer":        func(l L, _ C) { l.Of(0).Issuer = ledger.Key{1} },
		"a role in a nameless unit":    func(l L, _ C) { *l = ledger.Currencies{{Freezer: ledger.Key{1}}} },
	} {
		require.Error(t, moneySettings(spoil).Validate(), name)
	}
	twice := moneySettings(nil)
	twice.More = ledger.Additions{Currencies: ledger.DevCurrencies()}.More()
	require.ErrorContains(t, twice.Validate(), "must be 0 in the list")
}

func checkSwitch(from, to *ledger.Settings, supply uint64) error {
	signers := ledgertest.NewSigners(0, 1)
	genesis := signers.Genesis()
	genesis.Settings, genesis.Opening.Supply = *from, supply
	head := signers.Next(genesis.Tip()).Head
	head.SetSwitch(signers.Approve(genesis.ChainID(), 1, nil, to))
	return genesis.Tip().CheckNext(&head)
}

func TestASwitchMayNotChangeWhatMoneyMeans(t *testing.T) {
	check := func(edit func(L, C)) error { return checkSwitch(moneySettings(nil), moneySettings(edit), 0) }
	require.NoError(t, check(func(l L, c C) {
		c.Supply, c.MinFee, c.Reserve, c.Issuer, c.Freezer = 101, 0, 0, c.Freezer, ledger.Key{}
		*l = append(*l, ledger.Currency{Code: "EUR", Supply: 5, Issuer: ledger.DevIssuer(2).Address()})
	}))
	for refusal, edit := range map[string]func(L, C){
		"never be removed":    func(l L, _ C) { *l = (*l)[:1] },
		"of MXN can never":    func(_ L, c C) { c.Code = "EUR" },
		"of USD can never":    func(l L, _ C) { l.Of(0).Decimals++ },
		"MXN cannot fall":     func(_ L, c C) { c.Supply-- },
		"of MXN cannot rise":  func(_ L, c C) { c.Supply, c.Issuer = 101, ledger.Key{} },
		"of EUR cannot rise":  func(l L, _ C) { *l = append(*l, ledger.Currency{Code: "EUR", Supply: 1}) },
		"each fit in 63 bits": func(_ L, c C) { c.Supply = 1 << 63 },
	} {
		require.ErrorContains(t, check(edit), refusal)
	}
	unlisted := ledgertest.SettingsUnder(ledger.FirstRuleVersion)
	require.ErrorContains(t, checkSwitch(moneySettings(nil), unlisted, 0), "cannot go back")
	unlisted.RuleVersion = ledger.NewestRuleVersion
	require.ErrorContains(t, checkSwitch(moneySettings(func(l L, _ C) { *l = (*l)[:1] }), unlisted, 0), "never be removed")
}

func TestCurrencyZeroIsFirstListedWithTheSupplyThatItHas(t *testing.T) {
	first := ledgertest.SettingsUnder(ledger.FirstRuleVersion)
	listing := func(supply uint64) *ledger.Settings { return moneySettings(func(l L, _ C) { l.Of(0).Supply = supply }) }
	require.NoError(t, checkSwitch(first, listing(70), 70))
	require.ErrorContains(t, checkSwitch(first, listing(71), 70), "supply that it has, 0.70 USD")
	require.Equal(t, []ledger.Rise{{ledger.DevIssuer(ledger.DevMXN).Address(), 100}}, first.Rises(listing(70)))
	require.Equal(t, []ledger.Rise{{ledger.DevIssuer(ledger.DevUSD).Address(), 2}}, listing(70).Rises(listing(72)))

	genesis := ledgertest.NewSigners(0, 1).Genesis()
	genesis.Settings, genesis.Opening.Supply = *listing(71), 70
	require.ErrorContains(t, genesis.Validate(), "supply of the opening")
}

func TestEachRuleOfATransfersBytes(t *testing.T) {
	ana, ben, freezer := ledger.DevPesos(0), ledger.DevPesos(1).Address(), ledger.DevFreezer(ledger.DevMXN)
	for refusal, c := range map[string]struct {
		by   ledger.DevOwner
		from ledger.Key
		ledger.Payment
	}{
		"different currencies": {ana, ana.Address(), ledger.Payment{To: ledger.Key{1}, Amount: 1}},
		"number is below":      {ana, ana.Policy.Address(64), ledger.Payment{To: ana.Policy.Address(64), Amount: 1}},
		"does not follow":      {ana, ben, ledger.Payment{To: ben, Amount: 1}},
		"not the sender's":     {ana, freezer.Address(), ledger.Payment{Kind: ledger.Freeze, To: ben}},
		"freeze itself":        {freezer, freezer.Address(), ledger.Payment{Kind: ledger.Freeze, To: freezer.Address()}},
		"cannot be frozen":     {freezer, freezer.Address(), ledger.Payment{Kind: ledger.Freeze, To: ledger.NetworkAccountOf(ledger.DevMXN)}},
		"by its own policy":    {ana, ana.Address(), ledger.Payment{Kind: ledger.Seize, To: ben, Amount: 1}},
		"must be above 0":      {freezer, ana.Address(), ledger.Payment{Kind: ledger.Seize, To: ben}},
	} {
		_, err := c.Order(chainID, c.from, c.by.Policy)
		require.ErrorIs(t, err, ledger.ErrMalformed, refusal)
		require.ErrorContains(t, err, refusal)
	}
	good := paymentOf(t, ownerOf(2, 3), 0)
	for _, who := range []byte{0b1, 0b111, 0b1001} {
		bad := bytes.Clone(good)
		bad[len(good.Unsigned())] = who
		_, err := ledger.ParseTransfer(bad)
		require.ErrorContains(t, err, "exactly 2 of the policy's 3")
	}
}

// The first rule version paid any 32 bytes, and a key can be ground until it begins with the mark.
func TestWhatTheFirstRulesAllowedStillReadsAsCurrencyZero(t *testing.T) {
	pesos := ledger.DevPesos(0).Address()
	toMarked := ledger.Payment{To: pesos, Amount: 1}.Sign(chainID, ledger.DevKey(0))
	fromMarked := ledger.Payment{To: ledger.Key{1}, Amount: 1}.Sign(chainID, ledger.DevKey(0))
	copy(fromMarked[1:], pesos[:])
	copy(fromMarked[len(fromMarked.Unsigned()):], ledger.DevPesos(1).Policy.Bytes()) // a signature that looks like a policy
	list := []ledger.Transfer{fromMarked, toMarked, paymentOf(t, ownerOf(1, 1), 0), ledger.Payment{Kind: ledger.Freeze}.Sign(chainID, ledger.DevKey(0))}
	read, err := ledger.SplitTransfers(nil, slices.Concat(list...))
	require.NoError(t, err)
	require.Equal(t, list, read)
	for i, want := range [][3]any{
		{uint8(0), nil, ledger.ErrNoPolicy}, {uint8(0), nil, ledger.ErrOtherCurrency}, {uint8(1), ledger.ErrFirstRules, nil}, {uint8(0), ledger.ErrFirstRules, nil},
	} {
		require.Equal(t, want, [3]any{read[i].Currency(), read[i].CheckRules(1), read[i].CheckRules(2)}, i)
	}
}

func TestWhatIsWrittenReadsBackAsTheSameAmount(t *testing.T) {
	for decimals := range uint8(ledger.MaxDecimals + 1) {
		for _, c := range []ledger.Currency{{Code: "USD", Decimals: decimals}, {Code: "X1", Decimals: decimals}, {}} {
			for _, amount := range []uint64{0, 1, 10, 999, 1000, 1200, 1_200_000, 1<<63 - 1} {
				for _, text := range []string{c.Format(amount), c.Number(amount)} {
					read, err := c.Parse(text)
					require.NoError(t, err)
					require.Equal(t, amount, read, text)
				}
			}
		}
	}
}

func TestAnAmountIsNeverGuessed(t *testing.T) {
	dollars := ledger.Currency{Code: "USD", Decimals: 2}
	for text, want := range map[string]uint64{"12.5": 1250, "12 USD": 1200, "12usd": 1200, " USD 12.05": 1205, "0": 0} {
		got, err := dollars.Parse(text)
		require.NoError(t, err)
		require.Equal(t, want, got, text)
	}
	_, err := dollars.Parse("1200")
	require.ErrorIs(t, err, ledger.ErrAmbiguous)
	require.ErrorContains(t, err, `"1200 USD" for so many whole units, or "12.00"`)
	_, err = ledger.Currency{Code: "BTC", Decimals: 8}.Parse("1.200")
	require.ErrorIs(t, err, ledger.ErrAmbiguous)
	for _, text := range []string{"", "USD", ".", "12.", ".5", "1.200", "1,200", "12,50", "1 200.00", "-1.00", "+1.00", "1_0.00", "1e3", "1.2E+1", "$12.00", "12.00 MXN", "92233720368547758.08"} {
		_, err := dollars.Parse(text)
		require.Error(t, err, text)
	}
}

// Whatever the parser takes can be read in full, and is exactly what an order with those signatures finishes as.
func FuzzTransfersOrdersAndSettings(f *testing.F) {
	issuer := ownerOf(3, 5)
	seizure, err := ledger.Payment{Kind: ledger.Seize, Amount: 1}.SignAs(chainID, ledger.Key{1}, issuer.Policy, issuer.Signers[1:]...)
	require.NoError(f, err)
	freeze := ledger.Payment{Kind: ledger.Freeze}.Sign(chainID, ledger.DevKey(0))
	for _, seed := range [][]byte{seizure, seizure.Unsigned(), freeze, paymentOf(f, issuer, 64), paymentOf(f, ownerOf(1, 1), 0), codec.Encode(moneySettings(nil))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if settings := new(ledger.Settings); codec.Decode(data, settings) == nil {
			require.Equal(t, data, codec.Encode(settings))
		}
		var order ledger.Order
		if json.Unmarshal(fmt.Appendf(nil, `{"unsigned": "%x"}`, data), &order) == nil {
			require.Equal(t, data, order.Preview().Unsigned())
		}
		transfer, err := ledger.ParseTransfer(slices.Clip(data))
		if err != nil || transfer.CheckRules(ledger.NewestRuleVersion) != nil {
			return
		}
		again, err := transfer.Payment().Order(chainID, transfer.From(), transfer.Policy())
		require.NoError(t, err)
		require.Equal(t, []any{again.ID(), len(again.Preview())}, []any{transfer.ID(chainID), len(transfer)})
		signers := map[ledger.Key]bool{}
		for key := range transfer.Signatures() {
			signers[key] = true
		}
		require.Len(t, signers, again.Missing())
		two, err := ledger.SplitTransfers(nil, slices.Concat(data, data))
		require.NoError(t, err)
		require.Equal(t, []ledger.Transfer{transfer, transfer}, two)
		require.Equal(t, transfer.Verify(chainID), ledger.AllSigned(chainID, two))
	})
}

// BenchmarkChecksByPolicy gives what a unit of weight and a byte of a block cost a signer, when no key comes twice.
func BenchmarkChecksByPolicy(b *testing.B) {
	for _, shape := range [][2]int{{0, 1}, {1, 1}, {3, 3}, {3, 5}} {
		b.Run(fmt.Sprintf("%d of %d", shape[0], shape[1]), func(b *testing.B) {
			var batch []ledger.Transfer
			for i := range uint64(ledger.BatchSize) {
				keys := []ed25519.PrivateKey{ledger.DevKey(5 * i), ledger.DevKey(5*i + 1), ledger.DevKey(5*i + 2), ledger.DevKey(5*i + 3), ledger.DevKey(5*i + 4)}
				transfer := ledger.Payment{Amount: 1}.Sign(chainID, keys[0])
				if shape[0] > 0 {
					transfer, _ = ledger.NewDevOwner(0, shape[0], keys[:shape[1]]...).Sign(chainID, ledger.Payment{Amount: 1})
				}
				batch = append(batch, transfer)
			}
			data := slices.Concat(batch...)
			for b.Loop() {
				parsed, err := ledger.SplitTransfers(nil, data)
				require.True(b, err == nil && ledger.AllSigned(chainID, parsed))
			}
			each := float64(b.Elapsed().Nanoseconds()) / float64(b.N)
			b.ReportMetric(each/float64(ledger.TotalWeight(batch)), "ns/weight")
			b.ReportMetric(each/float64(len(data)), "ns/byte")
		})
	}
}

func TestAProofUnderTheFirstRulesSaysNothingOfAnotherCurrency(t *testing.T) {
	for version, want := range map[uint32]error{1: ledger.ErrBeforeCurrencies, 2: nil} {
		genesis, pesos, proof := ledgertest.NewSigners(0, 1).Genesis(), ledger.DevPesos(0).Address(), new(ledger.BalanceProof)
		proof.Account.Accounts = 1
		copy(proof.Account.Leaf[:], pesos[:])
		ledger.Account{Balance: 7}.Put(proof.Account.Leaf[:])
		genesis.Settings.RuleVersion = version
		genesis.Opening.Root = ledger.StateRoot(1, ledger.ClimbState(sha256.Sum256(proof.Account.Leaf[:]), 0, proof.Account.Path[:]))
		proof.Header = genesis.Tip().Header
		_, err := ledger.NewVerifier(genesis).Account(proof, pesos)
		require.Equal(t, want, err)
	}
}
