package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"path"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger"
)

// Every proof of a retired set's block has a path to the history root in the block that retired the set. That path needs
// the hashes of the blocks just before the switch, which are in the switch's own segment. So that losing that one segment
// does not cost the proofs of all the set's blocks, the roots over those blocks (their peaks) are also kept apart from it.
// They need no signature, since the switch's header checks them.

const peaksFolder = "switches"

func peaksName(height uint64) string { return fmt.Sprintf("%s/%012d", peaksFolder, height) }

// writePeaks writes the peaks before each change of signers in a segment, largest first, unless the bucket has them.
func (a *Archive) writePeaks(ctx context.Context, heads []ledger.Signed) error {
	leaves := make([]ledger.Hash, len(heads))
	for i := range heads {
		hash := heads[i].Hash()
		leaves[i] = ledger.LeafHash(hash[:])
		if i == 0 || heads[i].Switch == nil || !heads[i].ChangesSigners() {
			continue
		}
		var data []byte
		for rest := leaves[:i]; len(rest) > 0; {
			size := 1 << (bits.Len(uint(len(rest))) - 1)
			peak := ledger.MerkleRoot(rest[:size])
			data, rest = append(data, peak[:]...), rest[size:]
		}
		name := peaksName(heads[i].Height)
		if found, _ := a.get(ctx, name, 0, int64(len(data))); bytes.Equal(found, data) {
			if err := a.bucket.Sync(ctx, path.Dir(name)); err != nil { // its writer may have been killed
				return err
			}
		} else if err := a.put(ctx, name, data); err != nil {
			return err
		}
	}
	return nil
}

// readPeaks returns what writePeaks wrote for a height, by the nodes' indexes in the history tree.
func (a *Archive) readPeaks(ctx context.Context, c *catalog, height uint64) (map[int64]tlog.Hash, error) {
	signed, err := a.chain.Signed(height)
	if err != nil {
		return nil, err
	}
	if signed.Switch == nil || height%SegmentBlocks == 0 {
		return nil, errors.New("no peaks are kept for this block")
	}
	data, err := a.getExactly(ctx, peaksName(height), 0, int64(tlog.HashSize*bits.OnesCount64(height%SegmentBlocks)))
	if err != nil {
		return nil, err
	}
	peaks := map[int64]tlog.Hash{}
	for level := segmentLevel - 1; level >= 0; level-- {
		if height>>level&1 == 1 {
			peaks[tlog.StoredHashIndex(level, int64(height>>level-1))], data = tlog.Hash(data[:tlog.HashSize]), data[tlog.HashSize:]
		}
	}
	root, err := tlog.TreeHash(int64(height), a.nodes(ctx, c, peaks))
	if err == nil && ledger.Hash(root) != signed.History {
		return nil, damaged(peaksName(height))
	}
	return peaks, err
}
