package index

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Every key but the reach is tag:u8 | fingerprint:u64 | place:u64. To change the format, change
// tagReach: the index then rebuilds itself.
const (
	tagAccount = 'a' // of a sender or receiver; the value is the memo's fingerprint, if there is a memo
	tagID      = 'i'
	tagPage    = 'p' // fingerprint 0, and the page's first place; the value is a Page
	tagTenure  = 't' // fingerprint 0, and the first place of a block that carries a mandate
	tagReach   = 'y'

	keyBytes = 1 + 8 + 8
)

// PageTransfers is the number of transfers in a Page, but for a block's last.
const PageTransfers = 64

// Page locates a run of transfers within their block, so that one of them can be read and checked
// without the megabytes around it.
type Page struct {
	FromEnd  uint32 // bytes from the start of the page to the end of the block's transfers
	Bytes    uint32
	Checksum uint32
}

// Code implements codec.Value.
func (p *Page) Code(c *codec.Codec) {
	c.U32(&p.FromEnd)
	c.U32(&p.Bytes)
	c.U32(&p.Checksum)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Matches reports whether data is the page.
func (p Page) Matches(data []byte) bool { return crc32.Checksum(data, castagnoli) == p.Checksum }

func appendKey(to []byte, tag byte, fingerprint uint64, place chain.Place) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(to, tag), fingerprint), uint64(place))
}

func placeOf(key []byte) chain.Place { return chain.Place(binary.BigEndian.Uint64(key[len(key)-8:])) }

func idFingerprint(id ledger.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

func accountFingerprint(account ledger.Key) uint64 { return xxhash.Sum64(account[:]) }

func appendMemoFingerprint(to, memo []byte) []byte {
	if len(memo) == 0 {
		return to
	}
	return binary.BigEndian.AppendUint32(to, uint32(xxhash.Sum64(memo)))
}

// add indexes the block after the part's reach, given the ids of its transfers.
func (p *part) add(block *ledger.Block, ids []ledger.Hash) error {
	next := reach{height: block.Height, hash: block.Hash(), transfers: p.reach.Load().transfers + uint64(len(ids))}

	// The reach is in the same batch as the keys, so no crash leaves one without the other.
	const bytesPerTransfer = 3 * (keyBytes + 7)
	w := writer{batch: p.db.NewBatchWithSize(256 + bytesPerTransfer*len(ids)), block: block}
	defer w.batch.Close()
	w.accounts()
	w.ids(ids)
	w.pages()
	if block.Mandate != nil {
		w.set(tagTenure, entry{}, nil)
	}
	_ = w.batch.Set([]byte{tagReach}, codec.Encode(&next), nil) // only an indexed batch can fail
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	p.reach.Store(&next)
	return nil
}

// A writer lays out one block's keys in order, which Pebble takes faster even with the sorting.
type writer struct {
	batch *pebble.Batch
	block *ledger.Block
	key   [keyBytes]byte
}

type entry struct {
	fingerprint uint64
	position    int
}

func sorted(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int {
		if a.fingerprint != b.fingerprint {
			return cmp.Compare(a.fingerprint, b.fingerprint)
		}
		return a.position - b.position
	})
	return entries
}

func (w *writer) set(tag byte, e entry, value []byte) {
	_ = w.batch.Set(appendKey(w.key[:0], tag, e.fingerprint, chain.At(w.block.Height, e.position)), value, nil)
}

func (w *writer) accounts() {
	entries := make([]entry, 0, 2*len(w.block.Transfers))
	for i, t := range w.block.Transfers {
		entries = append(entries, entry{accountFingerprint(t.From()), i}, entry{accountFingerprint(t.To()), i})
	}
	var memo []byte
	for _, e := range slices.Compact(sorted(entries)) {
		memo = appendMemoFingerprint(memo[:0], w.block.Transfers[e.position].Memo())
		w.set(tagAccount, e, memo)
	}
}

func (w *writer) ids(ids []ledger.Hash) {
	entries := make([]entry, len(ids))
	for i, id := range ids {
		entries[i] = entry{idFingerprint(id), i}
	}
	for _, e := range sorted(entries) {
		w.set(tagID, e, nil)
	}
}

func (w *writer) pages() {
	position, left := 0, ledger.TransferBytes(w.block.Transfers)
	for transfers := range slices.Chunk(w.block.Transfers, PageTransfers) {
		page := Page{FromEnd: uint32(left), Bytes: uint32(ledger.TransferBytes(transfers))}
		for _, t := range transfers {
			page.Checksum = crc32.Update(page.Checksum, castagnoli, t)
		}
		w.set(tagPage, entry{position: position}, codec.Encode(&page))
		position, left = position+PageTransfers, left-int(page.Bytes)
	}
}
