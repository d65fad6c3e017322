package client_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// deposit pays the first account, and returns the payment's id.
func (r *rig) deposit(amount uint64) ledger.Hash {
	t := r.sign(1, ledger.Payment{To: dev(0), Amount: amount})
	r.Seal(t)
	return r.id(t)
}

func (r *rig) refund(w *client.Wallet, id ledger.Hash, name string) client.Payment {
	return must(w.NewRefund(r.minute(), id, 30, name))
}

func TestARefundThatWasRejectedStaysSoAndRejectsNoOther(t *testing.T) {
	for reason, ways := range map[string][]func(*rig, ledger.Hash){
		client.ReasonExpired: {func(r *rig, id ledger.Hash) {
			refund := r.refund(r.empty(), id, "cup")
			refund.ValidUntil = r.Seal()
			r.ends(r.send(r.empty(), refund), client.Rejected, client.ReasonExpired)
		}},
		client.ReasonCancelled: {func(r *rig, id ledger.Hash) {
			_, _, pending := r.strands(nil, r.refund(r.empty(), id, "cup"))
			r.ends(must(r.empty().Cancel(r.minute(), pending[0].Transfer)), client.Rejected, client.ReasonCancelled)
		}, func(r *rig, id ledger.Hash) {
			w := r.empty()
			r.ends(must(w.CloseRefs(r.minute(), client.ReasonCancelled, r.refund(w, id, "cup").Ref))[0], client.Rejected, client.ReasonCancelled)
		}},
	} {
		for _, reject := range ways {
			withRefs(t, func(r *rig) {
				id := r.deposit(100)
				overtaken := r.refund(r.empty(), id, "saucer")
				_, _, pending := r.strands(nil, overtaken)
				reject(r, id)

				_, err := r.empty().Send(r.minute(), overtaken, client.Options{})
				require.ErrorIs(r, err, client.ErrRefReused, "it has lost only its number")
				r.ends(must(r.empty().Cancel(r.minute(), pending[0].Transfer)), client.Rejected, client.ReasonRefReused)
				r.pays(r.empty(), r.refund(r.empty(), id, "saucer"))
				r.ends(r.send(r.empty(), r.refund(r.empty(), id, "cup")), client.Rejected, reason)
			})
		}
	}
}

func TestNoRefundIsMadeUnderANameThatWasCancelled(t *testing.T) {
	withRefs(t, func(r *rig) {
		id, unaware := r.deposit(100), r.empty()
		r.pays(unaware, r.refund(unaware, id, "saucer"))
		must(r.empty().CloseRefs(r.minute(), client.ReasonCancelled, "cup", "saucer"))
		for _, wallet := range []*client.Wallet{unaware, r.empty()} {
			_, err := wallet.NewRefund(r.minute(), id, 30, "cup")
			require.ErrorContains(r, err, `the name "cup" was cancelled`)
			r.pays(wallet, r.refund(wallet, id, "saucer")) // it was paid before
		}
		r.pays(unaware, r.refund(unaware, id, "pot"))
	})
}

func TestNoRefundPassesACloseThatMayBeItsOwnUnasked(t *testing.T) {
	withRefs(t, func(r *rig) {
		id := r.deposit(100)
		nameless := must(r.empty().CloseRefs(r.minute(), client.ReasonExpired, r.refund(r.empty(), id, "cup").Ref))[0].Rival
		_, err := r.empty().NewRefund(r.minute(), id, 30, "cup")
		require.ErrorContains(r, err, "a name that has "+nameless.Short())
		r.pays(r.empty(), r.refund(r.empty(), id, "cup after "+nameless.Short()))
	})
}

func TestALinksPaymentEndsWithTheLinkHoweverLateItIsSent(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		link := client.Link{To: shop, Amount: 5, Memo: "seat 14", Expires: time.Now().Add(20 * time.Second).Truncate(time.Second)}
		payment := must(link.Payment())
		time.Sleep(30 * time.Second)
		r.Seal()
		require.Equal(r, client.Rejected, r.send(r.wallet(r.honest), payment).Status)
		require.Zero(r, r.received())

		link.Memo, link.Expires = "seat 15", link.Expires.Add(time.Minute)
		payment = must(link.Payment())
		payment.Expires = time.Hour // as a slow clock would have it
		if paid := r.pays(r.wallet(r.honest), payment); r.hasRefs() {
			require.EqualValues(r, link.Expires.UnixMilli(), paid.Transfer.DeadlineMillis())
		}
	})
}

func TestAHoleInHistoryStopsNoRefund(t *testing.T) {
	withRefs(t, func(r *rig) {
		id := r.deposit(100)
		wallet := r.empty(r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			isForRef := strings.Contains(request.URL.Path, "/refs/")
			if problem := api.NewProblem(api.CodeUnavailable, "lost"); isForRef {
				problem.Hole = &api.Hole{FirstHeight: 1, LastHeight: 1, Lost: true}
				clienttest.Reply(w, problem)
			}
			return isForRef
		}))
		for _, name := range []string{"cup", "saucer", "cup", "pot"} {
			r.pays(wallet, r.refund(wallet, id, name))
		}
		_, err := wallet.NewRefund(r.minute(), id, 30, "lid")
		require.ErrorIs(r, err, client.ErrRefundTooLarge, "the book has the three that no gateway shows")
	})
}

func TestAMemoOfTextIsNoRefundThoughItHasTheMarkAndTheLength(t *testing.T) {
	for _, text := range []string{"refund: order 1234, of which two items came back broken", "refund: café 1234, of which two items came back broken"} {
		require.Len(t, text, 55)
		_, says := client.RefundedID([]byte(text))
		require.False(t, says, text)
	}
}
