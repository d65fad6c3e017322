package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger/codec"
)

const bundleMark = "QWu1"

// Bounds on a bundle.
const (
	MaxBundleBlocks   = 64
	MaxBundledInBlock = 8192
)

// A Bundle holds the receipts of many transfers, with what they share written once. Checking it costs
// one certificate for each block, not one for each transfer.
type Bundle struct {
	Switches Lineage // all that its receipts have
	Blocks   []BundledBlock
}

// A BundledBlock is some of one block's transfers.
type BundledBlock struct {
	Transfers   []Placed // in the block's order
	Hashes      []Hash   // as OtherSubtrees gives them
	Header      Header
	Certificate Certificate
	Settlement  *Settlement
	Retirement  []Hash
}

// Placed is a transfer and its position in its block.
type Placed struct {
	Position uint32
	Transfer Transfer
}

// Top is the highest block that its receipts name.
func (b *BundledBlock) Top() uint64 { return topOf(&b.Header, b.Settlement).Height }

// OtherSubtrees returns, from left to right, the largest subtrees of a block that hold none of these
// transfers, each as its first position and the one after its last. Their roots complete the tree.
func OtherSubtrees(count int, transfers []Placed) [][2]int {
	return otherSubtrees(nil, 0, count, transfers)
}

func otherSubtrees(found [][2]int, low, high int, transfers []Placed) [][2]int {
	switch {
	case len(transfers) == 0:
		return append(found, [2]int{low, high})
	case high-low == 1:
		return found
	}
	middle, left := splitSubtree(low, high, transfers)
	return otherSubtrees(otherSubtrees(found, low, middle, transfers[:left]), middle, high, transfers[left:])
}

// splitSubtree returns where a subtree's right half begins, and how many of the transfers lie before that.
func splitSubtree(low, high int, transfers []Placed) (middle, left int) {
	middle = low + leftSize(high-low)
	left, _ = slices.BinarySearchFunc(transfers, middle, func(t Placed, middle int) int { return cmp.Compare(int(t.Position), middle) })
	return middle, left
}

// paths returns each transfer's Merkle path, having checked that they lead to the header's root.
func (b *BundledBlock) paths() ([][]Hash, error) {
	const maxCount = 1 << 24 // more than any block holds, and safe in an int of 32 bits
	for i, t := range b.Transfers {
		if b.Header.Count > maxCount || t.Position >= b.Header.Count || i > 0 && t.Position <= b.Transfers[i-1].Position {
			return nil, errors.New("the positions do not rise within the block")
		}
	}
	if len(b.Transfers) == 0 || len(b.Hashes) != len(OtherSubtrees(int(b.Header.Count), b.Transfers)) {
		return nil, errors.New("the hashes do not complete the block's tree")
	}
	hashes := b.Hashes
	var climb func(low, high int, transfers []Placed, paths [][]Hash) Hash
	climb = func(low, high int, transfers []Placed, paths [][]Hash) (root Hash) {
		switch {
		case len(transfers) == 0:
			root, hashes = hashes[0], hashes[1:]
			return root
		case high-low == 1:
			return LeafHash(transfers[0].Transfer)
		}
		middle, n := splitSubtree(low, high, transfers)
		left := climb(low, middle, transfers[:n], paths[:n])
		right := climb(middle, high, transfers[n:], paths[n:])
		for i := range paths {
			if i < n {
				paths[i] = append(paths[i], right)
			} else {
				paths[i] = append(paths[i], left)
			}
		}
		return Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
	}
	paths := make([][]Hash, len(b.Transfers))
	if climb(0, int(b.Header.Count), b.Transfers, paths) != b.Header.TransferRoot {
		return nil, errors.New("the transfers are not in the block")
	}
	return paths, nil
}

// Verified is a receipt that has been checked, and what it proves.
type Verified struct {
	*Proven
	Proof *Receipt // Proof.Bytes() is what to keep, and to show to others
}

// Bundle checks all that Receipt would of each transfer, on every core. It returns their receipts block
// by block, and each of those holds by itself.
func (v *Verifier) Bundle(bundle *Bundle) ([][]Verified, error) {
	for i := 1; i < len(bundle.Blocks); i++ {
		if bundle.Blocks[i].Header.Height <= bundle.Blocks[i-1].Header.Height {
			return nil, errors.New("the blocks do not rise")
		}
	}
	if _, err := v.learn(bundle.Switches); err != nil {
		return nil, err
	}
	blocks := make([][]Verified, len(bundle.Blocks))
	err := inParallel(len(blocks), func(i int) (err error) {
		block := &bundle.Blocks[i]
		blocks[i], err = v.bundledBlock(block)
		if err != nil {
			return fmt.Errorf("block %d: %w", block.Header.Height, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return blocks, nil
}

func (v *Verifier) bundledBlock(b *BundledBlock) ([]Verified, error) {
	paths, err := b.paths()
	if err != nil {
		return nil, err
	}
	chainID, transfers, verified := v.genesis.ChainID(), make([]Transfer, len(paths)), make([]Verified, len(paths))
	for i, t := range b.Transfers {
		transfers[i], err = ParseTransfer(t.Transfer)
		if err != nil {
			return nil, err
		}
		verified[i].Proof = &Receipt{
			Transfer: t.Transfer, Position: t.Position, Path: paths[i],
			Header: b.Header, Certificate: b.Certificate, Settlement: b.Settlement, Retirement: b.Retirement,
		}
	}
	// The first receipt proves all that the others share with it.
	first, err := v.Receipt(verified[0].Proof)
	if err != nil {
		return nil, err
	}
	if !AllSignedParallel(chainID, transfers[1:]) {
		return nil, errors.New("a sender did not sign its transfer for this genesis")
	}
	for i, t := range transfers {
		proven := *first
		proven.ID, proven.Transfer = t.ID(chainID), t
		verified[i].Proven, verified[i].Proof.Switches = &proven, first.Switches
	}
	return verified, nil
}

// ParseBundle reads a bundle's binary form. It does not check it.
func ParseBundle(data []byte) (*Bundle, error) {
	b := new(Bundle)
	err := codec.Decode(data, b)
	if err != nil {
		return nil, fmt.Errorf("not a bundle of receipts: %w", err)
	}
	return b, nil
}

// Code implements codec.Value.
func (b *Bundle) Code(c *codec.Codec) {
	codeMark(c, bundleMark)
	b.Switches.Code(c)
	codec.List(c, &b.Blocks, MaxBundleBlocks)
}

// Code implements codec.Value.
func (b *BundledBlock) Code(c *codec.Codec) {
	codec.List(c, &b.Transfers, MaxBundledInBlock)
	codec.List(c, &b.Hashes, 24*MaxBundledInBlock)
	b.Header.Code(c)
	b.Certificate.Code(c)
	codec.Optional(c, &b.Settlement)
	codec.List(c, &b.Retirement, maxPathHashes)
}

// Code implements codec.Value.
func (p *Placed) Code(c *codec.Codec) {
	c.U32(&p.Position)
	c.Bytes((*[]byte)(&p.Transfer), MaxBulkBytes)
}
