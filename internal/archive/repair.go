package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxDamage bounds the list of damage. What does not fit is found again later.
	maxDamage = 1024
	// scrubInterval has a gateway at 5,000 transfers a second read its first year twice a year.
	scrubInterval = time.Minute
	// repairRetry is how soon what could not be repaired is tried again.
	repairRetry = 2 * time.Second
	// rebuildReads are in flight while a merged part is made again.
	rebuildReads = 16
)

// An item is what is checked and repaired as one: a segment, or a part or the manifest of a merged index.
type item struct {
	span
	part int
}

// noPart names a segment, or a merged index's manifest.
const noPart = -1

func segmentItem(segment uint64) item { return item{span{segment, 1}, noPart} }

type damage struct {
	mu    sync.Mutex
	items map[item]finding
}

type finding struct {
	confirmed bool // by a second look, since a bucket may lie just once
	due       time.Time
}

// suspect notes an item if an error says that it is damaged, and returns the error.
func (a *Archive) suspect(err error, it item) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if it.count == 1 {
		it.part = noPart
		a.manifests.Remove(it.first) // another gateway may have written the segment again
	}
	d := &a.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.items == nil {
		d.items = map[item]finding{}
	}
	if _, known := d.items[it]; !known && len(d.items) < maxDamage {
		d.items[it] = finding{}
	}
	return err
}

// next returns the item that has waited longest, if any is due.
func (d *damage) next() (item, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.items) == 0 {
		return item{}, false
	}
	it := slices.MinFunc(slices.Collect(maps.Keys(d.items)), func(a, b item) int { return d.items[a].due.Compare(d.items[b].due) })
	return it, !d.items[it].due.After(time.Now())
}

func (d *damage) confirm(it item) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.items[it] = finding{confirmed: true, due: time.Now().Add(repairRetry)}
}

func (d *damage) forget(it item) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.items, it)
}

func (d *damage) has(it item) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.items[it]
	return known
}

func (d *damage) confirmedCount() (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.items {
		if f.confirmed {
			n++
		}
	}
	return n
}

// A repairer mends what is damaged, reads back each segment before it leaves the disk, and slowly reads
// all the rest, so that damage is found while another gateway still has a copy.
type repairer struct {
	*Archive
	peers Peers

	listedAt  uint64   // how many segments there were when leaving was made
	leaving   []uint64 // the segments with blocks on disk that are beyond the window, rising
	released  uint64   // every segment below it may go
	scrubbed  time.Time
	scrubNext uint64
}

func (r *repairer) step(ctx context.Context) (worked bool, err error) {
	if it, due := r.damage.next(); due {
		return true, r.mend(ctx, it)
	}
	if worked, err := r.release(ctx); worked || err != nil {
		return worked, err
	}
	if c := r.catalog.Load(); c.checked > 0 && time.Since(r.scrubbed) >= scrubInterval {
		return true, r.scrub(ctx, c)
	}
	return false, nil
}

// release lets the next segment below the window leave the disk, once the bucket has given all of it back.
func (r *repairer) release(ctx context.Context) (worked bool, err error) {
	checked := r.catalog.Load().checked
	if len(r.leaving) == 0 && checked != r.listedAt {
		heights, err := r.chain.BodiesBeyond(r.config.WindowBytes)
		if err != nil {
			return false, err
		}
		for i := range heights {
			heights[i] /= SegmentBlocks
		}
		r.listedAt, r.leaving = checked, slices.DeleteFunc(slices.Compact(heights), func(s uint64) bool { return s < r.released || s >= checked })
	}
	if len(r.leaving) == 0 || r.damage.has(segmentItem(r.leaving[0])) {
		return false, nil
	}
	it := segmentItem(r.leaving[0])
	if err := r.verify(ctx, it); err != nil {
		return false, r.suspect(err, it)
	}
	r.released, r.leaving = it.end(), r.leaving[1:]
	r.chain.Release(r.released * SegmentBlocks)
	return true, nil
}

func (r *repairer) scrub(ctx context.Context, c *catalog) error {
	if r.scrubNext == 0 || r.scrubNext > c.checked { // start at random, so that a gateway which often restarts covers all
		r.scrubNext = 1 + rand.Uint64N(c.checked)
	}
	r.scrubNext--
	items := []item{segmentItem(r.scrubNext)}
	if run := c.runAt(r.scrubNext); run.count > 1 {
		share := func(segment uint64) int { return int((segment - run.first) * uint64(len(run.parts)) / run.count) }
		for i := share(r.scrubNext); i < share(r.scrubNext+1); i++ {
			items = append(items, item{run.span, i})
		}
		items = append(items, item{c.runs[rand.IntN(len(c.runs))].span, noPart})
	}
	for _, it := range items {
		if err := r.verify(ctx, it); err != nil {
			return r.suspect(err, it) // and the scrub goes on at once, since damage seldom comes alone
		}
	}
	r.scrubbed = time.Now()
	return nil
}

