package archive

import (
	"cmp"
	"context"
	"time"
)

// censusInterval has a gateway look for each segment of a year's history every two days.
const censusInterval = 10 * time.Second

// A census looks for the manifest of every segment that lies under a merged index. A start reads only the merged
// manifest, so a bucket that was copied in part would seem whole until the scrub came by, months later. The first
// round goes as fast as the bucket answers, and later ones slowly.
type census struct {
	*Archive
	next   uint64
	looked time.Time
}

func (s *census) step(ctx context.Context) (worked bool, err error) {
	c := s.catalog.Load()
	if !c.known || c.checked < c.segments() || s.counted.Load() && time.Since(s.looked) < s.perSegment(censusInterval) {
		return false, nil
	}
	count := min(readsAtOnce, max(c.mergedEnd(), s.next)-s.next)
	_, errs := inParallel(int(count), func(i int) (struct{}, error) { return struct{}{}, s.suspectIfGone(ctx, s.next+uint64(i)) })
	if err := cmp.Or(errs...); err != nil {
		return false, err
	}
	s.next, s.looked = s.next+count, time.Now()
	if s.next >= c.mergedEnd() {
		s.next = 0
		s.counted.Store(true)
	}
	return true, nil
}

// mergedEnd returns the segment after the last merged index, or 0.
func (c *catalog) mergedEnd() (end uint64) {
	for _, run := range c.runs {
		if run.count > 1 {
			end = run.end()
		}
	}
	return end
}

// IsChecking reports whether some merged index has yet to be audited, or some segment under one to be looked for since
// the start. Until then, the lack of an alarm does not show that the bucket is whole.
func (a *Archive) IsChecking() bool {
	for _, run := range a.catalog.Load().runs {
		if run.count > 1 && (!run.sound || !a.counted.Load()) {
			return true
		}
	}
	return false
}
