package gateway

import (
	"cmp"
	"encoding/hex"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// ProofParams ask for the proof in the reply to a submission, which saves a wallet a round trip.
//
// Only blocks that are in memory are proven this way, so a sender cannot choose the cost by sending old transfers
// again. A proof that cannot be made, or that the client has no room for, is left out and never fails the reply.
type ProofParams struct {
	KnownSignersParam
	Proof bool `query:"proof" doc:"Add the proof of what is confirmed. It is left out for a transfer that was confirmed long ago."`
}

// attachedReceipt returns a transfer's receipt in hex, or nothing.
func (req *request) attachedReceipt(l *lookup, v verdict, known string) string {
	if l.entry == nil || v.state.block(v.Height) == nil {
		return ""
	}
	receipt, err := req.buildReceipt(v.state, l.entry, known)
	if err != nil {
		return ""
	}
	return req.attach(receipt)
}

// attachedBundle returns the bundle of a batch's confirmed transfers in hex, or nothing.
func (req *request) attachedBundle(s submission, lookups []*lookup, results []api.Result) string {
	b := bundler{request: req, state: req.now(), in: &bundleInput{KnownSignersParam: KnownSignersParam{s.knownSigners}, Status: cmp.Or(s.goal.status, api.Confirmed)}}
	var entries []*entry
	for i, l := range lookups {
		if height := results[i].Height; height <= b.state.shownHeight() && b.state.block(height) != nil {
			entries = append(entries, l.entry)
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.place, b.place) })
	for _, e := range slices.CompactFunc(entries, func(a, b *entry) bool { return a.place == b.place }) {
		if e.place.Height() != b.height && b.closeBlock() != nil {
			return ""
		}
		if len(b.bundle.Blocks) == ledger.MaxBundleBlocks {
			break
		}
		b.open, b.height = append(b.open, ledger.Placed{Position: uint32(e.place.Position()), Transfer: e.transfer}), e.place.Height()
	}
	if len(entries) == 0 || b.closeBlock() != nil {
		return ""
	}
	return req.attach(&b.bundle)
}

func (req *request) attach(proof codec.Value) string {
	data := codec.Encode(proof)
	if req.hold(4*len(data)) != nil { // in hex, and again in the reply
		return ""
	}
	return hex.EncodeToString(data)
}

// A merkleTree is every node of a block's tree, level by level from the leaves. It takes 64 bytes for each
// transfer, and with it a proof costs no hashing.
type merkleTree [][]ledger.Hash

func newMerkleTree(level []ledger.Hash) merkleTree {
	tree := merkleTree{level}
	for len(level) > 1 {
		above := make([]ledger.Hash, (len(level)+1)/2)
		above[len(above)-1] = level[len(level)-1] // a node with no sibling moves up as it is
		for i := range len(level) / 2 {
			above[i] = ledger.Hash(tlog.NodeHash(tlog.Hash(level[2*i]), tlog.Hash(level[2*i+1])))
		}
		tree, level = append(tree, above), above
	}
	return tree
}

// path is ledger.MerklePath.
func (t merkleTree) path(position int) []ledger.Hash {
	path := make([]ledger.Hash, 0, len(t))
	for depth, level := range t {
		if sibling := position>>depth ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// roots returns the root of each subtree that ledger.OtherSubtrees named.
func (t merkleTree) roots(subtrees [][2]int) []ledger.Hash {
	roots := make([]ledger.Hash, len(subtrees))
	for i, subtree := range subtrees {
		depth := bits.Len(uint(subtree[1] - subtree[0] - 1))
		roots[i] = t[depth][subtree[0]>>depth]
	}
	return roots
}
