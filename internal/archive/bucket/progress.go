package bucket

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A deadline never ends a request within leastTime of its last step forward. To begin again would only throw those steps
// away. A step is a sync of a folder's disk, or slowestBytesPerSecond bytes to or from a server.
type deadline struct {
	passed chan struct{}
	end    context.CancelCauseFunc

	mu    sync.Mutex
	at    time.Time
	timer *time.Timer
}

type deadlineKey struct{}

// withDeadline returns a context whose cause is context.DeadlineExceeded once the deadline has passed.
func withDeadline(ctx context.Context, limit time.Duration) (context.Context, *deadline) {
	d := &deadline{passed: make(chan struct{}), at: time.Now().Add(limit)}
	ctx, d.end = context.WithCancelCause(context.WithValue(ctx, deadlineKey{}, d))
	d.timer = time.AfterFunc(limit, func() {
		close(d.passed)
		d.end(context.DeadlineExceeded)
	})
	return ctx, d
}

// cancel ends the context. The deadline can still pass, for a request that its caller has left behind.
func (d *deadline) cancel() { d.end(nil) }

func (d *deadline) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer.Stop()
}

// noteStep puts off the deadline of a context, if it has one.
func noteStep(ctx context.Context) {
	d, ok := ctx.Value(deadlineKey{}).(*deadline)
	if !ok {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Until(d.at) < leastTime && d.timer.Stop() {
		d.at = time.Now().Add(leastTime)
		d.timer.Reset(leastTime)
	}
}

// A steppingFS notes a step at each call that can follow a sync.
type steppingFS struct {
	vfs.FS
	ctx context.Context
}

// OpenDir implements vfs.FS.
func (s steppingFS) OpenDir(name string) (vfs.File, error) {
	noteStep(s.ctx)
	return s.FS.OpenDir(name)
}

// Create implements vfs.FS.
func (s steppingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	noteStep(s.ctx)
	return s.FS.Create(name, category)
}

// A steppingTransport notes steps as bytes are sent and read.
type steppingTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t steppingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.ContentLength > 0 {
		request = request.Clone(ctx)
		request.Body = &steppingBody{ReadCloser: request.Body, ctx: ctx}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && request.Header.Get("Range") != "" { // a listing could go on for ever
		response.Body = &steppingBody{ReadCloser: response.Body, ctx: ctx}
	}
	return response, err
}

type steppingBody struct {
	io.ReadCloser
	ctx   context.Context
	bytes int // since the last step
}

// Read implements io.Reader.
func (b *steppingBody) Read(data []byte) (int, error) {
	n, err := b.ReadCloser.Read(data)
	if b.bytes += n; b.bytes >= slowestBytesPerSecond {
		b.bytes %= slowestBytesPerSecond
		noteStep(b.ctx)
	}
	return n, err
}