// mend looks at a suspect again, and makes it anew if it is damaged.
func (r *repairer) mend(ctx context.Context, it item) error {
	err := r.verify(ctx, it)
	if errors.Is(err, ErrDamaged) && it.count > 1 { // another gateway may have merged it away
		err = r.discover(ctx)
		if err == nil {
			err = r.verify(ctx, it)
		}
	}
	if errors.Is(err, ErrDamaged) {
		r.damage.confirm(it)
		r.config.Alarms.Raise(alarm.ArchiveDamaged, fmt.Sprintf("the bucket has lost or changed part of %s, which this gateway is making again; "+
			"if that does not end, name a gateway with another bucket under peers", it.folder()))
		err = r.remake(ctx, it)
		if err != nil {
			r.log.Debug("cannot repair the archive yet", "folder", it.folder(), "error", err)
			return nil
		}
	}
	if err != nil {
		return err
	}
	r.damage.forget(it)
	if r.damage.confirmedCount() == 0 {
		r.config.Alarms.Clear(alarm.ArchiveDamaged)
	}
	return nil
}

// verify reads all of an item from the bucket, bypassing the caches. An item that is no longer in use passes.
func (a *Archive) verify(ctx context.Context, it item) error {
	run := a.catalog.Load().runAt(it.first)
	switch {
	case run == nil || it.count > 1 && (run.span != it.span || it.part >= len(run.parts)):
		return nil
	case it.count == 1:
		return a.verifySegment(ctx, it.first)
	case it.part == noPart:
		_, err := a.readManifest(ctx, it.span)
		return err
	}
	return a.verifyPart(ctx, run.span, run.parts[it.part])
}

func (a *Archive) verifyPart(ctx context.Context, s span, p part) error {
	d, err := a.readDirectory(ctx, s, p)
	if err == nil {
		_, err = a.readPages(ctx, nil, s, p, d, 0, len(d), lastEntry, lastEntry)
	}
	return err
}

func (a *Archive) verifySegment(ctx context.Context, segment uint64) error {
	m, err := a.readSegment(ctx, segment)
	if err != nil {
		return err
	}
	for i := range m.blocks {
		if _, err := m.blocks[i].read(ctx, a); err != nil {
			return err
		}
	}
	for _, p := range m.parts {
		if err := a.verifyPart(ctx, m.span, p); err != nil {
			return err
		}
	}
	return a.add(m)
}

func (r *repairer) remake(ctx context.Context, it item) error {
	run := r.catalog.Load().runAt(it.first)
	switch {
	case it.count == 1:
		return r.remakeSegment(ctx, it.first)
	case run.span != it.span:
		return nil
	case it.part == noPart:
		return r.writeManifest(ctx, run)
	}
	return r.remakePart(ctx, run, it.part)
}

// remakeSegment takes each block from the disk, from what is left in the bucket, or from peers.
func (r *repairer) remakeSegment(ctx context.Context, segment uint64) error {
	old, _ := r.readSegment(ctx, segment) // nil if that is what is damaged
	heads, err := r.headsOnDisk(segment)
	if err != nil && old != nil {
		heads, err = old.heads(), nil
	} else if err != nil {
		want := r.catalog.Load().mark(segment)
		heads, err = r.peers.FetchHeads(ctx, segment*SegmentBlocks, SegmentBlocks, func(heads []ledger.Signed) bool { return markOf(heads) == want })
	}
	if err != nil {
		return err
	}
	m, err := r.seal(ctx, heads, func(head *ledger.Head) (*ledger.Block, error) {
		block, err := r.chain.Block(head.Height)
		if err != nil && old != nil {
			block, err = old.blocks[head.Height%SegmentBlocks].read(ctx, r.Archive)
		}
		if err != nil {
			return r.peers.FetchBody(ctx, head)
		}
		return block, nil
	})
	if err != nil {
		return err
	}
	r.manifests.Remove(segment)
	return r.add(m)
}

// remakePart gathers a merged part's entries from the segments' own indexes. The same bytes come out.
func (a *Archive) remakePart(ctx context.Context, run *manifest, i int) error {
	low, high := run.parts[i].first, lastEntry
	if i+1 < len(run.parts) {
		high = run.parts[i+1].first
	}
	lists := make([][]entry, run.count)
	readers, inner := errgroup.WithContext(ctx)
	readers.SetLimit(rebuildReads)
	for n := 0; n < len(lists) && inner.Err() == nil; n++ {
		readers.Go(func() error {
			m, err := a.segment(inner, run.first+uint64(n))
			if err == nil {
				lists[n], err = a.collect(inner, m, low, high, unlimited, false)
				lists[n] = slices.Clone(lists[n]) // without the room for whole pages
			}
			return err
		})
	}
	if err := errors.Join(readers.Wait(), ctx.Err()); err != nil {
		return err
	}
	entries := mergeSorted(lists)
	if len(entries) == 0 {
		return errOtherIndex
	}
	p, err := a.writePart(ctx, run.span, entries)
	if err == nil && p != run.parts[i] {
		return errOtherIndex
	}
	return err
}

var errOtherIndex = errors.New("the segments' indexes do not add up to the merged one; delete the folder indexes in the bucket, and restart")
