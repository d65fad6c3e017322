package bucket

import (
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// slowestPace leaves each of a dozen requests more than slowestBytesPerSecond, so that pacing makes none overdue.
	slowestPace = 16 * slowestBytesPerSecond
	// stepBytes are sent or read at a time.
	stepBytes = 64 << 10
	// A request that wakes late may make up for one part in burstsPerSecond of a second.
	burstsPerSecond = 50
)

type paceKey struct{}

type pace struct{ sent, received *rate.Limiter }

// WithPace returns a context whose requests to a server together send at most so many bytes a second, and read as many.
// A Folder ignores it.
func WithPace(ctx context.Context, bytesPerSecond float64) context.Context {
	limit := rate.Limit(max(bytesPerSecond, slowestPace))
	burst := int(limit / burstsPerSecond)
	return context.WithValue(ctx, paceKey{}, pace{rate.NewLimiter(limit, burst), rate.NewLimiter(limit, burst)})
}

// IsPaced reports whether a context has a pace.
func IsPaced(ctx context.Context) bool { return ctx.Value(paceKey{}) != nil }

// A pacedTransport keeps to the pace of each request's context, if that has one.
type pacedTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	p, isPaced := ctx.Value(paceKey{}).(pace)
	if isPaced && request.ContentLength > 0 {
		request = request.Clone(ctx)
		request.Body = pacedBody{request.Body, ctx, p.sent}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if isPaced && err == nil {
		response.Body = pacedBody{response.Body, ctx, p.received}
	}
	return response, err
}

type pacedBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

// Read implements io.Reader.
func (b pacedBody) Read(data []byte) (int, error) {
	n, err := b.ReadCloser.Read(data[:min(len(data), stepBytes)])
	if delay := b.limiter.ReserveN(time.Now(), n).Delay(); delay > 0 && !wait.For(b.ctx, delay) {
		return n, b.ctx.Err()
	}
	return n, err
}
