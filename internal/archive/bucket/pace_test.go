package bucket

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// An echo is a server that takes no time, and answers with the request's body.
type echo struct{}

func (echo) RoundTrip(request *http.Request) (*http.Response, error) {
	data, err := io.ReadAll(request.Body)
	return &http.Response{Body: io.NopCloser(bytes.NewReader(data))}, err
}

func sendAndReadBack(ctx context.Context, data []byte) error {
	response, err := pacedTransport{echo{}}.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodPut, "/", bytes.NewReader(data)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	back, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(data, back) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func TestRequestsShareTheirContextsPaceInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secondsForFour := func(ctx context.Context) float64 {
			began := time.Now()
			var requests errgroup.Group
			for range 4 {
				requests.Go(func() error { return sendAndReadBack(ctx, bytes.Repeat([]byte("page"), 1<<20)) })
			}
			require.NoError(t, requests.Wait())
			return time.Since(began).Seconds()
		}
		require.Zero(t, secondsForFour(t.Context()))
		require.InDelta(t, 4, secondsForFour(WithPace(t.Context(), 8<<20)), 0.5)
		require.InDelta(t, 8, secondsForFour(WithPace(t.Context(), 0)), 1, "an idle chain still has the slowest pace")

		ctx, cancel := context.WithTimeout(WithPace(t.Context(), 0), time.Second)
		defer cancel()
		require.ErrorIs(t, sendAndReadBack(ctx, make([]byte, 16<<20)), context.DeadlineExceeded)
	})
}
