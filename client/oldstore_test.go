package client_test

import (
	"errors"
	"net/http"
	"os"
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

// These tests begin where the ledger has no refs, and switch.

func (r *rig) requirePaidOnce(numbers ...int) {
	r.Helper()
	for _, number := range numbers {
		require.Equal(r, 1, r.timesPaid(number), "invoice %d", number)
	}
}

func TestWhatWasPaidBeforeTheSwitchStaysPaid(t *testing.T) {
	for _, kind := range []string{"a file", "a file with no checkpoint", "a database"} {
		onOldPaper(t, func(r *rig) {
			device := r.device()
			device.plain = kind == "a database"
			first := r.paysAll(device.start(r.honest), invoices(1, 2, 3))
			if kind == "a file with no checkpoint" {
				require.NoError(r, os.Remove(device.path+".checkpoint"))
			}
			r.shrinkWindow()
			for range 2 {
				wallet := device.start(r.honest)
				again := r.paysAll(wallet, invoices(4, 1, 2, 3))
				require.Equal(r, first[2].ID, again[3].Receipt.ID, kind)
				other := invoice(1)
				other.Amount++
				r.refuses(wallet, client.ErrRefReused.Error(), other)
				r.turnWindow()
			}
			r.requirePaidOnce(1, 2, 3, 4)
		})
	}
}

func TestAHalfPaidPayoutRunsAgainAfterTheSwitchThoughAGatewayKeptItsTransfers(t *testing.T) {
	for landed := range 5 {
		for _, isEarly := range []bool{true, false} {
			onOldPaper(t, func(r *rig) {
				device, keeper := r.device(), r.Gateway(losingPayments)
				must(device.start(keeper).SendAll(r.minute(), invoices(1, 2, 3, 4), client.Options{}))
				kept := slices.DeleteFunc(sentTo(keeper), func(t ledger.Transfer) bool { return t.SignedNonce() > uint64(landed) })
				r.shrinkWindow()
				wallet := device.start(r.honest)
				require.NoError(r, wallet.CheckStore(r.minute()))
				if isEarly {
					r.Seal(kept...) // behind the wallet's back
				}
				r.paysAll(wallet, invoices(4, 3, 2, 1))
				for range 6 {
					r.Seal(sentTo(keeper)...)
				}
				r.requirePaidOnce(1, 2, 3, 4)
			})
		}
	}
}

func TestAWalletWithNoRecordPaysNothingTwiceOverAnEarlierReleasesPendingTransfers(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		onOldPaper(t, func(r *rig) {
			keeper := r.Gateway(losingPosts)
			must(r.wallet(keeper).SendAll(r.minute(), invoices(1, 2), client.Options{}))
			r.shrinkWindow()
			wallet := r.empty()
			require.NoError(r, wallet.CheckStore(r.minute()))
			if isEarly {
				r.Seal(sentTo(keeper)...)
			}
			for _, o := range must(wallet.SendAll(r.minute(), invoices(2, 1), client.Options{})) {
				require.Equal(r, isEarly, o.Status == client.Pending, o.Reason)
			}
			r.Seal(sentTo(keeper)...)
			r.requirePaidOnce(1, 2)
		})
	}
}

func TestOnlyAnOldAccountsFirstBatchTakesASecondBlock(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.shrinkWindow()
		r.Interval = 2 * time.Second
		wallet := r.empty()
		for i, blocks := range []time.Duration{2, 1} {
			began := time.Now()
			var paying sync.WaitGroup
			for call := range 3 {
				paying.Go(func() { r.paysAll(wallet, invoices(10*i+call, 10*i+5+call)) })
			}
			paying.Wait()
			require.Less(r, time.Since(began), blocks*r.Interval+200*time.Millisecond)
		}
		require.Len(r, sentTo(r.honest), 12, "none was sent in vain")
	})
}

