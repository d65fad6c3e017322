package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// sentTo returns every transfer that a gateway was ever given, which it may have kept.
func sentTo(g *clienttest.Gateway) (transfers []ledger.Transfer) {
	for _, post := range posts(g) {
		transfers = append(transfers, carried(post)...)
	}
	slices.SortFunc(transfers, func(a, b ledger.Transfer) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(transfers, slices.Equal)
}

// losingPayments passes on only the posts in which a wallet pays nobody but itself.
func losingPayments(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
	if request.Method != http.MethodPost {
		return false
	}
	body := must(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	pays := slices.ContainsFunc(carried(clienttest.Exchange{Sent: body}), func(t ledger.Transfer) bool { return t.To() != t.From() })
	return pays && losingPosts(w, request, honest)
}

// reconcile is what a careful owner does, who puts each ref in its payment's memo.
func (r *rig) reconcile(w *client.Wallet) error {
	for {
		err := w.CheckStore(r.minute())
		behind, isBehind := errors.AsType[*client.StoreBehindError](err)
		if !isBehind {
			return err
		}
		var paid []client.Record
		for _, o := range must(w.Missing(r.minute(), behind)) {
			if t := o.Transfer; t.To() != t.From() && len(t.Memo()) > 0 {
				paid = append(paid, client.Record{Ref: string(t.Memo()), Transfer: t})
			}
		}
		if err := w.Reconcile(r.minute(), behind, paid); err != nil {
			return err
		}
	}
}

// invoice is an order with a receiver of its own.
func invoice(number int) client.Payment {
	ref := fmt.Sprint("invoice ", number)
	return client.Payment{Ref: ref, To: ledger.Key{1, byte(number)}, Amount: 100, Memo: []byte(ref)}
}

func invoices(numbers ...int) (orders []client.Payment) {
	for _, number := range numbers {
		orders = append(orders, invoice(number))
	}
	return orders
}

func (r *rig) timesPaid(number int) int {
	balance, _ := r.Account(invoice(number).To)
	return int(balance / 100)
}

// A listStore is a database with only the three methods of Store. Any prefix of its saves is a backup.
type listStore struct{ saves [][]client.Record }

func (s *listStore) Save(records []client.Record) error {
	s.saves = append(slices.Clip(s.saves), slices.Clone(records))
	return nil
}

func (s *listStore) Find(ref string) (ledger.Transfer, error) {
	for _, record := range slices.Concat(s.saves...) {
		if record.Ref == ref {
			return record.Transfer, nil
		}
	}
	return nil, nil
}

func (s *listStore) Since(nonce uint64) (transfers []ledger.Transfer, _ error) {
	for _, record := range slices.Concat(s.saves...) {
		if record.Transfer.SignedNonce() >= nonce {
			transfers = append(transfers, record.Transfer)
		}
	}
	return transfers, nil
}

func TestARestoredWalletPaysNoRefTwiceThoughAGatewayKeptWhatItLost(t *testing.T) {
	for name, trick := range map[string]clienttest.Trick{"with the head": losingPosts, "without the head": losingPayments} {
		for _, again := range [][]int{{2}, {2, 1, 0}} {
			onOldPaper(t, func(r *rig) {
				keeper := r.Gateway(trick)
				must(r.device().start(keeper).SendAll(r.minute(), invoices(0, 1, 2), client.Options{}))

				restored := r.device().start(r.honest)
				require.NoError(r, r.reconcile(restored))
				must(restored.SendAll(r.minute(), invoices(again...), client.Options{}))
				r.Seal(sentTo(keeper)...)
				for _, number := range again {
					require.Equal(r, 1, r.timesPaid(number), name)
				}
			})
		}
	}
}

func TestOnlySeveralPaymentsWithRefsTakeAHead(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		wallet := r.device().start(r.honest)
		cost := func(orders []client.Payment) [2]int {
			before, _ := r.Account(dev(0))
			requests := len(posts(r.honest))
			must(wallet.SendAll(r.minute(), orders, client.Options{}))
			after, _ := r.Account(dev(0))
			return [2]int{int(before - after), len(posts(r.honest)) - requests}
		}
		require.Equal(r, [2]int{102, 1}, cost(invoices(0)))
		require.Equal(r, [2]int{3 * 7, 1}, cost(payout(3)))
		require.Equal(r, [2]int{3*102 + 2, 2}, cost(invoices(1, 2, 3)))
		require.Equal(r, [2]int{102, 1}, cost(invoices(4)))
	})
}

