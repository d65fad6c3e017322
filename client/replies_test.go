package client_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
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
