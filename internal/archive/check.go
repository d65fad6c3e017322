package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
)

// The checker fills the table, at two depths. Here it sizes segments: it makes sure that each object that a manifest names is there
// and as long as it should be, which reads next to nothing. In scrub.go it reads their bytes.
//
// A start reads only a few manifests, so a bucket that was copied in part would seem whole. So a segment that the table does not
// have as sized is taken up at once, whenever it turns up. After that a slow tour comes by, and the newest is watched all the time,
// since a bucket that is emptied or restored from a backup loses that one and says nothing.
const (
	// tourInterval has a gateway size each segment of a year's history every two days.
	tourInterval = 10 * time.Second
	// A Recount stays fresh for freshRounds times as long as it took, and at least for leastFresh. Any peer can ask for one,
	// so this bounds their share of the time. An outage in a recount only ages it.
	freshRounds = 8
	leastFresh  = 3 * time.Second
)

type checker struct {
	*Archive
	watched, toured time.Time
	watchedEnd      uint64 // how many segments there were at the last watch
	tourNext        uint64
}

// A recount has every segment sized again. A start begins with one.
type recount struct {
	mu                sync.Mutex
	began, freshUntil time.Time // began is zero unless one is under way
	took              time.Duration
}

// Recount reports whether every segment has lately been sized, and asks for that if not. The tour takes days, which is too
// old a word on which to give another copy up.
func (a *Archive) Recount() (isFresh bool) {
	r := &a.recount
	r.mu.Lock()
	defer r.mu.Unlock()
	if isFresh = time.Now().Before(r.freshUntil); !isFresh && r.began.IsZero() {
		r.began, r.took = time.Now(), 0
		a.sizeAgain(below(a.catalog.Load().checked))
	}
	return isFresh
}

func (a *Archive) sizeAgain(segments chain.Coverage) {
	locked(&a.table, func() bool { a.table.due = union(a.table.due, segments); return true })
}

// unsized returns the newest few segments that are due.
func (a *Archive) unsized(end uint64) (segments []uint64) {
	due := locked(&a.table, func() chain.Coverage { return union(a.table.due, below(end).Without(a.table.sized)) })
	for _, s := range slices.Backward(due) {
		for above := min(s.Last+1, end); above > s.First && len(segments) < readsAtOnce; above-- {
			segments = append(segments, above-1)
		}
	}
	return segments
}

func (k *checker) step(ctx context.Context) (worked bool, err error) {
	c, began := k.catalog.Load(), time.Now()
	if !c.known {
		return false, nil
	}
	if k.toured.IsZero() {
		k.Recount()
	}
	k.plan(ctx, c.checked)
	segments := k.unsized(c.checked)
	_, errs := inParallel(len(segments), func(i int) (struct{}, error) { return struct{}{}, k.size(ctx, segments[i]) })
	if err := cmp.Or(errs...); err != nil {
		return false, err
	}
	r := &k.recount
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.took += time.Since(began); !r.began.IsZero() && c.checked == c.segments() && len(k.unsized(c.checked)) == 0 {
		r.began, r.freshUntil = time.Time{}, r.began.Add(r.took+max(leastFresh, freshRounds*r.took))
	}
	return len(segments) > 0, nil
}

// plan adds the tour's next segments to those that are due, and the newest if it has changed or gone. The one that was the
// newest comes with it, or a loss just before a new segment was written would go unseen.
func (k *checker) plan(ctx context.Context, end uint64) {
	if end > 0 && time.Since(k.watched) >= nameInterval {
		newest := segmentItem(end - 1)
		if _, err := k.getExactly(ctx, newest.manifestName(k.table.get(newest).missing), 0, 1); err != nil || 0 < k.watchedEnd && k.watchedEnd < end {
			k.sizeAgain(chain.Coverage{{First: min(cmp.Or(k.watchedEnd, end), end) - 1, Last: end - 1}})
		}
		k.watched, k.watchedEnd = time.Now(), end
	}
	if k.toured = cmp.Or(k.toured, time.Now()); end > 0 && time.Since(k.toured) >= k.perSegment(tourInterval) {
		first := k.tourNext % end
		k.toured, k.tourNext = time.Now(), min(first+readsAtOnce, end)
		k.sizeAgain(chain.Coverage{{First: first, Last: k.tourNext - 1}})
	}
}

// size gives the repairer whatever is wrong with a segment, and with its share of a merged index.
func (a *Archive) size(ctx context.Context, segment uint64) (err error) {
	passed, it, run := a.table.beginCheck(segment, false), segmentItem(segment), a.catalog.Load().runAt(segment)
	if found := a.table.get(it); run != nil && !run.isBlank && !found.suspected {
		var m *manifest
		if m, err = a.readSegment(ctx, segment, found.missing); errors.Is(err, ErrDamaged) {
			a.noteGone(segment)
		} else if err == nil { // the merger sees to the files for SQL of a segment that is not merged yet
			err = a.suspect(a.sizeObjects(ctx, m, run.count > 1 && !a.config.NoParquet), it)
		}
	}
	if run != nil && run.count > 1 {
		for i := run.firstPartOf(segment); i < run.firstPartOf(segment+1) && (err == nil || errors.Is(err, ErrDamaged)); i++ {
			err = a.suspectPart(a.indexes.CheckSize(ctx, run.index(), i))
		}
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	passed()
	return nil
}

// sizeBlocks reads the last byte of each object that has some blocks. Unlike a listing, that also shows one that the server refuses.
func (a *Archive) sizeBlocks(ctx context.Context, records []blockRecord) error {
	ends := map[string]int64{}
	for _, b := range records {
		if len(b.pageBytes) > 0 {
			ends[b.objectName()] = b.end()
		}
	}
	for name, end := range ends {
		if _, err := a.getExactly(ctx, name, end-1, 1); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) sizeObjects(ctx context.Context, m *manifest, forSQL bool) error {
	if err := a.sizeBlocks(ctx, m.blocks); err != nil {
		return err
	}
	for part := range m.parts {
		if err := a.indexes.CheckSize(ctx, m.index(), part); err != nil {
			return a.suspectPart(err)
		}
	}
	if forSQL && m.missing == 0 {
		return a.findTable(ctx, m)
	}
	return nil
}
