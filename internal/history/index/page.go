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
// without the megabytes around it.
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

func appendPageEntries(entries []runs.Entry, b *ledger.Block) []runs.Entry {
	place, left := chain.At(b.Height, 0), ledger.TransferBytes(b.Transfers)
	for transfers := range slices.Chunk(b.Transfers, PageTransfers) {
		var checksum uint32
		for _, t := range transfers {
			checksum = crc32.Update(checksum, castagnoli, t)
		}
		entries = append(entries, runs.Entry{Key: pageKey(place), Place: chain.At(b.Height, 0) + chain.Place(left)<<32 + chain.Place(checksum)})
		place, left = place+PageTransfers, left-ledger.TransferBytes(transfers)
	}
	return entries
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
	return Page{FromEnd: fromEnd, Bytes: fromEnd - uint32(values[1]>>32), Checksum: uint32(values[0])}, nil
}
