package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// refuses requires that a wallet gives an error for an order, and sends nothing.
func (r *rig) refuses(w *client.Wallet, why string, order ...client.Payment) {
	r.Helper()
	before := len(posts(r.honest))
	_, err := w.SendAll(r.minute(), order, client.Options{})
	require.ErrorContains(r, err, why)
	require.Len(r, posts(r.honest), before)
}

// left returns a wallet whose store holds transfers that reached no gateway, under the refs a, b and so on.
func (r *rig) left(payments ...ledger.Payment) (*client.Wallet, client.Store) {
	store := r.store()
	for i, p := range payments {
		p.To, p.Tag = shop, ledger.NewTag()
		require.NoError(r, store.Save([]client.Record{{Ref: string(rune('a' + i)), Transfer: r.sign(0, p)}}))
	}
	return r.connect(r.honest).NewWallet(ledger.DevKey(0), store), store
}

func order(ref string, amount uint64) client.Payment {
	return client.Payment{Ref: ref, To: shop, Amount: amount}
}

func TestAWalletSignsNoneOfAnOrderThatHasABadPayment(t *testing.T) {
	fromGenesisOfBoth(t, func(r *rig) {
		r.Seal()
		wallet := r.wallet(r.honest)
		r.refuses(wallet, "payment 2: the amount must be above 0", five, order("", 0))
		r.refuses(wallet, "payment 2: a memo has at most", five, client.Payment{To: shop, Amount: 1, Memo: make([]byte, 65)})
		r.refuses(wallet, "a ref is UTF-8", order(strings.Repeat("x", 257), 1))
		r.refuses(wallet, "a ref is UTF-8", order("\xff", 1))
		r.refuses(wallet, client.ErrRefReused.Error(), order("a", 1), order("a", 1))
		r.refuses(wallet, "valid until block 1", five, client.Payment{To: shop, Amount: 1, ValidUntil: 1})
		for _, wait := range []client.Status{client.Rejected, client.Final} {
			_, err := wallet.Send(r.minute(), five, client.Options{Wait: wait})
			require.Error(r, err)
		}
		require.Zero(r, r.pays(wallet, client.Payment{To: shop, Amount: 1, ValidUntil: 2}).Transfer.SignedNonce())
	})
}

func TestARefIsPaidOnceAndNamesOnePayment(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		store, rent := r.store(), order("rent", 5)
		for _, kept := range []client.Store{store, nil} {
			wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), kept)
			if kept == nil {
				r.refuses(wallet, client.ErrNoStore.Error(), five, rent)
				wallet.ShareKey()
			}
			require.Equal(r, r.pays(wallet, rent).ID, r.pays(wallet, rent).ID)
			for _, other := range []client.Payment{order("rent", 6), {Ref: "rent", To: dev(1), Amount: 5}, {Ref: "rent", To: shop, Amount: 5, Memo: []byte("x")}} {
				r.refuses(wallet, client.ErrRefReused.Error(), other)
			}
		}
		r.refuses(r.connect(r.honest).NewWallet(ledger.DevKey(1), store), client.ErrRefReused.Error(), rent)
		require.EqualValues(r, 10, r.received())
		require.Equal(r, client.Pending, r.send(r.connect(r.Gateway(always(hanging))).NewWallet(ledger.DevKey(0), store), rent).Status, "an error would say that it was never sent")
	})
}

func TestARefOrderedTwiceAtOnceIsPaidOnce(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.Gateway(func(http.ResponseWriter, *http.Request, http.Handler) bool {
			time.Sleep(time.Second)
			return false
		}))
		var clicks sync.WaitGroup
		for range 2 {
			clicks.Go(func() { assert.True(r, r.send(wallet, order("rent", 5)).Paid()) })
		}
		clicks.Wait()
		require.EqualValues(r, 5, r.received())
	})
}

