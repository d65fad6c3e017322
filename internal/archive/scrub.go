package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/chain"
)

const (
	// scrubInterval has a gateway at 5,000 transfers a second read its first year twice a year.
	scrubInterval = time.Minute
	// Segments that signers wait for are read back at readBackSpeed times the pace of the chain. Any peer
	// can ask for that, so it is not much faster than the scrub.
	readBackSpeed = 8
	// damagePatience is how long a block that the bucket lacks must be missing from the disk before it may go.
	damagePatience = time.Minute
)

// A scrubber reads back each segment before it leaves the disk, and those that signers wait for. It slowly reads
// all the rest, so that damage is found while another gateway still has a copy. It never waits for a peer.
type scrubber struct {
	*Archive

	listedAt  uint64    // how many segments there were when leaving was made
	leaving   []uint64  // the segments with blocks on disk that are beyond the window, rising
	released  uint64    // every segment below it may go
	doubted   time.Time // since when the disk has failed to give a block that the first of leaving lacks
	readBack  time.Time
	scrubbed  time.Time
	scrubNext uint64
	unpackAt  time.Time // see skim.go
	begun     bool
}

func (s *scrubber) step(ctx context.Context) (worked bool, err error) {
	worked, stopped := s.release(ctx)
	if errors.Is(stopped, chain.ErrUnread) || errors.Is(stopped, errKeptOnDisk) { // that may last, and signers must not fill up meanwhile
		_, _ = s.readBucket(ctx) // damage has an alarm of its own, and any other failure shares this one's
	}
	if worked || stopped != nil {
		return worked, stopped
	}
	return s.readBucket(ctx)
}

// perSegment shortens a pause between two segments that was chosen for blocks of 2 s, since quicker blocks make more segments.
func (a *Archive) perSegment(pause time.Duration) time.Duration {
	return time.Duration(float64(pause) * min(a.config.Chain.Tip().BlockInterval().Seconds()/2, 1))
}

// readBucket reads a segment that a signer waits for, or else scrubs one, if either is due.
func (s *scrubber) readBucket(ctx context.Context) (worked bool, err error) {
	c := s.catalog.Load()
	if time.Since(s.readBack) >= SegmentBlocks/readBackSpeed*s.config.Chain.Tip().BlockInterval() {
		if segment, ok := s.wanted(c.checked); ok {
			s.readBack = time.Now()
			_, err := s.verifySegment(ctx, segment, s.table.get(segmentItem(segment)).missing)
			return true, s.suspect(err, segmentItem(segment))
		}
	}
	if c.checked > 0 && time.Since(s.scrubbed) >= s.perSegment(scrubInterval) {
		return true, s.scrub(ctx, c)
	}
	return false, nil
}

// release lets the next segment below the window leave the disk, once the bucket has given back every block of
// it that the disk has. One that the disk cannot read may be sound, and the only copy.
func (s *scrubber) release(ctx context.Context) (worked bool, err error) {
	checked := s.catalog.Load().checked
	if len(s.leaving) == 0 && checked != s.listedAt {
		heights, err := s.chain.BodiesBeyond(s.config.WindowBytes)
		if err != nil {
			return false, err
		}
		for i := range heights {
			heights[i] /= SegmentBlocks
		}
		s.listedAt, s.leaving = checked, slices.DeleteFunc(slices.Compact(heights), func(n uint64) bool { return n < s.released || n >= checked })
	}
	if len(s.leaving) == 0 || s.table.get(segmentItem(s.leaving[0])).suspected || time.Since(s.doubted) < damagePatience {
		return false, nil
	}
	it := segmentItem(s.leaving[0])
	ctx = s.paced(ctx, it.first, uint64(len(s.leaving)-1))
	err = s.checkLeaving(ctx, it)
	if errors.Is(err, chain.ErrDamaged) && s.doubted.IsZero() {
		s.doubted = time.Now()
		return false, nil
	} else if err != nil && !errors.Is(err, chain.ErrDamaged) {
		s.doubted = time.Time{}
		return false, s.suspect(err, it)
	}
	s.released, s.leaving, s.doubted = it.end(), s.leaving[1:], time.Time{}
	s.chain.Release(s.released * SegmentBlocks)
	return true, nil
}