func TestNoMixOfRestoresAndLateTransfersPaysARefTwice(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onOldPaper(t, func(r *rig) { r.playRestores(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (r *rig) playRestores(random *rand.Rand) {
	const steps, recent = 40, 5
	g, store := r.Gateway(nil), new(listStore)
	start := func() *client.Wallet {
		wallet := r.connect(g).NewWallet(ledger.DevKey(0), store)
		wallet.LimitFee(10)
		return wallet
	}
	wallet := start()
	for step := range steps {
		switch random.IntN(10) {
		case 0:
			store = &listStore{store.saves[:len(store.saves)-random.IntN(min(len(store.saves), 4)+1)]}
			wallet = start()
		case 1, 2:
			g.Play([]clienttest.Trick{nil, losingPosts, losingPayments}[random.IntN(3)])
		case 3:
			r.Seal(slices.DeleteFunc(sentTo(g), func(ledger.Transfer) bool { return random.IntN(3) == 0 })...)
		case 4:
			r.SetPrices(random.Uint64N(3), 0)
		case 5:
			_, nonce := r.Account(dev(0))
			open := must(store.Since(nonce))
			_, _ = wallet.CancelAll(r.within(10*time.Second), open[:random.IntN(len(open)+1)]) // it may fail
		case 6:
			_ = r.reconcile(wallet) // it may fail
		default:
			r.Seal() // so that the newest block is recent
			var calls sync.WaitGroup
			for range 1 + random.IntN(3) {
				var orders []client.Payment
				for _, number := range random.Perm(recent)[:1+random.IntN(2)] {
					order := invoice(step/2 + number)
					order.ValidFor = random.Uint64N(2) * 2
					orders = append(orders, order)
				}
				ctx := r.within(10 * time.Second)
				calls.Go(func() { _, _ = wallet.SendAll(ctx, orders, client.Options{}) }) // it may be behind
				time.Sleep(time.Millisecond)
			}
			calls.Wait()
		}
	}
	g.Play(nil)
	r.Seal(sentTo(g)...)
	last, failure := steps/2+recent, r.reconcile(wallet)
	for ; failure == nil && last < steps && !r.send(wallet, invoice(last)).Paid(); last++ { // a lost transfer may take its nonce
		failure = r.reconcile(wallet)
	}
	r.Seal(sentTo(g)...)
	for number := range last {
		require.LessOrEqual(r, r.timesPaid(number), 1, "invoice %d", number)
	}
	require.NoError(r, failure)
	require.Equal(r, 1, r.timesPaid(last), "the wallet pays no more")
}

func TestPaymentsAreConfirmedInTheOrderInWhichTheyWereGiven(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.Seal()
		wallet, _ := r.left(ledger.Payment{Amount: 7, ValidUntil: 1}, ledger.Payment{Amount: 1, Nonce: 1})
		require.EqualValues(r, 2, r.pays(wallet, five).Transfer.SignedNonce(), "it took the expired nonce")
		require.EqualValues(r, 6, r.received())
	})
}

func TestARoundWhoseHeadsNonceWasSeizedGetsANewHead(t *testing.T) {
	withOldPesos(t, func(r *rig) {
		open := func(g *clienttest.Gateway, store client.Store) *client.Wallet {
			return r.connect(g).NewPolicyWallet(ana.Policy, pesos, store, ana.Signers...)
		}
		lost, keeper, rent := r.store(), r.Gateway(losingPayments), client.Payment{Ref: "rent", To: court.Address(), Amount: 100}
		orders := []client.Payment{{Ref: "tea", To: bo.Address(), Amount: 1}, {Ref: "milk", To: bo.Address(), Amount: 1}, rent}
		must(open(r.Gateway(losingPosts), lost).SendAll(r.within(time.Second), orders, client.Options{}))
		r.set(ledger.Freeze, ana)
		r.Seal(r.seizure(ana, pesoReserve))
		r.set(ledger.Unfreeze, ana)
		require.NoError(r, open(r.honest, lost).CheckStore(r.minute()))
		unread := r.Gateway(always(refusing(api.CodeBehind, "")))
		must(open(unread, lost).SendAll(r.within(10*time.Second), orders, client.Options{}))
		require.Zero(r, len(posts(unread)), "with no proof it would send the new head's rival")
		must(open(keeper, lost).SendAll(r.within(10*time.Second), orders, client.Options{}))
		require.Equal(r, "round to 3", string(carried(posts(keeper)[0])[0].Memo()))

		restored := open(r.honest, r.store())
		require.NoError(r, r.reconcile(restored))
		r.pays(restored, rent)
		r.Seal(sentTo(keeper)...)
		require.EqualValues(r, pesoReserve+100, r.balance(court))
	})
}

func TestOverlappingOrdersShareRoundsAndKeepUpWhateverTheirDeadlines(t *testing.T) {
	const orders, perBlock = 80, 10
	for _, deadline := range []time.Duration{time.Second, 4 * time.Second, 8 * time.Second, time.Minute} {
		onOldPaper(t, func(r *rig) {
			r.Interval = 5 * time.Second
			store := new(listStore)
			wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
			var calls sync.WaitGroup
			for _, order := range numbered(orders) {
				ctx := r.within(deadline + time.Millisecond)
				calls.Go(func() { must(wallet.Send(ctx, order, client.Options{})) })
				time.Sleep(r.Interval/perBlock + 3*time.Millisecond)
			}
			calls.Wait()
			require.GreaterOrEqual(r, r.received(), uint64(orders-3*perBlock), deadline)
			require.LessOrEqual(r, len(must(store.Since(0)))-orders, orders/perBlock+2, "heads, with a deadline of %v", deadline)
		})
	}
}

func TestAPayoutThatIsRunAgainSendsItsRowsTogether(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.Interval = 2 * time.Second
		device, rows := r.device(), invoices(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
		must(device.start(r.Gateway(losingPayments)).SendAll(r.minute(), rows, client.Options{}))

		began := time.Now()
		for _, o := range must(device.start(r.honest).SendAll(r.minute(), rows, client.Options{})) {
			require.True(r, o.Paid(), o.Reason)
		}
		require.LessOrEqual(r, time.Since(began), 2*r.Interval)
		for _, post := range posts(r.honest) {
			require.Equal(r, len(rows), len(carried(post)))
		}
	})
}