func TestAWalletSignsNothingThatItCannotCover(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 100)
		const free = clienttest.Opening - 100 - 1003
		wallet, _ := r.left(ledger.Payment{Amount: 1000, Fee: 3}, ledger.Payment{Amount: 1000, Fee: 2})
		short := client.ErrInsufficientFunds.Error()
		r.refuses(wallet, short, order("", free-1))
		r.refuses(wallet, short, order("", free-7), order("", 4))
		r.refuses(wallet, short, order("", math.MaxUint64-2), order("", 5))
		r.refuses(wallet, short, order("", math.MaxUint64))
		r.pays(wallet, order("", free-2-7))
		r.refuses(wallet, short, order("", 7))
	})
}

func TestWhatAWalletHasSpentCountsUntilItsNextProof(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		r.pays(wallet, order("", spendable-5-leastFee))
		r.refuses(wallet, client.ErrInsufficientFunds.Error(), order("", 6))
		r.pays(wallet, five)
	})
}

func TestAnEarlierProcessesTransferKeepsItsNonceAndGoesWithTheNextPayment(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet, _ := r.left(ledger.Payment{Amount: 7})
		began := time.Now()
		require.Equal(r, []uint64{1, 12}, []uint64{r.pays(wallet, five).Transfer.SignedNonce(), r.received()})
		require.Less(r, time.Since(began), time.Second)
	})
}

func TestATransferThatAGatewayLostIsSentAgainByThePaymentBehindIt(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		g := r.Gateway(losingPosts)
		wallet := r.wallet(g)
		require.Equal(r, client.Pending, r.send(wallet, five).Status)
		g.Play(onPosts(eachResult(api.Result{Status: api.Pending}))) // so that it is lost once more
		time.AfterFunc(time.Second, func() { g.Play(nil) })
		r.pays(wallet, five)
		require.EqualValues(r, 10, r.received())
	})
}

func TestOnlyAProofOfExpiryFreesANonce(t *testing.T) {
	for blocks, want := range []uint64{1, 0} {
		onOldPaper(t, func(r *rig) {
			for range blocks + 1 {
				r.Seal()
			}
			wallet, _ := r.left(ledger.Payment{Amount: 7, ValidUntil: 2})
			require.Equal(r, want, r.pays(wallet, five).Transfer.SignedNonce())
		})
	}
}

func TestAGapThatAnExpiredTransferLeftIsFilledWithinTheLimit(t *testing.T) {
	for limit, want := range map[uint64]client.Status{1: client.Pending, 2: client.Confirmed} {
		onOldPaper(t, func(r *rig) {
			r.SetPrices(2, 0)
			wallet, _ := r.left(ledger.Payment{Amount: 7, ValidUntil: 1}, ledger.Payment{Amount: 5, Fee: 2, Nonce: 1})
			wallet.LimitFee(limit)
			require.Equal(r, want, r.send(wallet, order("b", 5)).Status)
			require.LessOrEqual(r, r.received(), uint64(5))
		})
	}
}

func TestAWalletKeepsTheFeesOfTheGapsThatItMustFill(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		expired := func(nonce uint64) ledger.Payment { return ledger.Payment{Amount: 7, Nonce: nonce, ValidUntil: 1} }
		wallet, _ := r.left(expired(0), expired(1), ledger.Payment{Amount: 5, Fee: 2, Nonce: 2})
		most := uint64(clienttest.Opening) - 5 - 4*2 // its own fee, the two fillers', and the last payment's
		_, err := wallet.Send(r.minute(), order("all", most+1), client.Options{})
		require.ErrorIs(r, err, client.ErrInsufficientFunds)
		r.pays(wallet, order("all", most))
		r.pays(wallet, order("c", 5))
	})
}

// A shakyStore fails its first Save, having kept the records or not.
type shakyStore struct {
	client.Store
	keeps, failed bool
}

func (s *shakyStore) Save(records []client.Record) (err error) {
	if s.failed || s.keeps {
		err = s.Store.Save(records)
	}
	if !s.failed {
		s.failed, err = true, io.ErrShortWrite
	}
	return err
}

