package base

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	storeName  = "blocks"
	storeMagic = "quillway base 2\n"
	frameBytes = 8 // a record's length and checksum

	hashBuckets   = 1 << 14 // a look-up reads 3 more records for each year of ten-minute blocks
	cachedRecords = 256
	cachedOps     = 1 << 15 // about 32 MiB, if someone pays to fill base blocks with anchors
	recentRecords = 256
	// No more than unsyncedBytes and one record ever wait for a sync, so a start knows how much to write again.
	unsyncedBytes = 1 << 20
)

// offset is where a record starts in the file. 0 stands for the origin, which is not stored.
type offset = uint64

// A blockRecord is a stored block. The indexes by height and by hash are links from record to record, so
// they take no memory and cannot disagree with the blocks.
type blockRecord struct {
	Block
	at offset

	parent      offset
	jump        offset // an ancestor, placed so that any other is O(log n) links away
	jumpHeight  uint64
	sameBucket  offset // the previous record whose hash falls in the same bucket
	previousSum uint32 // checksum of the record before, so that stale records beyond a rewritten tail are never read
	atTipMillis uint64 // the local time, if this was the source's tip when it was fetched
}

func (r *blockRecord) Code(c *codec.Codec) {
	c.U64(&r.parent)
	c.U64(&r.jump)
	c.U64(&r.jumpHeight)
	c.U64(&r.sameBucket)
	c.U32(&r.previousSum)
	c.U64(&r.atTipMillis)
	r.Block.Code(c)
}

// store is the append-only file of every checked block of every fork. One goroutine writes it, and
// any may read. A read that fails returns nil, and marks the store as damaged.
type store struct {
	file    vfs.File
	origin  *blockRecord
	salt    uint32 // ties each checksum to this chain and this format
	damaged func()
	written offset // records from here on are in unwritten
	synced  offset // and those from here on wait for a sync
	failure error  // of a sync; another would succeed, and save nothing

	mu      sync.Mutex
	end     offset
	lastSum uint32
	best    *blockRecord // the heaviest; of equals, the first
	buckets [hashBuckets]offset
	recent  []offset
	cache   map[offset]*blockRecord
	ops     int // in the cached records
	broken  bool

	unwritten map[offset][]byte // the frames that wait for room on the disk
}

