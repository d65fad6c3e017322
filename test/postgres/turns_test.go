package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/ledger"
)

// The payer is an opener, so it can admit. The queue treats freezes and unfreezes alike.
func TestAnOrderWaitsForTheEarlierAdmissionsOfItsReceiverAndForNoOthers(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(payer)}) })
		pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(shop), Takers: ledger.SoleKey(dev(shop))}
		p.place([]postgres.Order{
			{Ref: "stuck", Kind: ledger.Admit, To: dev(shop), Memo: []byte("in review")},
			{Ref: "admission", Kind: ledger.Admit, To: dev(shop)},
			order("payment", 5),
			{Ref: "hold", Kind: ledger.Hold, Pocket: pocket, Amount: 9, HoldFor: time.Hour},
			{Ref: "late", To: dev(shop), Amount: 100, ExpiresAt: time.Now().Add(-time.Second)},
			{Ref: "another's", To: dev(3), Amount: 1},
		})
		p.startTwin(language, "REFUSES=in review")
		p.await("SELECT count(*) >= 2 FROM quillway_orders WHERE status <> 'pending' AND ref IN ('late', 'another''s')")
		require.Equal(p, "{pending,pending,pending,pending,rejected,confirmed}", must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders")))
		require.Len(p, p.Sent(dev(payer)), 2)

		p.startTwin(language)
		p.await("SELECT count(*) = 5 FROM quillway_orders WHERE status = 'confirmed'")
		heightOf := func(ref string) string { return "(SELECT height FROM quillway_orders WHERE ref = '" + ref + "')" }
		require.Equal(p, "true", must(p.text(fmt.Sprintf("%s < %s AND %[2]s < least(%s, %s)", heightOf("stuck"), heightOf("admission"), heightOf("payment"), heightOf("hold")))))
	})
}

// The admission is in review, so the payment to the shop is held back for as long as the test needs.
func TestAnOrderThatIsHeldBackKeepsItsFundsAndHoldsUpNoOrderThatLeavesThem(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(payer)}) })
		const most = clienttest.Opening / 3 * 2
		p.place([]postgres.Order{
			{Ref: "admission", Kind: ledger.Admit, To: dev(shop), Memo: []byte("in review")},
			order("uncovered", 2*clienttest.Opening),
			order("first", most),
			{Ref: "second", To: dev(3), Amount: most},
			{Ref: "small", To: dev(3), Amount: 1},
		})
		p.startTwin(language, "REFUSES=in review")
		p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'small'")
		require.Equal(p, "{pending,pending,pending,pending,confirmed}", must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders")))
		require.Len(p, p.Sent(dev(payer)), 1)

		p.startTwin(language)
		require.Equal(p, "{confirmed,rejected,confirmed,rejected,confirmed}", p.awaitStatuses())
	})
}

// The signer fails for the first order, which another replica then pays.
func TestAnOrderThatWaitsForItsSignerOrItsOpenerKeepsItsFunds(t *testing.T) {
	const reserve, spare = 100, clienttest.Opening - 100
	stranger := ledger.Key{7}
	for name, orders := range map[string][]postgres.Order{
		"signer": {
			{Ref: "first", To: dev(shop), Amount: 6 * tenth, Memo: []byte("in review")},
			{Ref: "second", To: dev(3), Amount: 6 * tenth},
		},
		"opener": {
			{Ref: "opener", To: stranger, Amount: 2 * reserve, Memo: []byte("in review")},
			{Ref: "first", To: stranger, Amount: reserve - 1},
			{Ref: "second", To: dev(3), Amount: spare - 2*reserve - 50},
		},
	} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				p.SetPrices(1, reserve)
				p.place(append(slices.Clone(orders), postgres.Order{Ref: "small", To: dev(3), Amount: 1}))
				p.startTwin(language, "REFUSES=in review")
				p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'small'")
				require.Len(p, p.Sent(dev(payer)), 1)

				p.startTwin(language)
				p.awaitStatuses()
				require.Equal(p, []string{"confirmed", "rejected"}, []string{p.statusOf("first"), p.statusOf("second")})
			})
		})
	}
}

func TestAHeldBackOrderThatIsDecidedElsewhereLeavesItsFunds(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(payer)}) })
		const most = clienttest.Opening / 3 * 2
		p.place([]postgres.Order{
			{Ref: "admission", Kind: ledger.Admit, To: dev(shop), Memo: []byte("in review")},
			order("first", most),
			{Ref: "second", To: dev(3), Amount: most},
			{Ref: "small", To: dev(3), Amount: 1},
		})
		p.startTwin(language, "REFUSES=in review")
		p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'small'")
		p.exec(durably + "UPDATE quillway_orders SET status = 'rejected' WHERE ref = 'first'")
		p.await("SELECT status = 'confirmed' FROM quillway_orders WHERE ref = 'second'")
	})
}

