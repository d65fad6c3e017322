package bucket

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// A request may take leastTime, and the time that its bytes take at slowestBytesPerSecond.
	leastTime             = 10 * time.Second
	slowestBytesPerSecond = 256 << 10
	// folderTime is for deleting a folder, which takes a request for each object.
	folderTime = 2 * time.Minute
	// verdictTime lets a server finish its own retries. SeaweedFS takes 13 s, and is asked twice.
	verdictTime = time.Minute
	// patientListTime is enough to step over the markers of some years' deleted objects.
	patientListTime = time.Hour
)

// Limited gives every request to a Bucket a time limit, which progress puts off (progress.go). Nothing can interrupt a
// system call on a hung network mount, so a request that is overdue is left behind (hung.go). A Put that was left
// behind may still take effect, and its caller must not change the data.
type Limited struct {
	Bucket Bucket
	lanes  lanes
}

func timeFor(bytes int64) time.Duration {
	return leastTime + time.Duration(bytes/slowestBytesPerSecond)*time.Second
}

func within[T any](ctx context.Context, l *Limited, k kind, limit time.Duration, request func(context.Context) (T, error)) (none T, _ error) {
	ctx, deadline := withDeadline(ctx, limit)
	defer deadline.cancel()
	done := make(chan struct{})
	if _, isServer := l.Bucket.(*S3); !isServer { // whose requests end with their contexts
		if err := l.lanes.enter(ctx, k, deadline.passed, done); err != nil {
			deadline.stop()
			return none, err
		}
	}
	var result T
	var err error
	go func() {
		defer close(done)
		defer deadline.stop()
		result, err = request(ctx)
	}()
	select {
	case <-done:
		if err == nil || ctx.Err() == nil {
			return result, err
		}
	case <-ctx.Done():
	}
	return none, context.Cause(ctx)
}

// Put implements Bucket.
func (l *Limited) Put(ctx context.Context, name string, data []byte) error {
	k := kind{"put", name, len(data)}
	if len(data) > 0 && !l.lanes.has(k) { // a write that is repeated has a pause of its own
		if err := l.CheckWrites(ctx); err != nil {
			return err
		}
	}
	_, err := within(ctx, l, k, timeFor(int64(len(data))), func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.Put(ctx, name, data) })
	if err == nil {
		l.lanes.forget(reading(name)) // any that hang are reading the old file
	}
	return err
}

// CheckWrites makes no request unless a write hangs. It then fails unless an empty one succeeds. On a mount that is frozen, each
// write of a new name would otherwise keep its data.
func (l *Limited) CheckWrites(ctx context.Context) error {
	if !l.lanes.holdsData() {
		return nil
	}
	return l.Put(ctx, emptyObject, nil)
}

// Get implements Bucket.
func (l *Limited) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return within(ctx, l, reading(name), timeFor(length), func(ctx context.Context) ([]byte, error) { return l.Bucket.Get(ctx, name, offset, length) })
}

// GetPatiently is Get, but waits long enough to hear why a server fails. An earlier read that is overdue gets as long.
func (l *Limited) GetPatiently(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	for began := time.Now(); ; {
		data, err := within(ctx, l, reading(name), verdictTime+timeFor(length), func(ctx context.Context) ([]byte, error) { return l.Bucket.Get(ctx, name, offset, length) })
		if !errors.Is(err, ErrHung) || l.lanes.hungFor(reading(name)) >= verdictTime || time.Since(began) >= verdictTime || !wait.For(ctx, time.Second) {
			return data, err
		}
	}
}

// Sync implements Bucket.
func (l *Limited) Sync(ctx context.Context, folder string) error {
	_, err := within(ctx, l, kind{verb: "sync", name: folder}, leastTime, func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.Sync(ctx, folder) })
	return err
}

// List implements Bucket.
func (l *Limited) List(ctx context.Context, folder string) ([]string, error) {
	return within(ctx, l, kind{verb: "list", name: folder}, leastTime, func(ctx context.Context) ([]string, error) { return l.Bucket.List(ctx, folder) })
}

// ListPatiently is List for a folder that nobody is waiting for.
func (l *Limited) ListPatiently(ctx context.Context, folder string) ([]string, error) {
	return within(ctx, l, kind{verb: "list all", name: folder}, patientListTime, func(ctx context.Context) ([]string, error) { return l.Bucket.List(ctx, folder) })
}

// Sizes implements Bucket.
func (l *Limited) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	return within(ctx, l, kind{verb: "list", name: folder}, leastTime, func(ctx context.Context) (map[string]int64, error) { return l.Bucket.Sizes(ctx, folder) })
}

// Delete implements Bucket.
func (l *Limited) Delete(ctx context.Context, name string) error {
	_, err := within(ctx, l, kind{verb: "delete", name: name}, leastTime, func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.Delete(ctx, name) })
	return err
}

// DeleteAll implements Bucket.
func (l *Limited) DeleteAll(ctx context.Context, folder string) error {
	_, err := within(ctx, l, kind{verb: "delete", name: folder}, folderTime, func(ctx context.Context) (struct{}, error) { return struct{}{}, l.Bucket.DeleteAll(ctx, folder) })
	return err
}

// Space returns the free and total bytes of a Folder's disk. It returns zeros for any other bucket, and for a
// disk that does not say within a second.
func (l *Limited) Space() (freeBytes, totalBytes uint64) {
	folder, ok := l.Bucket.(Folder)
	if !ok {
		return 0, 0
	}
	usage, _ := within(context.Background(), l, kind{verb: "measure"}, time.Second, func(context.Context) (vfs.DiskUsage, error) { return folder.FS.GetDiskUsage(folder.Dir) })
	return usage.AvailBytes, usage.TotalBytes
}
