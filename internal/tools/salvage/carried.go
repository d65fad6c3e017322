package salvage

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A tip carries the blocks that its node has and cannot execute, so that the node that writes the balances has every source.
// These bound it. They cover what a signer keeps beside its votes.
const (
	maxCarriedBlocks = 1 << 14
	maxCarriedBytes  = 256 << 20
)

// A carriedBlock is a certified block in a tip.
type carriedBlock struct {
	Height      uint64 `json:"height"`
	Block       []byte `json:"block"`
	Certificate []byte `json:"certificate"`
}

// carry puts into the tip the blocks above the disk's last.
func (d *disk) carry() error {
	reached, err := d.Chain.Reached()
	if err != nil {
		return err
	}
	var top uint64
	if reached != nil {
		top = reached.Height
	}
	if d.Recent != nil {
		top = max(top, d.Recent.Top())
	}
	isThere := func(head *ledger.Signed) bool { return head != nil }
	for height, bytes := top, 0; height > max(d.tip.Height, top-min(top, maxCarriedBlocks)) && bytes < maxCarriedBytes; height-- {
		if block, signed, _ := d.ownBlock(context.Background(), height, isThere); block != nil {
			d.tip.Later = append(d.tip.Later, carriedBlock{height, codec.Encode(block), codec.Encode(&signed.Certificate)})
			bytes += ledger.TransferBytes(block.Transfers)
		}
	}
	if signed := d.LockedCopy(d.tip.SignedHash); signed != nil && signed.Height > d.tip.Height {
		d.tip.SignedBlock = codec.Encode(signed)
		if parent := d.LockedCopy(signed.Parent); parent != nil && parent.Height > d.tip.Height {
			d.tip.SignedParent = codec.Encode(parent)
		}
	}
	return nil
}

// carries reports whether some tip has the block at a height.
func carries(tips []Tip, height uint64) bool {
	return slices.ContainsFunc(tips, func(t Tip) bool {
		return t.SignedBlock != nil && t.SignedHeight == height || t.SignedParent != nil && t.SignedHeight == height+1 ||
			slices.ContainsFunc(t.Later, func(b carriedBlock) bool { return b.Height == height })
	})
}

// carriedIn returns the source of the certified blocks in some tips.
func carriedIn(tips []Tip) source {
	byHeight := map[uint64][]carriedBlock{}
	for _, t := range tips {
		for _, b := range t.Later {
			byHeight[b.Height] = append(byHeight[b.Height], b)
		}
	}
	return func(_ context.Context, height uint64, passes func(*ledger.Signed) bool) (*ledger.Block, *ledger.Signed, error) {
		for _, carried := range byHeight[height] {
			block, signed := new(ledger.Block), new(ledger.Signed)
			if codec.Decode(carried.Block, block) != nil || codec.Decode(carried.Certificate, &signed.Certificate) != nil {
				continue
			}
			if signed.Head = block.Head; block.MatchesRoot() && passes(signed) {
				return block, signed, nil
			}
		}
		return nil, nil, nil
	}
}

// signedBlocks returns a tip's last signed block and then its parent, as far as it has them. It checks their transfers' signatures,
// since anybody may have written that file and they have no certificates. The chain checks the rest as it executes them.
func (t *Tip) signedBlocks(chainID ledger.Hash) (blocks []*ledger.Block, _ error) {
	for hash, left := t.SignedHash, [][]byte{t.SignedBlock, t.SignedParent}; len(left) > 0 && left[0] != nil; left = left[1:] {
		block := new(ledger.Block)
		if codec.Decode(left[0], block) != nil || block.Hash() != hash {
			return nil, errors.New("it is not the one that it signed; make that tip again")
		}
		if !ledger.AllSignedParallel(chainID, block.Transfers) {
			return nil, errors.New("it has a transfer that its payer did not sign")
		}
		blocks, hash = append(blocks, block), block.Parent
	}
	return blocks, nil
}