// A close may spend the reserve, and the order that is held back may not.
func TestALaterOrdersCloseLeavesTheFundsOfOneThatIsHeldBack(t *testing.T) {
	for name, later := range map[string]postgres.Order{
		"uncovered": {Ref: "later", To: dev(3), Amount: 2 * clienttest.Opening},
		"expired":   {Ref: "later", To: dev(3), Amount: 1, ExpiresAt: time.Now().Add(-time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(payer)}) })
				p.SetPrices(1, 100)
				p.place([]postgres.Order{{Ref: "admission", Kind: ledger.Admit, To: dev(shop)}, order("all", clienttest.Opening-102), later})
				p.startTwin(language)
				require.Equal(p, "{confirmed,confirmed,rejected}", p.awaitStatuses())
			})
		})
	}
}

func TestABalanceThatIsOutOfDateLetsNoOrderTakeTheFundsOfOneThatIsHeldBack(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(payer)}) })
		p.startTwin(language).sends("warm", 1, "confirmed")
		p.sends(payer, client.Payment{To: dev(7), Amount: 7 * tenth})
		must(p.open(payer).SendAll(p.ctx, []postgres.Order{
			{Ref: "admission", Kind: ledger.Admit, To: dev(shop)}, order("first", 2*tenth), {Ref: "second", To: dev(3), Amount: 2 * tenth},
		}))
		require.Equal(p, "{confirmed,confirmed,confirmed,rejected}", p.awaitStatuses())
	})
}

// The small orders let the batches grow, so that one which is refused has orders on both sides of the limit.
func TestTheEarliestOrdersOfARefusedBatchGetTheFunds(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		const small, large, covered = 21, 80, 9
		orders := make([]postgres.Order, small+large)
		for i := range orders {
			if orders[i] = order(fmt.Sprint(i), 1); i >= small {
				orders[i].Amount = tenth
			}
		}
		p.place(orders)
		p.startTwin(language)
		require.Equal(p, "{"+strings.Repeat("confirmed,", small+covered)+strings.Repeat("rejected,", large-covered-1)+"rejected}", p.awaitStatuses())
	})
}

// awaitStatuses gives those of all orders, in the queue's order, once none is pending.
func (p *paper) awaitStatuses() string {
	p.await("SELECT bool_and(status <> 'pending') FROM quillway_orders")
	return must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders"))
}

func TestTheQueueGivesOneFreezeOrUnfreezeOfAnAccountAtATime(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	p.place([]postgres.Order{
		{Ref: "a", Kind: ledger.Unfreeze, To: dev(shop)}, {Ref: "b", Kind: ledger.Freeze, To: dev(shop)}, {Ref: "c", Kind: ledger.Unfreeze, To: dev(shop)}, order("d", 1),
		{Ref: "e", To: dev(3), Amount: 1}, {Ref: "f", Kind: ledger.Freeze, To: dev(3)},
	})
	const due = "SELECT string_agg(encode(ref, 'escape'), '') FROM quillway_accounts AS a, quillway_pending(chain || address, term, 0, 0, 0, '', 9)"
	for _, want := range []string{"aef", "bef", "cef", "def"} {
		require.Equal(t, want, must(p.text(due)))
		p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed' WHERE ref = '" + want[:1] + "'")
	}
}

func TestAllButAFreezeWaitForAnEarlierRekeyOfTheirReceiver(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	rekey := func(ref string, account uint64) postgres.Order {
		return postgres.Order{Ref: ref, Kind: ledger.Rekey, Approval: p.approval(account, 41)}
	}
	p.place([]postgres.Order{
		rekey("a", 9), {Ref: "b", Kind: ledger.Unfreeze, To: dev(9)},
		rekey("c", 8), {Ref: "d", To: dev(8), Amount: 1}, {Ref: "e", Kind: ledger.Freeze, To: dev(8)},
	})
	const due = "SELECT string_agg(encode(ref, 'escape'), '') FROM quillway_accounts AS a, quillway_pending(chain || address, term, 0, 0, 0, '', 9)"
	for _, want := range []string{"ace", "bce", "ce", "de"} {
		require.Equal(t, want, must(p.text(due)))
		p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed' WHERE ref = '" + want[:1] + "'")
	}
}

