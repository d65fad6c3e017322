package client_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A device runs one wallet after another on a store, which can be backed up and restored.
type device struct {
	*rig
	path  string
	store *client.FileStore
	plain bool // the wallet is given only the three methods of Store
}

func (r *rig) device() *device { return &device{rig: r, path: filepath.Join(r.TempDir(), "store")} }

func (d *device) start(gateways ...*clienttest.Gateway) *client.Wallet {
	if d.store == nil {
		d.Cleanup(func() { require.NoError(d, d.store.Close()) })
	} else {
		require.NoError(d, d.store.Close())
	}
	d.store = must(client.OpenFileStore(d.Context(), d.path))
	if d.plain {
		return d.connect(gateways...).NewWallet(ledger.DevKey(0), struct{ client.Store }{d.store})
	}
	return d.connect(gateways...).NewWallet(ledger.DevKey(0), d.store)
}

// backUp copies the store, and the files beside it that have these suffixes.
func (d *device) backUp(suffixes ...string) (restore func()) {
	files := map[string][]byte{}
	for _, suffix := range append(suffixes, "") {
		files[d.path+suffix] = must(os.ReadFile(d.path + suffix))
	}
	return func() {
		for path, data := range files {
			require.NoError(d, os.WriteFile(path, data, 0o600))
		}
	}
}

// stops requires that a wallet refuses an order, and pays nothing.
func (r *rig) stops(w *client.Wallet, p client.Payment) *client.StoreBehindError {
	r.Helper()
	before := r.received()
	_, err := w.Send(r.minute(), p, client.Options{})
	behind, ok := errors.AsType[*client.StoreBehindError](err)
	require.True(r, ok, "it did not stop: %v", err)
	require.Equal(r, before, r.received())
	return behind
}

func TestAStoreFromABackupPaysNoRefTwice(t *testing.T) {
	for _, kind := range []string{"the file alone", "the whole folder", "a database"} {
		onOldPaper(t, func(r *rig) {
			d := r.device()
			d.plain = kind == "a database"
			r.pays(d.start(r.honest), order("milk", 1))
			restore := d.backUp()
			if kind == "the whole folder" {
				restore = d.backUp(".checkpoint")
			}
			rent := r.pays(d.start(r.honest), order("rent", 250))
			r.pays(d.start(r.honest), order("tea", 2))
			restore()

			_ = r.stops(d.start(r.honest), order("bread", 4))
			wallet := d.start(r.honest)
			r.pays(wallet, order("milk", 1))
			behind := r.stops(wallet, order("rent", 250))
			missing := must(wallet.Missing(r.minute(), behind))
			require.Equal(r, []any{2, rent.ID}, []any{len(missing), missing[0].ID}, kind)
			require.NoError(r, wallet.Reconcile(r.minute(), behind, []client.Record{{Ref: "rent", Transfer: missing[0].Transfer}}))
			require.NoError(r, wallet.CheckStore(r.minute()))

			require.Equal(r, rent.ID, r.pays(d.start(r.honest), order("rent", 250)).ID)
			r.pays(d.start(r.honest), order("bread", 4))
			require.EqualValues(r, 257, r.received(), kind)
		})
	}
}

func TestANewStoreForAUsedKeyPaysOnceItIsReconciled(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		r.payEach(shop, 1, 2, 3)
		wallet := r.device().start(r.honest)
		require.Equal(r, &client.StoreBehindError{First: 0, End: 3}, wallet.Prepare(r.minute()))
		behind := r.stops(wallet, five)
		r.payEach(shop, 4)
		require.NoError(r, wallet.Reconcile(r.minute(), behind, nil))
		behind = r.stops(wallet, five)
		require.EqualValues(r, 3, behind.First, "the caller had not seen that one")
		require.NoError(r, wallet.Reconcile(r.minute(), behind, nil))
		r.pays(wallet, five)
	})
}

func TestABackupWhoseLastTransferExpiredPaysNoRefTwice(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		r.send(d.start(r.Gateway(losingPosts)), client.Payment{Ref: "late", To: shop, Amount: 1, ValidUntil: 1})
		restore := d.backUp()
		r.Seal()
		r.pays(d.start(r.honest), order("rent", 250)) // with the same nonce
		restore()
		_ = r.stops(d.start(r.honest), order("rent", 250))
	})
}

