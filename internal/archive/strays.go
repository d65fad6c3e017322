package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A stray is a block that the disk has in a blank (blank.go). No segment can hold it, for want of the other heads, and it
// may be the last copy. So it goes to the bucket by itself before it leaves the disk, and into its segment if the heads turn up.

func strayName(head *ledger.Head) string {
	hash := head.Hash()
	return fmt.Sprintf("strays/%012d-%x", head.Height, hash[:16])
}

var errKeptOnDisk = errors.New("no later block leaves the disk")

// saveStrays fails unless the bucket has given back all the transfers that the disk has in a segment of the blank.
func (a *Archive) saveStrays(ctx context.Context, segment uint64) error {
	for height := segment * SegmentBlocks; height < (segment+1)*SegmentBlocks; height++ {
		block, err := a.chain.Block(height)
		if errors.Is(err, chain.ErrUnread) {
			return fmt.Errorf("block %d is not in the bucket, and cannot be read from the disk; to give it up, stop this gateway, and move its "+
				"file out of bodies: %w", height, errKeptOnDisk)
		}
		if err != nil || block.Count == 0 {
			continue
		}
		if err := a.put(ctx, strayName(&block.Head), codec.Encode(block)); err != nil {
			return fmt.Errorf("block %d: %w: %w", height, err, errKeptOnDisk)
		}
	}
	return nil
}

// readStray returns nil unless the bucket has the block behind a checked head as a stray.
func (a *Archive) readStray(ctx context.Context, head *ledger.Head) (*ledger.Block, error) {
	mostBytes := len(codec.Encode(&ledger.Block{Head: *head})) + min(int(head.Count)*ledger.MaxTransferBytes, ledger.MaxBlockBytes)
	data, err := a.get(ctx, strayName(head), 0, int64(mostBytes))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	var block ledger.Block
	decodes := codec.Decode(data, &block) == nil
	if block.Head = *head; !decodes || !block.MatchesRoot() {
		return nil, nil
	}
	return &block, nil
}
