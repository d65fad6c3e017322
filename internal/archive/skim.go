package archive

import (
	"context"
	"crypto/sha256"
	"time"
)

// To unpack a segment, and make its files for SQL again, costs as much as sealing it. The scrub goes twice as fast as the chain, so
// on a busy one that would take a tenth of a gateway. So it unpacks unpackedPerSecond transfers at most, and skims the segments in
// between: their pages and indexes are compared with the hashes in their manifests, which finds the same damage.
const unpackedPerSecond = 10_000

// scrubSegment checks a segment in one of those two ways.
func (s *scrubber) scrubSegment(ctx context.Context, it item) error {
	run := s.catalog.Load().runAt(it.first)
	if run == nil || run.isBlank || !run.sound || s.table.get(it).missing != 0 {
		return s.verify(ctx, it)
	}
	m, err := s.readSegment(ctx, it.first, 0)
	if err != nil {
		return err
	}
	if time.Now().Before(s.unpackAt) {
		return s.skim(ctx, m)
	}
	s.unpackAt = time.Now()
	for i := range m.blocks {
		s.unpackAt = s.unpackAt.Add(time.Duration(m.blocks[i].Count) * time.Second / unpackedPerSecond)
	}
	return s.verify(ctx, it)
}

// skim reads all of a whole segment but its files for SQL, of which it reads only the ends.
func (a *Archive) skim(ctx context.Context, m *manifest) error {
	for i := range m.blocks {
		b := &m.blocks[i]
		if b.end() == 0 || i+1 < len(m.blocks) && m.blocks[i+1].object == b.object {
			continue
		}
		if object, err := a.getExactly(ctx, b.objectName(), 0, b.end()); err != nil {
			return err
		} else if sha256.Sum256(object) != b.object {
			return damaged(b.objectName())
		}
	}
	for part := range m.parts {
		if err := a.verifyPart(ctx, m, part); err != nil {
			return err
		}
	}
	if !a.config.NoParquet {
		if err := a.findTable(ctx, m); err != nil {
			return err
		}
	}
	return a.writePeaks(ctx, m.heads())
}