func TestAnOldProofThatHidesTheMissingTransfersHasNoRefCalledRejected(t *testing.T) {
	for _, rows := range []int{1, 2, 20} {
		onOldPaper(t, func(r *rig) {
			d, liar := r.device(), r.showingOnce()
			rent := r.pays(r.wallet(r.honest), order("rent", 250))
			payments := []client.Payment{order("rent", 250)}
			for i := 1; i < rows; i++ {
				payments = append(payments, order(fmt.Sprint(i), 1))
			}
			outcome := must(d.start(liar).SendAll(r.minute(), payments, client.Options{}))[0]
			require.Equal(r, client.Pending, outcome.Status, "rejected would have it paid anew")
			require.Contains(r, outcome.Reason, "reconcile")
			require.Equal(r, client.Pending, r.send(d.start(r.honest), payments[0]).Status)

			wallet := d.start(r.honest)
			behind := r.stops(wallet, order("rent again", 250))
			require.Len(r, must(wallet.Missing(r.minute(), behind)), 1)
			require.NoError(r, wallet.Reconcile(r.minute(), behind, []client.Record{{Ref: "rent", Transfer: rent.Transfer}}))
			require.Equal(r, rent.ID, r.pays(d.start(r.honest), payments[0]).ID)
		})
	}
}

func TestAnExpiredRefIsRejectedOnlyOnceTheStoreIsProvenWhole(t *testing.T) {
	for wasPaid, want := range map[bool]client.Status{true: client.Pending, false: client.Rejected} {
		onOldPaper(t, func(r *rig) {
			d, orders := r.device(), invoices(0, 1)
			until := r.Seal() + 20
			orders[0].ValidUntil, orders[1].ValidUntil = until, until
			must(d.start(r.Gateway(losingPosts)).SendAll(r.within(time.Second), orders, client.Options{}))
			if wasPaid {
				r.pays(r.wallet(r.honest), invoice(0))
			}
			for range until {
				r.Seal()
			}
			busy := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				refuses := request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/transfers")
				if refuses {
					refusing(api.CodeOverloaded, "")(w, request)
				}
				return refuses
			})
			outcome := must(d.start(busy).SendAll(r.minute(), orders, client.Options{}))[0]
			require.Equal(r, want, outcome.Status, outcome.Reason)
			require.Contains(r, outcome.Reason, "expired")
		})
	}
}

func TestWalletsThatShareAKeyGoOnPaying(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		first, second := r.device().start(r.honest), r.device().start(r.honest)
		first.ShareKey()
		second.ShareKey()
		r.pays(first, order("a", 5))
		r.pays(second, order("b", 5))
		require.Equal(r, client.Rejected, r.send(first, order("c", 5)).Status)
		r.pays(first, order("d", 5))
	})
}

func TestAWholeStoreIsNeverTakenForAnOldOne(t *testing.T) {
	for _, plain := range []bool{false, true} {
		onOldPaper(t, func(r *rig) {
			d := r.device()
			d.plain = plain
			for _, rows := range []int{1, 20} { // they are confirmed after the wallet has stopped waiting
				for _, o := range must(d.start(r.Gateway(losingPosts)).SendAll(r.minute(), payout(rows), client.Options{})) {
					r.Seal(o.Transfer)
				}
				r.pays(d.start(r.honest), five)
			}
			unsent := r.send(d.start(r.Gateway(losingPosts)), order("unwanted", 1))
			require.Equal(r, client.Rejected, must(d.start(r.honest).Cancel(r.minute(), unsent.Transfer)).Status)
			require.Equal(r, client.Rejected, r.send(d.start(r.honest), order("unwanted", 1)).Status)

			r.Interval = 2 * time.Second
			wallet := d.start(r.honest)
			var senders sync.WaitGroup
			for i := range 40 {
				senders.Go(func() {
					time.Sleep(time.Duration(i) * 100 * time.Millisecond)
					require.NoError(r, wallet.CheckStore(r.minute()))
					r.pays(wallet, five)
				})
			}
			senders.Wait()
		})
	}
}

