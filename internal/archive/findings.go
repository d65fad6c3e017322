package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger/codec"
)

// A manifest outlives the objects that it names, so a gateway that starts cannot see what it once found damaged. It
// therefore saves a signed list of that: in the bucket, which outlasts its disk, and on its disk, which takes writes when
// the bucket does not. A start reads again whatever either copy names, so an old list costs only some reads.
const findingsTag = "quillway/archive/findings/v1"

func (a *Archive) findingsName() string { return "damaged-" + a.self.String() }

// savedFindings names the items that the repairer has yet to make whole.
type savedFindings struct {
	segments chain.Coverage
	indexes  []item
}

// Code implements codec.Value.
func (s *savedFindings) Code(c *codec.Codec) {
	codec.List(c, (*[]chain.Span)(&s.segments), maxSpan)
	codec.List(c, &s.indexes, maxSpan)
}

// Code implements codec.Value.
func (it *item) Code(c *codec.Codec) {
	part := uint32(it.part - noPart)
	c.U64(&it.first)
	c.U64(&it.count)
	c.U32(&part)
	it.part = int(part) + noPart
}

// list also returns how often the set of items has changed. It lists none if that is still as given.
func (d *damage) list(since uint64) (found savedFindings, changes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changes == since {
		return found, since
	}
	var segments []chain.Span
	for it := range d.items {
		if it.count == 1 {
			segments = append(segments, chain.Span{First: it.first, Last: it.first})
		} else {
			found.indexes = append(found.indexes, it)
		}
	}
	found.segments = chain.Cover(segments...)
	return found, d.changes
}

// saveFindings holds no repair up by failing, since the repair may be what ends the need for it.
func (r *repairer) saveFindings(ctx context.Context) {
	since := r.savedChanges
	if !r.saveFailed.IsZero() && time.Since(r.saveFailed) >= lastRepairRetry {
		since = 0
	}
	found, changes := r.damage.list(since)
	if changes == since {
		return
	}
	data := r.signNote(findingsTag, &found)
	var err error
	if r.config.Notes != nil {
		err = r.config.Notes.Put(ctx, r.findingsName(), data)
	}
	err = errors.Join(err, r.bucket.Put(ctx, r.findingsName(), data))
	if err != nil && r.saveFailed.IsZero() && ctx.Err() == nil {
		r.log.Warn("cannot save a copy of the list of damage to the bucket, and will keep trying", "error", err)
	}
	if r.savedChanges, r.saveFailed = changes, (time.Time{}); err != nil {
		r.saveFailed = time.Now()
	}
}

// readFindings returns nil if a place has no list.
func (a *Archive) readFindings(ctx context.Context, get getter) (*savedFindings, error) {
	list := new(savedFindings)
	if found, err := a.readNote(ctx, get, a.findingsName(), findingsTag, list); !found {
		return nil, err
	}
	return list, nil
}

// recallFindings suspects what the saved lists name. If there was a list and no copy is sound, it may have named anything.
func (a *Archive) recallFindings(ctx context.Context, c *catalog) error {
	inBucket, err := a.readFindings(ctx, a.read)
	if err != nil && !errors.Is(err, errBadNote) {
		return err
	}
	var onDisk *savedFindings
	if a.config.Notes != nil {
		var diskErr error
		onDisk, diskErr = a.readFindings(ctx, a.config.Notes.Get)
		err = cmp.Or(err, diskErr)
	}
	if err != nil && inBucket == nil && onDisk == nil && c.segments() > 0 {
		a.log.Warn("cannot tell what was damaged before this start, so the whole bucket is read again", "error", err)
		onDisk = &savedFindings{segments: chain.Coverage{{First: 0, Last: c.segments() - 1}}}
	}
	for _, found := range []*savedFindings{inBucket, onDisk} {
		if found != nil {
			a.suspectAll(found, c)
		}
	}
	a.recalled.Store(true)
	return nil
}

func (a *Archive) suspectAll(found *savedFindings, c *catalog) {
	items := found.indexes
	for _, segments := range found.segments {
		for segment := segments.First; segment <= segments.Last; segment++ {
			if run := c.runAt(segment); run == nil || run.missing == 0 { // a hole in the catalog is the repairer's already
				items = append(items, segmentItem(segment))
			}
		}
	}
	for _, it := range items {
		a.damage.update(it, func(f *finding) { f.suspected = true })
	}
}
