package ledger_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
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

// The shared test vectors, which package client makes and checks, have a transfer for each rule of the parser.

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
				require.LessOrEqual(t, len(transfer), transfer.Weight()*ledger.MaxPlainTransferBytes)
				require.LessOrEqual(t, transfer.Weight(), ledger.MaxTransferWeight)
				longest = max(longest, len(transfer))
			}
		}
	}
	require.Equal(t, []int{525, 525}, []int{longest, ledger.MaxTransferBytes})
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
		require.NoError(t, json.Unmarshal(file, &order))
		require.EqualValues(t, 5, order.Preview().Amount())
		require.Equal(t, chainID, order.ChainID())
	}
}

func TestAPolicyIsMadeOfKeysAndNotOfAddresses(t *testing.T) {
	_, err := ledger.NewPolicy(1, ownerOf(1, 1).Address())
	require.Error(t, err)
}

func moneySettings() *ledger.Settings {
	settings := ledgertest.Settings()
	settings.Currencies = ledger.DevCurrencies()
	settings.Currencies[ledger.DevMXN].Supply = 100
	return settings
}

func TestEachRuleOfACurrency(t *testing.T) {
	require.NoError(t, moneySettings().Validate())
	for name, spoil := range map[string]func(*ledger.Currency){
		"no code":                      func(c *ledger.Currency) { c.Code = "" },
		"a code that looks like a sum": func(c *ledger.Currency) { c.Code = "0MXN" },
		"a code with an escape":        func(c *ledger.Currency) { c.Code = "M\x1bN" },
		"a long code":                  func(c *ledger.Currency) { c.Code = "ABCDEFGHIJKLM" },
		"another's code":               func(c *ledger.Currency) { c.Code = "USD" },
		"too many decimals":            func(c *ledger.Currency) { c.Decimals = ledger.MaxDecimals + 1 },
		"an issuer of dollars":         func(c *ledger.Currency) { c.Issuer = ledger.DevIssuer(ledger.DevUSD).Address() },
		"the network as issuer":        func(c *ledger.Currency) { c.Issuer = ledger.NetworkAccountOf(ledger.DevMXN) },
		"a freezer of dollars":         func(c *ledger.Currency) { c.Freezer = ledger.Key{1} },
		"the issuer as freezer":        func(c *ledger.Currency) { c.Freezer = c.Issuer },
	} {
		settings := moneySettings()
		spoil(settings.Currency(ledger.DevMXN))
		require.Error(t, settings.Validate(), name)
	}
	plainIssuer, none := moneySettings(), moneySettings()
	plainIssuer.Currency(0).Issuer, none.Currencies = ledger.Key{1}, nil
	require.Error(t, plainIssuer.Validate())
	require.Error(t, none.Validate())
}

func TestASwitchMayNotChangeWhatMoneyMeans(t *testing.T) {
	signers := ledgertest.NewSigners(0, 1)
	genesis := signers.Genesis()
	genesis.Settings = *moneySettings()
	check := func(edit func(*ledger.Settings, *ledger.Currency)) error {
		next, head := moneySettings(), signers.Next(genesis.Tip()).Head
		edit(next, next.Currency(ledger.DevMXN))
		head.SetSwitch(signers.Approve(genesis.ChainID(), 1, nil, next))
		return genesis.Tip().CheckNext(&head)
	}
	type (
		S = *ledger.Settings
		C = *ledger.Currency
	)
	require.NoError(t, check(func(s S, c C) {
		c.Supply, c.MinFee, c.Reserve, c.Issuer, c.Freezer = 101, 0, 0, c.Freezer, ledger.Key{}
		s.Currencies = append(s.Currencies, ledger.Currency{Code: "EUR", Supply: 5, Issuer: ledger.DevIssuer(2).Address()})
	}))
	for refusal, edit := range map[string]func(S, C){
		"never be removed":    func(s S, _ C) { s.Currencies = s.Currencies[:1] },
		"of MXN can never":    func(_ S, c C) { c.Code = "EUR" },
		"of USD can never":    func(s S, _ C) { s.Currency(0).Decimals++ },
		"MXN cannot fall":     func(_ S, c C) { c.Supply-- },
		"of MXN cannot rise":  func(_ S, c C) { c.Supply, c.Issuer = 101, ledger.Key{} },
		"of EUR cannot rise":  func(s S, _ C) { s.Currencies = append(s.Currencies, ledger.Currency{Code: "EUR", Supply: 1}) },
		"each fit in 63 bits": func(_ S, c C) { c.Supply = 1 << 63 },
	} {
		require.ErrorContains(t, check(edit), refusal)
	}
}

// Whatever the parser takes can be read in full, and is exactly what an order with those signatures finishes as.
func FuzzTransfersOrdersAndSettings(f *testing.F) {
	issuer := ownerOf(3, 5)
	seizure, err := ledger.Payment{Kind: ledger.Seize, Amount: 1}.SignAs(chainID, ledger.Key{1}, issuer.Policy, issuer.Signers[1:]...)
	require.NoError(f, err)
	freeze := ledger.Payment{Kind: ledger.Freeze}.Sign(chainID, ledger.DevKey(0))
	for _, seed := range [][]byte{seizure, seizure.Unsigned(), freeze, paymentOf(f, issuer, 64), paymentOf(f, ownerOf(1, 1), 0), codec.Encode(moneySettings())} {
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
		if err != nil {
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
