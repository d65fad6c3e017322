package client_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func wages(first, end int) (payments []client.Payment) {
	for i := first; i < end; i++ {
		payments = append(payments, client.Payment{Ref: fmt.Sprint("wages ", i), To: shop, Amount: 5, Memo: fmt.Append(nil, i)})
	}
	return payments
}

// kinds counts what the first account has sent.
func (r *rig) kinds() map[ledger.TransferKind]int {
	kinds := map[ledger.TransferKind]int{}
	for _, t := range r.Sent(ledger.KeyOf(ledger.DevKey(0))) {
		kinds[t.Kind()]++
	}
	return kinds
}

func TestALargeCallSharesSignaturesAndEachRowIsAPaymentLikeAnyOther(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 0)
		before, _ := r.Account(ledger.KeyOf(ledger.DevKey(0)))
		w := r.wallet(r.honest)
		outcomes := r.paysAll(w, wages(0, 1500))
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 1500, ledger.Bulk: 2}, r.kinds())
		after, _ := r.Account(w.Key())
		require.EqualValues(r, 1500*(5+2), before-after)

		c, row := r.connect(r.honest), outcomes[1234]
		require.Equal(r, "1234", string(row.Transfer.Memo()))
		require.Equal(r, row.Transfer, must(c.Receipt(r.minute(), row.ID, client.Confirmed)).Transfer)
		for _, o := range []client.Outcome{must(c.Check(r.minute(), row.Transfer)), must(c.Lookup(r.minute(), row.ID)), r.submit(c, row.Transfer)} {
			require.Equal(r, []any{client.Confirmed, row.ID, row.Height}, []any{o.Status, o.ID, o.Height})
		}

		r.turnWindow()
		reads := asked(r.honest, "/receipts")
		r.pays(w, invoice(1))
		require.Equal(r, reads, asked(r.honest, "/receipts"), "the book has every transfer that raised the nonce")
		require.Equal(r, row.ID, r.pays(r.empty(), wages(1234, 1235)[0]).ID, "a row's ref is paid once, however it comes again")
		r.paysAll(r.empty(), wages(1400, 1700))
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 1701, ledger.Bulk: 3}, r.kinds())
	})
}

func TestAStatementHasALineForEachRowAndTheProducerEarnsByTheRow(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.SetPrices(2, 0)
		producer, payments := r.Genesis.Settings.Standing[0].Key, wages(0, 120)
		for i := range payments {
			payments[i].To, payments[i].Fee = producer, 3
		}
		w := r.wallet(r.honest)
		r.paysAll(w, payments)
		lines := func(account ledger.Key) (counts map[string]int, earned uint64) {
			s := must(r.connect(r.honest).Statement(r.minute(), account, client.Period{}))
			require.True(r, s.Complete)
			counts = map[string]int{}
			for _, m := range s.Movements {
				if counts[m.Kind]++; m.Kind == client.FeesEarned {
					earned += m.In
				}
			}
			return counts, earned
		}
		counts, _ := lines(w.Key())
		require.Equal(r, map[string]int{client.Bulk: 1, client.Sent: 120}, counts)
		counts, earned := lines(producer)
		require.Equal(r, map[string]int{client.Received: 120, client.FeesEarned: 1}, counts)
		require.EqualValues(r, 120, earned)
	})
}

// beforeFirstPost does something just before a gateway takes its first transfers.
func beforeFirstPost(do func()) clienttest.Trick {
	var once sync.Once
	return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			once.Do(do)
		}
		return false
	}
}

func TestARowThatAnotherMachinePaysOrCancelsFirstSinksNoOther(t *testing.T) {
	withRefs(t, func(r *rig) {
		var first client.Outcome
		late := r.Gateway(beforeFirstPost(func() {
			first = r.pays(r.empty(), wages(7, 8)[0])
			must(r.empty().CloseRefs(r.minute(), client.ReasonCancelled, "wages 9"))
		}))
		outcomes := must(r.empty(late).SendAll(r.minute(), wages(0, 200), client.Options{}))
		require.Equal(r, first.ID, outcomes[7].ID)
		r.ends(outcomes[9], client.Rejected, client.ReasonCancelled)
		require.Len(r, slices.DeleteFunc(outcomes, client.Outcome.Paid), 1)
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 200, ledger.Bulk: 1, ledger.Skipped: 2}, r.kinds()) // a close is a payment too
	})
}

func TestNoCancelBelievesTheClaimInARow(t *testing.T) {
	withRefs(t, func(r *rig) {
		w := r.wallet(r.honest)
		paid := r.paysAll(w, wages(0, 120))[5]
		r.turnWindow()
		account := must(r.connect(r.honest).Account(r.minute(), w.Key()))
		claim := ledger.Payment{Ref: ledger.NewUnnamedRef(), Since: account.Height, Nonce: account.Nonce}
		bulk := must(claim.InBulk(r.Genesis.ChainID(), w.Key(), []ledger.Row{{To: shop, Amount: 5, Memo: []byte("5"), Ref: paid.Transfer.Ref()}}))
		madeUp := r.sign(0, bulk).AppendRows(nil)[0]
		require.Equal(r, paid.ID, must(r.empty().Cancel(r.minute(), madeUp)).ID)
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 120, ledger.Bulk: 1}, r.kinds())
	})
}

