package runs

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A Run is the sorted entries of some blocks. It is cut into parts, each of which is one object, and those into
// pages. A Part has the hash of its directory, and the directory has the hash of each page. So one entry can be
// read and checked with two reads, however large the run.
type Run struct {
	chain.Span
	Prefix string // of its objects' names
	Parts  []Part // rising
}

// Object names a part by its hash, so that two gateways that write one run cannot spoil each other's.
func (r Run) Object(p Part) string { return fmt.Sprintf("%s%x", r.Prefix, p.Directory[:16]) }

// Sizes says how runs are cut up.
type Sizes struct {
	PageEntries, PartPages int
}

// No read is larger than these allow, whatever a Part or its directory says. They have room for 1,024 pages of
// 2,048 entries of the longest form.
const (
	maxDirectoryBytes = 64 << 10
	maxPageBytes      = 48 << 10
)

// A Part is an object that holds a directory, and then the pages that it lists.
type Part struct {
	First          Entry
	Directory      ledger.Hash
	DirectoryBytes uint32
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Codec) {
	p.First.Code(c)
	p.Directory.Code(c)
	c.U32(&p.DirectoryBytes)
}

type directory []pageRecord

type pageRecord struct {
	first Entry
	end   uint32 // offset of the page's end, counted from the end of the directory
	hash  ledger.Hash
}

// Code implements codec.Value.
func (d *directory) Code(c *codec.Codec) { codec.List(c, (*[]pageRecord)(d), math.MaxInt32) }

// Code implements codec.Value.
func (p *pageRecord) Code(c *codec.Codec) {
	p.first.Code(c)
	c.U32(&p.end)
	p.hash.Code(c)
}

func (d directory) start(page int) uint32 {
	if page == 0 {
		return 0
	}
	return d[page-1].end
}

// fits reports whether the pages follow one another, and none is too large to read.
func (d directory) fits() bool {
	for i := range d {
		if d[i].end-d.start(i) > maxPageBytes { // which wraps round if it ends before it starts
			return false
		}
	}
	return true
}

// appendPage writes each entry as three varints: how much its key rises; its height, above the last
// entry's if the key is the same and otherwise above the run's first; and its position.
func appendPage(data []byte, firstHeight uint64, entries []Entry) []byte {
	last := Entry{Place: chain.At(firstHeight, 0)}
	for _, e := range entries {
		base := firstHeight
		if e.Key == last.Key {
			base = last.Place.Height()
		}
		data = binary.AppendUvarint(data, e.Key-last.Key)
		data = binary.AppendUvarint(data, e.Place.Height()-base)
		data, last = binary.AppendUvarint(data, uint64(e.Place.Position())), e
	}
	return data
}

// readPage appends a page's entries from low up to but excluding high.
func readPage(entries []Entry, firstHeight uint64, data []byte, low, high Entry) (_ []Entry, ok bool) {
	for key, height := uint64(0), firstHeight; len(data) > 0 && key <= high.Key; {
		var fields [3]uint64
		for i := range fields {
			value, n := binary.Uvarint(data)
			if n <= 0 {
				return nil, false
			}
			fields[i], data = value, data[n:]
		}
		if fields[0] != 0 {
			key, height = key+fields[0], firstHeight
		}
		height += fields[1]
		if e := (Entry{key, chain.At(height, int(fields[2]))}); !e.less(low) && e.less(high) {
			entries = append(entries, e)
		}
	}
	return entries, true
}

// overlapping returns which of n sorted pieces may hold entries from low up to but excluding high.
func overlapping(n int, first func(int) Entry, low, high Entry) (from, to int) {
	from = sort.Search(n, func(i int) bool { return low.less(first(i)) })
	return max(from, 1) - 1, sort.Search(n, func(i int) bool { return !first(i).less(high) })
}

func (r Run) overlapping(low, high Entry) (from, to int) {
	return overlapping(len(r.Parts), func(i int) Entry { return r.Parts[i].First }, low, high)
}

func (d directory) overlapping(low, high Entry) (from, to int) {
	return overlapping(len(d), func(i int) Entry { return d[i].first }, low, high)
}
