package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// censusInterval has a gateway look for each segment of a year's history every two days.
const censusInterval = 10 * time.Second

// A quick round stays fresh for freshRounds times as long as it took, and at least for leastFresh. Any peer can ask for one,
// so this bounds their share of the time. An outage in a round only ages it.
const (
	freshRounds = 8
	leastFresh  = 3 * time.Second
)

// A census looks for the objects of every segment, and reads next to nothing of them. A start reads only a few
// manifests, so a bucket that was copied in part would seem whole until the scrub came by, months later. The first
// round goes as fast as the bucket answers, and later ones slowly, unless Recount asks for another.
type census struct {
	*Archive
	next   uint64
	looked time.Time
	began  time.Time     // zero unless this round is a quick one
	took   time.Duration // by its steps that succeeded
}

func (s *census) step(ctx context.Context) (worked bool, err error) {
	c := s.catalog.Load()
	isQuick := !s.counted.Load() || s.recount.Load()
	if !c.known || c.checked < c.segments() || !isQuick && time.Since(s.looked) < s.perSegment(censusInterval) {
		return false, nil
	}
	if isQuick && s.began.IsZero() {
		s.next, s.began, s.took = 0, time.Now(), 0
	}
	stepBegan := time.Now()
	count := min(readsAtOnce, max(c.checked, s.next)-s.next)
	_, errs := inParallel(int(count), func(i int) (struct{}, error) { return struct{}{}, s.count(ctx, s.next+uint64(i)) })
	if err := cmp.Or(errs...); err != nil {
		return false, err
	}
	s.next, s.looked, s.took = s.next+count, time.Now(), s.took+time.Since(stepBegan)
	if s.next >= c.checked {
		s.next = 0
		if isQuick {
			s.freshUntil.Store(new(s.began.Add(s.took + max(leastFresh, freshRounds*s.took))))
			s.recount.Store(false)
			s.began = time.Time{}
		}
		s.counted.Store(true)
	}
	return true, nil
}

// Recount reports whether a quick round of the census has lately ended, and asks for one if none has. A slow round takes
// days, which is too old a word on which to give another copy up.
func (a *Archive) Recount() (isFresh bool) {
	if until := a.freshUntil.Load(); until != nil && time.Now().Before(*until) {
		return true
	}
	a.recount.Store(true)
	return false
}

// count gives a segment to the repairer if its manifest is damaged, or if an object that it should have is not there.
func (s *census) count(ctx context.Context, segment uint64) error {
	if err := s.findMergedParts(ctx, segment); err != nil {
		return err
	}
	it := segmentItem(segment)
	found := s.damage.get(it)
	if found.suspected || s.catalog.Load().inBlank(segment) {
		return nil
	}
	m, err := s.readSegment(ctx, segment, found.missing)
	if errors.Is(err, ErrDamaged) {
		s.noteGone(segment)
	} else if err == nil {
		err = s.suspect(s.findObjects(ctx, m), it)
	}
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// findMergedParts reads a byte of each part in a segment's share of its merged index, and gives the repairer those that are not there.
func (s *census) findMergedParts(ctx context.Context, segment uint64) error {
	run := s.catalog.Load().runAt(segment)
	if run == nil || run.count == 1 {
		return nil
	}
	for i := run.firstPartOf(segment); i < run.firstPartOf(segment+1); i++ {
		part := run.parts[i]
		_, err := s.getExactly(ctx, run.index().Object(part), int64(part.DirectoryBytes), 1)
		if err != nil && !errors.Is(s.suspect(err, item{run.span, i}), ErrDamaged) {
			return err
		}
	}
	return nil
}

// findObjects reads a byte of each. Of an object of blocks that is the last, since a copy may have been cut short.
func (s *census) findObjects(ctx context.Context, m *manifest) error {
	ends := map[string]int64{}
	for _, b := range m.blocks {
		if len(b.pageBytes) > 0 {
			ends[b.objectName()] = b.end()
		}
	}
	for _, part := range m.parts {
		ends[m.index().Object(part)] = int64(part.DirectoryBytes) + 1
	}
	for name, end := range ends {
		if _, err := s.getExactly(ctx, name, end-1, 1); err != nil {
			return err
		}
	}
	// The merger sees to the files for SQL of a segment that is not merged yet.
	if run := s.catalog.Load().runAt(m.first); run != nil && run.count > 1 && m.missing == 0 && s.keepsTable() {
		return s.findTable(ctx, m)
	}
	return nil
}

// IsChecking reports whether some segment has yet to be looked for since the start, some doubt to be settled, or some merged
// index to be audited. Until then, the lack of an alarm does not show that the bucket is whole.
func (a *Archive) IsChecking() bool {
	unaudited := func(run *manifest) bool { return run.count > 1 && !run.sound }
	a.failingMu.Lock() // see confirm
	defer a.failingMu.Unlock()
	return !a.counted.Load() || !a.recalled.Load() || slices.ContainsFunc(a.catalog.Load().runs, unaudited) || a.failedReads.hasDoubt() || a.damage.hasDoubt()
}

// WholeBelow returns the height below which the bucket is known to have every block that is not given up. Unlike Sought,
// it counts damage under a merged index, and knows of nothing while IsChecking.
func (a *Archive) WholeBelow() uint64 {
	if a.IsChecking() {
		return 0
	}
	below, givenUp := a.Through()+1, a.givenUp()
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	for it := range a.damage.items {
		if it.count == 1 && !givenUp.Covers(it.heights()) {
			below = min(below, it.firstHeight())
		}
	}
	return below
}
