package gateway

import (
	"bytes"
	"crypto"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const pesos, pesoSupply, pesoFee, pesoReserve = 1, 1_000_000, 3, 20

// An owner is a policy of devnet keys, with an account in pesos.
type owner struct {
	ledger.Policy
	keys []crypto.Signer
}

func newOwner(needed int, numbers ...uint64) (o owner) {
	var public []ledger.Key
	for _, n := range numbers {
		o.keys, public = append(o.keys, ledger.DevKey(n)), append(public, key(n))
	}
	o.Policy, _ = ledger.NewPolicy(needed, public...)
	return o
}

func (o owner) account() ledger.Key { return o.Address(pesos) }

var issuer, freezer, holder = newOwner(3, 10, 11, 12, 13, 14), newOwner(1, 15), newOwner(1, 16)

// sign pays the least fee unless the payment names another. The signers are those from a place in the owner's keys on.
func (w *world) sign(by owner, first int, from ledger.Key, p ledger.Payment) ledger.Transfer {
	if p.Fee == 0 {
		p.Fee = pesoFee
	}
	t, err := p.SignAs(w.genesis.ChainID(), from, by.Policy, by.keys[first:][:by.Needed]...)
	require.NoError(w.t, err)
	return t
}

// changePesos lists the pesos, or raises their supply.
func (w *world) changePesos(supply uint64) {
	tip, history, draft := w.chain.Next()
	settings := tip.Settings.Clone()
	settings.Currencies = append(settings.Currencies[:pesos], ledger.Currency{
		Code: "MXN", Decimals: 2, MinFee: pesoFee, Reserve: pesoReserve, Supply: supply, Issuer: issuer.account(), Freezer: freezer.account(),
	})
	b := w.draft()
	b.Switch = w.signers.Approve(w.genesis.ChainID(), tip.NextEpochNumber()+1, nil, settings)
	root, err := draft.Finish(b.Producer, b.Switch)
	require.NoError(w.t, err)
	b.StateRoot, b.History, b.NextSettings, b.Extras = root, history, settings.Hash(), b.HashExtras()
	w.commit(b)
}

// withPesos returns a gateway on a network whose issuer has paid 1,000 each to the freezer and the holder, in block 2.
func withPesos(t *testing.T) *site {
	s := newWorld(t).open()
	s.changePesos(pesoSupply)
	s.seal(s.sign(issuer, 0, issuer.account(), ledger.Payment{To: freezer.account(), Amount: 1000}),
		s.sign(issuer, 0, issuer.account(), ledger.Payment{To: holder.account(), Amount: 1000, Nonce: 1}))
	return s
}

func TestMoneyInCirculationIsTheSupplyLessWhatTheIssuerAndTheNetworkHold(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	s.seal(s.pay(0, 1, 0), s.sign(holder, 0, holder.account(), ledger.Payment{To: issuer.account(), Amount: 400}))
	s.changePesos(2 * pesoSupply)
	reply := as[api.Currencies](s.get("/v1/currencies"))
	want := api.Currency{
		Number: pesos, Code: "MXN", Decimals: 2, MinFee: pesoFee, Reserve: pesoReserve, Supply: 2 * pesoSupply,
		Issuer: issuer.account().String(), Freezer: freezer.account().String(), NetworkAccount: ledger.NetworkAccountOf(pesos).String(),
		IssuerAddress: issuer.account().Address(), FreezerAddress: freezer.account().Address(),
	}
	require.Equal(t, api.Circulation{Currency: want, Unissued: 2*pesoSupply - 1600 - 2*pesoFee, Fees: 3 * pesoFee, Circulating: 1600 - pesoFee}, reply.Currencies[pesos])
	require.Equal(t, []uint64{4, 100*openingBalance - 1}, []uint64{reply.Height, reply.Currencies[0].Circulating})
	require.Empty(t, reply.Currencies[0].Issuer)
	require.Equal(t, want, as[api.Settings](s.get("/v1/settings")).Currencies[pesos])
	require.EqualValues(t, pesoSupply, as[api.Settings](s.get("/v1/settings?height=4")).Currencies[pesos].Supply)

	before := s.blocks.Tip()
	s.changePesos(3 * pesoSupply)
	_, ok := s.circulationAfter(before)
	require.False(t, ok, "an old supply was set against new balances")
}

func TestAFreezeAndASeizureShowInAccountsAndHistoryButOnlyMoneyIsIncoming(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	path := "/v1/accounts/" + holder.account().Address()
	s.seal(s.sign(freezer, 0, freezer.account(), ledger.Payment{Kind: ledger.Freeze, To: holder.account()}))
	s.seal(s.sign(issuer, 2, holder.account(), ledger.Payment{Kind: ledger.Seize, To: freezer.account(), Amount: 500}))
	for _, query := range []string{"", "?proof=true"} {
		account := as[api.Account](s.get(path + query))
		account.Proof = ""
		require.Equal(t, api.Account{Balance: 500 - pesoFee, Nonce: 1, Currency: pesos, Frozen: true, Height: 4}, account)
	}
	var kinds []string
	for _, transfer := range as[api.History](s.get(path + "/transfers?order=oldest")).Transfers {
		require.EqualValues(t, pesos, transfer.Currency)
		kinds = append(kinds, transfer.Kind)
	}
	require.Equal(t, []string{"pay", "freeze", "seize"}, kinds)
	bundle, err := ledger.ParseBundle(unhex(t, as[api.Bundle](s.get(path+"/receipts?incoming=true")).Bundle))
	require.NoError(t, err)
	require.Len(t, bundle.Blocks, 1)
}

func TestARefusalGivesThePricesOfTheTransfersOwnCurrency(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	cheap := s.send(s.sign(holder, 0, holder.account(), ledger.Payment{To: issuer.account(), Amount: 1, Fee: 1}), "")
	require.Equal(t, []any{api.CodeFeeTooLow, uint64(pesoFee)}, []any{cheap.Code, cheap.Needed})
	require.Contains(t, cheap.Detail, "0.03 MXN")
	unused := s.send(s.sign(freezer, 0, freezer.account(), ledger.Payment{Kind: ledger.Freeze, To: newOwner(1, 17).account()}), "")
	require.Equal(t, []any{api.CodeBelowReserve, uint64(pesoReserve)}, []any{unused.Code, unused.Needed})
}

func TestAFreezeOrAMissingRoleIsNeverTheEndOfATransfer(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	refused := func(code string, transfer ledger.Transfer) {
		t.Helper()
		reply := s.send(transfer, "")
		require.Equal(t, []any{code, true}, []any{reply.Code, reply.Retry})
	}
	seizure := ledger.Payment{Kind: ledger.Seize, To: freezer.account(), Amount: 5}
	refused(api.CodeNotFrozen, s.sign(issuer, 0, holder.account(), seizure))
	refused(api.CodeNotAllowed, s.sign(holder, 0, holder.account(), ledger.Payment{Kind: ledger.Freeze, To: freezer.account()}))

	waiting := s.sign(holder, 0, holder.account(), ledger.Payment{To: issuer.account(), Amount: 1})
	require.Equal(t, api.Pending, as[api.Result](s.send(waiting, "")).Status)
	s.seal(s.sign(freezer, 0, freezer.account(), ledger.Payment{Kind: ledger.Freeze, To: holder.account()}))
	refused(api.CodeFrozen, s.sign(holder, 0, holder.account(), ledger.Payment{To: issuer.account(), Amount: 2}))
	refused(api.CodeNotAllowed, s.sign(newOwner(1, 17), 0, holder.account(), seizure))
	s.eventually(func() bool { return as[api.Transfer](s.about(waiting, "")).WaitingFor == "an unfreeze for nonce 0" })
	require.Equal(t, api.Pending, as[api.Result](s.send(waiting, "")).Status)

	s.seal(s.sign(freezer, 0, freezer.account(), ledger.Payment{Kind: ledger.Unfreeze, To: holder.account(), Nonce: 1}))
	s.seal(waiting)
	require.Equal(t, api.Confirmed, as[api.Result](s.send(waiting, "")).Status)
}

func TestATransferIsConfirmedWhicheverCoSignersCopyIsInTheBlock(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	payment := ledger.Payment{To: holder.account(), Amount: 7, Nonce: 2}
	ours, theirs := s.sign(issuer, 0, issuer.account(), payment), s.sign(issuer, 2, issuer.account(), payment)
	require.NotEqual(t, ours, theirs)
	waited := later(func() answer { return s.send(ours, "?wait=confirmed&proof=true&timeout=5m") })
	s.awaitWaiters(1)
	s.seal(theirs)
	for _, reply := range []answer{waited(), s.send(ours, "?proof=true"), s.about(ours, "/receipt")} {
		result := as[api.Result](reply)
		require.Equal(t, api.Confirmed, result.Status)
		receipt, err := ledger.ParseReceipt(unhex(t, result.Receipt))
		require.NoError(t, err)
		proven, err := receipt.Verify(s.genesis)
		require.NoError(t, err)
		require.Equal(t, theirs, proven.Transfer)
	}
	require.Equal(t, api.CodeBadSignature, s.send(forged(ours), "").Code)
}

func TestAFullBatchOfTheLongestTransfersFits(t *testing.T) {
	t.Parallel()
	s := withPesos(t)
	longest := s.sign(issuer, 0, issuer.account(), ledger.Payment{
		To: holder.account(), Amount: 7, Nonce: 2, Memo: bytes.Repeat([]byte{1}, ledger.MaxMemoBytes), Tag: ledger.NewTag(),
	})
	require.Len(t, longest, ledger.MaxTransferBytes)
	require.Equal(t, api.Pending, as[api.Result](s.send(longest, "")).Status)
	item := "\n    \"" + hex.EncodeToString(longest) + "\","
	require.Less(t, len(`{"transfers": []}`+strings.Repeat(item, api.MaxBatch)), maxBatchBytes)
}

// Otherwise each stream of one such account would read every transfer of its currency.
func TestAStreamTellsTheAccountsOfOneCurrencyApart(t *testing.T) {
	t.Parallel()
	seen := map[mention]bool{}
	for n := range 300 {
		seen[mentionOf(ledger.Policy{Needed: 1, Keys: []ledger.Key{{byte(n), byte(n >> 8)}}}.Address(pesos), 0)] = true
	}
	require.Len(t, seen, 300)
}