func TestACheckpointSparesANewWalletEveryLookUp(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d, g := r.device(), r.Gateway(nil)
		r.pays(d.start(r.honest), five)
		r.pays(d.start(g), five)
		require.Len(r, g.Heard(), 2)

		saved := string(must(os.ReadFile(d.path + ".checkpoint")))
		require.NoError(r, os.WriteFile(d.path+".checkpoint", []byte(strings.Replace(saved, "2 ", "3 ", 1)), 0o600))
		r.payEach(shop, 1)
		_ = r.stops(d.start(r.honest), five)
	})
}

func TestAHoleHidesNoTransferThatABackupLacks(t *testing.T) {
	for _, kept := range [][]string{nil, {".checkpoint"}} {
		onOldPaper(t, func(r *rig) {
			d := r.device()
			r.send(d.start(r.Gateway(losingPosts)), client.Payment{Ref: "late", To: shop, Amount: 1, ValidUntil: 1})
			restore := d.backUp(kept...)
			r.Seal()
			r.pays(d.start(r.honest), order("rent", 250)) // with the same nonce
			restore()
			problem := api.NewProblem(api.CodeUnavailable, "those blocks are lost")
			problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
			liar := r.saying(map[string]any{dev(0).String() + "/transfers": problem})
			require.True(r, r.stops(d.start(liar), order("rent", 250)).InHole)
		})
	}
}

func TestAnOldProofGivesAPaidRefNoUnusedNonce(t *testing.T) {
	for _, together := range []bool{true, false} {
		onOldPaper(t, func(r *rig) {
			old := api.Account{Proof: hex.EncodeToString(must(r.connect(r.honest).Account(r.minute(), dev(0))).Proof.Bytes())}
			d, liar := r.device(), r.saying(map[string]any{dev(0).String(): old, "/v1/present": api.Present{}})
			r.pays(r.wallet(r.honest), order("rent", 250))
			time.Sleep(time.Minute)
			orders := []client.Payment{order("bread", 4), order("rent", 250)} // the first gets the nonce that rent has used
			for i := range orders {
				orders[i].Fee = leastFee // or an old proof would be refused for its prices
			}
			if !together {
				require.Equal(r, client.Pending, r.send(d.start(liar), orders[0]).Status)
				orders = orders[1:]
			}
			_, err := d.start(liar).SendAll(r.minute(), orders, client.Options{})
			require.EqualValues(r, 250, r.received())
			require.ErrorContains(r, err, "out of date")
		})
	}
}

func TestAStoreWhoseLastTransferLiesInAHolePaysOnceItIsReconciled(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		d.plain = true
		r.pays(d.start(r.honest), five)
		problem := api.NewProblem(api.CodeUnavailable, "block 1 cannot be read")
		g := r.saying(map[string]any{"/receipt": problem, dev(0).String() + "/transfers": problem})
		_, err := d.start(g).Send(r.minute(), five, client.Options{})
		require.ErrorContains(r, err, "could not be compared", "that is no hole")
		problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
		doubted := r.stops(d.start(g), five)
		require.ErrorContains(r, doubted, "no gateway gives the blocks")
		require.NoError(r, d.start(r.honest).CheckStore(r.minute()))
		require.NoError(r, d.start(g).Reconcile(r.minute(), doubted, nil))
		r.pays(d.start(g), five)

		wallet := r.device().start(g)
		behind := r.stops(wallet, five)
		_, err = wallet.Missing(r.minute(), behind)
		require.ErrorContains(r, err, "2 of the account's transfers could not be read")
		require.NoError(r, wallet.Reconcile(r.minute(), behind, nil))
		r.pays(wallet, five)
	})
}

func TestReconcileRefusesWhatCannotBeTrue(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		own := r.pays(d.start(r.honest), order("own", 5))
		other := r.pays(r.wallet(r.honest), five).Transfer
		wallet := d.start(r.honest)
		behind := r.stops(wallet, five)
		for want, paid := range map[string][]client.Record{
			"not one of the missing": {{Ref: "a", Transfer: own.Transfer}},
			"named twice":            {{Ref: "a", Transfer: other}, {Ref: "b", Transfer: other}},
			"which is confirmed":     {{Ref: "own", Transfer: other}},
		} {
			require.ErrorContains(r, wallet.Reconcile(r.minute(), behind, paid), want)
		}
		require.ErrorContains(r, wallet.Reconcile(r.minute(), &client.StoreBehindError{End: 3}, nil), "has used 2 nonces")
		_ = r.stops(wallet, five)
	})
}
