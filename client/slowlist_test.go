package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
)

// A slowBodies is a transport on which one gateway's replies begin at once, and end late.
type slowBodies struct {
	http.RoundTripper
	gateway string
	takes   time.Duration
}

func (s slowBodies) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err == nil && strings.HasPrefix(request.URL.String(), s.gateway+"/") {
		response.Body = lateBody{response.Body, request.Context(), time.Now().Add(s.takes)}
	}
	return response, err
}

type lateBody struct {
	io.ReadCloser
	ctx context.Context
	due time.Time
}

func (b lateBody) Read(p []byte) (int, error) {
	select {
	case <-time.After(time.Until(b.due)):
		return b.ReadCloser.Read(p)
	case <-b.ctx.Done():
		return 0, b.ctx.Err()
	}
}

func TestTheNewestSwitchesGetThroughASlowLinkAndADripStopsNothing(t *testing.T) {
	for takes, want := range map[time.Duration]int{10 * time.Second: 1, time.Hour: 0} {
		onPaper(t, func(r *rig) {
			r.Seal()
			cutOff := r.showing(r.Fork(1))
			r.SetPrices(1, 0)
			config, failed := r.config(cutOff, r.honest), make(chan string, 16)
			config.HTTP = &http.Client{Transport: slowBodies{r.Network, r.honest.URL, takes}}
			config.OnError = func(gateway string, _ error) { failed <- gateway }
			require.Len(r, must(must(client.New(config)).NewestSwitches(r.minute())), want)
			if want == 0 {
				require.NotEmpty(r, failed, "the caller is told that a gateway was left out")
			}
		})
	}
}