func TestAWalletSendsNothingThatItCouldNotStoreAndReusesNoNonceThatItMayHave(t *testing.T) {
	for _, keeps := range []bool{false, true} {
		onOldPaper(t, func(r *rig) {
			wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), &shakyStore{Store: r.store(), keeps: keeps})
			r.refuses(wallet, client.ErrMayBeStored.Error()+": "+io.ErrShortWrite.Error(), order("a", 10))
			r.pays(wallet, five)
			r.pays(wallet, order("a", 10))
			require.EqualValues(r, 15, r.received())
		})
	}
}

func TestAWalletSendsNothingThatTakesTheNonceOfAFailedSaveWithNoRef(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), &shakyStore{Store: r.store(), keeps: true})
		r.refuses(wallet, client.ErrMayBeStored.Error(), order("", 10))
		require.EqualValues(r, 1, r.pays(wallet, five).Transfer.SignedNonce())
	})
}

// An unreadableStore fails one kind of read.
type unreadableStore struct {
	client.Store
	find, since error
}

func (s unreadableStore) Find(string) (ledger.Transfer, error)    { return nil, s.find }
func (s unreadableStore) Since(uint64) ([]ledger.Transfer, error) { return nil, s.since }

func TestAStoreThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		for _, store := range []unreadableStore{{r.store(), io.ErrClosedPipe, nil}, {r.store(), nil, io.ErrClosedPipe}} {
			r.refuses(r.connect(r.honest).NewWallet(ledger.DevKey(0), store), io.ErrClosedPipe.Error(), order("a", 5))
		}
	})
}

func TestAWalletPaysTheFeeInForceAndNeverMoreThanItMay(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(5, 0)
		wallet, dear := r.wallet(r.honest), client.ErrFeeAboveLimit.Error()
		require.EqualValues(r, 5, r.pays(wallet, five).Transfer.Fee())
		require.EqualValues(r, 9, r.pays(wallet, client.Payment{To: shop, Amount: 5, Fee: 9}).Transfer.Fee())
		r.refuses(wallet, dear, client.Payment{To: shop, Amount: 5, Fee: 4})
		wallet.LimitFee(5)
		require.EqualValues(r, 5, r.pays(wallet, client.Payment{To: shop, Amount: 5, Fee: 4}).Transfer.Fee())
		r.refuses(wallet, dear, client.Payment{To: shop, Amount: 5, Fee: 6})
		wallet.LimitFee(4)
		r.refuses(wallet, dear, five)
	})
}

func TestALowFeeIsRaisedOnlyWithinTheLimitAndTheFunds(t *testing.T) {
	for _, c := range []struct {
		limit, amount uint64
		signed        int
	}{{0, 5, 1}, {4, 5, 1}, {5, clienttest.Opening - 4, 1}, {5, clienttest.Opening - 5, 2}} {
		onOldPaper(t, func(r *rig) {
			r.SetPrices(5, 0)
			wallet, store := r.left(ledger.Payment{Amount: c.amount, Fee: 1})
			if c.limit > 0 {
				wallet.LimitFee(c.limit)
			}
			require.Equal(r, c.signed == 2, r.send(wallet, order("a", c.amount)).Paid())
			require.Len(r, must(store.Since(0)), c.signed)
		})
	}
}

func TestRaisedFeesShareTheFunds(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(5, 0)
		wallet, store := r.left(ledger.Payment{Amount: 1}, ledger.Payment{Amount: clienttest.Opening - 10, Nonce: 1})
		wallet.LimitFee(5)
		require.Equal(r, client.Pending, r.send(wallet, order("b", clienttest.Opening-10)).Status)
		require.Len(r, must(store.Since(0)), 3)
	})
}

func TestAFeeThatIsHighEnoughIsNotSignedAgain(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		store := r.store()
		wallet := r.connect(r.Gateway(onPosts(eachResult(api.Result{Status: api.Pending})))).NewWallet(ledger.DevKey(0), store)
		wallet.LimitFee(5)
		r.send(wallet, five)
		require.Len(r, must(store.Since(0)), 1)
	})
}

