package client_test

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const moneyVectorsFile = "testdata/money.json"

// moneyVectors are what every client must agree on under rule version 2. Their chain begins under version 1.
type moneyVectors struct {
	Genesis      json.RawMessage   `json:"genesis"`
	Policies     []policyVector    `json:"policies"`
	BadPolicies  []hexBytes        `json:"bad_policies"`
	Orders       []orderVector     `json:"orders"`
	BadOrders    []badOrderVector  `json:"bad_orders"`
	Transfers    []transferVector  `json:"transfers"`
	Settings     hexBytes          `json:"settings"` // after the switch
	SettingsHash ledger.Hash       `json:"settings_hash"`
	Currencies   ledger.Currencies `json:"currencies"` // in those
	Amounts      []amountVector    `json:"amounts"`
	Accounts     []accountVector   `json:"accounts"`
	Receipts     []receiptVector   `json:"receipts"`
}

type accountVector struct {
	Name    string     `json:"name"`
	Account ledger.Key `json:"account"`
	Proof   hexBytes   `json:"proof"`
	Proves  *holding   `json:"proves"` // null if it says nothing of the account
}

type holding struct {
	Balance uint64 `json:"balance,string"`
	Nonce   uint64 `json:"nonce"`
	Frozen  bool   `json:"frozen"`
}

type receiptVector struct {
	Proof    hexBytes            `json:"proof"`
	ID       ledger.Hash         `json:"id"`
	Kind     ledger.TransferKind `json:"kind"`
	Currency uint8               `json:"currency"`
}

type policyVector struct {
	Needed   int           `json:"needed"`
	Devs     []uint64      `json:"devs"`
	Policy   ledger.Policy `json:"policy"`
	Currency uint8         `json:"currency"`
	Key      ledger.Key    `json:"key"`
	Address  string        `json:"address"`
}

// An orderVector is a transfer of any kind, with its file as it is once the signers have signed.
type orderVector struct {
	Name       string              `json:"name"`
	Kind       ledger.TransferKind `json:"kind"`
	From       ledger.Key          `json:"from"`
	Policy     ledger.Policy       `json:"policy,omitzero"`
	Signers    []uint64            `json:"signer_devs"`
	To         ledger.Key          `json:"to"`
	Amount     uint64              `json:"amount,string"`
	Fee        uint64              `json:"fee,string"`
	Nonce      uint64              `json:"nonce"`
	ValidUntil uint64              `json:"valid_until"`
	Memo       hexBytes            `json:"memo"`
	Tag        hexBytes            `json:"tag"`
	Order      *ledger.Order       `json:"order"`
	Transfer   hexBytes            `json:"transfer"`
	ID         ledger.Hash         `json:"id"`
}

type badOrderVector struct {
	Name  string          `json:"name"`
	Order json.RawMessage `json:"order"`
}

// An amountVector is a text, and what a currency reads it as.
type amountVector struct {
	Currency uint8  `json:"currency"`
	Text     string `json:"text"`
	Amount   uint64 `json:"amount,string"`
	Written  string `json:"written"` // how the amount is written; empty if the text is refused
}

func devPolicy(needed int, devs ...uint64) ledger.Policy {
	var keys []ledger.Key
	for _, i := range devs {
		keys = append(keys, dev(i))
	}
	return must(ledger.NewPolicy(needed, keys...))
}

var (
	oneKey, otherKey = devPolicy(1, 0), devPolicy(1, 1)
	threeOfFive      = devPolicy(3, 0, 1, 2, 3, 4)
	issuerPolicy     = devPolicy(2, 5, 6, 7)
	frozenAccount    = oneKey.Address(1)
)

func vectorCurrencies(first ledger.Currencies) ledger.Currencies {
	return ledger.Currencies{
		{Code: "USD", Decimals: 2, MinFee: 2, Supply: first[0].Supply, Issuer: issuerPolicy.Address(0), Freezer: dev(8)},
		{Code: "MXN", Decimals: 2, MinFee: 20, Reserve: 2000, Supply: math.MaxInt64, Issuer: threeOfFive.Address(1), Freezer: otherKey.Address(1), Seizer: issuerPolicy.Address(1), Closed: true},
		{Code: "JPY"},
		{Code: "GOLD1", Decimals: 18, Freezer: otherKey.Address(3)},
		{Code: "KWD", Decimals: 3},
	}
}

