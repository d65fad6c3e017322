package peer

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	recordTag      = "quillway/address/v1"
	maxRecordBytes = len(ledger.Key{}) + 8 + 1 + 4 + ledger.MaxAddressBytes + len(ledger.Signature{})
	// maxRecords is more than any network has members that can be dialled.
	maxRecords = 2048
	// MaxAddressBookBytes bounds what AddressBook.Encode returns.
	MaxAddressBookBytes = int64(4 + maxRecords*maxRecordBytes)
)

// An addressRecord is a node's signed word on where it can be dialled. It never changes once it is signed.
type addressRecord struct {
	key      ledger.Key
	sequence uint64
	// advertised is true if an operator gave the address. Otherwise it is where the node's connections come from, which a
	// node behind a proxy may want no stranger to know.
	advertised bool
	address    string
	signature  ledger.Signature
}

// Code implements codec.Value.
func (r *addressRecord) Code(c *codec.Codec) {
	r.key.Code(c)
	c.U64(&r.sequence)
	c.Bool(&r.advertised)
	c.String(&r.address, ledger.MaxAddressBytes)
	c.Fixed(r.signature[:])
}

func (r *addressRecord) message(chainID ledger.Hash) []byte {
	encoded := codec.Encode(r)
	return slices.Concat([]byte(recordTag), chainID[:], encoded[:len(encoded)-len(r.signature)])
}

// supersedes breaks a tie by the signatures, so that all nodes pick the same record, and its author learns if that is the wrong one.
func (r *addressRecord) supersedes(old *addressRecord) bool {
	return old == nil || cmp.Or(cmp.Compare(r.sequence, old.sequence), bytes.Compare(r.signature[:], old.signature[:])) > 0
}

type recordList []addressRecord

// Code implements codec.Value.
func (l *recordList) Code(c *codec.Codec) { codec.List(c, (*[]addressRecord)(l), maxRecords) }

// An AddressBook has the newest address record that a node has seen of each member, and of itself. It is safe for concurrent use.
type AddressBook struct {
	chainID ledger.Hash

	mu      sync.Mutex
	records map[ledger.Key]*addressRecord
}

// NewAddressBook returns an empty one.
func NewAddressBook(chainID ledger.Hash) *AddressBook {
	return &AddressBook{chainID: chainID, records: map[ledger.Key]*addressRecord{}}
}

// Encode returns all the records, for Merge. Books with the same records give the same bytes.
func (b *AddressBook) Encode() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	list := make(recordList, 0, len(b.records))
	for _, r := range b.records {
		list = append(list, *r)
	}
	slices.SortFunc(list, func(a, b addressRecord) int { return bytes.Compare(a.key[:], b.key[:]) })
	return codec.Encode(&list)
}

// Merge takes the newer records of a saved book, which may be old, damaged or forged. They need not be members', since a
// node that has lost its data does not yet know who those are.
func (b *AddressBook) Merge(saved []byte) {
	var list recordList
	if codec.Decode(saved, &list) == nil {
		for _, r := range list {
			b.add(r)
		}
	}
}

func (b *AddressBook) find(key ledger.Key) *addressRecord {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.records[key]
}

// highestSequence rises with the clock, so that no record is the last word: whatever a thief has signed with a node's key, the node can
// soon sign a higher one. It is far above any clock's time.
func highestSequence() uint64 { return 1<<62 + uint64(max(time.Now().UnixMilli(), 0)) }

// add keeps a record if it is genuine and the newest.
func (b *AddressBook) add(r addressRecord) {
	if r.sequence > highestSequence() || !r.supersedes(b.find(r.key)) || !r.key.Verify(r.message(b.chainID), r.signature) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.records[r.key]; r.supersedes(old) && (old != nil || len(b.records) < maxRecords) {
		b.records[r.key] = &r
	}
}

// sign makes the node's own record name an address. The sequence is the clock, or one above the newest record that the node
// has been shown of its own. So neither an old disk nor a wrong clock leaves an old address in force.
func (b *AddressBook) sign(private ed25519.PrivateKey, address string, advertised bool) {
	r := addressRecord{key: ledger.KeyOf(private), sequence: uint64(max(time.Now().UnixMilli(), 0)), advertised: advertised, address: address}
	if old := b.find(r.key); old != nil {
		if old.address == address && old.advertised == advertised {
			return
		}
		r.sequence = max(r.sequence, old.sequence+1)
	}
	r.signature = ledger.Signature(ed25519.Sign(private, r.message(b.chainID)))
	b.add(r)
}

// makeRoom drops the records that are not needed, if the book is full. Bids bring new members all the time.
func (b *AddressBook) makeRoom(needed func(ledger.Key) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.records) == maxRecords {
		maps.DeleteFunc(b.records, func(key ledger.Key, _ *addressRecord) bool { return !needed(key) })
	}
}