func TestAnOldRejectionStaysRejected(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device, keeper, expiring := r.device(), r.Gateway(losingPosts), invoice(2)
		cancelled := r.send(device.start(keeper), invoice(1))
		require.Equal(r, client.Rejected, must(device.start(r.honest).Cancel(r.minute(), cancelled.Transfer)).Status)
		expiring.ValidUntil = r.Seal() + 20
		r.send(device.start(keeper), expiring)
		for r.Seal() < expiring.ValidUntil {
		}
		r.shrinkWindow()
		for range 2 {
			outcomes := must(device.start(r.honest).SendAll(r.minute(), invoices(1, 2), client.Options{}))
			r.ends(outcomes[0], client.Rejected, "nonce_used")
			r.ends(outcomes[1], client.Rejected, client.ReasonExpired)
		}
		require.Equal(r, []int{0, 0}, []int{r.timesPaid(1), r.timesPaid(2)})
	})
}

func TestAnOldTransferThatNoGatewayShowsIsNotPaidAnew(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device := r.device()
		r.pays(device.start(r.honest), invoice(1))
		r.shrinkWindow()
		blind := r.Gateway(clienttest.Saying(map[string]any{"/receipt": api.NewProblem(api.CodeNotFound, "no"), "/transfers": struct{}{}}))
		wallet := device.start(blind)
		require.NoError(r, wallet.CheckStore(r.minute()))
		require.Equal(r, client.Pending, r.send(wallet, invoice(1)).Status)
		require.Equal(r, client.Pending, must(wallet.CloseRefs(r.minute(), client.ReasonCancelled, invoice(1).Ref))[0].Status)
		require.Empty(r, posts(blind))
	})
}

func TestAStoreThatLacksAnOldTransferStopsOnlyNamedRefs(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device := r.device()
		r.pays(device.start(r.honest), invoice(1))
		restore := device.backUp(".checkpoint")
		r.pays(device.start(r.honest), invoice(2))
		r.shrinkWindow()
		r.pays(device.start(r.honest), invoice(3)) // so the book begins after both
		restore()
		for _, wallet := range []*client.Wallet{r.empty(), device.start(r.honest)} {
			require.NotNil(r, r.stops(wallet, invoice(2)))
			r.pays(wallet, five)
			r.pays(wallet, order(must(wallet.NewRef(r.minute())), 5))
			r.pays(wallet, invoice(3))
			before := len(r.Sent(dev(0)))
			require.NoError(r, r.reconcile(wallet))
			r.paysAll(wallet, invoices(1, 2))
			require.Len(r, r.Sent(dev(0)), before)
		}
		r.paysAll(device.start(r.honest), invoices(2, 4))
		r.requirePaidOnce(1, 2, 3, 4)
	})
}

func TestReconcileNamesNoTransferThatWasNeverConfirmed(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		lost := r.send(r.wallet(r.Gateway(losingPosts)), invoice(1))
		r.pays(r.wallet(r.honest), invoice(2))
		r.shrinkWindow()
		wallet := r.empty()
		err := wallet.Reconcile(r.minute(), r.stops(wallet, invoice(1)), []client.Record{{Ref: invoice(1).Ref, Transfer: lost.Transfer}})
		require.ErrorContains(r, err, "never confirmed")
	})
}

func TestACallThatIsOpenAtTheSwitchEndsWithEachPaymentMadeOnce(t *testing.T) {
	for _, hasStore := range []bool{true, false} {
		onOldPaper(t, func(r *rig) {
			keeper := r.Gateway(keeping)
			wallet := r.wallet(keeper)
			if hasStore {
				wallet = r.device().start(keeper)
			}
			var paying sync.WaitGroup
			paying.Go(func() {
				for _, o := range must(wallet.SendAll(r.within(5*time.Minute), []client.Payment{invoice(1), five, invoice(2)}, client.Options{})) {
					assert.True(r, o.Paid(), o.Reason)
				}
			})
			time.Sleep(10 * time.Second)
			r.shrinkWindow()
			time.Sleep(time.Minute)
			require.True(r, slices.ContainsFunc(sentTo(keeper), ledger.Transfer.HasRef), "it has given its old transfers up")
			r.pays(r.empty(), order("", 1)) // another machine's fence
			keeper.Play(nil)
			paying.Wait()
			r.Seal(sentTo(keeper)...)
			r.requirePaidOnce(1, 2)
			require.EqualValues(r, 6, r.received())
		})
	}
}