func (o orderVector) signed(chainID ledger.Hash) orderVector {
	payment := ledger.Payment{Kind: o.Kind, To: o.To, Amount: o.Amount, Fee: o.Fee, Nonce: o.Nonce, ValidUntil: o.ValidUntil, Memo: o.Memo, Tag: o.Tag}
	o.Order = must(payment.Order(chainID, o.From, o.Policy))
	for _, i := range o.Signers {
		if err := o.Order.Sign(ledger.DevKey(i)); err != nil {
			panic(err)
		}
	}
	o.Transfer, o.ID = hexBytes(must(o.Order.Finish())), o.Order.ID()
	return o
}

func (r *rig) moneyVectors() (v moneyVectors) {
	chainID := r.Genesis.ChainID()
	v.Genesis = must(json.Marshal(r.Genesis))
	r.addProofs(&v)
	for _, p := range []policyVector{
		{Needed: 1, Devs: []uint64{0}}, {Needed: 1, Devs: []uint64{0}, Currency: 1},
		{Needed: 2, Devs: []uint64{7, 6, 5}, Currency: 1}, {Needed: 3, Devs: []uint64{0, 1, 2, 3, 4}, Currency: 63},
	} {
		p.Policy = devPolicy(p.Needed, p.Devs...)
		p.Key = p.Policy.Address(p.Currency)
		p.Address = p.Key.Address()
		v.Policies = append(v.Policies, p)
	}
	v.BadPolicies = append(badPolicies(), hexBytes{}, oneKey.Bytes()[:33], append(oneKey.Bytes(), 0))
	longest := orderVector{
		Name: "the longest transfer", Kind: ledger.Pay, From: threeOfFive.Address(0), Policy: threeOfFive, Signers: []uint64{4, 0, 2},
		To: dev(1), Amount: 1250, Fee: 2, Nonce: 3, ValidUntil: 300, Memo: bytes.Repeat([]byte{0xff}, 64), Tag: []byte("8 bytes."),
	}
	byOthers, byAll := longest, longest
	byOthers.Name, byOthers.Signers = "the same, signed by other keys", []uint64{1, 3, 4}
	byAll.Name, byAll.Signers = "the same, signed by all, of whom the lowest keys count", []uint64{0, 1, 2, 3, 4}
	for _, o := range []orderVector{
		longest, byOthers, byAll,
		{Name: "a payment from a plain key", Kind: ledger.Pay, From: dev(0), Signers: []uint64{0}, To: threeOfFive.Address(0), Amount: 1},
		{Name: "one key's pesos", Kind: ledger.Pay, From: oneKey.Address(1), Policy: oneKey, Signers: []uint64{0}, To: otherKey.Address(1), Amount: 5, Fee: 20},
		{Name: "a freeze by a plain key", Kind: ledger.Freeze, From: dev(8), Signers: []uint64{8}, To: dev(0), Fee: 2, Tag: make([]byte, 8)},
		{Name: "a freeze that opens its account", Kind: ledger.Freeze, From: otherKey.Address(1), Policy: otherKey, Signers: []uint64{1}, To: frozenAccount, Amount: 2000, Fee: 20},
		{Name: "an unfreeze", Kind: ledger.Unfreeze, From: otherKey.Address(1), Policy: otherKey, Signers: []uint64{1}, To: frozenAccount, Fee: 20, Nonce: 1},
		{Name: "an admission", Kind: ledger.Admit, From: otherKey.Address(1), Policy: otherKey, Signers: []uint64{1}, To: frozenAccount, Fee: 20, Nonce: 2},
		{Name: "a seizure from a plain key", Kind: ledger.Seize, From: dev(0), Policy: issuerPolicy, Signers: []uint64{5, 7}, To: dev(1), Amount: 9, Fee: 2, Memo: []byte("case 17")},
		{Name: "a seizure of pesos", Kind: ledger.Seize, From: frozenAccount, Policy: issuerPolicy, Signers: []uint64{6, 7}, To: otherKey.Address(1), Amount: 9, Fee: 20, Nonce: 7},
	} {
		v.Orders = append(v.Orders, o.signed(chainID))
	}
	v.BadOrders, v.Transfers = badOrders(v.Orders[0]), oddPolicyTransfers(chainID)
	for number, texts := range [][]string{
		{
			"12.50", "12.5", "12.50 USD", "12.50usd", "USD 12.50", " 0.05 ", "12 USD", "0", "00", "92233720368547758.07", "1200", "", "USD", "USD12", "12.505", "1.200", "12.", ".5",
			"-1.00", "+1.00", "1.-5", "1,250.00", "12,50", "1 250.00", "1_000.00", "1.0e3", "1.2.3", "12.50 MXN", "$12.50", "١٢.٥٠", "92233720368547758.08",
		},
		2: {"1250", "1250 JPY", "1.250", "1250.0"},
		3: {"1.5", "1.200", "0.200", "1.2000", "2 GOLD1", "2GOLD1", "GOLD1 2", "GOLD12", "10 GOLD1"},
		4: {"1.200", "1200"},
	} {
		for _, text := range texts {
			a := amountVector{Currency: uint8(number), Text: text}
			if amount, err := v.Currencies[number].Parse(text); err == nil {
				a.Amount, a.Written = amount, v.Currencies[number].Format(amount)
				require.Equal(r, amount, must(v.Currencies[number].Parse(a.Written)))
			}
			v.Amounts = append(v.Amounts, a)
		}
	}
	return v
}

