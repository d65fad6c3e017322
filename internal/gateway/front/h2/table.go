package h2

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
)

// A table holds the fields that a connection's replies may refer to (RFC 7541). x/net's has its own copy of each, in
// several maps, which among thousands of connections are never in the processor's cache. Here connections share the fields
// that they have in common.
type table struct {
	entries   []*entry // as the client has them, oldest first
	usedBytes uint32
	maxBytes  uint32
}

func (t *table) add(e *entry) {
	t.entries, t.usedBytes = append(t.entries, e), t.usedBytes+e.size
	t.evict()
}

func (t *table) evict() {
	oldest := 0
	for ; t.usedBytes > t.maxBytes; oldest++ {
		t.usedBytes -= t.entries[oldest].size
	}
	t.entries = slices.Delete(t.entries, 0, oldest)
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
	size uint32
}

func newEntry(name, value string) entry {
	field := hpack.HeaderField{Name: name, Value: value}
	return entry{field, field.Size()}
}

// A cache has the small entries that any connection has lately used.
type cache [1024]atomic.Pointer[entry]

var (
	replyEntries cache
	cacheSeed    = maphash.MakeSeed()
)

// share nearly always returns the same entry for the same field.
func (c *cache) share(name, value string) *entry {
	const smallBytes = 256
	if len(name)+len(value) > smallBytes {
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
