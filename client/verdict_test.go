package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// forged is a transfer from the first account that a stranger has signed, under a policy of their own.
func (r *rig) forged(p ledger.Payment) ledger.Transfer {
	stranger := ledger.DevKey(77)
	p.Generation = 1
	return must(p.SignAs(r.Genesis.ChainID(), dev(0), ledger.SoleKey(ledger.KeyOf(stranger)), stranger))
}

// denying denies a transfer, and gives of its sender's receipts only the first that is asked for.
func denying(id ledger.Hash, history clienttest.Trick) clienttest.Trick {
	firstOnly := clienttest.Editing("/receipts", func(b *api.Bundle) { b.NextHeight, b.NextIndex, b.More = b.NextHeight+1000, 0, false })
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		switch path, query := request.URL.Path, request.URL.Query(); {
		case request.Method == http.MethodPost:
			eachResult(api.Result{Status: api.Rejected, Reason: api.CodeNonceUsed})(w, request)
		case strings.Contains(path, id.String()) || strings.Contains(path, "/refs/"):
			refusing(api.CodeNotFound, "")(w, request)
		case strings.HasSuffix(path, "/receipts"):
			query.Set("limit", "1")
			request.URL.RawQuery = query.Encode()
			return firstOnly(w, request, honest)
		default:
			return history(w, request, honest)
		}
		return true
	}
}

func TestAGatewayThatSignsHistoryUnderItsOwnPolicyProvesNoRejection(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.pays(r.empty(), five)
		before := r.pays(r.empty(), five)
		exact := r.sign(0, ledger.Payment{To: shop, Amount: 5000, Nonce: 2, Ref: ledger.NewUnnamedRef()})
		paid := r.submit(r.connect(r.honest), exact)
		claim := r.forged(ledger.Payment{To: dev(0), Amount: 1, Ref: ledger.NewUnnamedRef(), Since: before.Height - 1, Nonce: 2})
		liar := r.Gateway(denying(paid.ID, clienttest.Editing("/transfers", func(h *api.History) {
			h.Transfers = h.Transfers[1:2]
			h.Transfers[0].Raw = fmt.Sprintf("%x", []byte(claim))
		})))
		checked, _ := r.connect(liar).Check(r.minute(), exact)
		cancelled, _ := r.empty(liar).Cancel(r.minute(), exact)
		for _, o := range []client.Outcome{checked, cancelled, r.submit(r.connect(liar), exact)} {
			require.Equal(r, client.Pending, o.Status)
		}
	})
}

func TestAForgedClaimRejectsNoOtherTransferOfItsCall(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.pays(r.empty(), five)
		before := r.pays(r.empty(), five)
		terms := ledger.Payment{To: shop, Amount: 5000, Ref: ledger.NewUnnamedRef(), Since: before.Height, Nonce: 2, ValidUntil: before.Height + 2}
		paid := r.submit(r.connect(r.honest), r.sign(0, terms))
		r.turnWindow()
		terms.Ref, terms.Since = ledger.NewUnnamedRef(), before.Height-1
		liar := r.Gateway(denying(paid.ID, clienttest.Saying(nil)))
		outcomes := must(r.connect(liar).Submit(r.minute(), []ledger.Transfer{paid.Transfer, r.forged(terms)}, client.Options{}))
		require.Equal(r, client.Confirmed, outcomes[0].Status, "the first receipt after its own claim is its own")
	})
}

func TestNoCancelBelievesAClaimThatAStrangerHasSigned(t *testing.T) {
	withRefs(t, func(r *rig) {
		paid := r.pays(r.empty(), invoice(1))
		r.turnWindow()
		terms := paid.Transfer.Payment()
		terms.Since, terms.Nonce = r.Seal(), 1
		require.Equal(r, paid.ID, must(r.empty().Cancel(r.minute(), r.forged(terms))).ID)
		require.Len(r, r.Sent(dev(0)), 1)
	})
}

func TestEveryCallGivesAPaymentTheSameVerdict(t *testing.T) {
	other := invoice(1)
	other.Amount++
	for name, c := range map[string]struct {
		use    func(*rig)
		status client.Status
		reason string
	}{
		"the same terms": {func(r *rig) { r.pays(r.empty(), invoice(1)) }, client.Confirmed, ""},
		"other terms":    {func(r *rig) { r.pays(r.empty(), other) }, client.Rejected, client.ReasonRefReused},
		"a close":        {func(r *rig) { must(r.empty().CloseRefs(r.minute(), client.ReasonNoFunds, other.Ref)) }, client.Rejected, client.ReasonNoFunds},
	} {
		for _, rows := range []int{0, 120} {
			withRefs(t, func(r *rig) {
				lossy := r.Gateway(losingPosts)
				open := r.empty(lossy)
				pending := must(open.SendAll(r.within(5*time.Second), append(invoices(1), wages(0, rows)...), client.Options{}))[0].Transfer
				r.Seal()
				c.use(r)
				lossy.Play(nil)
				for call, o := range map[string]client.Outcome{
					"Check":             must(r.connect(r.honest).Check(r.minute(), pending)),
					"Cancel":            must(open.Cancel(r.minute(), pending)),
					"Cancel, elsewhere": must(r.empty().Cancel(r.minute(), pending)),
				} {
					require.Equal(r, []any{c.status, c.reason}, []any{o.Status, o.Reason}, "%s, after %s", call, name)
				}
			})
		}
	}
}

func TestATransferWhoseNonceWasUsedBehindTheFenceIsFencedWhateverUsedIt(t *testing.T) {
	for name, user := range map[string]func(*rig) ledger.Transfer{
		"neither ref nor tag": func(r *rig) ledger.Transfer { return r.sign(0, ledger.Payment{To: dev(1), Amount: 1, Nonce: 1}) },
		"a skipped row": func(r *rig) ledger.Transfer {
			rows := slices.Repeat([]ledger.Row{{To: dev(1), Amount: 2 * clienttest.Opening}}, 3)
			return r.sign(0, must(ledger.Payment{Ref: ledger.NewUnnamedRef(), Nonce: 1}.InBulk(r.Genesis.ChainID(), dev(0), rows)))
		},
	} {
		onOldPaper(t, func(r *rig) {
			device := r.device()
			old := must(device.start(r.Gateway(losingPosts)).SendAll(r.minute(), invoices(1, 2, 3), client.Options{}))
			r.shrinkWindow()
			r.pays(r.empty(), five)
			r.Seal(user(r))
			r.paysAll(device.start(r.honest), invoices(1, 2, 3))
			for _, o := range old {
				require.Equal(r, client.ReasonFenced, must(r.connect(r.honest).Check(r.minute(), o.Transfer)).Reason, name)
			}
			r.requirePaidOnce(1, 2, 3)
		})
	}
}

func TestOnARefoundedNetworkAPaymentWithNoRefCanBeDecided(t *testing.T) {
	withRefs(t, func(r *rig) {
		r.refounded(r.pays(r.empty(), five).Height)
		r.Seal()
		sale := order(must(r.empty().NewRef(r.minute())), 5)
		unsigned := must(r.empty(r.Gateway(always(hanging))).SendAll(r.minute(), []client.Payment{sale, five}, client.Options{}))
		require.Equal(r, client.Pending, unsigned[0].Status)
		r.ends(unsigned[1], client.Rejected, client.ReasonNotSent)

		row := must(r.empty(r.Gateway(losingPosts)).SendAll(r.minute(), payout(120), client.Options{}))[0]
		r.ends(must(r.empty().Cancel(r.minute(), row.Transfer)), client.Rejected, client.ReasonCancelled)
	})
}