func TestAWalletThatRemembersTheOldRulesPaysNoRefThatTheLedgerHasPaid(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet := r.device().start(r.honest)
		require.NoError(r, wallet.Prepare(r.minute()))
		r.refuses(r.empty(), client.ErrNoStore.Error(), invoice(1))
		r.shrinkWindow()
		first := r.pays(r.empty(), invoice(1))
		require.Equal(r, first.ID, r.pays(wallet, invoice(1)).ID)
	})
}

func TestAMintedRefNeverGetsATag(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		wallet := r.device().start(r.honest)
		early := order(must(wallet.NewRef(r.minute())), 5)
		first := r.pays(wallet, early)
		r.shrinkWindow()
		late := order(must(r.empty().NewRef(r.minute())), 7)
		require.Equal(r, r.pays(wallet, late).ID, r.pays(r.empty(), late).ID)
		require.Equal(r, first.ID, r.pays(wallet, early).ID)
		require.NotNil(r, r.stops(r.empty(), early))
	})
}

func TestATransferThatTheFenceEndedIsNotCalledRejectedWhileItsRefMayBePaid(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device, keeper := r.device(), r.Gateway(losingPosts)
		old := must(device.start(keeper).SendAll(r.minute(), []client.Payment{invoice(1), invoice(2), five}, client.Options{}))
		r.shrinkWindow()
		wallet := device.start(r.honest)
		r.pays(wallet, invoice(1))
		for _, o := range old {
			r.ends(must(r.connect(r.honest).Check(r.minute(), o.Transfer)), client.Pending, client.ReasonFenced)
		}
		outcomes := must(wallet.CancelAll(r.minute(), []ledger.Transfer{old[0].Transfer, old[1].Transfer, old[2].Transfer}))
		require.Equal(r, []client.Status{client.Confirmed, client.Rejected, client.Rejected}, []client.Status{outcomes[0].Status, outcomes[1].Status, outcomes[2].Status})
		r.ends(r.send(wallet, invoice(2)), client.Rejected, client.ReasonCancelled)

		require.Equal(r, client.Pending, must(r.device().start(r.honest).Cancel(r.minute(), old[0].Transfer)).Status, "that store lacks it")
		device.plain = true
		require.Equal(r, client.Pending, must(device.start(r.honest).Cancel(r.minute(), old[0].Transfer)).Status, "that store cannot say its ref")
	})
}

func TestAfterPublishingNoOldStoreIsNeeded(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device, keeper := r.device(), r.Gateway(losingPosts)
		first := r.paysAll(device.start(r.honest), invoices(1, 2))
		cancelled := r.send(device.start(keeper), invoice(3))
		must(device.start(r.honest).Cancel(r.minute(), cancelled.Transfer))
		r.send(device.start(keeper), invoice(4))
		_, err := device.start(r.honest).Publish(r.minute())
		require.ErrorIs(r, err, client.ErrNoRefs)
		r.shrinkWindow()
		require.NotNil(r, r.stops(r.empty(), invoice(1)))

		require.Equal(r, 3, must(device.start(r.honest).Publish(r.minute())))
		require.Zero(r, must(device.start(r.honest).Publish(r.minute())))
		r.turnWindow()
		outcomes := must(r.empty().SendAll(r.minute(), invoices(1, 2, 3, 4), client.Options{}))
		require.Equal(r, []any{first[0].ID, first[1].ID, client.Rejected}, []any{outcomes[0].Receipt.ID, outcomes[1].ID, outcomes[2].Status})
		other := invoice(1)
		other.Amount++
		r.refuses(r.empty(), client.ErrRefReused.Error(), other)
		r.Seal(sentTo(keeper)...)
		r.requirePaidOnce(1, 2, 4)
	})
}

// refounded moves the test to a network that opens with the balances after a block.
func (r *rig) refounded(height uint64) {
	r.Network = r.Refound(height)
	r.honest = r.Gateway(nil)
	r.Seal()
}

