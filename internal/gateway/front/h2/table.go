package h2

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// A table holds the fields that one side of a connection may refer to (RFC 7541). x/net's has its own copy of each, in
// several maps, which among thousands of connections are never in the processor's cache. Here connections share the fields
// that they have in common, and a field is checked once.
type table struct {
	entries   []*entry // as the client has them, oldest first
	usedBytes uint32
	maxBytes  uint32
}

func (t *table) add(e *entry) *entry {
	t.entries, t.usedBytes = append(t.entries, e), t.usedBytes+e.size
	t.evict()
	return e
}

func (t *table) evict() {
	oldest := 0
	for ; t.usedBytes > t.maxBytes; oldest++ {
		t.usedBytes -= t.entries[oldest].size
	}
	t.entries = slices.Delete(t.entries, 0, oldest)
}

// at returns nil if no entry has the index.
func (t *table) at(index uint64) *entry {
	switch {
	case index == 0 || index > uint64(staticFields+len(t.entries)):
		return nil
	case index <= staticFields:
		return &staticTable[index-1]
	}
	return t.entries[len(t.entries)-int(index-staticFields)]
}

// index returns that of the newest entry that matches, or 0.
func (t *table) index(matches func(*entry) bool) uint64 {
	for i, e := range slices.Backward(t.entries) {
		if matches(e) {
			return uint64(staticFields + len(t.entries) - i)
		}
	}
	return 0
}

// An entry is a field in a table. It never changes.
type entry struct {
	hpack.HeaderField
	size  uint32
	valid bool
}

func newEntry(name, value string) entry {
	field := hpack.HeaderField{Name: name, Value: value}
	validName := httpguts.ValidHeaderFieldName(strings.TrimPrefix(name, ":")) && name == strings.ToLower(name)
	return entry{field, field.Size(), validName && httpguts.ValidHeaderFieldValue(value)}
}

// staticTable is read out of x/net's decoder, which does not export it.
var staticTable = func() (table [staticFields]entry) {
	for i := range table {
		fields, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{indexed | byte(i+1)})
		table[i] = newEntry(fields[0].Name, fields[0].Value)
	}
	return table
}()

// A cache has the small entries that any connection has lately used.
type cache [1024]atomic.Pointer[entry]

// Replies have a cache of their own, so that no client can push their fields out of it.
var (
	requestEntries, replyEntries cache
	cacheSeed                    = maphash.MakeSeed()
)

// share nearly always returns the same entry for the same field.
func (c *cache) share(name, value string) *entry {
	const smallBytes = 256
	if name == ":path" || len(name)+len(value) > smallBytes { // most paths are used once
		return new(newEntry(name, value))
	}
	// A field has two places, or two common ones that shared a place would keep pushing each other out.
	first := (maphash.String(cacheSeed, name) + maphash.String(cacheSeed, value)) % uint64(len(c))
	for _, place := range [...]uint64{first, first ^ 1} {
		if e := c[place].Load(); e != nil && e.Name == name && e.Value == value {
			return e
		}
	}
	e := new(newEntry(name, value))
	c[first^1].Store(c[first].Swap(e))
	return e
}