func TestARowThatLacksFundsIsPaidByItselfOnceTheyCome(t *testing.T) {
	withRefs(t, func(r *rig) {
		w := r.wallet(r.Gateway(beforeFirstPost(func() {
			balance, nonce := r.Account(ledger.KeyOf(ledger.DevKey(0)))
			r.Seal(r.sign(0, ledger.Payment{To: ledger.KeyOf(ledger.DevKey(1)), Amount: balance - 190*5 - (1+200)*leastFee - leastReserve, Nonce: nonce}))
			time.AfterFunc(20*time.Second, func() {
				r.Seal(r.sign(1, ledger.Payment{To: ledger.KeyOf(ledger.DevKey(0)), Amount: 10 * (5 + leastFee)}))
			})
		})))
		r.paysAll(w, wages(0, 200))
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 201, ledger.Bulk: 1, ledger.Skipped: 10}, r.kinds())
	})
}

func TestARunThatIsRepeatedWhileItsBulkWaitsPaysNoFeeTwice(t *testing.T) {
	withRefs(t, func(r *rig) {
		path, keeper := filepath.Join(r.TempDir(), "store"), r.Gateway(keeping)
		run := func(g *clienttest.Gateway, wait time.Duration) []client.Outcome {
			store := must(client.OpenFileStore(r.minute(), path))
			defer store.Close()
			payments := wages(0, 1200)
			rand.Shuffle(len(payments), func(i, j int) { payments[i], payments[j] = payments[j], payments[i] })
			return must(r.connect(g).NewWallet(ledger.DevKey(0), journal{store}).SendAll(r.within(wait), payments, client.Options{}))
		}
		require.Equal(r, client.Pending, run(keeper, 10*time.Second)[0].Status)
		withheld := carried(posts(keeper)[0])
		outcomes := run(r.Gateway(beforeFirstPost(func() { r.Hold(withheld...) })), time.Minute)
		require.Empty(r, slices.DeleteFunc(outcomes, client.Outcome.Paid))
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 1200, ledger.Bulk: 2}, r.kinds())
	})
}

func TestABulkWhoseClaimLapsesOrWhoseFeeIsTooLowIsSignedAgain(t *testing.T) {
	withRefs(t, func(r *rig) {
		w := r.wallet(r.Gateway(beforeFirstPost(func() {
			r.pays(r.empty(), invoice(1))
			r.turnWindow()
			r.SetPrices(3, 0)
		})))
		w.LimitFee(3)
		require.EqualValues(r, 3, r.paysAll(w, wages(0, 200))[0].Transfer.Fee())
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 201, ledger.Bulk: 1}, r.kinds())
	})
}

func TestBulksShrinkToWhatAProxyAndABlockTake(t *testing.T) {
	withRefs(t, func(r *rig) {
		proxy := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.ContentLength > 20_000 {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
			return request.ContentLength > 20_000
		})
		r.paysAll(r.empty(proxy), wages(0, 1000))
		require.Greater(r, r.kinds()[ledger.Bulk], 5)

		r.SetSettings(func(s *ledger.Settings) { s.MaxBlockBytes = 100_000 })
		before := len(r.Sent(ledger.KeyOf(ledger.DevKey(0))))
		require.True(r, r.paysAll(r.empty(), wages(1000, 1400))[300].Transfer.IsRow())
		for _, t := range r.Sent(ledger.KeyOf(ledger.DevKey(0)))[before:] {
			require.LessOrEqual(r, t.BlockBytes(), 100_000/4)
		}
	})
}

func TestTheRowsOfAPayoutThatCouldBeFrozenEndTogether(t *testing.T) {
	withPesos(t, func(r *rig) {
		rows := r.paysAll(r.walletOf(issuer), slices.Repeat([]client.Payment{{To: bo.Address(), Amount: 1}}, 1300))
		require.Equal(r, r.hasRefs(), rows[1299].Transfer.ValidUntil() == rows[0].Transfer.ValidUntil())
		require.Greater(r, rows[1299].Transfer.ValidUntil(), rows[0].Height+302, "the last row has longer than a lone payment")
		require.Equal(r, []bool{r.hasRefs(), r.hasRefs()}, []bool{rows[0].Transfer.IsRow(), rows[1299].Transfer.IsRow()})
	})
}

func TestAnAccountWhoseKeysHaveChangedPaysInBulk(t *testing.T) {
	withRefs(t, func(r *rig) {
		first := r.paysAll(r.empty(), wages(0, 120))
		r.rekey(firstKey, phone)
		again := r.paysAll(r.spendsWith(phone), wages(0, 240))
		require.Equal(r, []any{first[119].ID, uint32(1)}, []any{again[119].ID, again[120].Transfer.Generation()})
		require.Equal(r, map[ledger.TransferKind]int{ledger.Pay: 240, ledger.Bulk: 2}, r.kinds())
	})
}
