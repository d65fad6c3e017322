package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// deposits returns the amounts that Incoming gives before it falls silent, and the cursor after the last.
func (r *rig) deposits(c *client.Client, account ledger.Key, from client.Cursor) (amounts []uint64, next client.Cursor) {
	for receipt, err := range c.Incoming(r.minute(), account, from, client.Confirmed) {
		if err != nil {
			require.ErrorIs(r, err, context.DeadlineExceeded)
			require.NotErrorIs(r, err, client.ErrOmission)
			break
		}
		amounts, next = append(amounts, receipt.Transfer.Amount()), receipt.Next()
	}
	return amounts, next
}

func TestMoneyThatWasSentToAnAddressBeforeItsCurrencyExistedIsNeverCredited(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		require.EqualValues(r, ledger.FirstRuleVersion, r.Genesis.Settings.RuleVersion)
		store, early := r.store(), r.sign(0, ledger.Payment{To: court.Address(), Amount: 777})
		require.NoError(r, store.Save([]client.Record{{Ref: "early", Transfer: early}}))
		r.Seal(early, r.sign(1, ledger.Payment{To: ledger.DevShared(1).Address(), Amount: 50}))
		c := r.connect(r.honest)
		_, err := c.Account(r.minute(), court.Address())
		require.ErrorIs(r, err, client.ErrUnknownAccount)
		_, err = r.walletOf(ledger.DevShared(1)).Send(r.minute(), five, client.Options{})
		require.ErrorContains(r, err, "rule version 2")

		r.listPesos()
		payer := r.walletOf(bo)
		_, err = payer.Send(r.minute(), client.Payment{To: court.Address(), Amount: 1}, client.Options{})
		require.ErrorIs(r, err, client.ErrBelowReserve)
		r.pays(payer, client.Payment{To: court.Address(), Amount: 40})
		amounts, _ := r.deposits(c, court.Address(), client.Cursor{})
		require.Equal(r, []uint64{40}, amounts)
		require.Equal(r, "true, received +40, 0.40 MXN", books(must(c.Statement(r.minute(), court.Address(), client.Period{}))))
		require.Equal(r, "true, sent -778, 999222 UNIT", books(must(c.Statement(r.minute(), dev(0), client.Period{}))))
		r.pays(r.walletOf(ledger.DevShared(1)), five)
		r.pays(c.NewWallet(ledger.DevKey(0), store), client.Payment{Ref: "early", To: court.Address(), Amount: 777})
	})
}

func TestARiseOfSupplyNeitherBlamesAGatewayNorHidesAPaymentToTheIssuer(t *testing.T) {
	withPesos(t, func(r *rig) {
		redeem := func(amount uint64) uint64 {
			return r.pays(r.walletOf(ana), client.Payment{To: issuer.Address(), Amount: amount}).Height
		}
		raise := func() { r.change(pesos, func(c *ledger.Currency) { c.Supply += 30 }) }
		r.Hold(must(bo.Sign(r.Genesis.ChainID(), ledger.Payment{To: issuer.Address(), Amount: 20, Fee: pesoFee})))
		raise() // in the payment's own block
		c, failures := r.watching(r.honest)
		amounts, next := r.deposits(c, issuer.Address(), client.Cursor{})
		require.Equal(r, []uint64{20}, amounts)

		liar := r.omitting(redeem(30)) // as much as a rise
		raise()
		redeem(40)
		amounts, _ = r.deposits(c, issuer.Address(), next)
		require.Equal(r, []uint64{30, 40}, amounts)
		require.Empty(r, failures)
		amounts, _ = r.deposits(r.connect(liar, r.honest), issuer.Address(), next)
		require.Equal(r, []uint64{30, 40}, amounts)
	})
}

func TestListingTheFirstCurrencyIsNoRiseOfItsSupply(t *testing.T) {
	onPaper(t, func(r *rig) {
		mint := ledger.DevIssuer(0).Address()
		r.change(0, func(c *ledger.Currency) { c.Issuer = mint })
		r.change(0, func(c *ledger.Currency) { c.Supply += 5 })
		require.Equal(r, "true, supply +5, 5 UNIT", books(must(r.connect(r.honest).Statement(r.minute(), mint, client.Period{}))))
	})
}

func TestIncomingSkipsAnAmountOfZero(t *testing.T) {
	withPesos(t, func(r *rig) {
		r.set(ledger.Freeze, ana)
		r.pays(r.walletOf(bo), client.Payment{To: ana.Address(), Amount: 5, EvenIfFrozen: true})
		for receipt, err := range r.connect(r.honest).Incoming(r.minute(), ana.Address(), r.here(client.Cursor{Height: 3}), client.Confirmed) {
			require.NoError(r, err)
			require.EqualValues(r, 5, receipt.Transfer.Amount())
			break
		}
	})
}

