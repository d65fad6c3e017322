package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// A server that checks its disks never gives a flipped bit back. It fails every read of that object, and may take
// longer over that than any reader waits. So a read that fails is tried again in the background, with more time.
//
// The object counts as lost only if the server itself keeps saying that it cannot read it, and each time takes a new
// object and gives that back. A bucket that is slow says no such thing, and one that is down takes nothing.
//
// A server may also hang on one object, or cut its reply short. So does a slow one, so that object gets far longer, and is
// lost only if the server then gives the same range of a new object back in the usual time.
//
// Any other failure, such as "slow down", never makes an object lost. If it lasts as long, the bucket counts as failing.
const (
	probeObject = "probe"
	// An object is read every examineInterval, and is lost once the server has failed for unreadablePatience.
	examineInterval    = 5 * time.Second
	unreadablePatience = 20 * time.Second
	// stalledPatience takes the place of unreadablePatience if the server gives no verdict.
	stalledPatience = 5 * time.Minute
	// maxProbeBytes bounds the memory that a range from a false manifest can take.
	maxProbeBytes = 8 * objectBytes
	// maxFailedReads bounds the list. A read that finds it full is noted when it fails again.
	maxFailedReads = 1024
)

type failedRead struct {
	offset, length int64
	due            time.Time
	since          time.Time // when the server first failed to read this, while it could read the probe
	lost           bool
	lasting        error // it has long failed in a way that says nothing of the object
}

// failedReads has one read for each object that has neither been examined and found sound, nor written since.
type failedReads struct {
	mu     sync.Mutex
	byName map[string]*failedRead
}

func (f *failedReads) note(name string, offset, length int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byName[name] == nil && len(f.byName) < maxFailedReads {
		f.byName[name] = &failedRead{offset: offset, length: length, due: time.Now()}
	}
}

func (f *failedReads) forget(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.byName, name)
}

// isLost also reports whether a range overlaps the one that could not be read.
func (f *failedReads) isLost(name string, offset, length int64) (lost, overlaps bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	read := f.byName[name]
	if read == nil {
		return false, false
	}
	return read.lost, offset < read.offset+read.length && read.offset < offset+length
}

// next returns the read that has been due for longest, or nil.
func (f *failedReads) next() (name string, next *failedRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	soonest := time.Now()
	for n, read := range f.byName {
		if !read.due.After(soonest) {
			name, next, soonest = n, read, read.due
		}
	}
	return name, next
}

// failedAgain reports whether an object that does not yet count as lost has failed for as long as patience.
func (f *failedReads) failedAgain(read *failedRead, patience time.Duration) (overdue bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if read.since.IsZero() {
		read.since = time.Now()
	}
	read.due = time.Now().Add(examineInterval)
	return !read.lost && time.Since(read.since) >= patience
}

func (f *failedReads) lose(read *failedRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	read.lost = true
}

// hasDoubt reports whether an object has failed twice in a bucket that works, and has yet to be judged.
func (f *failedReads) hasDoubt() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, read := range f.byName {
		if !read.since.IsZero() && !read.lost {
			return true
		}
	}
	return false
}

func (f *failedReads) noteLasting(read *failedRead, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	read.lasting = err
}

func (f *failedReads) anyLasting() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, read := range f.byName {
		err = cmp.Or(err, read.lasting)
	}
	return err
}

// examine tries one failed read again. It never claims to have worked, so that it adds little to the load on a bucket
// in trouble, and never fails, since the task whose read it was has the alarm.
func (a *Archive) examine(ctx context.Context) (worked bool, _ error) {
	a.noteFailure("read all of", a.failedReads.anyLasting())
	name, read := a.failedReads.next()
	if read == nil {
		return false, nil
	}
	_, err := a.bucket.first(ctx, a.bucket.GetPatiently, name, read.offset, read.length)
	stalled, patience := isStall(err), unreadablePatience
	if !errors.Is(err, bucket.ErrUnreadable) {
		patience = stalledPatience
	}
	switch {
	case err == nil || errors.Is(err, bucket.ErrMissing) || !a.bucketWorks(ctx):
		a.failedReads.forget(name)
	case !a.failedReads.failedAgain(read, patience):
	case !stalled && !errors.Is(err, bucket.ErrUnreadable):
		a.failedReads.noteLasting(read, fmt.Errorf("%s: %w", name, err))
	case stalled && !a.servesRange(ctx, read.offset, read.length):
		a.failedReads.forget(name)
	default:
		a.failedReads.lose(read)
		a.log.Warn("the bucket's server cannot read an object, which now counts as damaged", "object", name)
		if segment, ok := segmentOf(name); ok { // the scrub may not come by again for months
			_ = a.suspect(damaged(name), segmentItem(segment))
		}
	}
	return false, nil
}

// segmentOf returns the segment to which an object belongs, if to any one.
func segmentOf(name string) (segment uint64, ok bool) {
	var height uint64
	_, err := fmt.Sscanf(name, "segments/%d/", &height)
	if err != nil {
		_, err = fmt.Sscanf(path.Base(name), "%d.parquet", &height)
	}
	return height / SegmentBlocks, err == nil
}

// isStall reports whether a server or a disk has left a read unfinished.
func isStall(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, bucket.ErrHung)
}

func (a *Archive) bucketWorks(ctx context.Context) bool { return a.servesRange(ctx, 0, 1) }

// servesRange writes before it reads, since a server whose disks are all away may still answer from its cache.
func (a *Archive) servesRange(ctx context.Context, offset, length int64) bool {
	if offset+length > maxProbeBytes {
		return false
	}
	probe := make([]byte, max(offset, 0)+length) // a negative offset counts from the end
	_, _ = rand.Read(probe)                      // so that no compression makes it quicker than a real object
	if a.bucket.Put(ctx, probeObject, probe) != nil {
		return false
	}
	data, err := a.bucket.Get(ctx, probeObject, offset, length)
	return err == nil && int64(len(data)) == length
}
