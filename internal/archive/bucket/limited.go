package bucket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A request may take leastTime, and the time that its bytes take at slowestBytesPerSecond.
	leastTime             = 10 * time.Second
	slowestBytesPerSecond = 256 << 10
	// folderTime is for deleting a folder, which takes a request for each object.
	folderTime = 2 * time.Minute
	// verdictTime lets a server finish its own retries. SeaweedFS takes 13 s, and is asked twice.
	verdictTime = time.Minute
	// maxHung bounds the threads that a hung mount can keep.
	maxHung = 1024
)

// ErrHung means that so many earlier requests have never returned that no more are made until some do.
var ErrHung = errors.New("the bucket hangs; check its server or its mount")

// Limited gives every request to a Bucket a time limit. Nothing can interrupt a system call on a hung network
// mount, so a request that is overdue is left behind. A Put that was left behind may still take effect, and
// its caller must not change the data.
type Limited struct {
	Bucket Bucket
	hung   atomic.Int64
}

func timeFor(bytes int64) time.Duration {
	return leastTime + time.Duration(bytes/slowestBytesPerSecond)*time.Second
}

func within[T any](ctx context.Context, l *Limited, limit time.Duration, request func(context.Context) (T, error)) (none T, _ error) {
	if l.hung.Load() >= maxHung {
		return none, ErrHung
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = request(ctx)
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
	}
	l.hung.Add(1)
	go func() {
		<-done
		l.hung.Add(-1)
	}()
	return none, ctx.Err()
}

// Put implements Bucket.
func (l *Limited) Put(ctx context.Context, name string, data []byte) error {
	_, err := within(ctx, l, timeFor(int64(len(data))), func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.Put(ctx, name, data) })
	return err
}

// Get implements Bucket.
func (l *Limited) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return within(ctx, l, timeFor(length), func(ctx context.Context) ([]byte, error) { return l.Bucket.Get(ctx, name, offset, length) })
}

// GetPatiently is Get, but waits long enough to hear why a server fails.
func (l *Limited) GetPatiently(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return within(ctx, l, verdictTime+timeFor(length), func(ctx context.Context) ([]byte, error) { return l.Bucket.Get(ctx, name, offset, length) })
}

// Sync implements Bucket.
func (l *Limited) Sync(ctx context.Context, folder string) error {
	_, err := within(ctx, l, leastTime, func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.Sync(ctx, folder) })
	return err
}

// List implements Bucket.
func (l *Limited) List(ctx context.Context, folder string) ([]string, error) {
	return within(ctx, l, leastTime, func(ctx context.Context) ([]string, error) { return l.Bucket.List(ctx, folder) })
}

// DeleteAll implements Bucket.
func (l *Limited) DeleteAll(ctx context.Context, folder string) error {
	_, err := within(ctx, l, folderTime, func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.DeleteAll(ctx, folder) })
	return err
}

// Space returns the free and total bytes of a Folder's disk. It returns zeros for any other bucket, and for a
// disk that does not say within a second.
func (l *Limited) Space() (freeBytes, totalBytes uint64) {
	folder, ok := l.Bucket.(Folder)
	if !ok {
		return 0, 0
	}
	usage, _ := within(context.Background(), l, time.Second, func(context.Context) (vfs.DiskUsage, error) { return folder.FS.GetDiskUsage(folder.Dir) })
	return usage.AvailBytes, usage.TotalBytes
}
