package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// sizes says how an index is cut up. An index is a sorted list of entries. It is cut into parts, each of which
// is one object, and those into pages. The manifest has the hash of each part's directory, and the directory
// has the hash of each page. So one entry can be read and checked with two reads, however large the index.
type sizes struct {
	pageEntries, partPages int
}

// usualSizes make pages of about 14 KB, directories of 53 KB, and parts of 14 MB. Damaged parts are
// made again byte for byte, so these are part of the format.
var usualSizes = sizes{pageEntries: 2048, partPages: 1024}

// What the usual sizes allow, with room for entries of the longest form.
const (
	maxDirectoryBytes = 64 << 10
	maxIndexPageBytes = 48 << 10
)

// An entry says that the transfer at a place may be one that a key stands for. Keys are fingerprints, so
// the caller compares; no place is ever missed.
type entry struct {
	key   uint64
	place chain.Place
}

var lastEntry = entry{math.MaxUint64, math.MaxUint64}

func (e entry) less(other entry) bool {
	return e.key < other.key || e.key == other.key && e.place < other.place
}

func compareEntries(a, b entry) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Compare(a.place, b.place)
}

// Code implements codec.Value.
func (e *entry) Code(c *codec.Codec) {
	c.U64(&e.key)
	c.U64((*uint64)(&e.place))
}

// A key is a kind and a fingerprint. After a year at 5,000 transfers a second, one look-up in 1,800
// meets another transfer with the same fingerprint.
const (
	fingerprintBits = 48

	kindID      = 0 << fingerprintBits
	kindAccount = 1 << fingerprintBits
	kindMemo    = 2 << fingerprintBits // an account and a memo together
	keyTenure   = 3 << fingerprintBits // the first place of a block that carries a mandate
	kindTenure  = 4 << fingerprintBits // the same, by the mandate's producer
)

func idKey(id ledger.Hash) uint64 {
	return kindID | binary.BigEndian.Uint64(id[:])>>(64-fingerprintBits)
}

// accountKey is for all of an account's transfers, or those with a memo if that is not empty.
func accountKey(account ledger.Key, memo []byte) uint64 {
	if len(memo) == 0 {
		return kindAccount | xxhash.Sum64(account[:])>>(64-fingerprintBits)
	}
	both := append(append(make([]byte, 0, len(account)+ledger.MaxMemoBytes), account[:]...), memo...)
	return kindMemo | xxhash.Sum64(both)>>(64-fingerprintBits)
}

func tenureKey(producer ledger.Key) uint64 {
	return kindTenure | xxhash.Sum64(producer[:])>>(64-fingerprintBits)
}

func appendEntries(entries []entry, b *ledger.Block, ids []ledger.Hash) []entry {
	if b.Mandate != nil {
		entries = append(entries, entry{keyTenure, chain.At(b.Height, 0)}, entry{tenureKey(b.Producer), chain.At(b.Height, 0)})
	}
	for i, t := range b.Transfers {
		place := chain.At(b.Height, i)
		entries = append(entries, entry{idKey(ids[i]), place}, entry{accountKey(t.From(), nil), place}, entry{accountKey(t.To(), nil), place})
		if memo := t.Memo(); len(memo) > 0 {
			entries = append(entries, entry{accountKey(t.From(), memo), place}, entry{accountKey(t.To(), memo), place})
		}
	}
	return entries
}

// A part is an object that holds a directory, and then the pages that it lists.
type part struct {
	first          entry
	directory      ledger.Hash
	directoryBytes uint32
}

// Code implements codec.Value.
func (p *part) Code(c *codec.Codec) {
	p.first.Code(c)
	p.directory.Code(c)
	c.U32(&p.directoryBytes)
}

type directory []pageRecord

type pageRecord struct {
	first entry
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
		if d[i].end-d.start(i) > maxIndexPageBytes { // which wraps round if it ends before it starts
			return false
		}
	}
	return true
}

// appendPage writes each entry as three varints: how much its key rises; its height, above the last
// entry's if the key is the same and otherwise above the span's first; and its position.
func appendPage(data []byte, s span, entries []entry) []byte {
	last := entry{place: chain.At(s.firstHeight(), 0)}
	for _, e := range entries {
		base := s.firstHeight()
		if e.key == last.key {
			base = last.place.Height()
		}
		data = binary.AppendUvarint(data, e.key-last.key)
		data = binary.AppendUvarint(data, e.place.Height()-base)
		data, last = binary.AppendUvarint(data, uint64(e.place.Position())), e
	}
	return data
}

