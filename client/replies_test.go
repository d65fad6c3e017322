package client_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A gateway can pack either reply into a few kilobytes.
func TestAReplyIsBoundedInBytesAndInValues(t *testing.T) {
	for _, reply := range []string{`{"transfers":[` + strings.Repeat("{},", 200_000) + "{}]}", "{}" + strings.Repeat(" ", 33<<20)} {
		onPaper(t, func(r *rig) {
			c, failures := r.watching(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, reply) })), r.honest)
			require.Zero(r, len(must(c.History(r.minute(), shop, client.HistoryQuery{})).Transfers))
			require.Len(r, failures, 1)
			require.ErrorContains(r, <-failures, "too large")
		})
	}
}

// crowded stands for a chain of large signer sets: a reply is too large unless it is a page, or the client names all the changes.
func (r *rig) crowded() clienttest.Trick {
	r.Age(2, 2*api.LineagePage+1, 1)
	informed := r.connect(r.honest)
	must(informed.Settings(r.minute()))
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		query := request.URL.Query()
		if !query.Has("proof") && request.URL.Path != "/v1/signers" || query.Get(api.KnownSignersParam) == informed.Verifier().KnownSigners() {
			return false
		}
		_, _ = io.WriteString(w, strings.Repeat(",", 200_000))
		return true
	}
}

func TestChangesOfSignersThatNoReplyCanHoldAreFetchedInPages(t *testing.T) {
	onPaper(t, func(r *rig) {
		gateway := r.Gateway(r.crowded())
		require.EqualValues(r, clienttest.Opening, must(r.connect(gateway).Account(r.minute(), shop)).Balance)
		require.Len(r, gateway.Heard(), 1+3+1)
		require.Len(r, must(r.connect(gateway).NewestSwitches(r.minute())), 2+2*api.LineagePage+1)
		require.True(r, r.submit(r.connect(gateway), r.sign(1, ledger.Payment{To: shop, Amount: 5})).Paid())
	})
}

func TestAGatewayThatRefusesOrRepeatsAPageOfChangesIsPassedOver(t *testing.T) {
	onPaper(t, func(r *rig) {
		crowded := r.crowded()
		for _, edit := range []func(*url.URL){func(u *url.URL) { u.Path = "/v1/unknown" }, func(u *url.URL) { u.RawQuery = "" }} {
			bad := r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
				if request.URL.Path != "/v1/lineage" {
					return crowded(w, request, honest)
				}
				time.Sleep(time.Second)
				edit(request.URL)
				honest.ServeHTTP(w, request)
				return true
			})
			require.EqualValues(r, clienttest.Opening, must(r.connect(bad, r.honest).Account(r.within(5*time.Second), shop)).Balance)
			_, err := r.connect(bad).Settings(r.within(5 * time.Second))
			require.ErrorIs(r, err, context.DeadlineExceeded, "a page's refusal is no verdict on the request")
		}
	})
}

func TestTheListOfSwitchesMayBeLongerThanOtherReplies(t *testing.T) {
	onPaper(t, func(r *rig) {
		c := r.connect(r.Gateway(always(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "{}"+strings.Repeat(" ", 33<<20))
		})))
		_, _, err := c.Signers(r.within(100 * time.Millisecond))
		require.NoError(r, err)
	})
}

// A longReply gives every request 8 MiB, and then falls silent.
type longReply struct{ taken atomic.Int64 }

func (l *longReply) RoundTrip(request *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		written, _ := w.Write(make([]byte, 8<<20))
		l.taken.Add(int64(written))
		<-request.Context().Done()
		_ = w.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestLongRepliesOfOneGatewayAreReadOneAtATime(t *testing.T) {
	onPaper(t, func(r *rig) {
		config, l := r.config(r.honest), new(longReply)
		config.HTTP = &http.Client{Transport: l}
		c, ctx := must(client.New(config)), r.within(time.Second)
		var calls sync.WaitGroup
		defer calls.Wait()
		for range 4 {
			calls.Go(func() { _, _ = c.Status(ctx) })
		}
		synctest.Wait()
		require.EqualValues(r, 8<<20, l.taken.Load())
	})
}
