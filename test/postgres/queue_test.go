package postgres_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

func (p *paper) makePayerTheFreezer() {
	p.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Freezer = dev(payer)
		return list
	})
}

// The model pays one order after another, each if what is left covers it.
func TestAQueueEndsAsIfItsOrdersWereJudgedOneByOne(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				const unit = clienttest.Opening * 2 / 201 // so that half of one is left for fees
				p.makePayerTheFreezer()
				p.sends(payer, client.Payment{Kind: ledger.Freeze, To: dev(9)})
				random, left := rand.New(rand.NewPCG(seed, 0)), uint64(100)
				var orders []postgres.Order
				var want []string
				for i := range 40 {
					units := []uint64{1, 2, 7, 20, 45, 300}[random.IntN(6)]
					o, status := postgres.Order{Ref: fmt.Sprint(i), To: dev(3), Amount: units * unit}, "rejected"
					switch kind := random.IntN(8); {
					case kind == 0:
						o.To = dev(9)
					case kind == 1:
						o.ExpiresAt = time.Now().Add(-time.Second)
					case kind == 2:
						o.Kind, o.To, o.Amount, status = ledger.Freeze, dev(uint64(10+i)), 0, "confirmed"
					case units <= left:
						left, status = left-units, "confirmed"
					}
					orders, want = append(orders, o), append(want, status)
				}
				p.place(orders)
				p.startTwin(language)
				for i, status := range strings.Split(strings.Trim(p.awaitStatuses(), "{}"), ",") {
					reason := must(p.text(fmt.Sprintf("SELECT encode(reason, 'escape') FROM quillway_orders WHERE ref = '%d'", i)))
					require.Equal(p, want[i], status, "order %d, of %d units: %s", i, orders[i].Amount/unit, reason)
				}
			})
		})
	}
}

// Each proof of the payer's account takes a while, so the refusals would take minutes.
func TestAFreezeAndASoundOrderPassOrdersThatAreBeingRefused(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.makePayerTheFreezer()
		var payroll []postgres.Order
		for i := range 600 {
			payroll = append(payroll, order(fmt.Sprint(i), 2*clienttest.Opening))
		}
		payroll[590].Amount = 6 * tenth
		p.place(append(payroll, postgres.Order{Ref: "freeze", Kind: ledger.Freeze, To: dev(9)}))
		w := p.startTwinAt(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, dev(payer).String()) {
				time.Sleep(300 * time.Millisecond) // so long that a payer which took it for the time of a signature would keep to batches of one
			}
			p.ServeHTTP(w, request)
		}), language)
		p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'freeze'")
		w.sends("till", 1, "confirmed")
		require.Equal(p, "pending", p.statusOf("500"))

		p.Log("An order that needs the funds of one of them does not.")
		p.leave("greedy", 6*tenth)
		require.Equal(p, []client.Status{client.Confirmed}, w.givesInOneCall(postgres.Order{Ref: "next", Kind: ledger.Freeze, To: dev(8)}))
		for _, t := range p.Sent(dev(payer)) {
			require.NotEqual(p, "greedy", string(t.Memo()))
		}
	})
}

func TestAnOrderThatIsHeldBackClaimsAllThatItCanCost(t *testing.T) {
	const fee, reserve = 1, 100
	pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(shop), Takers: ledger.SoleKey(dev(shop))}
	byRefs(t, func(p *paper, language string) {
		p.makePayerTheFreezer()
		p.SetPrices(fee, reserve)
		p.place([]postgres.Order{
			{Ref: "release", Kind: ledger.Unfreeze, To: dev(shop), Memo: []byte("in review")},
			{Ref: "hold", Kind: ledger.Hold, Pocket: pocket, Amount: 1000, HoldFor: time.Hour},
			{Ref: "rest", To: dev(3), Amount: clienttest.Opening - reserve - 1000 - 150},
			{Ref: "small", To: dev(3), Amount: 1},
		})
		p.startTwin(language, "REFUSES=in review")
		p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'small'")
		require.Len(p, p.Sent(dev(payer)), 1)
		p.startTwin(language)
		require.Equal(p, "{confirmed,confirmed,rejected,confirmed}", p.awaitStatuses())
	})
}

