// Package bucket is object storage: a folder on this machine, or any server that speaks S3. It does
// not know what the objects mean, and promises nothing about what a read gives back.
package bucket

import (
	"context"
	"errors"
)

// ErrMissing means that the bucket says it has no such object.
var ErrMissing = errors.New("the bucket has no such object")

// ErrUnreadable means that a server or a disk fails to read an object, or refuses to. It may say so of every object, or only once.
var ErrUnreadable = errors.New("the bucket's server cannot read it")

// ErrTooLarge means that a server refuses an object for its size, even in parts.
var ErrTooLarge = errors.New("the bucket's server, or a proxy before it, refuses so large a request; have it take bodies of 6 MB")

// A Bucket is safe for concurrent use. Names are paths with slashes.
type Bucket interface {
	// Put replaces an object in one step, and returns once that would survive a power loss.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns an object's bytes from an offset: length of them, or fewer if it ends. An offset of minus length gives its last bytes.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// Sync returns once what Get shows of a folder would survive a power loss. A Put that failed may show too.
	Sync(ctx context.Context, folder string) error
	// List returns the last elements of the names just below a folder, whether objects or folders.
	List(ctx context.Context, folder string) ([]string, error)
	// Sizes returns the bytes of each object just below a folder, by the last element of its name. It fails unless that is all of them.
	Sizes(ctx context.Context, folder string) (map[string]int64, error)
	// Delete deletes an object, if it is there.
	Delete(ctx context.Context, name string) error
	// DeleteAll deletes every object in a folder.
	DeleteAll(ctx context.Context, folder string) error
}