// addProofs pays an address in pesos before there are any, and then issues, freezes and seizes some.
func (r *rig) addProofs(v *moneyVectors) {
	chainID := r.Genesis.ChainID()
	get := func(path string, reply any) {
		response := httptest.NewRecorder()
		r.ServeHTTP(response, httptest.NewRequestWithContext(r.Context(), http.MethodGet, path+"?proof=true", nil))
		require.NoError(r, json.Unmarshal(response.Body.Bytes(), reply))
	}
	confirm := func(t ledger.Transfer) {
		r.Seal(t)
		var reply api.Receipt
		get("/v1/transfers/"+r.id(t).String()+"/receipt", &reply)
		proof := must(hex.DecodeString(reply.Receipt))
		v.Receipts = append(v.Receipts, receiptVector{proof, r.id(t), t.Kind(), t.Currency()})
	}
	prove := func(name string, proves *holding) {
		var reply api.Account
		get("/v1/accounts/"+frozenAccount.String(), &reply)
		v.Accounts = append(v.Accounts, accountVector{name, frozenAccount, must(hex.DecodeString(reply.Proof)), proves})
	}
	send := func(o orderVector) { confirm(ledger.Transfer(o.signed(chainID).Transfer)) }

	confirm(r.sign(0, ledger.Payment{To: frozenAccount, Amount: 777}))
	prove("it was paid under the first rule version", nil)
	r.SetCurrencies(vectorCurrencies)
	prove("the block that switches", nil)
	send(orderVector{From: threeOfFive.Address(1), Policy: threeOfFive, Signers: []uint64{0, 1, 2}, To: otherKey.Address(1), Amount: 9000, Fee: 20})
	prove("the switch has emptied it", &holding{})
	send(orderVector{From: threeOfFive.Address(1), Policy: threeOfFive, Signers: []uint64{0, 1, 2}, To: frozenAccount, Amount: 2000, Fee: 20, Nonce: 1})
	prove("it has yet to be admitted", &holding{Balance: 2000, Frozen: true})
	send(orderVector{Kind: ledger.Freeze, From: otherKey.Address(1), Policy: otherKey, Signers: []uint64{1}, To: frozenAccount, Amount: 1000, Fee: 20})
	send(orderVector{Kind: ledger.Seize, From: frozenAccount, Policy: issuerPolicy, Signers: []uint64{5, 6}, To: otherKey.Address(1), Amount: 80, Fee: 20})
	prove("it is frozen", &holding{Balance: 2900, Nonce: 1, Frozen: true})

	settings := must(r.connect(r.honest).Settings(r.minute()))
	v.Settings, v.SettingsHash, v.Currencies = codec.Encode(settings), settings.Hash(), settings.Currencies()
}

// badPolicies are as long as their counts say.
func badPolicies() []hexBytes {
	keys := threeOfFive.Bytes()[2:]
	first, second := keys[:32], keys[32:64]
	return []hexBytes{
		{0, 0}, slices.Concat([]byte{0, 1}, first), slices.Concat([]byte{2, 1}, first), slices.Concat([]byte{4, 5}, keys),
		slices.Concat([]byte{1, 6}, keys, bytes.Repeat([]byte{0xff}, 32)), slices.Concat([]byte{1, 2}, second, first), slices.Concat([]byte{2, 2}, first, first),
	}
}