// givesInOneCall sends orders for a replica to pay, and returns their statuses.
func (w *twin) givesInOneCall(orders ...postgres.Order) []client.Status {
	var statuses []client.Status
	for _, result := range must(w.paper.open(payer).SendAll(w.paper.ctx, orders)) {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func TestNoOrderOutlivesTheRekeyBeforeItHoweverThatFails(t *testing.T) {
	for name, prepare := range map[string]func(*paper, *twin, postgres.Order){
		"its ref has paid another order": func(_ *paper, w *twin, _ postgres.Order) { w.sends("case", 1, "confirmed") },
		"its ref was rejected before": func(_ *paper, w *twin, rekey postgres.Order) {
			rekey.ExpiresAt = time.Now().Add(-time.Second)
			w.givesInOneCall(rekey)
		},
		"a restore has lost the order that its ref paid": func(p *paper, _ *twin, _ postgres.Order) {
			p.sends(payer, client.Payment{Ref: "case", To: dev(3), Amount: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				p.makePayerTheFreezer()
				rekey, w := postgres.Order{Ref: "case", Kind: ledger.Rekey, Approval: p.approval(9, 41)}, p.startTwin(language)
				prepare(p, w, rekey)
				require.Equal(p, []client.Status{client.Confirmed, client.Rejected, client.Rejected, client.Confirmed}, w.givesInOneCall(
					postgres.Order{Ref: "before", To: dev(9), Amount: 1}, rekey,
					postgres.Order{Ref: "release", Kind: ledger.Unfreeze, To: dev(9)}, postgres.Order{Ref: "another's", To: dev(8), Amount: 1}))
			})
		})
	}
}

func TestAnOrderIsNotPlacedWithoutTheRekeyBeforeIt(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	a := p.open(payer)
	p.exec("ALTER TABLE quillway_orders ADD CHECK (ref <> 'case')")
	_, stop := p.background(func(ctx context.Context) error {
		_, err := a.SendAll(ctx, []postgres.Order{
			{Ref: "case", Kind: ledger.Rekey, Approval: p.approval(9, 41)}, {Ref: "payment", To: dev(9), Amount: 1}, {Ref: "another's", To: dev(8), Amount: 1},
		})
		return err
	})
	defer stop()
	p.await("SELECT count(*) > 0 FROM quillway_orders WHERE ref = 'another''s'")
	require.Equal(t, "1", must(p.text("SELECT count(*) FROM quillway_orders")))
}

// A caller who was told of the rejection would send only the unfreeze again after a restore.
func TestARekeysRejectionIsToldOnlyOnceTheOrdersThatItBarsAreClosed(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	orders := []postgres.Order{{Ref: "a", Kind: ledger.Rekey, Approval: p.approval(9, 41)}, {Ref: "b", Kind: ledger.Unfreeze, To: dev(9)}}
	p.place(orders)
	key, receiver := must(p.text("SELECT chain || address FROM quillway_accounts")), must(p.text("SELECT receiver FROM quillway_orders WHERE ref = 'a'"))
	p.exec(fmt.Sprintf("CALL quillway_settle('%s', '{a}', '{rejected}', '{refused}', ARRAY[''], '{0}', ARRAY['%s'::bytea], '{0}', ARRAY[''::bytea])", key, receiver))
	told := fmt.Sprintf("SELECT array_agg(status) FROM quillway_find_orders('%s', '{a,b}')", key)
	require.Equal(t, "{pending,pending}", must(p.text(told)))
	p.startTwin("Go")
	p.awaitStatuses()
	require.Equal(t, "{rejected,rejected}", must(p.text(told)))
}