func (s *scrubber) checkLeaving(ctx context.Context, it item) error {
	if s.catalog.Load().inBlank(it.first) {
		return s.saveStrays(ctx, it.first)
	}
	m, err := s.verifySegment(ctx, it.first, s.table.get(it).missing)
	if err == nil {
		err = s.checkLacking(m)
	}
	return err
}

// checkLacking looks on the disk for the blocks that a manifest lacks. It returns chain.ErrDamaged if it finds none,
// and some should be there.
func (s *scrubber) checkLacking(m *manifest) (unread error) {
	for _, b := range m.blocks {
		if !m.lacks(&b.Header) {
			continue
		}
		switch _, err := s.chain.Block(b.Height); {
		case err == nil:
			return damaged(m.name())
		case errors.Is(err, chain.ErrUnread):
			return fmt.Errorf("block %d is not in the bucket, and may be on the disk: %w; if that lasts and nobody else has the block, "+
				"stop this gateway, and move the block's file out of bodies; see \"Holes\" in the archive's guide", b.Height, chain.ErrUnread)
		case errors.Is(err, chain.ErrDamaged):
			unread = err
		case !errors.Is(err, chain.ErrPruned):
			return err
		}
	}
	return unread
}

func (s *scrubber) scrub(ctx context.Context, c *catalog) error {
	if !s.begun { // start at random, so that a gateway which often restarts covers all
		s.scrubNext, s.begun = 1+rand.Uint64N(c.checked), true
	} else if s.scrubNext == 0 || s.scrubNext > c.checked {
		s.scrubNext = c.checked
	}
	s.scrubNext--
	ctx = s.paced(ctx, s.scrubNext, 0)
	items := []item{segmentItem(s.scrubNext)}
	if run := c.runAt(s.scrubNext); run.count > 1 {
		for i := run.firstPartOf(s.scrubNext); i < run.firstPartOf(s.scrubNext+1); i++ {
			items = append(items, item{run.span, i})
		}
		items = append(items, item{c.runs[rand.IntN(len(c.runs))].span, noPart})
	}
	for _, it := range items {
		if s.table.get(it).suspected {
			continue
		}
		check := s.verify
		if it.count == 1 {
			check = s.scrubSegment
		}
		if err := check(ctx, it); err != nil {
			return s.suspect(err, it) // and the scrub goes on at once, since damage seldom comes alone
		}
	}
	s.scrubbed = time.Now()
	return nil
}

// verify reads all of an item from the bucket, bypassing the caches. An item that is no longer in use passes.
func (a *Archive) verify(ctx context.Context, it item) (err error) {
	switch run := a.catalog.Load().runAt(it.first); {
	case run == nil || run.isBlank || it.count > 1 && (run.span != it.span || it.part >= len(run.parts)):
	case it.count == 1:
		table, missing := a.newTableChecker(), a.table.get(it).missing
		table.off = table.off || missing != 0 || !run.sound // a copied segment gets its files once it has been audited
		var m *manifest
		if m, err = a.verifyWithTable(ctx, it.first, missing, table); err == nil {
			err = a.writePeaks(ctx, m.heads())
		}
	case it.part == noPart:
		_, err = a.readManifest(ctx, it.span, 0)
	default:
		err = a.verifyPart(ctx, run, it.part)
	}
	return err
}

// verifySegment reads all that one of a segment's manifests names.
func (a *Archive) verifySegment(ctx context.Context, segment uint64, missing blockSet) (*manifest, error) {
	table := a.newTableChecker()
	table.off = true
	return a.verifyWithTable(ctx, segment, missing, table)
}

// verifyWithTable also gives the blocks to a checker of the segment's files for SQL.
func (a *Archive) verifyWithTable(ctx context.Context, segment uint64, missing blockSet, table *parquetWriter) (*manifest, error) {
	noteReadBack := a.beginReading(segment)
	m, err := a.readSegment(ctx, segment, missing)
	if err != nil {
		return nil, err
	}
	if err := a.readInto(ctx, table, m); err != nil {
		return nil, err
	}
	for part := range m.parts {
		if err := a.verifyPart(ctx, m, part); err != nil {
			return nil, err
		}
	}
	return m, noteReadBack(ctx)
}