func badOrders(good orderVector) (bad []badOrderVector) {
	type file struct {
		ChainID    ledger.Hash                     `json:"chain_id"`
		Unsigned   hexBytes                        `json:"unsigned"`
		Signatures map[ledger.Key]ledger.Signature `json:"signatures"`
	}
	add := func(name string, lie func(*file)) {
		var f file
		_ = json.Unmarshal(must(json.Marshal(good.Order)), &f) // it was just written
		lie(&f)
		bad = append(bad, badOrderVector{name, must(json.Marshal(f))})
	}
	add("its amount was changed after it was signed", func(f *file) { f.Unsigned[72]++ })
	add("its chain was changed after it was signed", func(f *file) { f.ChainID[0]++ })
	add("a signature is under another signer's name", func(f *file) { f.Signatures[dev(1)] = f.Signatures[dev(0)] })
	add("a stranger has signed", func(f *file) {
		f.Signatures[dev(9)] = ledger.Sign(ledger.DevKey(9), good.Order.Preview().AppendMessage(nil, f.ChainID))
	})
	add("its policy is left out", func(f *file) { f.Unsigned = f.Unsigned[:len(f.Unsigned)-len(good.Policy.Bytes())]; clear(f.Signatures) })
	add("a byte follows its policy", func(f *file) { f.Unsigned = append(f.Unsigned, 0); clear(f.Signatures) })
	add("its policy is not the sender's", func(f *file) { f.Unsigned[len(f.Unsigned)-1]++; clear(f.Signatures) })
	add("it is cut short", func(f *file) { f.Unsigned = f.Unsigned[:97]; clear(f.Signatures) })
	return bad
}

// oddPolicyTransfers are put together by hand, and truly signed unless their names say otherwise. So each has one flaw.
func oddPolicyTransfers(chainID ledger.Hash) (odd []transferVector) {
	secrets := map[ledger.Key]crypto.Signer{}
	for i := range uint64(9) {
		secrets[dev(i)] = ledger.DevKey(i)
	}
	build := func(kind ledger.TransferKind, from, to ledger.Key, amount uint64, policy []byte, who byte, signers ...ledger.Key) hexBytes {
		body := ledger.Payment{Kind: kind, To: to, Amount: amount}.Sign(chainID, ledger.DevKey(0))[:98]
		t := slices.Concat(body[:1], from[:], body[33:], policy)
		message := slices.Concat([]byte("quillway/transfer/v1"), chainID[:], t)
		if policy != nil {
			t = append(t, who)
		}
		for _, key := range signers {
			t = append(t, must(secrets[key].Sign(nil, message, crypto.Hash(0)))...)
		}
		return hexBytes(t)
	}
	add := func(name, verdict string, t hexBytes) { odd = append(odd, transferVector{name, t, verdict}) }
	own, keys, one, pesos := issuerPolicy.Address(1), issuerPolicy.Keys, oneKey.Bytes(), otherKey.Address(1)
	pays := func(who byte, signers ...ledger.Key) hexBytes {
		return build(ledger.Pay, own, pesos, 1, issuerPolicy.Bytes(), who, signers...)
	}
	good := pays(0b101, keys[0], keys[2])
	add("the first and third of three signed", "valid", good)
	add("a stranger's seizure, which only the settings refuse", "valid", build(ledger.Seize, own, pesos, 1, one, 1, dev(0)))
	add("an unfreeze of the sender itself", "valid", build(ledger.Unfreeze, dev(8), dev(8), 0, nil, 0, dev(8)))
	add("an admission by a plain key", "valid", build(ledger.Admit, dev(8), dev(0), 0, nil, 0, dev(8)))
	add("its kind is the one after the last", "malformed", build(ledger.Admit+1, dev(8), dev(0), 1, nil, 0, dev(8)))
	add("its signatures are in the wrong order", "bad_signature", pays(0b101, keys[2], keys[0]))
	add("one key signed twice", "bad_signature", pays(0b011, keys[0], keys[0]))
	add("its first signature is a stranger's", "bad_signature", pays(0b011, dev(0), keys[1]))
	add("too few signed", "malformed", pays(0b001, keys[0]))
	add("too few are named", "malformed", pays(0b001, keys[0], keys[1]))
	add("too many signed", "malformed", pays(0b111, keys...))
	add("a fourth of three is named", "malformed", pays(0b1001, keys[0], keys[1]))
	add("its last signature is cut short", "malformed", good[:len(good)-1])
	add("it ends with its policy", "malformed", good[:98+2+3*32])
	add("a byte follows its signatures", "malformed", append(slices.Clone(good), 0))
	add("the policy is not the sender's", "malformed", build(ledger.Pay, own, pesos, 1, one, 1, dev(0)))
	add("a policy's address is signed for as a key", "bad_signature", build(ledger.Pay, oneKey.Address(1), pesos, 1, nil, 0, dev(0)))
	add("a plain key carries a policy", "malformed", build(ledger.Pay, dev(0), dev(1), 1, one, 1, dev(0)))
	add("a plain key pays an address in pesos, as only the first rule version allows", "valid", build(ledger.Pay, dev(0), pesos, 1, nil, 0, dev(0)))
	add("pesos go to a plain key", "malformed", build(ledger.Pay, oneKey.Address(1), dev(1), 1, one, 1, dev(0)))
	add("its currency is number 64", "malformed", build(ledger.Pay, oneKey.Address(64), otherKey.Address(64), 1, one, 1, dev(0)))
	add("a seizure has no policy", "malformed", build(ledger.Seize, dev(0), dev(1), 1, nil, 0, dev(0)))
	add("a seizure takes nothing", "malformed", build(ledger.Seize, own, pesos, 0, one, 1, dev(0)))
	add("an account is seized by its own policy", "malformed", build(ledger.Seize, own, pesos, 1, issuerPolicy.Bytes(), 0b011, keys[0], keys[1]))
	add("the freezer freezes itself", "malformed", build(ledger.Freeze, dev(8), dev(8), 0, nil, 0, dev(8)))
	add("the network's dollars are frozen", "malformed", build(ledger.Freeze, dev(8), ledger.NetworkAccount, 0, nil, 0, dev(8)))
	add("the network's pesos are frozen", "malformed", build(ledger.Freeze, oneKey.Address(1), ledger.NetworkAccountOf(1), 0, one, 1, dev(0)))
	add("its kind is 0", "malformed", append(hexBytes{0}, good[1:]...))
	for _, policy := range badPolicies() {
		hash, needed := sha256.Sum256(slices.Concat([]byte("quillway/policy/v1"), policy)), int(policy[0])
		from := ledger.Key(slices.Concat([]byte("qwacct\x01"), hash[:]))
		add("its policy is a bad one", "malformed", build(ledger.Pay, from, pesos, 1, policy, 1<<needed-1, slices.Repeat(threeOfFive.Keys[:1], needed)...))
	}
	return odd
}

