package accounts

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"unsafe"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/wide"
)

// On a private network each record is hashed with a salt: its position, encrypted under the network's Secret. That is a part of
// the state, and travels in every piece of a snapshot. So whoever may have the accounts has it, every backup has it, and there
// is no further file to hand out or to lose. The state root vouches for it, since no other secret gives the same leaves.

// A Secret is the key from which a private network's salts come. That of an open network is zero.
type Secret ledger.Hash

// maxPrivateAccounts leaves one sibling of every page empty, which is where a piece has the Secret.
const maxPrivateAccounts = maxAccountsWithRefs / 2

// NewSecret draws the secret of a new private network.
func NewSecret() (secret Secret) {
	_, _ = rand.Read(secret[:]) // it never fails
	return secret
}

// devSecret is no more secret than a devnet's keys are.
func devSecret(dev ledger.DevOpening) Secret {
	if !dev.Private {
		return Secret{}
	}
	return sha256.Sum256([]byte("quillway/dev/salts"))
}

// SecretOf reads the secret in the balances file of a genesis.
func SecretOf(balances io.ReaderAt, root ledger.Hash) (Secret, error) {
	_, header, err := ReadPiece(balances, 0, root)
	secret, _ := header.split()
	return secret, err
}

func (h *PieceHeader) secretSlot() *ledger.Hash { return &h.Siblings[topTreeDepth-2] }

// split returns the secret in a page's header, and the page's true siblings.
func (h PieceHeader) split() (secret Secret, siblings [topTreeDepth]ledger.Hash) {
	if h.Accounts <= maxPrivateAccounts {
		secret, *h.secretSlot() = Secret(*h.secretSlot()), ledger.Hash{}
	}
	return secret, h.Siblings
}

// salts hashes the leaves of a private network. It is nil for an open one, whose leaves are hashed whole.
type salts struct {
	secret Secret
	cipher cipher.Block
}

func newSalts(secret Secret) *salts {
	if secret == (Secret{}) {
		return nil
	}
	block, _ := aes.NewCipher(secret[:]) // it fails only for keys of other sizes
	return &salts{secret, block}
}

// A saltedRecord has the size of two hashes, so that records and inner nodes go through the same vector code.
type saltedRecord struct {
	record accountRecord
	salt   [ledger.SaltBytes]byte
}

// A leafHasher gathers leaves, and hashes each level of them in one call. It is for one goroutine.
type leafHasher struct {
	*salts
	whole   []byte // on an open network
	records []saltedRecord
	into    []*ledger.Hash
	nodes   []ledger.Hash
}

// batchLeaves fills the widest vectors at every level, and stays in the first cache.
const batchLeaves = 32

// hasher returns one for about so many leaves.
func (s *salts) hasher(leaves int) *leafHasher {
	leaves = min(leaves, batchLeaves)
	h := &leafHasher{salts: s, into: make([]*ledger.Hash, 0, leaves)}
	if records := leaves * ledger.AccountsPerLeaf; s != nil {
		h.records, h.nodes = make([]saltedRecord, 0, records), make([]ledger.Hash, 2*records)
	} else if wide.SumsSideBySide(leaves) {
		h.whole, h.nodes = make([]byte, 0, leaves*ledger.LeafBytes), make([]ledger.Hash, leaves)
	}
	return h
}

// add has the hash of a page's leaf written to into, by the time that flush returns.
func (h *leafHasher) add(into *ledger.Hash, page int, number uint32, leaf *[ledger.LeafBytes]byte) {
	if h.nodes == nil {
		*into = sha256.Sum256(leaf[:])
		return
	}
	if len(h.into) == cap(h.into) {
		h.flush()
	}
	if h.into = append(h.into, into); h.salts == nil {
		h.whole = append(h.whole, leaf[:]...)
		return
	}
	first := uint64(page)*pageAccounts + uint64(number)*ledger.AccountsPerLeaf
	for slot := range uint32(ledger.AccountsPerLeaf) {
		h.records = append(h.records, saltedRecord{record: *recordIn(leaf[:], slot)})
		salt := h.records[len(h.records)-1].salt[:]
		binary.BigEndian.PutUint64(salt, first+uint64(slot))
		h.cipher.Encrypt(salt, salt)
	}
}

// flush leaves the levels of salted leaves' trees in h.nodes, one after another, from the records' hashes up.
func (h *leafHasher) flush() {
	if len(h.into) == 0 {
		return
	}
	level := h.nodes[:len(h.into)]
	if h.salts == nil {
		wide.SumEach(asArrays(level), h.whole)
	} else {
		level = unsafe.Slice((*ledger.Hash)(unsafe.Pointer(&h.records[0])), 2*len(h.records))
		room := h.nodes
		for range 1 + ledger.HiddenDepth {
			parents := room[:len(level)/2]
			hashPairs(parents, level)
			level, room = parents, room[len(parents):]
		}
	}
	for i, into := range h.into {
		*into = level[i]
	}
	h.whole, h.records, h.into = h.whole[:0], h.records[:0], h.into[:0]
}

// hide takes the neighbours out of a proof, on a private network.
func (s *salts) hide(proof *ledger.AccountProof) {
	if s == nil {
		return
	}
	h, slot := s.hasher(1), int(proof.Position%ledger.AccountsPerLeaf)
	h.add(new(ledger.Hash), int(proof.Position/pageAccounts), uint32(proof.Position%pageAccounts/ledger.AccountsPerLeaf), &proof.Leaf)
	salt := h.records[slot].salt
	h.flush()
	var siblings [ledger.HiddenDepth]ledger.Hash
	for level, nodes := 0, h.nodes; level < len(siblings); level++ {
		siblings[level], nodes = nodes[slot>>level^1], nodes[ledger.AccountsPerLeaf>>level:]
	}
	proof.Hide(salt, siblings)
}
