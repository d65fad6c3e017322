// Package ledger holds Quillway's public formats and the ways to check them: transfers, blocks,
// certificates, mandates, anchors and receipts. It is all that a wallet needs in order to trust no
// gateway. It touches no clock or socket, and knows nothing of how nodes come to agree.
//
// Most programs use package client, and need only these names from here:
//
//   - [ParseGenesis] and [Genesis], for the one file that a wallet trusts.
//   - [Key], [ParseAddress], [KeyOf] and [Policy], for accounts.
//   - [Transfer], [TransferKind], [Settings] and [Currency], to show what was paid and at what price.
//   - [Order], for a transfer that is signed on several machines.
//   - [ParseReceipt], [Receipt.Verify], [Proven] and [Checkpoints], to check a receipt offline.
//   - [DevKey] and [DevOwner], for the accounts of a devnet.
//
// A client of your own also needs [Payment] to sign, and [Verifier] to check the other proofs.
//
// The rest is here because proofs are made of it, or because nodes and auditors read the same bytes:
// blocks, votes, mandates, bids, anchors and the Merkle trees. A wallet never has to name any of it.
//
// docs/formats.md gives every layout byte by byte.
package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger/codec"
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
	split := leftSize(len(leaves))
	return Hash(tlog.NodeHash(tlog.Hash(MerkleRoot(leaves[:split])), tlog.Hash(MerkleRoot(leaves[split:]))))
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

// leftSize is the largest power of two below n.
func leftSize(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }

// A MerkleTree is every node of a tree, level by level from the leaves. It takes 64 bytes for each leaf,
// and with it a proof costs no hashing.
type MerkleTree [][]Hash

// NewMerkleTree keeps the slice of leaves.
func NewMerkleTree(leaves []Hash) MerkleTree {
	tree := MerkleTree{leaves}
	for level := leaves; len(level) > 1; {
		above := make([]Hash, (len(level)+1)/2)
		above[len(above)-1] = level[len(level)-1] // a node with no sibling moves up as it is
		for i := range len(level) / 2 {
			above[i] = Hash(tlog.NodeHash(tlog.Hash(level[2*i]), tlog.Hash(level[2*i+1])))
		}
		tree, level = append(tree, above), above
	}
	return tree
}

// Path is MerklePath.
func (t MerkleTree) Path(index int) []Hash {
	path := make([]Hash, 0, len(t))
	for depth, level := range t {
		if sibling := index>>depth ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// Roots returns the root of each subtree that OtherSubtrees named.
func (t MerkleTree) Roots(subtrees [][2]int) []Hash {
	roots := make([]Hash, len(subtrees))
	for i, subtree := range subtrees {
		depth := bits.Len(uint(subtree[1] - subtree[0] - 1))
		roots[i] = t[depth][subtree[0]>>depth]
	}
	return roots
}
