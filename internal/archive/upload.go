package archive

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// An uploader puts objects in the background, so that the next can be made meanwhile. Once one has failed it begins no more.
type uploader struct {
	archive *Archive
	group   *errgroup.Group
	failed  context.Context // its cause is the first failure
}

// newUploader returns one that puts so many objects at once. If that is 1, they reach the bucket in order.
func (a *Archive) newUploader(atOnce int) *uploader {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	return &uploader{a, group, failed}
}

// put takes over the data. It waits for room, and returns the error of any earlier object.
func (u *uploader) put(ctx context.Context, name string, data []byte) error {
	u.group.Go(func() error {
		if u.failed.Err() != nil {
			return context.Cause(u.failed)
		}
		return u.archive.put(ctx, name, data)
	})
	return context.Cause(u.failed)
}

// finish returns nil once every object has been written and read back.
func (u *uploader) finish() error { return u.group.Wait() }
