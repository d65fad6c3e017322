package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// sweepInterval is at least how long an index outlives its merging, for those who are still reading it.
const sweepInterval = 2 * discoverInterval

// A merger merges indexes a part at a time, the smallest first, so that a merge that takes hours
// holds up no other. One that a restart cuts short begins again.
type merger struct {
	*Archive
	begun map[span]*merge

	swept  time.Time
	doomed []span // replaced by the last sweep, and deleted by the next
}

// A merge is a merged index whose parts are still being written.
type merge struct {
	manifest
	next entry // the parts so far hold all below it
}

// nextMerge returns the smallest fanOut runs that make a span together, or nil. It passes over runs that are
// partial or under repair, so that one which nobody can mend holds up no other merge.
func (a *Archive) nextMerge(c *catalog) (inputs []*manifest) {
	unfit := func(run *manifest) bool {
		for part := noPart; part < len(run.parts); part++ {
			if a.damage.get(item{run.span, part}).suspected {
				return true
			}
		}
		return run.missing != 0
	}
	for i := 0; i+fanOut <= len(c.runs); i++ {
		first, last := c.runs[i], c.runs[i+fanOut-1]
		whole := span{first.first, first.count * fanOut}
		if whole.count <= maxSpan && whole.first%whole.count == 0 && last.end() == whole.end() && last.end() <= c.checked &&
			(inputs == nil || first.count < inputs[0].count) && !slices.ContainsFunc(c.runs[i:i+fanOut], unfit) {
			inputs = c.runs[i : i+fanOut]
		}
	}
	return inputs
}

func (m *merger) step(ctx context.Context) (worked bool, err error) {
	c := m.catalog.Load()
	if c.known && time.Since(m.swept) >= sweepInterval {
		if err := m.sweep(ctx, c); err != nil {
			return false, err
		}
	}
	inputs := m.nextMerge(c)
	maps.DeleteFunc(m.begun, func(s span, _ *merge) bool { return c.runAt(s.first).holds(s) })
	if inputs == nil {
		return false, nil
	}
	whole := span{inputs[0].first, inputs[0].count * fanOut}
	if found, err := m.adopt(ctx, whole); found || err != nil {
		return found, err
	}
	if m.begun == nil {
		m.begun = map[span]*merge{}
	}
	if m.begun[whole] == nil {
		m.begun[whole] = &merge{manifest: manifest{span: whole}}
	}
	return true, m.advance(ctx, m.begun[whole], inputs)
}

// advance writes a merge's next part, or else its manifest.
func (m *merger) advance(ctx context.Context, work *merge, inputs []*manifest) error {
	if work.next == lastEntry {
		run := work.manifest
		for _, input := range inputs {
			run.marks = append(run.marks, input.marks...)
		}
		if err := m.writeManifest(ctx, &run); err != nil {
			return err
		}
		return m.add(&run)
	}
	high, err := m.partEnd(ctx, inputs, work.next)
	if err != nil {
		return err
	}
	lists := make([][]entry, len(inputs))
	var readers errgroup.Group
	for i, input := range inputs {
		readers.Go(func() (err error) {
			lists[i], err = m.collect(ctx, input, work.next, high, unlimited, false)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if entries := mergeSorted(lists); len(entries) > 0 {
		p, err := m.writePart(ctx, work.span, entries)
		if err != nil {
			return err
		}
		work.parts = append(work.parts, p)
	}
	work.next = high
	return nil
}

// partEnd returns where to end the part that begins at low: after about a part's worth of the inputs'
// pages. Cutting by count and not by key bounds a part, however busy one account is.
func (a *Archive) partEnd(ctx context.Context, inputs []*manifest, low entry) (entry, error) {
	var starts []entry
	for _, input := range inputs {
		enough := len(starts) + a.sizes.partPages
		for i, end := input.overlapping(low, lastEntry); i < end && len(starts) < enough; i++ {
			d, err := a.directory(ctx, input, i)
			if err != nil {
				return entry{}, err
			}
			for _, page := range d {
				if low.less(page.first) {
					starts = append(starts, page.first)
				}
			}
		}
	}
	if len(starts) < a.sizes.partPages {
		return lastEntry, nil
	}
	slices.SortFunc(starts, compareEntries)
	return starts[a.sizes.partPages-1], nil
}

func mergeSorted(lists [][]entry) []entry {
	if len(lists) == 1 {
		return lists[0]
	}
	left, right := mergeSorted(lists[:len(lists)/2]), mergeSorted(lists[len(lists)/2:])
	merged := make([]entry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0].less(left[0]) {
			merged, right = append(merged, right[0]), right[1:]
		} else {
			merged, left = append(merged, left[0]), left[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// sweep deletes the merged indexes that a larger one had replaced by the last sweep. A segment's own
// index stays for ever, since all the others can be made again from those.
func (m *merger) sweep(ctx context.Context, c *catalog) error {
	names, err := m.bucket.List(ctx, indexesFolder)
	if err != nil {
		return err
	}
	var replaced []span
	for _, name := range names {
		var first, last uint64
		_, _ = fmt.Sscanf(name, "%d-%d", &first, &last) // a name that does not parse fails the comparison below
		s := span{first / SegmentBlocks, (last + 1 - first) / SegmentBlocks}
		if run := c.runAt(s.first); s.folder() == indexesFolder+"/"+name && run != nil && run.holds(s) && run.span != s && run.end() <= c.checked {
			replaced = append(replaced, s)
		}
	}
	for _, s := range replaced {
		if m.swept.IsZero() || slices.Contains(m.doomed, s) { // the first sweep does not wait, since the gateway may restart often
			err = errors.Join(err, m.bucket.DeleteAll(ctx, s.folder()))
		}
	}
	m.swept, m.doomed = time.Now(), replaced
	return err
}
