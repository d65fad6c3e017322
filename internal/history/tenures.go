package history

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// TenureStarts returns the last heights up to one that begin a tenure, newest first, as far back as the tenure
// that holds the block at from. With an error it returns those that it got before that.
func (r *Reader) TenureStarts(from, through uint64, limit int) (heights []uint64, err error) {
	floor := r.floor()
	reaches := func(height uint64) bool { return height <= from }
	err = r.fromIndex(func() (err error) {
		heights, err = r.index.Tenures(floor, through, limit)
		return err
	})
	if err == nil && !slices.ContainsFunc(heights, reaches) {
		var older []uint64
		older, err = r.archivedTenures(chain.Span{First: 1, Last: min(floor, through)}, nil, true, limit-len(heights))
		heights = append(heights, older...)
	}
	if oldest := slices.IndexFunc(heights, reaches); oldest >= 0 {
		heights = heights[:oldest+1]
	}
	return heights, err
}

// NextTenure returns the first height above one, and up to another, that begins a tenure. If there is none it
// returns through+1.
func (r *Reader) NextTenure(above, through uint64) (height uint64, err error) {
	floor := r.floor()
	older, err := r.archivedTenures(chain.Span{First: above + 1, Last: min(floor, through)}, nil, false, 1)
	if err != nil || len(older) > 0 {
		return cmp.Or(older...), err
	}
	err = r.fromIndex(func() (err error) {
		height, err = r.index.NextTenure(max(above, floor), through)
		return err
	})
	return height, err
}

// MayBeOf leaves out the starts of tenures that the archive's index shows not to be a producer's, so that their
// heads need not be read from the bucket.
func (r *Reader) MayBeOf(producer *ledger.Key, starts []uint64) ([]uint64, error) {
	if producer == nil || len(starts) == 0 {
		return starts, nil
	}
	archived := chain.Span{First: starts[len(starts)-1], Last: min(starts[0], r.floor())}
	own, err := r.archivedTenures(archived, producer, true, len(starts))
	return slices.DeleteFunc(slices.Clone(starts), func(height uint64) bool { return height <= archived.Last && !slices.Contains(own, height) }), err
}

// IsAnothersBeyond reports whether the search for tenures has failed only for the start of one that is not wanted. On a
// gateway with no archive, the oldest blocks are of a tenure whose start it has dropped.
func (r *Reader) IsAnothersBeyond(failure error, from uint64, producer *ledger.Key) bool {
	if chain.HoleIn(failure) == nil || producer == nil || from <= r.floor() {
		return false
	}
	signed, err := r.Signed(from)
	return err == nil && signed.Producer != *producer
}

func (r *Reader) archivedTenures(in chain.Span, producer *ledger.Key, backward bool, limit int) ([]uint64, error) {
	if in.Len() == 0 || limit == 0 {
		return nil, nil
	}
	return fromArchive(r, in.Last, func(ctx context.Context) ([]uint64, error) {
		return r.older.Tenures(ctx, in, producer, backward, limit)
	})
}

// PrefetchHeads has the archive read the heads at some heights, which fall, all at once. It returns how many of the
// first heights are now quick to read.
func (r *Reader) PrefetchHeads(heights []uint64) (int, error) {
	onDisk := slices.IndexFunc(heights, func(height uint64) bool { return height < r.chain.FirstHead() && height <= r.archivedThrough() })
	if onDisk < 0 {
		return len(heights), nil
	}
	covered, err := fromArchive(r, heights[onDisk], func(ctx context.Context) (int, error) { return r.older.Prefetch(ctx, heights[onDisk:]), nil })
	return onDisk + covered, err
}
