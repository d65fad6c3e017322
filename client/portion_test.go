package client_test

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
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

func TestAPayoutThatIsRunAgainInSmallBatchesFetchesItsBlockOnce(t *testing.T) {
	onPaper(t, func(r *rig) {
		payout := r.payout(900)
		r.Seal(payout[:700]...)
		g := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "&proof=true", "", 1) // as for an old block
			return slowLink(w, request, honest)
		})
		var done int
		options := client.Options{Progress: func(decided, _ int) { done = decided }}
		for _, outcome := range must(r.connect(g).Submit(r.within(5*time.Minute), payout, options)) {
			require.True(r, outcome.Paid())
		}
		require.Equal(r, len(payout), done)
		isOther := func(e clienttest.Exchange) bool { return e.URL.Path != "/v1/blocks/1" }
		require.Len(r, slices.DeleteFunc(g.Heard(), isOther), 1)
	})
}

// slowReplies is a link on which the body of each reply that is picked takes 20 s.
type slowReplies struct {
	http.RoundTripper
	picks func(*http.Request) bool
}

func (s slowReplies) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || !s.picks(request) {
		return response, err
	}
	body := response.Body
	reader, writer := io.Pipe()
	response.Body = reader
	go func() {
		select {
		case <-time.After(20 * time.Second):
			_, _ = io.Copy(writer, body)
		case <-request.Context().Done():
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return response, nil
}

func (r *rig) connectSlowly(picks func(*http.Request) bool) *client.Client {
	config := r.config(r.honest)
	config.HTTP = &http.Client{Transport: slowReplies{r.Network, picks}}
	return must(client.New(config))
}

// Such are a page of 1,000 transfers, and a first proof with many changes of signers.
func TestAReplyThatIsTooLongForItsTimeGetsMore(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Seal(r.payout(3)...)
		c := r.connectSlowly(func(*http.Request) bool { return true })
		require.Len(r, must(c.History(r.within(2*time.Minute), shop, client.HistoryQuery{})).Transfers, 3)
		require.NotNil(r, must(c.Account(r.within(2*time.Minute), shop)).Proof)
	})
}

func TestAPaymentIsProvenThoughItsFirstProofIsTooLongForAPost(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connectSlowly(func(request *http.Request) bool {
			return request.URL.Query().Has("proof") || strings.HasSuffix(request.URL.Path, "/receipt")
		})
		require.True(r, must(c.Submit(r.within(2*time.Minute), r.payout(1), client.Options{}))[0].Paid())
	})
}

func TestRefusalsEarnAGatewayNoTimeToHoldABlockBack(t *testing.T) {
	onPaper(t, func(r *rig) {
		payout := r.payout(600)
		r.Seal(payout...)
		var asked atomic.Int64
		g := r.Gateway(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "&proof=true", "", 1) // as for an old block
			if !request.URL.Query().Has("transfers") {
				return false
			}
			switch count := asked.Add(1); {
			case count <= 5:
				w.WriteHeader(http.StatusBadGateway)
			case count == 6:
				hanging(w, request)
			default:
				return false
			}
			return true
		})
		require.True(r, must(r.connect(g).Submit(r.within(15*time.Second), payout, client.Options{}))[599].Paid())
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
