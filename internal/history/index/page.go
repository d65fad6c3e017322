package index

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// PageTransfers is the number of transfers in a Page, but for a block's last.
const PageTransfers = 64

// Page locates a run of transfers within their block, so that one of them can be read and checked
// without the megabytes around it. A block's record has no rows of bulk transfers, so those take none of a page's bytes.
type Page struct {
	FromEnd  uint32 // bytes from the start of the page to the end of the block's transfers
	Bytes    uint32
	Checksum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Matches reports whether data is the page.
func (p Page) Matches(data []byte) bool { return crc32.Checksum(data, castagnoli) == p.Checksum }

// Each page has an entry. Its key is above all fingerprints, and says which page it is. Its place is that of its
// block, plus FromEnd and Checksum as one number. Bytes follows from the next page's entry.
func pageKey(place chain.Place) uint64 { return 1<<63 | uint64(place/PageTransfers) }

// A page that begins with a row has a second entry, whose place is that of the row's bulk transfer.
func bulkKey(place chain.Place) uint64 { return 1<<62 | pageKey(place) }

func appendPageEntries(entries []runs.Entry, b *ledger.Block) []runs.Entry {
	var bulks []runs.Entry
	var lastSigned chain.Place
	place, left := chain.At(b.Height, 0), ledger.TransferBytes(ledger.WithoutRows(b.Transfers))
	for transfers := range slices.Chunk(b.Transfers, PageTransfers) {
		if transfers[0].IsRow() {
			bulks = append(bulks, runs.Entry{Key: bulkKey(place), Place: lastSigned})
		}
		var checksum uint32
		var size int
		for i, t := range transfers {
			if !t.IsRow() {
				checksum, size, lastSigned = crc32.Update(checksum, castagnoli, t), size+len(t), place+chain.Place(i)
			}
		}
		entries = append(entries, runs.Entry{Key: pageKey(place), Place: chain.At(b.Height, 0) + chain.Place(left)<<32 + chain.Place(checksum)})
		place, left = place+PageTransfers, left-size
	}
	return append(entries, bulks...)
}

// Page returns the page that holds a place.
func (x *Index) Page(place chain.Place) (Page, error) {
	key, block := pageKey(place), chain.Span{First: place.Height(), Last: place.Height()}
	entries, err := x.collect(block, runs.Entry{Key: key}, runs.Entry{Key: key + 2}, 2, false)
	if err != nil {
		return Page{}, err
	} else if len(entries) == 0 || entries[0].Key != key {
		return Page{}, fmt.Errorf("block %d has no transfer %d", place.Height(), place.Position())
	}
	var values [2]chain.Place // the second stays zero after a block's last page
	for i, e := range entries {
		values[i] = e.Place - chain.At(place.Height(), 0)
	}
	fromEnd := uint32(values[0] >> 32)
	page := Page{FromEnd: fromEnd, Bytes: fromEnd - uint32(values[1]>>32), Checksum: uint32(values[0])}
	return page, nil
}

// BulkBefore returns the place of the bulk transfer with whose rows a place's page begins, or 0. That is the last on its own page to
// have bytes.
func (x *Index) BulkBefore(place chain.Place) (chain.Place, error) {
	key, block := bulkKey(place), chain.Span{First: place.Height(), Last: place.Height()}
	entries, err := x.collect(block, runs.Entry{Key: key}, runs.Entry{Key: key + 1}, 1, false)
	if len(entries) == 0 {
		return 0, err
	}
	return entries[0].Place, nil
}
