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
	var signed [][]byte
	for b := d.LockedCopy(d.tip.SignedHash); b != nil && b.Height > d.tip.Height; b = d.LockedCopy(b.Parent) {
		if len(signed) >= 2 && carries([]Tip{d.tip}, b.Height) {
			break
		}
		signed = append(signed, codec.Encode(b))
	}
	for i, block := range signed {
		switch i {
		case 0:
			d.tip.SignedBlock = block
		case 1:
			d.tip.SignedParent = block
		default:
			d.tip.SignedAncestors = append(d.tip.SignedAncestors, block)
		}
	}
	return nil
}

// signedBranch returns the tip's last signed block and then its ancestors, as far as it has them.
func (t *Tip) signedBranch() [][]byte {
	branch := append([][]byte{t.SignedBlock, t.SignedParent}, t.SignedAncestors...)
	if end := slices.IndexFunc(branch, func(b []byte) bool { return b == nil }); end >= 0 {
		return branch[:end]
	}
	return branch
}

// carries reports whether some tip has the block at a height.
func carries(tips []Tip, height uint64) bool {
	return slices.ContainsFunc(tips, func(t Tip) bool {
		return height <= t.SignedHeight && t.SignedHeight-height < uint64(len(t.signedBranch())) ||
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

// signedBlocks decodes a tip's signedBranch. It checks their transfers' signatures,
// since anybody may have written that file and they have no certificates. The chain checks the rest as it executes them.
func (t *Tip) signedBlocks(chainID ledger.Hash) (blocks []*ledger.Block, _ error) {
	for hash, left := t.SignedHash, t.signedBranch(); len(left) > 0; left = left[1:] {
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
