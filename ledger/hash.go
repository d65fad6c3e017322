// Package ledger holds Quillway's public formats and the ways to check them: transfers, blocks,
// certificates, mandates, anchors and receipts. It is all that a wallet needs in order to trust no
// gateway. It touches no clock or socket, and knows nothing of how nodes come to agree.
//
// docs/reference/formats.md gives every layout byte by byte.
package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/wide"
)

// Hash is a SHA-256 digest. Its text form is hex.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns enough of the hash for a person to recognise it.
func (h Hash) Short() string { return hex.EncodeToString(h[:4]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Codec) { c.Fixed(h[:]) }

func decodeHex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hex digits, got %d", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// tagged prefixes an encoding with its kind, so that bytes hashed or signed as one kind of thing
// can never pass for another.
func tagged(kind string, context []byte, v codec.Value) []byte {
	buffer := append(make([]byte, 0, 384), "quillway/"+kind+"/v1"...)
	return codec.Append(append(buffer, context...), v)
}

func hashOf(kind string, v codec.Value) Hash { return sha256.Sum256(tagged(kind, nil, v)) }

// What RFC 6962 puts before a leaf, and before the children of an inner node.
const leafPrefix, nodePrefix = 0, 1

// LeafHash is the RFC 6962 hash of one leaf.
func LeafHash(data []byte) Hash {
	return sha256.Sum256(append(make([]byte, 1, 256), data...))
}

// MerkleRoot is the RFC 6962 root over leaf hashes.
func MerkleRoot(leaves []Hash) Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return leaves[0]
	}
	if wide.SumsSideBySide(len(leaves) / 2) {
		return MerkleRoot(merkleParents(leaves))
	}
	split := leftSize(len(leaves))
	return Hash(tlog.NodeHash(tlog.Hash(MerkleRoot(leaves[:split])), tlog.Hash(MerkleRoot(leaves[split:]))))
}

// merkleParents returns the level above some nodes, which has the same root. A last node with no sibling moves up as it is.
func merkleParents(nodes []Hash) []Hash {
	parents := make([]Hash, (len(nodes)+1)/2)
	parents[len(parents)-1] = nodes[len(nodes)-1]
	var hasher wide.Hasher
	var pair [2 * len(Hash{})]byte
	for i := range len(nodes) / 2 {
		copy(pair[copy(pair[:], nodes[2*i][:]):], nodes[2*i+1][:])
		hasher.Add((*[32]byte)(&parents[i]), nodePrefix, pair[:])
	}
	hasher.Flush()
	return parents
}

// MerklePath returns the siblings of a leaf, from the bottom up.
func MerklePath(leaves []Hash, index int) []Hash {
	if len(leaves) <= 1 {
		return nil
	}
	split := leftSize(len(leaves))
	if index < split {
		return append(MerklePath(leaves[:split], index), MerkleRoot(leaves[split:]))
	}
	return append(MerklePath(leaves[split:], index-split), MerkleRoot(leaves[:split]))
}

// MerklePaths returns the root, and the path of every leaf, for the cost of one.
func MerklePaths(leaves []Hash) (root Hash, paths [][]Hash) {
	if len(leaves) <= 1 {
		return MerkleRoot(leaves), make([][]Hash, len(leaves))
	}
	split := leftSize(len(leaves))
	left, leftPaths := MerklePaths(leaves[:split])
	right, rightPaths := MerklePaths(leaves[split:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, right))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, left))
	}
	return MerkleRoot([]Hash{left, right}), paths
}

// CheckMerklePath checks that leaf is number index of the count leaves under root.
func CheckMerklePath(root, leaf Hash, index, count uint64, path []Hash) error {
	if count >= 1<<62 || index >= count {
		return fmt.Errorf("there is no leaf %d among %d", index, count)
	}
	proof := make(tlog.RecordProof, len(path))
	for i, sibling := range path {
		proof[i] = tlog.Hash(sibling)
	}
	return tlog.CheckRecord(proof, int64(count), tlog.Hash(root), int64(index), tlog.Hash(leaf))
}

// CheckMerkleGrowth is CheckMerklePath, and also checks that earlier is the root of the leaves before that one, of which there
// must be some. The path's left siblings cover just those.
func CheckMerkleGrowth(earlier, root, leaf Hash, index, count uint64, path []Hash) error {
	if err := CheckMerklePath(root, leaf, index, count, path); err != nil {
		return err
	}
	var left []Hash // from the top down
	at, size := int(index), int(count)
	for _, sibling := range slices.Backward(path) {
		if split := leftSize(size); at < split {
			size = split
		} else {
			left, at, size = append(left, sibling), at-split, size-split
		}
	}
	for i := len(left) - 2; i >= 0; i-- {
		left[i] = Hash(tlog.NodeHash(tlog.Hash(left[i]), tlog.Hash(left[i+1])))
	}
	if len(left) == 0 || left[0] != earlier {
		return fmt.Errorf("the first %d leaves are not those of the earlier tree", index)
	}
	return nil
}

// leftSize is the largest power of two below n.
func leftSize(n int) int {
	size := 1
	for 2*size < n {
		size *= 2
	}
	return size
}