// books gives a statement in one line, which begins with whether it is complete.
func books(s *client.Statement) string {
	lines := []string{fmt.Sprint(s.Complete)}
	for _, m := range s.Movements {
		lines = append(lines, fmt.Sprintf("%s %+d", m.Kind, int64(m.In-m.Out-m.Fee)))
	}
	return strings.Join(append(lines, s.Currency.Format(s.Closing)), ", ")
}

func TestAStatementNamesFreezesAndSeizures(t *testing.T) {
	withPesos(t, func(r *rig) {
		c, since := r.connect(r.honest), time.Now().Add(time.Second)
		before := must(c.Account(r.minute(), ana.Address())).Next()
		time.Sleep(time.Second)
		r.set(ledger.Freeze, ana)
		require.Equal(r, "true, freeze +0, 10.00 MXN", books(must(c.StatementFrom(r.minute(), ana.Address(), client.Period{Since: since}, before))))
		r.Seal(r.seizure(ana, 100))
		r.set(ledger.Unfreeze, ana)
		for want, owner := range map[string]ledger.DevOwner{
			"true, received +1000, freeze +0, seized -102, unfreeze +0, 8.98 MXN": ana,
			"true, seizure +100, 1.00 MXN":                                        court,
			"true, received +1000, freeze -2, unfreeze -2, 9.96 MXN":              freezer,
		} {
			require.Equal(r, want, books(must(r.connect(r.honest).Statement(r.minute(), owner.Address(), client.Period{}))))
		}
	})
}

// No balance or nonce shows that a freeze of 0 is missing, so a statement must not claim to have them all.
func TestACompleteStatementDoesNotVouchForFreezes(t *testing.T) {
	withPesos(t, func(r *rig) {
		liar := r.omitting(r.set(ledger.Freeze, ana).Height)
		s := must(r.connect(liar).Statement(r.minute(), ana.Address(), client.Period{}))
		require.Equal(r, "true, received +1000, 10.00 MXN", books(s))
		require.Contains(r, s.Unproven(), "freeze")
	})
}

func TestNoGatewayCanHideARiseOfSupplyFromAStatement(t *testing.T) {
	withPesos(t, func(r *rig) {
		raise := func(by uint64, issuer ledger.DevOwner) {
			r.change(pesos, func(c *ledger.Currency) { c.Supply, c.Issuer = c.Supply+by, issuer.Address() })
		}
		time.Sleep(time.Second)
		since := time.Now()
		raise(70, issuer) // block 3
		r.SetPrices(1, 0)
		r.handOver(1)
		raise(800, court)
		r.Seal()
		raise(9000, issuer)
		const want = "true, supply +1000000, sent -1002, sent -1002, sent -1002, supply +70, supply +9000, 10060.64 MXN"
		statement := func(period client.Period, gateways ...*clienttest.Gateway) (*client.Statement, error) {
			return r.connect(gateways...).Statement(r.minute(), issuer.Address(), period)
		}
		require.Equal(r, want, books(must(statement(client.Period{}, r.honest))))
		require.Equal(r, "true, supply +70, supply +9000, 10060.64 MXN", books(must(statement(client.Period{Since: since}, r.honest))))
		for _, lie := range []uint64{0, 2, 3, 100} {
			liar := r.Gateway(clienttest.Editing("/settings", func(s *api.Settings) { s.SinceHeight = lie }))
			_, err := statement(client.Period{Since: since}, liar)
			require.Error(r, err)
			require.Equal(r, want, books(must(statement(client.Period{}, liar, r.honest))))
		}
	})
}

func TestAProducerEarnsNothingFromAnotherCurrency(t *testing.T) {
	withPesos(t, func(r *rig) {
		producer := r.Genesis.Settings.Standing[0].Key
		r.Seal(r.sign(0, ledger.Payment{To: producer, Amount: 1000, Fee: 3 + leastFee}), must(ana.Sign(r.Genesis.ChainID(), ledger.Payment{To: bo.Address(), Amount: 1, Fee: 50})))
		require.Equal(r, "true, received +1000, fees +3, 1003 UNIT", books(must(r.connect(r.honest).Statement(r.minute(), producer, client.Period{}))))
	})
}

func TestAnIssuerIsNotCalledUnknownInTheBlockThatBringsTheSecondRules(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.SetSettings(func(s *ledger.Settings) {
			s.RuleVersion = ledger.NewestRuleVersion
			list := s.CurrenciesOn(r.Genesis.Opening)
			list[0].Code = "UNIT"
			s.SetCurrencies(append(list, ledger.Currency{Code: "MXN", Supply: 9000, Issuer: court.Address()}))
		})
		time.AfterFunc(time.Second, func() { r.Seal() })
		account, err := r.connect(r.honest).Account(r.minute(), court.Address())
		require.NoError(r, err)
		require.EqualValues(r, 9000, account.Balance)
	})
}
