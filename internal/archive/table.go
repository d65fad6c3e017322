package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger/codec"
)

// An item is what is checked and repaired as one: a segment, or a part or the manifest of a merged index.
type item struct {
	span
	part int
}

// noPart names a segment, or a merged index's manifest.
const noPart = -1

func segmentItem(segment uint64) item { return item{span{segment, 1}, noPart} }

// A finding is what is known to be wrong with an item. The zero value means nothing.
type finding struct {
	suspected bool     // it has not been read whole, or made again, since a read of it failed
	confirmed bool     // by a second look, since a bucket may lie just once
	missing   blockSet // the segment is partial, and this names its manifest
	headless  bool     // not even the segment's heads can be had

	falseIndex bool // the segment reads whole, but has failed its audit

	retry time.Duration // zero until a repair has been tried
	due   time.Time
}

// The table is the one record of what the bucket lacks, and of how each segment was last checked. The checker and failed reads
// fill it, and the repairer empties it. Whoever asks whether the bucket is whole reads only this: see Verdict and Custody.
//
// The findings are saved. The checks are not, since a gateway may be started on another copy of its bucket.
type table struct {
	mu       sync.Mutex
	findings map[item]finding
	changes  uint64 // how often a finding has been added or removed
	recalled bool   // the saved findings are listed again

	// These are sets of segments. A sized one had every object at its full size, and one that was read had the right bytes.
	sized, read chain.Coverage
	due         chain.Coverage // to be sized again
	epoch       uint64         // how often all checks have been forgotten
}

func only(segment uint64) chain.Coverage { return chain.Coverage{{First: segment, Last: segment}} }

func union(a, b chain.Coverage) chain.Coverage { return chain.Cover(slices.Concat(a, b)...) }

// below returns the segments before an end.
func below(end uint64) chain.Coverage {
	if end == 0 {
		return nil
	}
	return chain.Coverage{{First: 0, Last: end - 1}}
}

// locked returns what a function does, which may read and change the table.
func locked[T any](t *table, use func() T) T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return use()
}

func (t *table) get(it item) finding { return locked(t, func() finding { return t.findings[it] }) }

func (t *table) currentEpoch() uint64 { return locked(t, func() uint64 { return t.epoch }) }

func (t *table) wasRead(segment uint64) bool {
	return locked(t, func() bool { return t.read.Covers(only(segment)[0]) })
}

// where returns the items whose findings pass a test.
func (t *table) where(passes func(item, finding) bool) []item {
	return locked(t, func() (items []item) {
		for it, f := range t.findings {
			if passes(it, f) {
				items = append(items, it)
			}
		}
		return items
	})
}

// anyIn reports whether the finding of some segment in a span passes a test.
func (t *table) anyIn(s span, passes func(finding) bool) bool {
	return len(t.where(func(it item, f finding) bool { return it.count == 1 && s.holds(it.span) && passes(f) })) > 0
}

func (t *table) update(it item, change func(*finding)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f, wasListed := t.findings[it]
	change(&f)
	t.findings[it] = f
	if !f.suspected && f.missing == 0 {
		delete(t.findings, it)
	}
	if _, isListed := t.findings[it]; isListed != wasListed {
		t.changes++
	}
}

// forgetChecks follows a sign that the bucket has been emptied or has gone back. Every segment is then checked anew.
func (t *table) forgetChecks() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sized, t.read, t.epoch = nil, nil, t.epoch+1
}

// beginCheck comes before a check's first read, and its result after the last. If the checks have been forgotten between the
// two, the bucket may have lost what was read first, and the check counts for nothing.
func (t *table) beginCheck(segment uint64, reads bool) (passed func()) {
	epoch := t.currentEpoch()
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.epoch == epoch && reads {
			t.read = union(t.read, only(segment))
		} else if t.epoch == epoch {
			t.sized, t.due = union(t.sized, only(segment)), t.due.Without(only(segment))
		}
	}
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
	a.table.update(it, func(f *finding) { f.suspected = true })
	return err
}

// isSuspected reports whether a read of a run's manifest or of any of its parts has failed.
func (a *Archive) isSuspected(run *manifest) bool {
	for part := noPart; part < len(run.parts); part++ {
		if a.table.get(item{run.span, part}).suspected {
			return true
		}
	}
	return false
}

// confirm raises the alarm before a repair is tried, so that operators hear of a bucket that keeps losing objects.
func (a *Archive) confirm(it item) {
	a.reportDamage(func() {
		a.table.update(it, func(f *finding) {
			if !f.confirmed && f.suspected {
				a.foundDamaged.Inc()
			}
			f.confirmed = true
		})
	})
}

// noteGone is for a segment that has lost its manifest. If it had one when it was last checked, others may be gone too.
func (a *Archive) noteGone(segment uint64) {
	t, it := &a.table, segmentItem(segment)
	if !t.get(it).confirmed && locked(t, func() bool { return union(t.sized, t.read).Covers(only(segment)[0]) }) {
		t.forgetChecks()
	}
	_ = a.suspect(ErrDamaged, it)
	a.confirm(it)
}