// openStore keeps the records before the first torn or damaged one. The rest will be overwritten.
func openStore(fs vfs.FS, dir string, genesis *ledger.Genesis, damaged func()) (*store, error) {
	file, err := createDurably(fs, dir)
	if err != nil {
		return nil, fmt.Errorf("opening the copy of the base chain in %s: %w", dir, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	chainID := genesis.ChainID()
	origin := &blockRecord{Block: *Origin(genesis), jumpHeight: genesis.Base.Height}
	s := &store{
		file: file, origin: origin, best: origin, damaged: damaged, end: offset(len(storeMagic)),
		salt: crc32.ChecksumIEEE(append([]byte(storeMagic), chainID[:]...)), cache: make(map[offset]*blockRecord),
		unwritten: make(map[offset][]byte),
	}
	var tail []offset // the records that may have been waiting for a sync
	for {
		r, frame := s.load(s.end, offset(info.Size()))
		if r == nil { // the disk may have been away for a moment, and the source may no longer show these blocks
			r, frame = s.load(s.end, offset(info.Size()))
		}
		if r == nil || r.previousSum != s.lastSum {
			break
		}
		tail = append(tail, r.at)
		for len(tail) > 1 && tail[1]+unsyncedBytes <= r.at {
			tail = tail[1:]
		}
		s.admit(r, frame)
	}
	s.written, s.synced = s.end, s.end
	if len(tail) > 0 {
		if err := s.writeAgain(tail); err != nil {
			return nil, errors.Join(fmt.Errorf("opening the copy of the base chain in %s: %w", dir, err), file.Close())
		}
	}
	return s, nil
}

// writeAgain saves the end of the file. After a failed sync Linux goes on showing records that no later sync would
// save, and a power loss would then take them and all that came after.
// It writes only records that pass their check, so that it never saves what was misread.
func (s *store) writeAgain(records []offset) error {
	for _, at := range records {
		if payload, frame := s.loadBytes(at, s.end); payload != nil {
			if _, err := s.file.WriteAt(append(frame[:], payload...), int64(at)); err != nil {
				return err
			}
		}
	}
	return s.file.Sync()
}

func createDurably(fs vfs.FS, dir string) (vfs.File, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(fs.PathJoin(dir, storeName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt([]byte(storeMagic), 0)
	err = errors.Join(err, file.Sync(), durable.SyncDir(fs, dir), durable.SyncDir(fs, fs.PathDir(dir)))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *store) checksum(at offset, payload []byte) uint32 {
	return crc32.Update(s.salt^uint32(at), crc32.IEEETable, payload)
}

// load reads and checks the record that starts at one offset and ends by another.
func (s *store) load(at, end offset) (*blockRecord, [frameBytes]byte) {
	r := &blockRecord{at: at}
	payload, frame := s.loadBytes(at, end)
	if payload == nil || codec.Decode(payload, r) != nil {
		return nil, frame
	}
	return r, frame
}

// loadBytes is load without the decoding.
func (s *store) loadBytes(at, end offset) (payload []byte, frame [frameBytes]byte) {
	source, from := io.ReaderAt(s.file), int64(at)
	s.mu.Lock()
	if data, waits := s.unwritten[at]; waits {
		source, from = bytes.NewReader(data), 0
	}
	s.mu.Unlock()
	if n, _ := source.ReadAt(frame[:], from); n < frameBytes {
		return nil, frame
	}
	size := uint64(binary.BigEndian.Uint32(frame[:]))
	if size > maxRecordBytes || at+frameBytes+size > end {
		return nil, frame
	}
	payload = make([]byte, size)
	if n, _ := source.ReadAt(payload, from+frameBytes); n < len(payload) {
		return nil, frame
	}
	if s.checksum(at, payload) != binary.BigEndian.Uint32(frame[4:]) {
		return nil, frame
	}
	return payload, frame
}

// maxRecordBytes allows for a block of nothing but the smallest anchors, each with its path.
const maxRecordBytes = 8 * MaxBlockBytes

// admit makes a record that is in the file visible.
func (s *store) admit(r *blockRecord, frame [frameBytes]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end += frameBytes + offset(binary.BigEndian.Uint32(frame[:]))
	s.lastSum = binary.BigEndian.Uint32(frame[4:])
	s.buckets[bucketOf(r.Hash)] = r.at
	s.recent = append(s.recent[max(0, len(s.recent)+1-recentRecords):], r.at)
	s.remember(r)
	if r.Work.Compare(s.best.Work) > 0 {
		s.best = r
	}
}

// bucketOf uses the first bytes, because proof of work makes the last ones zero.
func bucketOf(hash ledger.Hash) uint16 { return binary.BigEndian.Uint16(hash[:]) % hashBuckets }

func (s *store) remember(r *blockRecord) {
	if s.cache[r.at] != nil {
		return
	}
	s.ops += len(r.Anchors) + len(r.Commitments)
	for at, victim := range s.cache { // a map's order is random, which is a good enough choice of victim
		if len(s.cache) < cachedRecords && s.ops <= cachedOps {
			break
		}
		s.ops -= len(victim.Anchors) + len(victim.Commitments)
		delete(s.cache, at)
	}
	s.cache[r.at] = r
}

var errDamaged = errors.New("the copy of the base chain is damaged")

// add appends a child of parent. It is durable after the next write and Sync.
func (s *store) add(b *Block, parent *blockRecord, atTipMillis uint64) (*blockRecord, error) {
	r := &blockRecord{
		Block: *b, at: s.end, parent: parent.at, jump: parent.at, jumpHeight: parent.Height,
		sameBucket: s.buckets[bucketOf(b.Hash)], previousSum: s.lastSum, atTipMillis: atTipMillis,
	}
	// Two jumps of equal length merge into one, as in a skew-binary number (Myers, 1983).
	far := s.read(parent.jump)
	if far == nil {
		return nil, errDamaged
	}
	if parent.Height-far.Height == far.Height-far.jumpHeight {
		r.jump, r.jumpHeight = far.jump, far.jumpHeight
	}
	data := codec.Append(make([]byte, frameBytes), r)
	binary.BigEndian.PutUint32(data, uint32(len(data)-frameBytes))
	binary.BigEndian.PutUint32(data[4:], s.checksum(r.at, data[frameBytes:]))
	s.mu.Lock()
	s.unwritten[r.at] = data
	s.mu.Unlock()
	s.admit(r, [frameBytes]byte(data))
	return r, nil
}

// write puts records into the file for as long as the disk has room.
func (s *store) write(lacksRoom func() bool) error {
	for s.written < s.end && (lacksRoom == nil || !lacksRoom()) {
		if s.written-s.synced > unsyncedBytes {
			if err := s.sync(); err != nil {
				return err
			}
		}
		data := s.unwritten[s.written]
		if _, err := s.file.WriteAt(data, int64(s.written)); err != nil {
			return diskError{err}
		}
		s.mu.Lock()
		delete(s.unwritten, s.written)
		s.mu.Unlock()
		s.written += offset(len(data))
	}
	return nil
}

func (s *store) sync() error {
	if s.failure == nil {
		if err := s.file.Sync(); err != nil {
			s.failure = diskError{err}
		} else {
			s.synced = s.written
		}
	}
	return s.failure
}

// diskError is a failed write, which stops the node.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

func (s *store) read(at offset) *blockRecord {
	if at == 0 {
		return s.origin
	}
	s.mu.Lock()
	r, end := s.cache[at], s.end
	s.mu.Unlock()
	if r != nil {
		return r
	}
	r, _ = s.load(at, end)
	s.mu.Lock()
	defer s.mu.Unlock()
	if r != nil {
		s.remember(r)
	} else if !s.broken {
		s.broken = true
		s.damaged()
	}
	return r
}

func (s *store) isBroken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.broken
}

func (s *store) find(hash ledger.Hash) *blockRecord {
	if hash == s.origin.Hash {
		return s.origin
	}
	s.mu.Lock()
	at := s.buckets[bucketOf(hash)]
	s.mu.Unlock()
	for at != 0 {
		r := s.read(at)
		if r == nil || r.Hash == hash {
			return r
		}
		at = r.sameBucket
	}
	return nil
}

// ancestor descends from r to a height that is not below the origin's.
func (s *store) ancestor(r *blockRecord, height uint64) *blockRecord {
	for r != nil && r.Height > height {
		if r.jumpHeight >= height {
			r = s.read(r.jump)
		} else {
			r = s.read(r.parent)
		}
	}
	return r
}

// lineage returns r and its ancestors, newest first: n in all, or as far as the origin.
func (s *store) lineage(r *blockRecord, n int) ([]*Block, error) {
	blocks := []*Block{&r.Block}
	for len(blocks) < n && r != s.origin {
		r = s.read(r.parent)
		if r == nil {
			return nil, errDamaged
		}
		blocks = append(blocks, &r.Block)
	}
	return blocks, nil
}

func (s *store) recentOffsets() []offset {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.recent)
}
