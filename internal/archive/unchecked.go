package archive

import (
	"context"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// If no node has a snapshot left, a keeper must replay the blocks in its bucket, which its chain has not reached and so
// cannot vouch for. Whoever reads these checks them as it would a peer's. They share no cache with what is served.
const cachedUnchecked = 4

func (a *Archive) uncheckedRecord(ctx context.Context, height uint64) (*manifest, *blockRecord, error) {
	segment := height / SegmentBlocks
	run := a.catalog.Load().runAt(segment)
	if run == nil {
		return nil, nil, chain.ErrNotFound
	}
	m, cached := a.unchecked.Get(segment)
	if !cached || m.missing != run.missing {
		var err error
		if m, err = a.readSegment(ctx, segment, run.missing); err != nil {
			return nil, nil, err
		}
		a.unchecked.Add(segment, m)
	}
	return m, &m.blocks[height%SegmentBlocks], nil
}

// UncheckedHead returns the head that a trusted manifest has for a height.
func (a *Archive) UncheckedHead(ctx context.Context, height uint64) (*ledger.Signed, error) {
	_, record, err := a.uncheckedRecord(ctx, height)
	if err != nil {
		return nil, err
	}
	return new(record.Signed), nil
}

// UncheckedBlock returns the block behind that head, whose transfers match it.
func (a *Archive) UncheckedBlock(ctx context.Context, height uint64) (*ledger.Block, error) {
	m, record, err := a.uncheckedRecord(ctx, height)
	if err != nil {
		return nil, err
	} else if m.lacks(&record.Header) {
		return nil, a.holeAt(height, m.missing)
	}
	return record.read(ctx, a)
}
