package archive

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// Listed gateways refuse the manifests of one that was never listed. So in their bucket, or in a copy of it, that one is a
// guest: it reads everything, and writes only in a folder of its own. If it is listed later, it moves that folder's objects out.
const (
	// listedObject says that a listed gateway uses the bucket. Before the first manifest, nothing else does.
	listedObject = "listed"
	// claimPatience is how long a listed gateway may take to claim a bucket that has just been emptied, or come back.
	claimPatience = lastRetry + nameInterval
)

func (a *Archive) isGuest() bool {
	return a.bucket.claimed.Load() && !a.trustsAnyone && a.config.Trust == nil && !a.isListed()
}

// isListed is everListed for this gateway, which every request to the bucket asks. It looks again only after a switch.
func (a *Archive) isListed() bool {
	epoch := a.chain.Tip().NextEpochNumber() + 1
	if !a.listed.Load() && a.unlistedIn.Load() != epoch {
		a.listed.CompareAndSwap(false, a.everListed(a.self))
		a.unlistedIn.Store(epoch)
	}
	return a.listed.Load()
}

func (a *Archive) claim(ctx context.Context) error {
	if !a.isListed() {
		return nil
	}
	return a.bucket.Put(ctx, listedObject, []byte{0})
}

// heedClaim comes before a bucket's first manifest is written.
func (s *sealer) heedClaim(ctx context.Context) error {
	if !s.waited && len(s.chain.Tip().Settings.Gateways) > 0 && s.config.Trust == nil && !s.isListed() {
		s.waited = wait.For(ctx, claimPatience)
	}
	_, err := s.get(ctx, listedObject, 0, 1)
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err == nil {
		s.bucket.claimed.Store(true)
	}
	return err
}

const guestsFolder = "guests"

func guestFolder(key ledger.Key) string { return path.Join(guestsFolder, key.String()) }

// Guests returns the gateways that have a folder of their own in the bucket.
func (b *Backup) Guests(ctx context.Context) (guests []ledger.Key, _ error) {
	names, err := b.archive.bucket.Limited.List(ctx, guestsFolder)
	for _, name := range names {
		if guest := (ledger.Key{}); guest.UnmarshalText([]byte(name)) == nil {
			guests = append(guests, guest)
		}
	}
	return guests, err
}

// seeOwnFolder has a running gateway's Backup find what that gateway has written as a guest, wherever the rest lacks an object.
func (a *Archive) seeOwnFolder(ctx context.Context) error {
	names, err := a.bucket.Limited.List(ctx, a.bucket.folder)
	a.backup.archive.bucket.visited.Store(len(names) > 0)
	return err
}

// SeeAs comes before Open. If a gateway has been a guest in the bucket, it lays that one's folder over the rest.
func (b *Backup) SeeAs(ctx context.Context, gateway ledger.Key) error {
	in := b.archive.bucket
	names, err := in.Limited.List(ctx, guestFolder(gateway))
	if len(names) > 0 {
		in.folder, in.isGuest = guestFolder(gateway), func() bool { return true }
	}
	return err
}

// ownTop is Top for what SetAside may move, which for a guest is only what it has written itself. It comes after Open.
func (b *Backup) ownTop(ctx context.Context, genesis *ledger.Genesis) (uint64, error) {
	in := b.archive.bucket
	if !in.isGuest() {
		return b.Top(), nil
	}
	own := newBackup(in.Limited, genesis)
	own.archive.bucket.folder, own.archive.bucket.hidesRest = in.folder, true
	err := own.Refresh(ctx)
	return own.Top(), err
}

// A sharedBucket lays a guest's folder over the rest of a bucket.
type sharedBucket struct {
	*bucket.Limited
	folder    string
	isGuest   func() bool
	hidesRest bool // it shows that folder alone

	claimed atomic.Bool // another key has signed a manifest here, or a listed gateway has claimed the bucket
	visited atomic.Bool // the guest's folder may have objects
}

// places returns where an object may be. It is written to the first.
func (b *sharedBucket) places(name string) []string {
	switch {
	case name == nameObject: // which is the same for all who use the bucket
	case b.hidesRest:
		return []string{path.Join(b.folder, name)}
	case b.isGuest():
		b.visited.Store(true)
		return []string{path.Join(b.folder, name), name}
	case b.visited.Load():
		return []string{name, path.Join(b.folder, name)}
	}
	return []string{name}
}

func (b *sharedBucket) first(ctx context.Context, get getter, name string, offset, length int64) (data []byte, err error) {
	for _, place := range b.places(name) {
		if data, err = get(ctx, place, offset, length); !errors.Is(err, bucket.ErrMissing) {
			break
		}
	}
	return data, err
}

// Get implements bucket.Bucket.
func (b *sharedBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return b.first(ctx, b.Limited.Get, name, offset, length)
}

// List implements bucket.Bucket.
func (b *sharedBucket) List(ctx context.Context, folder string) (names []string, _ error) {
	for _, place := range b.places(folder) {
		more, err := b.Limited.List(ctx, place)
		if names = append(names, more...); err != nil {
			return nil, err
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// Sizes implements bucket.Bucket.
func (b *sharedBucket) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, place := range slices.Backward(b.places(folder)) {
		more, err := b.Limited.Sizes(ctx, place)
		if err != nil {
			return nil, err
		}
		maps.Copy(sizes, more)
	}
	return sizes, nil
}

// Delete implements bucket.Bucket.
func (b *sharedBucket) Delete(ctx context.Context, name string) error {
	return b.Limited.Delete(ctx, b.places(name)[0])
}

// Put implements bucket.Bucket.
func (b *sharedBucket) Put(ctx context.Context, name string, data []byte) error {
	return b.Limited.Put(ctx, b.places(name)[0], data)
}

// Sync implements bucket.Bucket.
func (b *sharedBucket) Sync(ctx context.Context, folder string) error {
	return b.Limited.Sync(ctx, b.places(folder)[0])
}

// DeleteAll implements bucket.Bucket.
func (b *sharedBucket) DeleteAll(ctx context.Context, folder string) error {
	return b.Limited.DeleteAll(ctx, b.places(folder)[0])
}

// leaveGuestFolder returns once that folder is empty, or this gateway is still a guest.
func (a *Archive) leaveGuestFolder(ctx context.Context) (worked bool, err error) {
	if b := a.bucket; b.visited.Load() && (a.isListed() || a.config.Trust != nil) {
		if err = a.moveOut(ctx, b.folder); err == nil {
			b.visited.Store(false)
		}
	}
	return false, err
}

// moveOut moves a folder's objects, and then those of the folders in it. A manifest comes after the objects that it names.
func (a *Archive) moveOut(ctx context.Context, folder string) error {
	in := a.bucket.Limited
	names, err := in.List(ctx, folder)
	if err != nil {
		return err
	}
	sizes, err := in.Sizes(ctx, folder)
	slices.Sort(names) // blocks, checked, index, manifest, partial, spare-manifest
	for i := 0; i < len(names) && err == nil; i++ {
		from := path.Join(folder, names[i])
		if bytes, isObject := sizes[names[i]]; !isObject {
			err = a.moveOut(ctx, from)
		} else if err = a.copyObject(ctx, from, max(bytes, 1), strings.TrimPrefix(from, a.bucket.folder+"/")); err == nil {
			err = in.Delete(ctx, from)
		}
	}
	if err != nil {
		return err
	}
	return in.Delete(ctx, folder) // which is empty, and on S3 no object
}
