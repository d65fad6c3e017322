package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger/codec"
)

// BaseHeader is a base block's header in Bitcoin's format. The simulated base chain uses it too,
// so that one kind of receipt serves both. Hashes keep the byte order that SHA-256 gives them,
// which is the reverse of how Bitcoin's tools print them. Its text form is hex.
type BaseHeader [80]byte

// NewBaseHeader lays out a header whose nonce is still to be found.
func NewBaseHeader(parent, root Hash, at time.Time, bits uint32) (h BaseHeader) {
	binary.LittleEndian.PutUint32(h[0:], 4)
	copy(h[4:], parent[:])
	copy(h[36:], root[:])
	binary.LittleEndian.PutUint32(h[68:], uint32(at.Unix()))
	binary.LittleEndian.PutUint32(h[72:], bits)
	return h
}

// BaseHash is the base chain's hash function: SHA-256 twice.
func BaseHash(data []byte) Hash {
	once := sha256.Sum256(data)
	return sha256.Sum256(once[:])
}

// Hash identifies the base block.
func (h *BaseHeader) Hash() Hash { return BaseHash(h[:]) }

// Parent is the hash of the base block before.
func (h *BaseHeader) Parent() Hash { return Hash(h[4:]) }

// Root is the Merkle root of the base block's transactions.
func (h *BaseHeader) Root() Hash { return Hash(h[36:]) }

// Time is when the miner says it made the block.
func (h *BaseHeader) Time() time.Time { return time.Unix(int64(binary.LittleEndian.Uint32(h[68:])), 0) }

// Bits is the compact form of the target that the hash must not exceed.
func (h *BaseHeader) Bits() uint32 { return binary.LittleEndian.Uint32(h[72:]) }

// SetNonce changes the field that miners search through.
func (h *BaseHeader) SetNonce(nonce uint32) { binary.LittleEndian.PutUint32(h[76:], nonce) }

// CheckWork checks the proof of work, against a target no easier than easiestBits.
func (h *BaseHeader) CheckWork(easiestBits uint32) error { return h.checkWork(target(easiestBits)) }

// CheckWorkAfter checks the proof of work of the block at a height. A target easier than
// easiestBits passes only as Bitcoin's own can get there: four times easier than its parent's at
// every 2,016th height, and never between. So a real fall in difficulty is followed, and a base
// node that lies must still pay for its blocks.
func (h *BaseHeader) CheckWorkAfter(parent *BaseHeader, height uint64, easiestBits uint32) error {
	const retargetBlocks, retargetBits = 2016, 2
	limit := target(parent.Bits())
	if height%retargetBlocks == 0 {
		limit.Lsh(limit, retargetBits)
	}
	return h.checkWork(slices.MaxFunc([]*big.Int{limit, target(easiestBits)}, (*big.Int).Cmp))
}

func (h *BaseHeader) checkWork(easiest *big.Int) error {
	hash, limit := h.Hash().Reversed(), target(h.Bits())
	if limit.Sign() == 0 || limit.Cmp(easiest) > 0 {
		return errors.New("the base header's target is easier than the genesis and its parent allow")
	}
	if new(big.Int).SetBytes(hash[:]).Cmp(limit) > 0 {
		return errors.New("the base header's hash does not meet its target")
	}
	return nil
}

// Work is the number of hashes that a block with this target takes on average.
func (h *BaseHeader) Work() Work {
	space := new(big.Int).Lsh(big.NewInt(1), 256)
	return workOfBig(space.Div(space, new(big.Int).Add(target(h.Bits()), big.NewInt(1))))
}

// target expands compact bits: a byte of length, a sign bit and 23 bits of digits.
func target(bits uint32) *big.Int {
	if bits&0x800000 != 0 {
		return new(big.Int)
	}
	n := big.NewInt(int64(bits & 0x7fffff))
	return n.Rsh(n.Lsh(n, 8*uint(bits>>24)), 24)
}

// MarshalText implements encoding.TextMarshaler.
func (h BaseHeader) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *BaseHeader) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// Code implements codec.Value.
func (h *BaseHeader) Code(c *codec.Codec) { c.Fixed(h[:]) }

// BaseMerkle returns Bitcoin's Merkle root of transaction hashes, and the path of one of them.
func BaseMerkle(hashes []Hash, index int) (root Hash, path []Hash) {
	if len(hashes) == 0 {
		return Hash{}, nil
	}
	tree := NewBaseTree(hashes)
	return tree[len(tree)-1][0], tree.Path(index)
}

// A BaseTree is the levels of a base block's Merkle tree, from its transactions' hashes up to its root.
type BaseTree [][]Hash

// NewBaseTree builds the tree once, for a caller that wants many paths.
func NewBaseTree(hashes []Hash) BaseTree {
	tree := BaseTree{hashes}
	for level := hashes; len(level) > 1; level = tree[len(tree)-1] {
		above := make([]Hash, (len(level)+1)/2)
		for i := range above {
			above[i] = basePair(level[2*i], level[min(2*i+1, len(level)-1)])
		}
		tree = append(tree, above)
	}
	return tree
}

// Path returns the siblings on the way from a transaction to the root.
func (t BaseTree) Path(index int) (path []Hash) {
	for _, level := range t[:len(t)-1] {
		path = append(path, level[min(index^1, len(level)-1)])
		index /= 2
	}
	return path
}

// BaseRootFromPath returns the root that a transaction's hash and path lead to.
func BaseRootFromPath(hash Hash, index uint32, path []Hash) Hash {
	for _, sibling := range path {
		if index%2 == 0 {
			hash = basePair(hash, sibling)
		} else {
			hash = basePair(sibling, hash)
		}
		index /= 2
	}
	return hash
}

func basePair(left, right Hash) Hash { return BaseHash(append(left[:], right[:]...)) }
