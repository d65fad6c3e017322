package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// A bucket that is emptied, or restored from a backup, loses its newest segments and says nothing. So a running gateway
// keeps looking for the newest manifest. From one that is gone, the repairer works outwards until it meets one that is there.

// watch raises the alarm itself. A step that failed would be taken less often, and the bucket's name would expire.
func (n *namer) watch(ctx context.Context) {
	const task = "look for the newest blocks in"
	if err := n.watchNewest(ctx); err == nil || ctx.Err() != nil {
		n.blindSince = time.Time{}
		n.noteFailure(task, nil)
	} else if n.blindSince = cmp.Or(n.blindSince, time.Now()); time.Since(n.blindSince) >= failureGrace {
		n.noteFailure(task, err)
	}
}

// watchNewest looks for the manifest that was the newest at the last look, and then for those that have come since.
// Looking only for the newest would miss a loss that came just before it was written. One that cannot be read is looked
// for again each time, and holds up no other.
func (n *namer) watchNewest(ctx context.Context) (failure error) {
	end := n.catalog.Load().checked
	if n.seenEnd == 0 { // a start has just read them
		n.seenEnd = end
	}
	for segment := max(n.seenEnd, 1) - 1; segment < min(end, n.seenEnd+readsAtOnce); segment++ {
		n.unseen = append(n.unseen, segment)
	}
	n.seenEnd = end
	n.unseen = slices.DeleteFunc(slices.Compact(n.unseen), func(segment uint64) bool {
		err := n.suspectIfGone(ctx, segment)
		failure = cmp.Or(failure, err)
		return err == nil
	})
	return failure
}

// suspectNeighbours looks at the nearest segment on each side of a damaged one, of those that are thought to be whole.
func (a *Archive) suspectNeighbours(ctx context.Context, segment uint64) error {
	isKnown := func(segment uint64) bool { return a.damage.get(segmentItem(segment)) != finding{} }
	below, above, end := segment, segment+1, a.catalog.Load().checked
	for below > 0 && isKnown(below-1) {
		below--
	}
	for above < end && isKnown(above) {
		above++
	}
	var err error
	if below > 0 {
		err = a.suspectIfGone(ctx, below-1)
	}
	if above < end {
		err = errors.Join(err, a.suspectIfGone(ctx, above))
	}
	return err
}

// suspectIfGone gives a segment with no manifest to the repairer.
func (a *Archive) suspectIfGone(ctx context.Context, segment uint64) error {
	it := segmentItem(segment)
	found := a.damage.get(it)
	if found.suspected || a.catalog.Load().inBlank(segment) {
		return nil
	}
	if _, err := a.getExactly(ctx, it.manifestName(found.missing), 0, 1); !errors.Is(err, ErrDamaged) {
		return err
	}
	a.noteGone(segment)
	return nil
}

// noteGone raises the alarm for a segment's manifest. Nothing is then vouched for until it has been read back again.
func (a *Archive) noteGone(segment uint64) {
	it := segmentItem(segment)
	_ = a.suspect(ErrDamaged, it)
	a.confirm(it)
	a.custody.mu.Lock()
	defer a.custody.mu.Unlock()
	clear(a.custody.readBack)
}
