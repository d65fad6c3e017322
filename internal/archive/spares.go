package archive

import (
	"context"
	"errors"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
)

// A segment's manifest has the only copy of its heads in a bucket, and no restore can follow the chain without those. So a bucket
// that is a backup has a spare of each whole segment's manifest, in a folder apart.
const (
	sparesFolder = "spares"
	// sparesRest is the time between two passes over all of them.
	sparesRest = 24 * time.Hour
)

func (a *Archive) keepsSpares() bool { return a.config.Node != nil && !a.config.InData }

// A sparer writes the spares that are damaged, or that an earlier release never wrote. It takes the newest first, and a few a second.
type sparer struct {
	*Archive
	next, epoch uint64 // the pass goes on below the segment next
	restsUntil  time.Time
}

func (s *sparer) step(ctx context.Context) (worked bool, _ error) {
	c, epoch := s.catalog.Load(), s.table.currentEpoch()
	if !s.backsUp() || c.checked == 0 {
		return false, nil
	}
	if epoch != s.epoch || s.next == 0 && time.Now().After(s.restsUntil) {
		s.next, s.epoch, s.restsUntil = c.checked, epoch, time.Now().Add(sparesRest)
	}
	if s.next = min(s.next, c.checked); s.next == 0 {
		return false, nil
	}
	if err := s.keepSpare(ctx, c, span{s.next - 1, 1}); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, bucket.ErrUnreadable) {
		return false, err
	}
	s.next--
	return false, nil
}

// keepSpare leaves a damaged manifest to the repairer, which writes both.
func (a *Archive) keepSpare(ctx context.Context, c *catalog, s span) error {
	if spare, err := a.readSpare(ctx, s); c.inBlank(s.first) || err == nil && spare.marks[0] == c.mark(s.first) {
		return nil
	}
	if _, err := a.readSegment(ctx, s.first, 0); err != nil {
		return err
	}
	return a.copyObject(ctx, s.manifestName(0), maxManifestBytes, s.spareName())
}

func (a *Archive) readSpare(ctx context.Context, s span) (*manifest, error) {
	return a.readManifestAt(ctx, s.spareName(), s, 0)
}