func TestAPaymentNeverFollowsAnotherPaymentWithItsNonce(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(2, 0)
		wallet, _ := r.left(ledger.Payment{Amount: 5}, ledger.Payment{Amount: 5, Fee: 2})
		time.AfterFunc(10*time.Second, func() { r.Seal() })
		require.Equal(r, client.Rejected, r.send(wallet, order("a", 5)).Status)
	})
}

func TestAFirstPaymentToAnAccountMustCoverTheReserve(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.SetPrices(0, 100)
		wallet, opening, small := r.wallet(r.honest), client.Payment{To: ledger.Key{1}, Amount: 100}, client.Payment{To: ledger.Key{1}, Amount: 99}
		require.NoError(r, wallet.Prepare(r.minute(), small.To))
		r.refuses(wallet, client.ErrBelowReserve.Error(), small)
		r.refuses(wallet, client.ErrBelowReserve.Error(), small, opening)
		require.True(r, must(wallet.SendAll(r.minute(), []client.Payment{opening, small}, client.Options{}))[1].Paid())
	})
}

func TestCancelSaysWhatBecameOfTheTransfer(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet := r.wallet(r.honest)
		paid := r.pays(wallet, five)
		require.True(r, must(wallet.Cancel(r.minute(), paid.Transfer)).Paid())
		require.Len(r, posts(r.honest), 1, "nothing is signed against a transfer that is decided")
		_, err := wallet.Cancel(r.minute(), r.sign(1, ledger.Payment{To: shop, Amount: 5, Nonce: 1}))
		require.ErrorContains(r, err, "only a transfer's sender")

		unsent := r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: 1})
		require.Equal(r, client.Rejected, must(wallet.Cancel(r.minute(), unsent)).Status)
		require.EqualValues(r, 2, r.pays(wallet, five).Transfer.SignedNonce())
	})
}

func TestACancellationNeverSendsThePaymentThatItCancels(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		store, rent := r.store(), r.sign(0, ledger.Payment{To: shop, Amount: 500, Tag: ledger.NewTag()})
		require.NoError(r, store.Save([]client.Record{{Ref: "rent", Transfer: rent}}))
		forgetful := r.Gateway(onPosts(eachResult(api.Result{Status: api.Pending})))
		outcome := must(r.connect(forgetful, r.honest).NewWallet(ledger.DevKey(0), store).Cancel(r.minute(), rent))
		require.Equal(r, []any{client.Rejected, uint64(0)}, []any{outcome.Status, r.received()})
	})
}

func TestACancellationIsStoredBeforeItIsSent(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		_, err := r.connect(r.honest).NewWallet(ledger.DevKey(0), &shakyStore{Store: r.store()}).Cancel(r.minute(), r.sign(0, ledger.Payment{To: shop, Amount: 5}))
		require.ErrorIs(r, err, io.ErrShortWrite)
		require.Empty(r, posts(r.honest))
	})
}

func TestOnlyTransfersThatDifferInNothingButTheFeeAreOnePayment(t *testing.T) {
	mine := ledger.Payment{To: shop, Amount: 5, Fee: 2, ValidUntil: 9, Memo: []byte("rent"), Tag: bytes.Repeat([]byte{1}, 8)}
	for _, edit := range []func(*ledger.Payment){
		func(p *ledger.Payment) { p.To = dev(1) },
		func(p *ledger.Payment) { p.Amount++ },
		func(p *ledger.Payment) { p.ValidUntil++ },
		func(p *ledger.Payment) { p.Memo = nil },
	} {
		onPaper(t, func(r *rig) {
			winner := mine
			edit(&winner)
			r.Seal(r.sign(0, winner))
			require.Equal(r, client.Rejected, r.submit(r.connect(r.honest), r.sign(0, mine)).Status)
		})
	}
}

// A lateStore is a database whose first save times out, and is committed after the second.
type lateStore struct {
	records, late []client.Record
	timedOut      bool
}

func (s *lateStore) Save(records []client.Record) error {
	if !s.timedOut {
		s.late, s.timedOut = slices.Clone(records), true
		return context.DeadlineExceeded
	}
	s.records, s.late = slices.Concat(s.records, records, s.late), nil
	return nil
}

