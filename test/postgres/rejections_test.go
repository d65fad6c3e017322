package postgres_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// sends has a devnet's key make a payment by itself.
func (p *paper) sends(key uint64, payment client.Payment) {
	p.Helper()
	require.True(p, must(p.client.NewWallet(ledger.DevKey(key), nil).Send(p.ctx, payment, client.Options{})).Paid())
}

// rekey has the payer's master name a spender. Another account pays for that.
func (p *paper) rekey(spender uint64) {
	p.sends(7, client.Payment{Kind: ledger.Rekey, Approval: p.approval(payer, spender)})
}

func (p *paper) approval(master, spender uint64) ledger.Approval {
	own := ledger.SoleKey(dev(master))
	order := must(p.client.NewKeyOrder(p.ctx, ledger.KeyChange{Account: dev(master), Spender: ledger.SoleKey(dev(spender)), Master: own}, own))
	return must(signed(order, master).Finish())
}

// nameFreezer returns a function with which the freezer acts at once.
func (p *paper) nameFreezer() (act func(ledger.TransferKind, ledger.Key)) {
	freezer, chain := ledger.DevFreezer(0), p.Genesis.ChainID()
	p.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Issuer, list[0].Freezer = ledger.DevIssuer(0).Address(), freezer.Address()
		return list
	})
	p.sends(7, client.Payment{To: freezer.Address(), Amount: 100})
	return func(kind ledger.TransferKind, to ledger.Key) {
		_, nonce := p.Account(freezer.Address())
		p.Seal(must(freezer.Sign(chain, ledger.Payment{Kind: kind, To: to, Nonce: nonce, Fee: 1})))
	}
}

// Each obstacle keeps a close from being paid too. One that was signed would win once the obstacle had gone.
func TestAnOrderIsPaidOnceAPassingObstacleHasGone(t *testing.T) {
	t.Parallel()
	for name, obstruct := range map[string]func(p *paper, o *postgres.Order) (remove func()){
		"an empty account": func(p *paper, _ *postgres.Order) func() {
			p.sends(payer, client.Payment{To: dev(7), Amount: clienttest.Opening - 1})
			return func() { p.sends(7, client.Payment{To: dev(payer), Amount: 500}) }
		},
		"a frozen account": func(p *paper, _ *postgres.Order) func() {
			act := p.nameFreezer()
			act(ledger.Freeze, dev(payer))
			return func() { act(ledger.Unfreeze, dev(payer)) }
		},
		"the replica's own keys": func(p *paper, o *postgres.Order) func() {
			p.rekey(40)
			*o = postgres.Order{Ref: o.Ref, Kind: ledger.Rekey, Approval: p.approval(9, 41)}
			return func() { p.rekey(payer) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				p.SetPrices(1, 0)
				o := order("waits", 50)
				remove := obstruct(p, &o)
				p.place([]postgres.Order{o})
				p.startTwin(language).awaitLog("no ref can be closed now")
				remove()
				result := must(p.open(payer).Send(p.ctx, o))
				require.Equal(p, client.Confirmed, result.Status, result.Reason)
			})
		})
	}
}

func TestAHoldWhoseTakerIsAReplacedKeyIsRejected(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.rekey(40)
		p.rekey(payer)
		p.startTwin(language)
		pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(shop), Takers: ledger.SoleKey(dev(40))}
		result := must(p.open(payer).Send(p.ctx, postgres.Order{Ref: "hold", Kind: ledger.Hold, Pocket: pocket, Amount: 9, HoldFor: time.Hour}))
		require.Equal(p, client.Rejected, result.Status)
		require.Contains(p, result.Reason, "takers")
	})
}

func TestAnOrderIsPaidHoweverFarItsExpiryAndOneThatCannotBeReadStopsNoOther(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		var orders []postgres.Order
		for i, at := range []time.Time{time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC), time.UnixMilli(math.MaxInt64), time.Unix(math.MaxInt64, 0), time.Now()} {
			orders = append(orders, postgres.Order{Ref: fmt.Sprint(i), To: dev(shop), Amount: 1, ExpiresAt: at})
		}
		p.place(append([]postgres.Order{order("unknown", 100)}, orders...))
		p.exec(durably + `UPDATE quillway_orders SET receiver = overlay(receiver PLACING '\x7fffffffffffffff' FROM 34) WHERE ref = '3';
			UPDATE quillway_orders SET receiver = receiver || '\x630000000000000000' WHERE ref = 'unknown'`)
		w := p.startTwin(language)
		for _, result := range must(p.open(payer).SendAll(p.ctx, orders)) {
			require.Equal(p, client.Confirmed, result.Status, result.Reason)
		}
		w.awaitLog(`"unknown" cannot be read`)
		require.EqualValues(p, 4, p.received())
	})
}

func TestAPaidOrderIsConfirmedThoughARestoreHasLetAnotherHaveItsRow(t *testing.T) {
	t.Parallel()
	pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(shop), Takers: ledger.SoleKey(dev(shop))}
	hold, payment := postgres.Order{Ref: "77", Kind: ledger.Hold, Pocket: pocket, Amount: 9, HoldFor: time.Hour}, order("77", 250)
	for name, orders := range map[string][2]postgres.Order{"a hold": {payment, hold}, "a payment": {hold, payment}, "another payment": {payment, order("77", 1)}} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				paid, other, a := orders[0], orders[1], p.open(payer)
				p.sends(payer, client.Payment{Ref: paid.Ref, To: paid.To, Amount: paid.Amount, Kind: paid.Kind, Pocket: paid.Pocket, HoldFor: paid.HoldFor})
				p.place([]postgres.Order{other})
				ended, _ := p.background(func(ctx context.Context) error {
					result, err := a.Send(ctx, paid)
					return fmt.Errorf("%s: %w", result.Status, err)
				})
				p.startTwin(language)
				require.ErrorContains(p, <-ended, "confirmed")
				_, err := a.Send(p.ctx, other)
				require.ErrorIs(p, err, client.ErrRefReused)
			})
		})
	}
}
