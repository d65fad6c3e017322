package archive

import (
	"context"
	"errors"
	"strconv"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// Remains reads whatever blocks are left in a bucket of a chain that has stopped, and writes nothing. It finds each segment by
// its name, so no earlier hole hides it. It takes any key's manifests, since a disk that is behind cannot know which gateways were
// listed later. So its caller must check every block's certificate.
type Remains struct {
	archive   *Archive
	manifests []*manifest // of the segment that was last read
	end       uint64
}

// NewRemains reads nothing yet.
func NewRemains(in bucket.Bucket, genesis *ledger.Genesis, of Chain) *Remains {
	return &Remains{archive: NewBackup(in, genesis, of).archive}
}

// Block returns a nil block if the bucket has no sound copy. An error means that it may have one.
func (r *Remains) Block(ctx context.Context, height uint64) (_ *ledger.Block, none ledger.Certificate, failure error) {
	if s := (span{height / SegmentBlocks, 1}); len(r.manifests) == 0 || r.manifests[0].span != s {
		if r.manifests, failure = r.readManifests(ctx, s); failure != nil {
			return nil, none, failure
		}
	}
	for _, m := range r.manifests {
		r.end = max(r.end, m.lastHeight()+1)
		record := &m.blocks[height%SegmentBlocks]
		if m.lacks(&record.Header) {
			continue
		}
		if block, err := record.read(ctx, r.archive); err == nil {
			return block, record.Certificate, nil
		} else if !errors.Is(err, ErrDamaged) {
			failure = err
		}
	}
	return nil, none, failure
}

func (r *Remains) readManifests(ctx context.Context, s span) (found []*manifest, _ error) {
	partial, err := r.archive.listPartial(ctx, s.first)
	if err != nil {
		return nil, err
	}
	for _, missing := range append([]blockSet{0}, partial...) {
		if m, err := r.archive.readManifest(ctx, s, missing); err == nil {
			found = append(found, m)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return found, nil
}

// End returns the height after the last segment of which the bucket has any trace, as far as it could tell even if it fails.
// Whoever began to write that segment had the block at that height.
func (r *Remains) End(ctx context.Context) (uint64, error) {
	err := r.archive.discover(ctx)
	unbroken, _ := r.archive.Next()
	end := max(r.end, unbroken)
	folders, _ := r.archive.bucket.List(ctx, "segments") // it sees past lost manifests, but years of segments are too many to list
	for _, name := range folders {
		if first, err := strconv.ParseUint(name, 10, 64); err == nil && first < chain.MaxHeight {
			end = max(end, first+SegmentBlocks)
		}
	}
	return end, err
}