func TestOnARefoundedNetworkAWholeBookGoesOnAndAnyOtherStops(t *testing.T) {
	withRefs(t, func(r *rig) {
		whole, old := r.device(), r.device()
		r.pays(old.start(r.honest), invoice(1))
		kept := r.paysAll(whole.start(r.honest), invoices(2, 3))
		r.pays(whole.start(r.honest), invoice(4))
		r.refounded(kept[0].Height) // which gives up the last payment

		for _, wallet := range []*client.Wallet{r.empty(), old.start(r.honest)} {
			behind := r.stops(wallet, invoice(2))
			require.EqualValues(r, 3, behind.End)
			_, err := wallet.Missing(r.minute(), behind)
			require.ErrorContains(r, err, "refounded")
		}
		for range 2 {
			outcomes := r.paysAll(whole.start(r.honest), invoices(1, 2, 3, 4, 5))
			require.Equal(r, []any{kept[0].ID, client.Final}, []any{outcomes[1].ID, outcomes[1].Status})
		}
		r.requirePaidOnce(1, 2, 3, 4, 5)
		require.True(r, must(r.connect(r.honest).Statement(r.minute(), dev(0), client.Period{})).Complete)

		wallet := old.start(r.honest)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, invoice(2)), []client.Record{{Ref: invoice(2).Ref, Transfer: kept[0].Transfer}}))
		r.paysAll(wallet, invoices(1, 2, 5, 6))
		r.requirePaidOnce(1, 2, 5, 6)
	})
}

func TestAnOldStoreGoesOnOnANetworkThatWasRefoundedWithRefs(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device := r.device()
		first := r.pays(device.start(r.honest), invoice(1))
		restore := device.backUp(".checkpoint")
		last := r.pays(device.start(r.honest), invoice(2))
		r.pays(device.start(r.honest), invoice(3))
		r.refounded(last.Height)
		require.Equal(r, first.ID, r.paysAll(device.start(r.honest), invoices(1, 2, 3))[0].ID)
		r.requirePaidOnce(1, 2, 3)

		restore()
		_, err := device.start(r.honest).Send(r.minute(), invoice(2), client.Options{})
		require.True(r, errors.As(err, new(*client.StoreBehindError)), err)
	})
}

func TestAPublishedRefIsNotCalledPaidForTermsThatNobodyCanShow(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		device, second := r.device(), r.device()
		first := r.pays(device.start(r.honest), invoice(1))
		r.shrinkWindow()
		must(device.start(r.honest).Publish(r.minute()))
		r.pays(second.start(r.honest), invoice(2))
		hiding := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			request.URL.Path = strings.Replace(request.URL.Path, first.ID.String(), ledger.Hash{1}.String(), 1)
			honest.ServeHTTP(w, request)
			return true
		})
		other := invoice(1)
		other.Amount++
		for _, gateway := range []*clienttest.Gateway{hiding, r.Gateway(always(hanging))} {
			r.refuses(second.start(gateway), client.ErrRefReused.Error(), other)
		}

		ref := ledger.NamedRef(ledger.KeyOf(ledger.DevKey(0)), other.Ref)
		unsent := must(ledger.Payment{To: other.To, Amount: other.Amount, Ref: ref}.SignWith(r.Genesis.ChainID(), ledger.DevKey(0)))
		require.Equal(r, client.Pending, must(r.connect(hiding).Check(r.minute(), unsent)).Status, "with no book")
	})
}

func TestAWalletThatHasOnlyAcceptedOldPaymentsLiftsNoOthersStop(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.pays(r.device().start(r.honest), invoice(1))
		r.shrinkWindow()
		laptop := r.device().start(r.honest)
		require.NoError(r, laptop.Reconcile(r.minute(), r.stops(laptop, invoice(2)), nil))
		_, err := laptop.Publish(r.minute())
		require.ErrorContains(r, err, "other wallets still stop")
		require.NotNil(r, r.stops(r.empty(), invoice(1)))
	})
}
