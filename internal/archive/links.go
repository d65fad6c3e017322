package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger/codec"
)

// An empty node judges old anchors by their links, and skips the heads below them. Without links, a network that had lost all
// its data would read every head since the genesis. So a bucket has the links too, in batches.
const (
	linksFolder = "links"
	// batchesAtOnce are read for one answer, and each has at most maxBatchBytes.
	batchesAtOnce = 12
	maxBatchBytes = 4 << 20
)

func batchName(baseHeight uint64) string { return fmt.Sprintf("%s/%012d", linksFolder, baseHeight) }

// listBatches returns the base heights at which they begin, rising.
func (a *Archive) listBatches(ctx context.Context) (starts []uint64, _ error) {
	names, err := a.bucket.List(ctx, linksFolder)
	for _, name := range names {
		if start, err := strconv.ParseUint(name, 10, 64); err == nil {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return starts, err
}

type linkBatch []finality.Link

// Code implements codec.Value.
func (l *linkBatch) Code(c *codec.Codec) { codec.List(c, (*[]finality.Link)(l), maxBatchBytes) }

// readBatch returns at least one link, unchecked.
func (a *Archive) readBatch(ctx context.Context, baseHeight uint64) (links linkBatch, _ error) {
	data, err := a.get(ctx, batchName(baseHeight), 0, maxBatchBytes)
	if err == nil && (codec.Decode(data, &links) != nil || len(links) == 0) {
		return nil, damaged(batchName(baseHeight))
	}
	return links, err
}

// writeLinks writes the newest batch again as it grows, since each anchor that no batch covers costs a restore several round
// trips. After a start, or a change of the bucket, it begins with the last batch that is there.
func (w *snapshotWriter) writeLinks(ctx context.Context) error {
	if epoch := w.table.currentEpoch(); w.nextBatch == 0 || epoch != w.linksEpoch {
		starts, err := w.listBatches(ctx)
		if err != nil {
			return err
		}
		w.nextBatch, w.linksEpoch, w.lastBatch = slices.Max(append(starts, w.config.Genesis.Base.Height+1)), epoch, nil
	}
	for ctx.Err() == nil {
		batch, next := w.config.Node.LinkBatch(w.nextBatch)
		if len(batch) > 0 && !bytes.Equal(batch, w.lastBatch) {
			if err := w.put(ctx, batchName(w.nextBatch), batch); err != nil {
				return err
			}
			w.lastBatch = batch
		}
		if next <= w.nextBatch {
			break
		}
		w.nextBatch, w.lastBatch = next, nil
	}
	return nil
}

// LinkBatches returns the batch that may have the links of a base block, and some after it.
func (b *Backup) LinkBatches(ctx context.Context, baseHeight uint64) [][]byte {
	starts, _ := b.archive.listBatches(ctx) // the caller goes on to its peers
	at, isStart := slices.BinarySearch(starts, baseHeight)
	if !isStart {
		at = max(at-1, 0)
	}
	batches, _ := inParallel(min(batchesAtOnce, len(starts)-at), func(i int) ([]byte, error) {
		return b.archive.get(ctx, batchName(starts[at+i]), 0, maxBatchBytes)
	})
	return batches
}

// Links returns the unchecked links of LinkBatches.
func (b *Backup) Links(ctx context.Context, baseHeight uint64) (links []finality.Link) {
	for _, data := range b.LinkBatches(ctx, baseHeight) {
		var batch linkBatch
		if codec.Decode(data, &batch) == nil {
			links = append(links, batch...)
		}
	}
	return links
}
