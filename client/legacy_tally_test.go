package client_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func historyPagesAsked(g *clienttest.Gateway) (count int) {
	for _, e := range g.Heard() {
		if strings.HasSuffix(e.URL.Path, dev(0).String()+"/transfers") {
			count++
		}
	}
	return count
}

func numbered(rows int) (orders []client.Payment) {
	for i := range rows {
		orders = append(orders, order(fmt.Sprint(i), 1))
	}
	return orders
}

// setOldCheckpoint writes what 72e50e95 would after the last of so many records.
func (d *device) setOldCheckpoint(records int, last ledger.Transfer) {
	head := fmt.Sprintf("%020d %020d ", last.SignedNonce()+1, records)
	require.NoError(d, os.WriteFile(d.path+".checkpoint", fmt.Appendf(nil, "%s%x\n", head, sha256.Sum256(append([]byte(head), last...))), 0o600))
}

func TestAnEarlierReleasesCheckpointAnswersForStoredTransfersInAHole(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		d.setOldCheckpoint(1, r.pays(d.start(r.honest), five).Transfer)
		problem := api.NewProblem(api.CodeUnavailable, "block 1 cannot be read")
		g := r.saying(map[string]any{"/receipt": problem, dev(0).String() + "/transfers": problem})
		require.ErrorContains(r, d.start(g).CheckStore(r.within(time.Second)), "could not be compared", "that is no hole")
		problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
		r.pays(d.start(g), five)
	})
}

func TestAStoreThatHasTheLastTransferIsNotTrustedWithTheEarlierOnes(t *testing.T) {
	for _, kind := range []string{"no checkpoint", "a checkpoint of 72e50e95", "a database"} {
		onOldPaper(t, func(r *rig) {
			r.pays(r.wallet(r.honest), order("rent", 250))
			d := r.device()
			d.plain = kind == "a database"
			careless := d.start(r.honest)
			careless.ShareKey()
			last := r.pays(careless, five).Transfer
			if kind == "a checkpoint of 72e50e95" {
				d.setOldCheckpoint(1, last)
			}
			require.Zero(r, r.stops(d.start(r.honest), order("rent", 250)).First, kind)
		})
	}
}

func TestACheckOfTheStoreGoesOnFromWhereItsDeadlineEndedIt(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d := r.device()
		for _, o := range must(d.start(r.Gateway(losingPosts)).SendAll(r.within(time.Second), payout(80), client.Options{})) {
			r.Seal(o.Transfer)
		}
		far := r.Gateway(func(http.ResponseWriter, *http.Request, http.Handler) bool {
			time.Sleep(time.Second)
			return false
		})
		tries := 1
		for ; d.start(far).CheckStore(r.within(3500*time.Millisecond)) != nil; tries++ {
			require.Less(r, tries, 6, "each try begins anew")
		}
		require.Greater(r, tries, 1, "no deadline came")
	})
}

func TestTransfersThatAWalletOnlyFollowedAreNotLookedUpByTheNext(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d, g := r.device(), r.Gateway(nil)
		must(d.start(r.Gateway(losingPayments)).SendAll(r.within(time.Second), numbered(20), client.Options{}))
		require.True(r, must(d.start(r.honest).SendAll(r.minute(), numbered(20), client.Options{}))[19].Paid())
		r.pays(d.start(g), five)
		require.Len(r, g.Heard(), 2)

		require.NoError(r, os.Remove(d.path+".checkpoint"))
		r.pays(d.start(g), five)
		require.Zero(r, historyPagesAsked(g), "any number of deposits may have come since")
	})
}

func TestReconcileReadsTheHistoryOnceForAllRefsThatWereSignedTwice(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d, g, orders := r.device(), r.Gateway(nil), numbered(50)
		must(d.start(r.Gateway(losingPosts)).SendAll(r.within(time.Second), orders, client.Options{}))
		var paid []client.Record
		for i, o := range must(r.device().start(r.honest).SendAll(r.minute(), orders, client.Options{})) {
			paid = append(paid, client.Record{Ref: orders[i].Ref, Transfer: o.Transfer})
		}
		wallet := d.start(g)
		require.NoError(r, wallet.Reconcile(r.minute(), r.stops(wallet, five), paid))
		require.Less(r, historyPagesAsked(g), 10)
		require.True(r, must(wallet.SendAll(r.minute(), orders, client.Options{}))[49].Paid())
		require.EqualValues(r, 50, r.received())
	})
}

func TestAnIdleWalletHasSavedItsCheckpoint(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		d, g := r.device(), r.Gateway(nil)
		wallet := d.start(r.honest)
		r.pays(wallet, five)
		r.pays(wallet, five)
		r.pays(d.start(g), five)
		require.Len(r, g.Heard(), 2)
	})
}
