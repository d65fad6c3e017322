package browser_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

func TestAStreamThatFallsSilentIsOpenedAgain(t *testing.T) {
	t.Parallel()
	v := visitWith(t, devnet.Options{Signers: 1, Gateways: 1})
	gateway, err := url.Parse(v.site)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	var streams atomic.Int64
	v.serve(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			proxy.ServeHTTP(w, request)
			return
		}
		streams.Add(1)
		w.Header().Set("Content-Type", "text/event-stream")
		_ = http.NewResponseController(w).Flush()
		<-request.Context().Done()
	}))
	v.open("")
	require.Eventually(t, func() bool { return streams.Load() > 1 }, devnettest.Timeout, 25*time.Millisecond)
}
