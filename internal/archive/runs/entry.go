// Package runs is the one kind of index that says where transfers lie: sorted runs of entries, which are written
// once and merged. A gateway keeps them on its disk for the newest blocks, and in its archive for all.
//
// It owns the format, and checks every read against the hashes in a Run. Its callers decide where runs are kept,
// which to merge, and why to believe a Run.
package runs

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// An Entry says that the transfer at a place may be one that a key stands for. Keys are fingerprints, so
// the caller compares; no place is ever missed.
type Entry struct {
	Key   uint64
	Place chain.Place
}

// End is above every entry.
var End = Entry{math.MaxUint64, math.MaxUint64}

func (e Entry) less(other Entry) bool {
	return e.Key < other.Key || e.Key == other.Key && e.Place < other.Place
}

// Compare orders entries by key, and then by place.
func Compare(a, b Entry) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Compare(a.Place, b.Place)
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Codec) {
	c.U64(&e.Key)
	c.U64((*uint64)(&e.Place))
}

// A key is a kind and a fingerprint. After a year at 5,000 transfers a second, one look-up in 1,800
// meets another transfer with the same fingerprint.
const (
	fingerprintBits = 48

	kindID      = 0 << fingerprintBits
	kindAccount = 1 << fingerprintBits
	kindMemo    = 2 << fingerprintBits // an account and a memo together
	// AnyTenure is the key of the first place of each block that carries a mandate.
	AnyTenure  = 3 << fingerprintBits
	kindTenure = 4 << fingerprintBits // the same, by the block's producer
	// Only blocks that have ledger.RefTransfers have these, so the indexes of earlier blocks stay as they were written.
	kindSender = 5 << fingerprintBits
	kindStub   = 6 << fingerprintBits
	kindsEnd   = 7 << fingerprintBits
)

// IDKey is for the transfer with an id.
func IDKey(id ledger.Hash) uint64 {
	return kindID | binary.BigEndian.Uint64(id[:])>>(64-fingerprintBits)
}

// AccountKey is for all of an account's transfers, or those with a memo if that is not empty.
func AccountKey(account ledger.Key, memo []byte) uint64 {
	if len(memo) == 0 {
		return kindAccount | xxhash.Sum64(account[:])>>(64-fingerprintBits)
	}
	both := append(append(make([]byte, 0, len(account)+ledger.MaxMemoBytes), account[:]...), memo...)
	return kindMemo | xxhash.Sum64(both)>>(64-fingerprintBits)
}

func senderKey(account ledger.Key) uint64 {
	return kindSender | xxhash.Sum64(account[:])>>(64-fingerprintBits)
}

func stubKey(stub ledger.Stub) uint64 {
	return kindStub | binary.BigEndian.Uint64(stub[:])>>(64-fingerprintBits)
}

// KeyOf is for the transfers that a query asks for.
func KeyOf(q chain.Query) uint64 {
	switch {
	case q.Sent:
		return senderKey(q.Account)
	case !q.Ref.IsZero():
		return stubKey(ledger.StubOf(q.Account, q.Ref))
	}
	return AccountKey(q.Account, q.Memo)
}

// TenureKey is for the blocks that begin a producer's tenures.
func TenureKey(producer ledger.Key) uint64 {
	return kindTenure | xxhash.Sum64(producer[:])>>(64-fingerprintBits)
}

// EntriesOf returns a block's entries in order, given the ids of its transfers.
func EntriesOf(b *ledger.Block, ids []ledger.Hash) []Entry {
	hasRefs, each := b.Epoch.Has(ledger.RefTransfers), 3
	if hasRefs {
		each = 5
	}
	entries := make([]Entry, 0, each*len(ids)+len(ids)/4+2)
	if b.Mandate != nil {
		entries = append(entries, Entry{AnyTenure, chain.At(b.Height, 0)}, Entry{TenureKey(b.Producer), chain.At(b.Height, 0)})
	}
	var from uint64 // the fingerprint of the last sender, which is also that of any rows after it
	for i, t := range b.Transfers {
		place := chain.At(b.Height, i)
		if !t.IsRow() {
			from = AccountKey(t.From(), nil) - kindAccount
		}
		entries = append(entries, Entry{IDKey(ids[i]), place}, Entry{kindAccount | from, place}, Entry{AccountKey(t.To(), nil), place})
		if memo := t.Memo(); len(memo) > 0 {
			entries = append(entries, Entry{AccountKey(t.From(), memo), place}, Entry{AccountKey(t.To(), memo), place})
		}
		if hasRefs {
			entries = append(entries, Entry{kindSender | from, place})
		}
		if t.HasRef() {
			entries = append(entries, Entry{stubKey(t.Stub()), place})
		}
	}
	return slices.Compact(sorted(entries))
}