// damaged returns the items that are known to be damaged, but for those that are declared lost, and those that are Sought.
func (a *Archive) damaged() []item {
	c, givenUp := a.catalog.Load(), a.givenUp()
	return a.table.where(func(it item, f finding) bool {
		run := c.runAt(it.first)
		return f.confirmed && run != nil && run.missing == 0 && (it.count > 1 || !givenUp.Covers(it.heights()))
	})
}

// reportDamage makes a change to the table and brings the alarm up to date, so that no Verdict comes between the two.
func (a *Archive) reportDamage(change func()) {
	a.failingMu.Lock()
	defer a.failingMu.Unlock()
	change()
	if items := a.damaged(); len(items) > 0 {
		first := slices.MinFunc(items, func(a, b item) int { return cmp.Compare(a.first, b.first) })
		a.config.Alarms.Raise(alarm.ArchiveDamaged, fmt.Sprintf("the bucket has lost or changed part of %s, for blocks %d to %d, which this gateway is making again; "+
			"if that does not end, name a gateway with another bucket under peers, or declare the blocks in archive.lost", first.folder(), first.firstHeight(), first.lastHeight()))
	} else {
		a.config.Alarms.Clear(alarm.ArchiveDamaged)
	}
}

// A Verdict says whether a bucket is whole.
type Verdict struct {
	// Checking says that some segment has yet to be sized, some doubt to be settled, or some merged index to be audited.
	// Until then the rest says too little.
	Checking bool
	Through  uint64         // the height of the last block that was looked for
	Lacking  chain.Coverage // the blocks of the segments that lack something, and are not given up
}

// Verdict reads the table.
func (a *Archive) Verdict() Verdict {
	a.failingMu.Lock()
	defer a.failingMu.Unlock()
	t, c, givenUp := &a.table, a.catalog.Load(), a.givenUp()
	v := Verdict{Through: c.through(), Checking: c.checked < c.segments() || a.failedReads.hasDoubt() ||
		locked(t, func() bool { return !t.recalled || len(below(c.checked).Without(t.sized)) > 0 }) ||
		len(t.where(func(_ item, f finding) bool { return f.suspected && !f.confirmed })) > 0 ||
		slices.ContainsFunc(c.runs, func(run *manifest) bool { return run.count > 1 && !run.sound })}
	for _, it := range t.where(func(it item, _ finding) bool { return it.count == 1 && !givenUp.Covers(it.heights()) }) {
		v.Lacking = append(v.Lacking, it.heights())
	}
	v.Lacking = chain.Cover(v.Lacking...)
	return v
}

// WholeBelow returns the height below which the Verdict is that the bucket has every block that is not given up.
func (a *Archive) WholeBelow() uint64 {
	switch v := a.Verdict(); {
	case v.Checking:
		return 0
	case len(v.Lacking) > 0:
		return v.Lacking[0].First
	default:
		return v.Through + 1
	}
}

// The findings are saved as a signed list: in the bucket, which outlasts the gateway's disk, and on that disk, which takes
// writes when the bucket does not. A start reads again whatever either copy names, so an old list costs only some reads.
const findingsTag = "quillway/archive/findings/v1"

func (a *Archive) findingsName() string { return "damaged-" + a.self.String() }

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

func (a *Archive) saveFindings(ctx context.Context) (err error) {
	var saved savedFindings
	for _, it := range a.table.where(func(item, finding) bool { return true }) {
		if it.count == 1 {
			saved.segments = append(saved.segments, only(it.first)...)
		} else {
			saved.indexes = append(saved.indexes, it)
		}
	}
	saved.segments = chain.Cover(saved.segments...)
	data := a.signNote(findingsTag, &saved)
	if a.config.Notes != nil {
		err = a.config.Notes.Put(ctx, a.findingsName(), data)
	}
	return errors.Join(err, a.bucket.Put(ctx, a.findingsName(), data))
}

// recallFindings suspects what the saved lists name. If there was a list and no copy is sound, it may have named anything.
func (a *Archive) recallFindings(ctx context.Context, c *catalog) error {
	var inBucket, onDisk savedFindings
	found, err := a.readNote(ctx, a.read, a.findingsName(), findingsTag, &inBucket)
	if err != nil && !errors.Is(err, errBadNote) {
		return err
	}
	if a.config.Notes != nil {
		foundOnDisk, diskErr := a.readNote(ctx, a.config.Notes.Get, a.findingsName(), findingsTag, &onDisk)
		found, err = found || foundOnDisk, cmp.Or(err, diskErr)
	}
	items, segments := slices.Concat(inBucket.indexes, onDisk.indexes), union(inBucket.segments, onDisk.segments)
	if err != nil && !found {
		a.log.Warn("cannot tell what was damaged before this start, so the whole bucket is read again", "error", err)
		segments = below(c.segments())
	}
	for _, s := range segments {
		for segment := s.First; segment <= s.Last; segment++ {
			if run := c.runAt(segment); run == nil || run.missing == 0 { // a hole in the catalog is the repairer's already
				items = append(items, segmentItem(segment))
			}
		}
	}
	for _, it := range items {
		_ = a.suspect(ErrDamaged, it)
	}
	locked(&a.table, func() bool { a.table.recalled = true; return true })
	return nil
}
