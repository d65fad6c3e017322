package postgres_test

import (
	"bytes"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
)

const tenth = clienttest.Opening / 10

// startWithAnOrderOut returns a replica that has signed the order "stuck", for six tenths of the balance. Its gateway refuses
// every post with that payment, until it is released.
func (p *paper) startWithAnOrderOut(language string) (w *twin, release func()) {
	var wasPosted, isReleased atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // the network refuses one that is cut short
		request.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.Contains(body, hex.AppendEncode(nil, []byte("stuck"))) && !isReleased.Load() {
			wasPosted.Store(true)
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			p.ServeHTTP(w, request)
		}
	}))
	p.Cleanup(gateway.Close)
	w = p.startTwin(language, "GATEWAYS="+gateway.URL)
	w.sends("first", 1, "confirmed")
	p.leave("stuck", 6*tenth)
	require.Eventually(p, wasPosted.Load, patience, tick)
	return w, func() { isReleased.Store(true) }
}

func (p *paper) statusOf(ref string) string {
	return must(p.text("SELECT status FROM quillway_orders WHERE ref = '" + ref + "'"))
}

func TestAnOrderWhoseFundsAreGoneHoldsNoneAgainstALaterOne(t *testing.T) {
	byRefs(t, func(p *paper, language string) {
		w, release := p.startWithAnOrderOut(language)
		require.True(p, must(p.wallet(nil).Send(p.ctx, client.Payment{To: dev(7), Amount: 5 * tenth}, client.Options{})).Paid())
		release()
		w.sends("later", 4*tenth, "confirmed")
		require.NotContains(p, w.log(), "pending for a minute", "it waited for a new wallet")
		require.EqualValues(p, 1+4*tenth, p.received())
	})
}

func TestAnOrderThatTheBalanceCoversIsNotRejectedUntilOthersHaveTakenItsFunds(t *testing.T) {
	for name, want := range map[string]string{"the other is cancelled": "confirmed", "the other is paid": "rejected"} {
		t.Run(name, func(t *testing.T) {
			byRefs(t, func(p *paper, language string) {
				w, release := p.startWithAnOrderOut(language)
				p.leave("later", 7*tenth)
				p.Log("Orders are judged in turn, and one that waits for funds delays no other.")
				w.sends("small", 1, "confirmed")
				w.sends("dear", 10*tenth, "rejected")
				require.Equal(p, "pending", p.statusOf("later"))

				if want == "confirmed" {
					must(p.wallet(nil).CloseRefs(p.ctx, client.ReasonCancelled, "stuck"))
				}
				release()
				w.sends("later", 7*tenth, want)
				require.NotContains(p, w.log(), "pending for a minute", "it waited for a new wallet")
			})
		})
	}
}
