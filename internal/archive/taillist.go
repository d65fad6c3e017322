package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// Only the first listing of the tail begins at its start. The old part may take longer to list than any restore or block can wait:
// a server that keeps versions has a marker for each object that was deleted, and one that refuses deletes has the objects.

// oldTailInterval is the time between two tries to list that old part in the background.
const oldTailInterval = time.Minute

// listTail keeps what is known of the objects that segments should have replaced, and lists the rest. It passes over objects at
// the top that are damaged, so that the writer makes them again.
func (b *Backup) listTail(ctx context.Context) (*tail, error) {
	known, from := b.tail.Load(), b.recentTailFrom()
	t := new(tail)
	if known == nil {
		from = 0
	} else {
		t.lacksOld = known.lacksOld
		t.objects = slices.DeleteFunc(slices.Clone(known.objects), func(o tailObject) bool { return o.First >= from })
	}
	listed, err := b.listTailFrom(ctx, from)
	if known == nil && (err != nil || len(listed) >= maxTailObjects) && ctx.Err() == nil && b.archive.discover(ctx) == nil {
		end, _ := b.archive.Next()
		if b.sealed.Store(max(b.sealed.Load(), end)); err != nil && b.recentTailFrom() > 0 {
			t.lacksOld = true
			listed, err = b.listTailFrom(ctx, b.recentTailFrom())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listing %s/: %w", tailFolder, err)
	}
	t.objects = append(t.objects, listed...)
	slices.SortFunc(t.objects, byLastBlock)
	for ; len(t.objects) > 0; t.objects = t.objects[:len(t.objects)-1] {
		if records, err := b.tailRecords(ctx, t.objects[len(t.objects)-1]); err == nil {
			t.newest = records[len(records)-1].Anchor()
			break
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if top := t.objects[len(t.objects)-1]; !b.archive.isTombstone(ctx, top.name()) {
			t.spoiled = append(t.spoiled, top)
		}
	}
	return t, nil
}

// recentTailFrom returns a height below which no object begins that has a block beyond the segments.
func (b *Backup) recentTailFrom() uint64 {
	sealed := b.sealed.Load()
	return sealed - min(sealed, maxTailBlocks)
}

func (b *Backup) listTailFrom(ctx context.Context, from uint64) (objects []tailObject, _ error) {
	if from > 0 {
		ctx = bucket.WithStart(ctx, fmt.Sprintf("%012d", from))
	}
	sizes, err := b.archive.bucket.Sizes(ctx, tailFolder)
	for name := range sizes {
		if o, ok := parseTailObject(name); ok && o.First >= from {
			objects = append(objects, o)
		}
	}
	return objects, err
}

// listOldTail adds the oldest objects to a tail that lacks some, however long that takes. They may hold the last copy of a block,
// and otherwise are to be deleted.
func (b *Backup) listOldTail(ctx context.Context) error {
	names, err := b.archive.bucket.ListPatiently(ctx, tailFolder)
	if err != nil {
		return fmt.Errorf("listing %s/: %w; have the bucket's server expire old versions and the markers of deleted objects", tailFolder, err)
	}
	slices.Sort(names)
	b.changeTail(func(t *tail) {
		known := map[tailObject]bool{}
		for _, o := range t.objects {
			known[o] = true
		}
		added := 0
		for _, name := range names {
			if o, ok := parseTailObject(name); ok && !known[o] && o.First < b.recentTailFrom() && added < maxTailObjects {
				t.objects, added = append(t.objects, o), added+1
			}
		}
		slices.SortStableFunc(t.objects, byLastBlock)
		t.lacksOld = added == maxTailObjects || len(names) >= bucket.MaxListed
	})
	return nil
}

// An oldTailLister waits until the objects that are known have been dealt with, so that memory holds only so many.
type oldTailLister struct {
	*Archive
	listed time.Time
}

func (l *oldTailLister) step(ctx context.Context) (worked bool, _ error) {
	t := l.backup.tail.Load()
	if t == nil || !t.lacksOld || len(t.objects) >= maxTailObjects || time.Since(l.listed) < oldTailInterval || l.deletesFail.Load() {
		return false, nil
	}
	err := l.backup.listOldTail(ctx)
	if err == nil {
		l.listed = time.Now()
	}
	return false, err
}

// IsListed reports whether the bucket has answered since the start, so that Newest speaks for it.
func (b *Backup) IsListed() bool { return b.tail.Load() != nil }

// TailHasStopped reports whether the tail takes no more objects, since too many wait for a segment. Its newest block may be hours old.
func (b *Backup) TailHasStopped() bool {
	t := b.tail.Load()
	return t != nil && len(t.objects) >= maxTailObjects && t.objects[len(t.objects)-maxTailObjects].Last >= b.sealed.Load()
}
