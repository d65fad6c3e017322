package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// limiting is a proxy that refuses a long body or URL.
func limiting(bodyBytes int64, status int, behind clienttest.Trick) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
		switch {
		case len(request.URL.RequestURI()) > 2048:
			w.WriteHeader(http.StatusRequestURITooLong)
		case request.ContentLength > bodyBytes:
			w.WriteHeader(status)
		default:
			return behind != nil && behind(w, request, honest)
		}
		return true
	}
}

func TestABatchGetsThroughALimitOnSizeInAFewBlocks(t *testing.T) {
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusForbidden} {
		onPaper(t, func(r *rig) {
			r.Interval = 2 * time.Second
			transfers := make([]ledger.Transfer, 300)
			for i := range transfers {
				transfers[i] = r.sign(1, ledger.Payment{To: ledger.Key{1}, Amount: 1, Nonce: uint64(i)})
			}
			began := time.Now()
			outcomes, err := r.connect(r.Gateway(limiting(8<<10, status, nil))).Submit(r.minute(), transfers, client.Options{})
			require.NoError(r, err)
			for _, o := range outcomes {
				require.True(r, o.Paid(), o.Reason)
			}
			require.Less(r, time.Since(began), 5*r.Interval)
		})
	}
}

func TestAGatewayThatRefusesEverySizeIsLeft(t *testing.T) {
	onPaper(t, func(r *rig) {
		g := r.Gateway(limiting(0, http.StatusRequestEntityTooLarge, nil))
		outcomes, err := r.wallet(g, r.honest).SendAll(r.minute(), []client.Payment{five, five, five, five}, client.Options{})
		require.NoError(r, err)
		require.True(r, outcomes[3].Paid())
		require.Less(r, len(posts(g)), 20)
	})
}

func TestNoLimitOnSizePartsTheLegsOfAnExchange(t *testing.T) {
	withPesos(t, func(r *rig) {
		legs := r.legs()
		g := r.Gateway(limiting(int64(3*len(legs[0])), http.StatusRequestEntityTooLarge, nil))
		outcomes, err := r.connect(g, r.honest).Submit(r.minute(), legs[:], client.Options{})
		require.NoError(r, err)
		require.True(r, outcomes[1].Paid())
		for _, post := range posts(g) {
			require.Len(r, carried(post), 2)
		}
	})
}

func TestAStreamOfAThousandAccountsPassesAProxyOrAnEarlierGateway(t *testing.T) {
	for _, method := range []string{http.MethodPost, http.MethodGet} {
		onPaper(t, func(r *rig) {
			streaming := func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				if request.Method != method {
					clienttest.Reply(w, api.NewProblem(api.CodeNotFound, "there is no such route"))
					return true
				}
				body := api.EventsRequest{Accounts: request.URL.Query()["account"]}
				if text, _ := io.ReadAll(request.Body); len(text) > 0 {
					assert.NoError(r, json.Unmarshal(text, &body))
				}
				_, _ = fmt.Fprintf(w, "id: 1.1.1\nevent: block\ndata: %d\n\n", len(body.Accounts))
				return true
			}
			g := r.Gateway(streaming)
			if method == http.MethodPost {
				g.Play(limiting(100_000, http.StatusRequestEntityTooLarge, streaming))
			}
			ctx, cancel := context.WithCancel(r.minute())
			defer cancel()
			for event, err := range r.connect(g).Events(ctx, client.Subscription{Accounts: make([]ledger.Key, 1000)}) {
				require.NoError(r, err)
				require.JSONEq(r, "1000", string(event.Data))
				break
			}
		})
	}
}