// readPage appends a page's entries from low up to but excluding high.
func readPage(entries []entry, s span, data []byte, low, high entry) (_ []entry, ok bool) {
	for key, height := uint64(0), s.firstHeight(); len(data) > 0; {
		var fields [3]uint64
		for i := range fields {
			value, n := binary.Uvarint(data)
			if n <= 0 {
				return nil, false
			}
			fields[i], data = value, data[n:]
		}
		if fields[0] != 0 {
			key, height = key+fields[0], s.firstHeight()
		}
		height += fields[1]
		if e := (entry{key, chain.At(height, int(fields[2]))}); !e.less(low) && e.less(high) {
			entries = append(entries, e)
		}
	}
	return entries, true
}

// writePart stores sorted entries, of which there is at least one.
func (a *Archive) writePart(ctx context.Context, s span, entries []entry) (part, error) {
	var d directory
	pages := make([]byte, 0, 8*len(entries))
	for page := range slices.Chunk(entries, a.sizes.pageEntries) {
		start := len(pages)
		pages = appendPage(pages, s, page)
		d = append(d, pageRecord{page[0], uint32(len(pages)), sha256.Sum256(pages[start:])})
	}
	encoded := codec.Encode(&d)
	p := part{entries[0], sha256.Sum256(encoded), uint32(len(encoded))}
	return p, a.put(ctx, s.object("index", p.directory), append(encoded, pages...))
}

// readDirectory does not use the cache.
func (a *Archive) readDirectory(ctx context.Context, s span, p part) (d directory, err error) {
	name := s.object("index", p.directory)
	data, err := a.getExactly(ctx, name, 0, int64(p.directoryBytes))
	if err == nil && (sha256.Sum256(data) != p.directory || codec.Decode(data, &d) != nil || !d.fits()) {
		return nil, damaged(name)
	}
	return d, err
}

func (a *Archive) directory(ctx context.Context, run *manifest, i int) (directory, error) {
	if d, ok := a.directories.Get(run.parts[i].directory); ok {
		return d, nil
	}
	d, err := a.readDirectory(ctx, run.span, run.parts[i])
	if err == nil {
		a.directories.Add(run.parts[i].directory, d)
	}
	return d, a.suspect(err, item{run.span, i})
}

// readPages appends the entries from low up to but excluding high that some of a part's pages hold.
func (a *Archive) readPages(ctx context.Context, entries []entry, s span, p part, d directory, from, to int, low, high entry) ([]entry, error) {
	if from >= to {
		return entries, nil
	}
	name, start := s.object("index", p.directory), d.start(from)
	data, err := a.getExactly(ctx, name, int64(p.directoryBytes)+int64(start), int64(d.start(to)-start))
	if err != nil {
		return nil, err
	}
	for i := from; i < to; i++ {
		page, ok := data[d.start(i)-start:d[i].end-start], false
		if sha256.Sum256(page) == d[i].hash {
			entries, ok = readPage(entries, s, page, low, high)
		}
		if !ok {
			return nil, damaged(name)
		}
	}
	return entries, nil
}

// overlapping returns which of n sorted pieces may hold entries from low up to but excluding high.
func overlapping(n int, first func(int) entry, low, high entry) (from, to int) {
	from = sort.Search(n, func(i int) bool { return low.less(first(i)) })
	return max(from, 1) - 1, sort.Search(n, func(i int) bool { return !first(i).less(high) })
}

func (m *manifest) overlapping(low, high entry) (from, to int) {
	return overlapping(len(m.parts), func(i int) entry { return m.parts[i].first }, low, high)
}

func (d directory) overlapping(low, high entry) (from, to int) {
	return overlapping(len(d), func(i int) entry { return d[i].first }, low, high)
}

// collect returns a run's entries from low up to but excluding high, in order. It may leave out any
// beyond a limit, counted from the top if backward.
func (a *Archive) collect(ctx context.Context, run *manifest, low, high entry, limit int, backward bool) (entries []entry, err error) {
	firstPart, endPart := run.overlapping(low, high)
	for n := 0; n < endPart-firstPart && len(entries) < limit; n++ {
		i := firstPart + n
		if backward {
			i = endPart - 1 - n
		}
		d, err := a.directory(ctx, run, i)
		if err != nil {
			return nil, err
		}
		from, to := d.overlapping(low, high)
		if enough := (limit-len(entries))/a.sizes.pageEntries + 3; to-from > enough && backward { // the pages at the ends may be short
			from = to - enough
		} else if to-from > enough {
			to = from + enough
		}
		more, err := a.readPages(ctx, make([]entry, 0, max(0, to-from-2)*a.sizes.pageEntries), run.span, run.parts[i], d, from, to, low, high)
		switch {
		case err != nil:
			return nil, a.suspect(err, item{run.span, i})
		case backward || entries == nil:
			entries = append(more, entries...)
		default:
			entries = append(entries, more...)
		}
	}
	return entries, nil
}

// unlimited is a limit for collect.
const unlimited = math.MaxInt / 2
