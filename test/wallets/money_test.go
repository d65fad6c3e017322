package wallets_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func (r *rig) walletOf(owner ledger.DevOwner, store client.Store) *client.Wallet {
	return r.honest.NewPolicyWallet(owner.Policy, owner.Currency, store, owner.Signers...)
}

func (r *rig) pays(wallet *client.Wallet, payments ...client.Payment) {
	r.Helper()
	for _, outcome := range must(wallet.SendAll(r.ctx, payments, client.Options{})) {
		require.True(r, outcome.Paid(), outcome.Reason)
	}
}

func (r *rig) editCurrencies(edit func(ledger.Currencies) ledger.Currencies) {
	r.change(succession.SettingsEdits{RuleVersion: new(uint32(ledger.NewestRuleVersion)), MaxBlockBytes: new(must(r.honest.Settings(r.ctx)).MaxBlockBytes + 1)}, func(s *ledger.Settings) {
		s.SetCurrencies(edit(s.CurrenciesOn(r.Genesis.Opening)))
	})
	r.pays(r.honest.NewWallet(ledger.DevKey(5), nil), client.Payment{To: dev(6), Amount: 1}) // so that proofs are from after the switch block
}

// books returns the lines of a complete statement.
func (r *rig) books(account ledger.Key) (lines []string) {
	s := must(r.honest.Statement(r.ctx, account, client.Period{}))
	require.True(r, s.Complete)
	for _, m := range s.Movements {
		lines = append(lines, fmt.Sprintf("%s %+d", m.Kind, int64(m.In-m.Out)))
	}
	return lines
}

func (r *rig) deposits(account ledger.Key, count int) (amounts []uint64) {
	for receipt, err := range r.honest.Incoming(r.ctx, account, client.Cursor{}, client.Confirmed) {
		require.NoError(r, err)
		if amounts = append(amounts, receipt.Transfer.Amount()); len(amounts) == count {
			break
		}
	}
	return amounts
}

func TestWalletsKeepTrueBooksThroughTheSwitchToAClosedCurrencyAndASeizure(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{RuleVersion: ledger.FirstRuleVersion}))
	const pesos = ledger.DevMXN
	issuer, freezer, seizer, ana := ledger.DevIssuer(pesos), ledger.DevFreezer(pesos), ledger.DevSeizer(pesos), ledger.DevPesos(1)
	store := must(client.OpenFileStore(r.ctx, filepath.Join(t.TempDir(), "store")))
	defer store.Close()

	t.Log("Someone pays the first currency to Ana's address in pesos, before there are any.")
	require.True(t, r.submit(r.honest, r.sign(0, ledger.Payment{To: ana.Address(), Amount: 777})).Paid())
	_, err := r.honest.Account(r.ctx, ana.Address())
	require.ErrorIs(t, err, client.ErrUnknownAccount)
	r.editCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Code = "USD"
		return append(list, ledger.Currency{Code: "MXN", Decimals: 2, MinFee: 1, Reserve: 10, Supply: 5000, Issuer: issuer.Address(), Freezer: freezer.Address(), Seizer: seizer.Address(), Closed: true})
	})

	t.Log("She is paid, and can send once she is admitted.")
	mint, desk, phone := r.walletOf(issuer, nil), r.walletOf(freezer, nil), r.walletOf(ana, store)
	require.ErrorIs(t, mint.Prepare(r.ctx, ana.Address()), client.ErrReceiverFrozen)
	r.pays(mint, client.Payment{To: freezer.Address(), Amount: 100}, client.Payment{To: ana.Address(), Amount: 900, EvenIfFrozen: true})
	redeem := client.Payment{To: issuer.Address(), Amount: 30}
	_, err = phone.Send(r.ctx, redeem, client.Options{})
	require.ErrorIs(t, err, client.ErrFrozen)
	r.pays(desk, client.Payment{Kind: ledger.Admit, To: ana.Address()})
	r.pays(phone, redeem)

	t.Log("The supply rises, and a court takes some of her money.")
	r.editCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[pesos].Supply += 30
		return list
	})
	r.pays(desk, client.Payment{Kind: ledger.Freeze, To: ana.Address()})
	order := must(r.honest.NewOrder(r.ctx, client.Draft{Policy: seizer.Policy, From: ana.Address(), Payment: client.Payment{Kind: ledger.Seize, To: issuer.Address(), Amount: 200}}))
	for _, signer := range seizer.Signers[1:] {
		require.NoError(t, order.Sign(signer))
	}
	require.True(t, r.submit(r.honest, must(order.Finish())).Paid())
	r.pays(desk, client.Payment{Kind: ledger.Unfreeze, To: ana.Address()})
	r.pays(r.walletOf(ana, store), redeem)

	require.Equal(t, []string{"received +900", "admit +0", "sent -30", "freeze +0", "seized -200", "unfreeze +0", "sent -30"}, r.books(ana.Address()))
	require.Equal(t, []string{"supply +5000", "sent -100", "sent -900", "received +30", "supply +30", "seizure +200", "received +30"}, r.books(issuer.Address()))
	require.Equal(t, []uint64{900}, r.deposits(ana.Address(), 1))
	require.Equal(t, []uint64{30, 30}, r.deposits(issuer.Address(), 2), "the seizure between them is no deposit")
}

func TestALargePayoutOfTheLongestTransfersIsPaidAndCredited(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, devnet.Options{Money: true}))
	payments := make([]client.Payment, 9000) // more than one batch
	for i := range payments {
		payments[i] = client.Payment{To: dev(2), Amount: 1, Memo: make([]byte, ledger.MaxMemoBytes)}
	}
	r.pays(r.walletOf(ledger.DevShared(1), nil), payments...)
	require.Len(t, r.deposits(dev(2), len(payments)), len(payments))
}