func (s *lateStore) Find(ref string) (found ledger.Transfer, _ error) {
	for _, record := range s.records {
		if record.Ref == ref {
			found = record.Transfer
		}
	}
	return found, nil
}

func (s *lateStore) Since(uint64) (all []ledger.Transfer, _ error) {
	for _, record := range s.records {
		all = append(all, record.Transfer)
	}
	return all, nil
}

func TestASaveThatIsCommittedAfterItsTimeoutGivesItsRefNoSecondTransfer(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet, order := r.connect(r.honest).NewWallet(ledger.DevKey(0), new(lateStore)), client.Payment{Ref: "order-1", To: shop, Amount: 500}
		_, err := wallet.Send(r.minute(), order, client.Options{})
		require.ErrorContains(r, err, "same ref")
		require.Equal(r, r.pays(wallet, order).ID, r.pays(wallet, order).ID)
		require.EqualValues(r, 500, r.received())
	})
}

// A narrowStore is a database whose column of refs holds so many bytes. With a width below 0 it takes no write.
type narrowStore struct {
	lateStore
	width int
}

func (s *narrowStore) Save(records []client.Record) error {
	if slices.ContainsFunc(records, func(r client.Record) bool { return len(r.Ref) > s.width }) {
		return errors.New("not stored")
	}
	s.records = append(s.records, records...)
	return nil
}

func TestARecordThatTheStoreNeverTakesStopsNoOtherPaymentAndItsRefGetsNoSecondTransfer(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		store := &narrowStore{width: 1}
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
		orders := []client.Payment{{Ref: "too long", To: shop, Amount: 500}, {Ref: "a", To: shop, Amount: 20}}
		_, err := wallet.SendAll(r.minute(), orders, client.Options{})
		require.ErrorIs(r, err, client.ErrMayBeStored)
		for _, ref := range []string{"b", "c"} {
			began := time.Now()
			r.pays(wallet, client.Payment{Ref: ref, To: shop, Amount: 1})
			require.Less(r, time.Since(began), 3*time.Second)
			_, err = wallet.Send(r.minute(), orders[0], client.Options{})
			require.ErrorIs(r, err, client.ErrMayBeStored)
		}
		r.pays(wallet, orders[1])
		store.width = 100
		require.Equal(r, client.Rejected, r.send(wallet, orders[0]).Status)
		require.EqualValues(r, 22, r.received())
	})
}

func TestAnOutageOfTheStoreHasNoOrderRejected(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		store := &narrowStore{width: -1}
		wallet := r.connect(r.honest).NewWallet(ledger.DevKey(0), store)
		order := func(ref string) client.Payment { return client.Payment{Ref: ref, To: shop, Amount: 1} }
		for _, ref := range []string{"aa", "bb", "cc"} {
			_, err := wallet.Send(r.minute(), order(ref), client.Options{})
			require.ErrorIs(r, err, client.ErrMayBeStored)
		}
		store.width = 0 // so a rival could be stored, but an order that is tried again must get none
		_, err := wallet.Send(r.minute(), order("aa"), client.Options{})
		require.ErrorIs(r, err, client.ErrMayBeStored)
		store.width = 2
		for _, ref := range []string{"cc", "bb", "aa"} {
			r.pays(wallet, order(ref))
		}
		require.EqualValues(r, 3, r.received())
	})
}

// Gateways refuse such a payment until its receiver exists, and hold every later nonce behind it.
func TestSmallPaymentsToAccountsThatAPayoutOpensHoldUpNoOther(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.SetPrices(0, 100)
		payments := []client.Payment{{To: dev(100), Amount: 100}, {To: dev(100), Amount: 99}, five, five, {To: dev(101), Amount: 100}}
		var nonces []uint64
		for i, o := range must(r.wallet(r.honest).SendAll(r.minute(), payments, client.Options{})) {
			require.Equal(r, []any{true, payments[i].Amount}, []any{o.Paid(), o.Transfer.Amount()})
			nonces = append(nonces, o.Transfer.SignedNonce())
		}
		require.Equal(r, []uint64{0, 4, 1, 2, 3}, nonces)
	})
}