// sorted deals entries into small piles by their keys' first bits, and then sorts each pile. Fingerprints are
// spread evenly, so that is much quicker than one sort, and keys that were chosen to collide make it no slower.
func sorted(entries []Entry) []Entry {
	shift := fingerprintBits - bits.Len(uint(len(entries)/8))
	starts := make([]int32, kindsEnd>>shift+1)
	for _, e := range entries {
		starts[e.Key>>shift+1]++
	}
	for pile := 1; pile < len(starts); pile++ {
		starts[pile] += starts[pile-1]
	}
	dealt := make([]Entry, len(entries), cap(entries))
	for _, e := range entries {
		dealt[starts[e.Key>>shift]] = e
		starts[e.Key>>shift]++
	}
	var start int32
	for _, end := range starts { // each has moved up to the end of its pile
		sortPile(dealt[start:end])
		start = end
	}
	return dealt
}

// sortPile sorts by insertion for as long as that is cheap. It is for a short pile, and for a busy account's, which is in order.
func sortPile(pile []Entry) {
	moves := 8*len(pile) + 64
	for i := 1; i < len(pile); i++ {
		e, at := pile[i], i
		for ; at > 0 && e.less(pile[at-1]); at-- {
			pile[at] = pile[at-1]
		}
		pile[at] = e
		if moves -= i - at; moves < 0 {
			slices.SortFunc(pile, Compare)
			return
		}
	}
}

// MergeSorted returns the entries of sorted lists, of which there is at least one, in order.
func MergeSorted(lists [][]Entry) []Entry {
	count := countEntries(lists)
	return mergeUsing(make([]Entry, count), make([]Entry, count), lists)
}

func countEntries(lists [][]Entry) (count int) {
	for _, list := range lists {
		count += len(list)
	}
	return count
}

// mergeUsing is MergeSorted with two lists of the result's length to work in. It returns the first of them, or else the only list.
// A new list for each step would make seven times the entries in garbage, and wallets would wait for the collector.
func mergeUsing(merged, spare []Entry, lists [][]Entry) []Entry {
	if len(lists) == 1 {
		return lists[0]
	}
	half := len(lists) / 2
	cut := countEntries(lists[:half])
	left, right := mergeUsing(spare[:cut], merged[:cut], lists[:half]), mergeUsing(spare[cut:], merged[cut:], lists[half:])
	var l, r int
	for l < len(left) && r < len(right) {
		// Keys are random, so a branch here would be guessed wrong half of the time.
		pair := [2]Entry{left[l], right[r]}
		_, borrow := bits.Sub64(uint64(pair[1].Place), uint64(pair[0].Place), 0)
		_, isRight := bits.Sub64(pair[1].Key, pair[0].Key, borrow)
		merged[l+r] = pair[isRight&1]
		l, r = l+1-int(isRight), r+int(isRight)
	}
	copy(merged[l+r:], left[l:])
	copy(merged[l+r:], right[r:])
	return merged
}

// Between returns the entries of a sorted list from low up to but excluding high.
func Between(sorted []Entry, low, high Entry) []Entry {
	from, _ := slices.BinarySearchFunc(sorted, low, Compare)
	if from == len(sorted) || Compare(sorted[from], high) >= 0 {
		return nil
	}
	count, _ := slices.BinarySearchFunc(sorted[from:], high, Compare)
	return sorted[from : from+count]
}
