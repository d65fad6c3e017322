package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Any index may say where a transfer is, since the transfer there is checked. But nothing in a block shows that an index
// has left a transfer out. So a gateway takes only a sound index's word that there is no more: one that it has made
// itself, or has audited by comparing all its entries with the blocks. No signature of another gateway stands in for that.

// notAudited is the error of an answer that would rest on an index which may have left a transfer out.
func notAudited(run *manifest) error {
	return &chain.Missing{Span: run.heights(), Cause: chain.NotAudited}
}

// An audit is under way. It reads one segment or one part at each step, and a restart begins it again.
type audit struct {
	hash       runs.SetHash
	difference uint64 // between the sums of the blocks' entries and the index's
	segments   uint64 // that have been read
	parts      int
}

// Unaudited returns the blocks for which the archive can give a transfer by its id, but no history and no denial.
func (a *Archive) Unaudited() chain.Coverage {
	var spans []chain.Span
	for _, run := range a.catalog.Load().runs {
		if !run.sound {
			spans = append(spans, run.heights())
		}
	}
	return chain.Cover(spans...)
}

// nextAudit returns the smallest index that is not sound, and the newest of those, or nil.
func (a *Archive) nextAudit(c *catalog) (next *manifest) {
	for _, run := range slices.Backward(c.runs) {
		if !run.sound && run.end() <= c.checked && (next == nil || run.count < next.count) && !a.awaitsRepairIn(run.span) && (run.count == 1 || !a.isSuspected(run)) {
			next = run
		}
	}
	return next
}

// An auditor takes the smallest index first at each step, so that an audit that takes days holds up no other.
type auditor struct {
	*Archive
	begun map[*manifest]*audit
}

func newAuditor(a *Archive) *auditor { return &auditor{a, map[*manifest]*audit{}} }

func (a *auditor) step(ctx context.Context) (worked bool, err error) {
	c := a.catalog.Load()
	maps.DeleteFunc(a.begun, func(run *manifest, _ *audit) bool { return c.runAt(run.first) != run })
	run := a.nextAudit(c)
	if run == nil {
		return false, nil
	}
	if a.begun[run] == nil {
		a.begun[run] = &audit{hash: runs.NewSetHash()}
	}
	passed, err := a.advanceAudit(ctx, run, a.begun[run])
	switch {
	case passed:
		a.markSound(ctx, run)
	case errors.Is(err, runs.ErrFalse):
		err = a.discardFalse(ctx, run)
	case errors.Is(err, ErrDamaged) && a.hasHoleIn(run.span):
		// It can never be audited. It stays in the bucket for any gateway that knew it to be sound before the loss.
		_, splitErr := a.split(ctx, run)
		err = cmp.Or(splitErr, err)
	}
	return true, err
}

func (a *Archive) advanceAudit(ctx context.Context, run *manifest, work *audit) (passed bool, err error) {
	switch {
	case work.segments < run.count:
		sum, err := a.sumOfBlocks(ctx, run.first+work.segments, run.missing, work.hash)
		if err != nil {
			return false, a.suspect(err, segmentItem(run.first+work.segments))
		}
		work.difference, work.segments = work.difference^sum, work.segments+1
	case work.parts < len(run.parts):
		entries, err := a.indexes.Rebuild(ctx, run.index(), work.parts)
		if err != nil {
			return false, a.suspectPart(err)
		}
		work.difference, work.parts = work.difference^work.hash.Sum(entries), work.parts+1
	case work.difference != 0:
		return false, runs.ErrFalse
	default:
		return true, nil
	}
	return false, nil
}

// sumOfBlocks sums the entries that a segment's index should have.
func (a *Archive) sumOfBlocks(ctx context.Context, segment uint64, missing blockSet, hash runs.SetHash) (sum uint64, err error) {
	m, err := a.readSegment(ctx, segment, missing)
	if err != nil {
		return 0, err
	}
	source := bodySource(func(ctx context.Context, head *ledger.Head) (*ledger.Block, error) {
		if m.lacks(&head.Header) {
			return &ledger.Block{Head: *head}, nil
		} else if block := a.onDisk(head); block != nil {
			return block, nil
		}
		return m.blocks[head.Height%SegmentBlocks].read(ctx, a)
	})
	for heads := m.heads(); len(heads) > 0; {
		blocks, err := source.readAhead(ctx, heads)
		if err != nil {
			return 0, err
		}
		for _, block := range blocks {
			sum ^= hash.Sum(runs.EntriesOf(block, a.idsOf(block)))
		}
		heads = heads[len(blocks):]
	}
	return sum, nil
}

func (a *Archive) markSound(ctx context.Context, run *manifest) {
	sound := *run
	sound.sound = true
	if run.count > 1 {
		if err := a.endorse(ctx, run); err != nil { // a bucket that is full must still answer
			a.log.Warn("cannot note in the bucket that an index was checked, so the next start checks it again", "index", run.folder(), "error", err)
		}
	}
	a.replace(run, &sound)
}

// discardFalse has an index made again: a segment's by the repairer, and a merged one by merging.
func (a *Archive) discardFalse(ctx context.Context, run *manifest) error {
	a.falseIndexes.Inc()
	a.log.Error("an index in the bucket does not match its blocks, and is being made again; take the bucket's credentials from any gateway that you do not trust",
		"index", run.folder(), "signed_by", run.signer)
	if run.count > 1 {
		return a.dissolve(ctx, run)
	}
	a.table.update(segmentItem(run.first), func(f *finding) { f.suspected, f.falseIndex = true, true })
	return nil
}
