package accounts

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/tallyport/quillway/ledger"
)

const (
	// ringLinks is twice the largest window. So no block overwrites a stub that a reader of the window before it needs, and
	// a snapshot has a whole window's time to read its own. Only the part that is in use takes memory.
	ringLinks   = 2 * ledger.MaxWindowStubs
	ringBuckets = ledger.MaxWindowStubs
	linkBytes   = int(unsafe.Sizeof(link{}))
	bucketBytes = ringBuckets * 4

	// releasedLinks is how many are given back to the system at a time: five huge pages.
	releasedLinks = 1 << 19
	// Huge pages would cost a quiet node the whole table of buckets for its first few refs, so it takes them from this many on.
	hugeFromStubs = 1 << 16

	stubBatch = lookupBatch / 2
	// addedAtOnce bounds how long a commit keeps readers of the ring waiting.
	addedAtOnce = 4096
)

// A ring holds the stubs of committed blocks, outside the Go heap, each at its serial number. Each points back to the last
// one in its bucket. A search therefore ends at the first stub that is too old, and nothing is ever deleted.
type ring struct {
	mu     sync.RWMutex
	memory []byte // nil until the first stub, and once freed
	// newest has, for each bucket, the low 32 bits of the serial number after its newest stub. A bucket that has been idle
	// while those wrapped leads to other buckets' stubs, which only costs a few comparisons.
	newest   []uint32
	links    []link
	end      uint64 // the next serial number
	released uint64 // the links before this serial number take no memory
	isHuge   bool
}

type link struct {
	stub ledger.Stub
	back uint32 // how many serial numbers earlier the bucket's last stub is, or 0 if no window can have that
}

// A soughtStub is a transfer's place in a batch of look-ups.
type soughtStub struct {
	stub     ledger.Stub
	hash     uint32
	isSought bool // the transfer has a ref
	isUsed   bool // by an earlier block in the window
}

// stubSeed is a secret of this process, so nobody can choose refs that share a bucket.
var stubSeed = maphash.MakeSeed()

func stubHash(stub *ledger.Stub) uint32 { return uint32(maphash.Bytes(stubSeed, stub[:])) }

func (s *soughtStub) seek(stub ledger.Stub) {
	s.stub, s.isSought, s.isUsed = stub, true, false
	s.hash = stubHash(&s.stub)
}

func (r *ring) bucket(hash uint32) *uint32 { return &r.newest[hash%ringBuckets] }
func (r *ring) at(serial uint64) *link     { return &r.links[serial%ringLinks] }

// serialAfter restores the high bits of what a bucket holds.
func (r *ring) serialAfter(newest uint32) uint64 { return r.end - uint64(uint32(r.end)-newest) }

// add appends stubs. On error it has added none.
func (r *ring) add(stubs []ledger.Stub) error {
	if len(stubs) == 0 {
		return nil
	}
	if err := r.makeRoom(len(stubs)); err != nil {
		return err
	}
	for some := range slices.Chunk(stubs, addedAtOnce) {
		r.mu.Lock()
		for batch := range slices.Chunk(some, lookupBatch) {
			r.link(batch)
		}
		r.mu.Unlock()
	}
	return nil
}

func (r *ring) makeRoom(more int) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.memory == nil {
		if r.memory, err = mapMemory(bucketBytes+ringLinks*linkBytes, false); err != nil {
			return err
		}
		avoidHugePages(r.memory)
		r.newest = unsafe.Slice((*uint32)(unsafe.Pointer(&r.memory[0])), ringBuckets)
		r.links = unsafe.Slice((*link)(unsafe.Pointer(&r.memory[bucketBytes])), ringLinks)
	}
	if !r.isHuge && r.end+uint64(more) >= hugeFromStubs {
		r.isHuge = true
		preferHugePages(r.memory)
	}
	return nil
}

// link appends up to lookupBatch stubs, and waits for all their buckets at once. It needs mu.
func (r *ring) link(stubs []ledger.Stub) {
	var buckets [lookupBatch]*uint32
	for i := range stubs {
		buckets[i] = r.bucket(stubHash(&stubs[i]))
	}
	var sum uint32
	for i := range stubs {
		sum += *buckets[i]
	}
	runtime.KeepAlive(sum)
	for i, stub := range stubs {
		r.end++
		back := uint32(r.end) - *buckets[i]
		if back >= ringLinks {
			back = 0
		}
		*r.at(r.end - 1), *buckets[i] = link{stub, back}, uint32(r.end)
	}
}

// find flags those of up to stubBatch stubs that are both committed and in a window. It takes a step at a time for all of
// them, so that their cache misses overlap.
func (r *ring) find(sought []soughtStub, in *window) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.memory == nil {
		return
	}
	var after [stubBatch]uint64 // the serial number after the next stub to compare
	for i := range sought {
		after[i] = r.serialAfter(*r.bucket(sought[i].hash))
	}
	var room [stubBatch]uint8
	open := room[:0]
	for i := range sought {
		if sought[i].isSought && after[i] > in.first {
			open = append(open, uint8(i))
		}
	}
	for len(open) > 0 {
		var sum uint32
		for _, i := range open {
			l := r.at(after[i] - 1)
			sum += uint32(l.stub[0]) + l.back
		}
		runtime.KeepAlive(sum)
		still := open[:0]
		for _, i := range open {
			if l := r.at(after[i] - 1); l.stub == sought[i].stub && after[i] <= in.end {
				sought[i].isUsed = true
			} else if l.back != 0 && after[i] > in.first+uint64(l.back) {
				after[i] -= uint64(l.back)
				still = append(still, i)
			}
		}
		open = still
	}
}

// appendStubs appends the bytes of some stubs, unless later ones have taken their place.
func (r *ring) appendStubs(buffer []byte, first, end uint64) (_ []byte, ok bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if first < r.released {
		return nil, false
	}
	for serial := first; serial < end; serial++ {
		buffer = append(buffer, r.at(serial).stub[:]...)
	}
	return buffer, true
}

// release gives back the memory of the stubs before a serial number. It also takes those that the next block could
// overwrite, so that a slow snapshot finds them gone, and never reads others in their place.
func (r *ring) release(before uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	const mostKept = ringLinks - ledger.MaxBlockBytes/ledger.MinTransferBytes - releasedLinks
	before = max(before, r.end-min(r.end, uint64(mostKept)))
	for ; r.released+releasedLinks <= before; r.released += releasedLinks {
		releaseMemory(r.memory[bucketBytes+int(r.released%ringLinks)*linkBytes:][:releasedLinks*linkBytes])
	}
}

func (r *ring) free() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.memory != nil {
		unmapMemory(r.memory)
	}
	r.memory, r.newest, r.links = nil, nil, nil
}
