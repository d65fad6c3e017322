package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/archive/runs"
)

// sweepInterval is at least how long an index outlives its merging, for those who are still reading it.
const sweepInterval = 2 * discoverInterval

// A merger merges indexes a part at a time, the smallest first, so that a merge that takes hours
// holds up no other. One that a restart cuts short begins again.
type merger struct {
	*Archive
	begun map[span]*runs.Merge

	swept  time.Time
	doomed []span // replaced by the last sweep, and deleted by the next
}

// nextMerge returns the smallest fanOut runs that make a span together, or nil. It passes over runs that are
// partial or under repair, so that one which nobody can mend holds up no other merge. It takes only sound
// runs, so that what it makes is sound too.
func (a *Archive) nextMerge(c *catalog) (inputs []*manifest) {
	unfit := func(run *manifest) bool { return !run.sound || run.missing != 0 || a.isSuspected(run) }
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
	if worked, err := m.completeNextTable(ctx, c); worked {
		return true, err
	}
	inputs := m.nextMerge(c)
	maps.DeleteFunc(m.begun, func(s span, _ *runs.Merge) bool { return c.runAt(s.first).holds(s) })
	if inputs == nil {
		return false, nil
	}
	whole := span{inputs[0].first, inputs[0].count * fanOut}
	if found, err := m.adopt(ctx, whole); found || err != nil {
		return found, err
	}
	if m.begun == nil {
		m.begun = map[span]*runs.Merge{}
	}
	if m.begun[whole] == nil {
		m.begun[whole] = &runs.Merge{Run: (&manifest{span: whole}).index()}
	}
	return true, m.advance(m.paced(ctx, whole.end()-1, 0), whole, inputs)
}

// completeNextTable sees to one segment's files for SQL. It comes before any merge, since a start finds segments
// one by one only until they are merged.
func (m *merger) completeNextTable(ctx context.Context, c *catalog) (worked bool, err error) {
	i := slices.IndexFunc(c.runs, func(run *manifest) bool {
		return run.count == 1 && run.sound && run.missing == 0 && run.end() <= c.checked && !run.hasTable && !m.table.get(segmentItem(run.first)).suspected
	})
	if i < 0 || m.config.NoParquet {
		return false, nil
	}
	err = m.completeTable(ctx, c.runs[i].first)
	c.runs[i].hasTable = err == nil
	if errors.Is(m.suspect(err, segmentItem(c.runs[i].first)), ErrDamaged) {
		return true, nil // it is the repairer's now
	}
	return true, err
}

// advance writes a merge's next part, or else its manifest.
func (m *merger) advance(ctx context.Context, whole span, inputs []*manifest) error {
	work := m.begun[whole]
	merged := &manifest{span: whole, parts: work.Parts, sound: true}
	var sources []runs.Run
	for _, input := range inputs {
		sources = append(sources, input.index())
	}
	if !work.Done() {
		return m.suspectPart(m.indexes.Advance(ctx, work, sources))
	}
	for _, input := range inputs {
		merged.marks = append(merged.marks, input.marks...)
	}
	if err := m.writeManifest(ctx, merged); err != nil {
		return err
	}
	return m.add(merged)
}

// sweep deletes the merged indexes that a larger one had replaced by the last sweep. A segment's own
// index stays for ever, since all the others can be made again from those.
func (m *merger) sweep(ctx context.Context, c *catalog) error {
	names, err := m.bucket.List(ctx, indexesFolder)
	if err != nil {
		m.swept = time.Now() // so that no merge waits for a folder that cannot be listed
		return err
	}
	var replaced []span
	for _, name := range names {
		var first, last uint64
		_, _ = fmt.Sscanf(name, "%d-%d", &first, &last) // a name that does not parse fails the comparison below
		s := span{first / SegmentBlocks, (last + 1 - first) / SegmentBlocks}
		if run := c.runAt(s.first); s.folder() == indexesFolder+"/"+name && run != nil && !run.isBlank && run.holds(s) && run.span != s && run.end() <= c.checked {
			replaced = append(replaced, s)
		}
	}
	for _, s := range replaced {
		if m.swept.IsZero() || slices.Contains(m.doomed, s) { // the first sweep does not wait, since the gateway may restart often
			err = errors.Join(err, m.leave(ctx, s))
		}
	}
	m.swept, m.doomed = time.Now(), replaced
	return err
}