func TestTheSharedMoneyVectorsPass(t *testing.T) {
	underPrices(t, ledger.FirstRuleVersion, 0, 0, func(r *rig) { // the vectors list their own prices
		v := r.moneyVectors()
		requireSaved(r.T, moneyVectorsFile, v)
		for _, policy := range v.BadPolicies {
			_, err := ledger.ParsePolicy(policy)
			require.Error(r, err, "%x", policy)
		}
		for _, o := range v.Orders {
			transfer := must(ledger.ParseTransfer(o.Transfer))
			require.True(r, transfer.Verify(r.Genesis.ChainID()) && v.Currencies.Of(transfer.Currency()).Allows(transfer), o.Name)
			require.Equal(r, []any{o.ID, o.Kind, o.Policy}, []any{r.id(transfer), transfer.Kind(), transfer.Policy()}, o.Name)
		}
		for _, o := range v.BadOrders {
			require.Error(r, json.Unmarshal(o.Order, new(ledger.Order)), o.Name)
		}
		checkTransfers(r.T, r.Genesis.ChainID(), v.Transfers)
		for _, a := range v.Accounts {
			proven, err := ledger.NewVerifier(r.Genesis).Account(must(ledger.ParseBalanceProof(a.Proof)), a.Account)
			if a.Proves == nil {
				require.ErrorIs(r, err, ledger.ErrBeforeCurrencies, a.Name)
			} else {
				require.Equal(r, []any{*a.Proves, nil}, []any{holding{proven.Balance, proven.Nonce, proven.Frozen}, err}, a.Name)
			}
		}
		for _, receipt := range v.Receipts {
			require.Equal(r, receipt.ID, must(ledger.NewVerifier(r.Genesis).Receipt(must(ledger.ParseReceipt(receipt.Proof)))).ID)
		}
	})
}