// The payer is no opener, so its rekeys are rejected.
func TestTheOrdersThatWaitForARejectedRekeyAreRejectedToo(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetSettings(func(s *ledger.Settings) { s.SetOpeners(0, []ledger.Key{dev(7)}) })
		pocket := &ledger.Pocket{Home: dev(payer), Payee: dev(9), Takers: ledger.SoleKey(dev(9))}
		orders := []postgres.Order{
			{Ref: "before", To: dev(9), Amount: 1},
			{Ref: "rekey", Kind: ledger.Rekey, Approval: p.approval(9, 41)},
			{Ref: "payment", To: dev(9), Amount: 5},
			{Ref: "hold", Kind: ledger.Hold, Pocket: pocket, Amount: 9, HoldFor: time.Hour},
			{Ref: "another's", To: dev(8), Amount: 1},
		}
		p.place(orders)
		p.startTwin(language)
		results := must(p.open(payer).SendAll(p.ctx, orders))
		require.Equal(p, "{confirmed,rejected,rejected,rejected,confirmed}", must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders")))
		for _, result := range results[2:4] {
			require.Equal(p, `refused: it waited for the rekey "rekey", which was rejected`, result.Reason)
		}
		require.Equal(p, client.Confirmed, must(p.open(payer).Send(p.ctx, postgres.Order{Ref: "knowingly", To: dev(9), Amount: 5})).Status)
	})
}

func TestARejectedRekeyBarsAnUnfreezeButNoFreezeAndNothingAfterTheNextRekey(t *testing.T) {
	p := onPaperUnder(t, ledger.NewestRuleVersion)
	p.place([]postgres.Order{
		{Ref: "a", Kind: ledger.Rekey, Approval: p.approval(9, 41)},
		{Ref: "b", Kind: ledger.Freeze, To: dev(9)},
		{Ref: "c", Kind: ledger.Unfreeze, To: dev(9)},
		{Ref: "d", Kind: ledger.Admit, To: dev(9), ExpiresAt: time.Now().Add(-time.Second)},
		{Ref: "e", Kind: ledger.Rekey, Approval: p.approval(9, 42)},
		{Ref: "f", Kind: ledger.Unfreeze, To: dev(9)},
	})
	key, receiver := must(p.text("SELECT chain || address FROM quillway_accounts")), must(p.text("SELECT receiver FROM quillway_orders WHERE ref = 'a'"))
	p.exec(fmt.Sprintf("CALL quillway_settle('%s', '{a}', '{rejected}', '{refused}', ARRAY[''], '{0}', ARRAY['%s'::bytea], '{0}', ARRAY[''::bytea])", key, receiver))
	require.Equal(t, "cd", must(p.text("SELECT string_agg(encode(ref, 'escape'), '' ORDER BY ref) FROM quillway_orders WHERE status = 'pending' AND reason <> ''")))

	t.Log("A payer of the earlier release reads no reasons, so it is given no barred order, even one whose time has passed.")
	const due = "SELECT string_agg(encode(ref, 'escape'), '') FROM quillway_accounts AS a, quillway_pending(chain || address, term, 0, 0, 0, '', 9)"
	require.Equal(t, "b", must(p.text(due)))
	p.exec(durably + "UPDATE quillway_orders SET status = 'confirmed' WHERE ref = 'b'")
	require.Equal(t, "e", must(p.text(due)), "nor does one hold a later order back")
}

func TestOrdersThatWaitForATopUpAreJudgedInTheirOrder(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		p.SetPrices(1, 0)
		p.sends(payer, client.Payment{To: dev(7), Amount: clienttest.Opening - 1})
		orders := []postgres.Order{order("first", 300), order("second", 300), order("third", 300), order("fourth", 300)}
		p.place(orders)
		w := p.startTwin(language)
		// In a plain ring, a later order would have the next turn.
		require.Eventually(p, func() bool { return strings.Count(w.log(), `"first" is set aside`) >= 2 }, patience, 10*time.Millisecond)
		p.sends(7, client.Payment{To: dev(payer), Amount: 500})
		must(p.open(payer).SendAll(p.ctx, orders))
		require.Equal(p, "{confirmed,rejected,rejected,rejected}", must(p.text("SELECT array_agg(status ORDER BY position) FROM quillway_orders")))
	})
}

func TestMoreOrdersThanAPayerHoldsCanBeSetAsideAndALaterOneIsPaid(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		to, count := dev(shop), map[string]int{"Go": 1 << 16, "TypeScript": 1 << 14}[language]
		// Rows that cannot be read are set aside at the least cost.
		p.exec(fmt.Sprintf(durably+`INSERT INTO quillway_orders (account, ref, receiver, amount, memo, origin)
			SELECT id, n::text::bytea, '\x%x63', 1, '', 'refs' FROM quillway_accounts, generate_series(0, %d) AS n`, to[:], count))
		p.startTwin(language).sends("later", 5, "confirmed")
	})
}
