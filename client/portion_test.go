package client_test

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// slowLink takes 30 ms for each transfer that is sent, or that a bundle may have.
func slowLink(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
	const bytesPerTransfer = 330
	count := int(request.ContentLength) / bytesPerTransfer
	if strings.HasSuffix(request.URL.Path, "/receipts") {
		count, _ = strconv.Atoi(request.URL.Query().Get("limit"))
	}
	select {
	case <-time.After(time.Duration(count) * 30 * time.Millisecond):
		return false
	case <-request.Context().Done():
		return true
	}
}

func (r *rig) payout(count uint64) (transfers []ledger.Transfer) {
	for nonce := range count {
		transfers = append(transfers, r.sign(0, ledger.Payment{To: shop, Amount: 1, Nonce: nonce}))
	}
	return transfers
}

func TestAPayoutGetsThroughALinkThatIsTooSlowForOneBatch(t *testing.T) {
	onPaper(t, func(r *rig) {
		for _, outcome := range must(r.connect(r.Gateway(slowLink)).Submit(r.within(2*time.Minute), r.payout(600), client.Options{})) {
			require.True(r, outcome.Paid())
		}
	})
}

func TestPaymentsAreCreditedOverALinkThatIsTooSlowForAWholeBundle(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal(r.payout(3)...)
		require.Len(r, r.credits(r.connect(r.Gateway(slowLink)), client.Cursor{}, 3), 3)
	})
}

func TestAPayoutIsProvenByItsBlockOverASlowLink(t *testing.T) {
	onPaper(t, func(r *rig) {
		payout := r.payout(600)
		r.Seal(payout...)
		slow := r.Gateway(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "&proof=true", "", 1) // as for an old block
			if request.URL.Query().Has("transfers") {
				time.Sleep(6 * time.Second)
			}
			return false
		})
		for _, outcome := range must(r.connect(slow).Submit(r.minute(), payout, client.Options{})) {
			require.True(r, outcome.Paid())
		}
	})
}

func TestBatchesGrowAgainOnceAGatewayAnswersQuickly(t *testing.T) {
	onPaper(t, func(r *rig) {
		g := r.Gateway(onPosts(hanging))
		time.AfterFunc(20*time.Second, func() { g.Play(nil) })
		must(r.connect(g).Submit(r.minute(), r.payout(800), client.Options{}))
		require.True(r, slices.ContainsFunc(posts(g), func(post clienttest.Exchange) bool { return len(carried(post)) == 256 }))
		require.Len(r, posts(g), 3+3, "three that hang, and then 256, 512 and the rest")
	})
}
