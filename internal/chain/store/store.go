// Package store keeps records on disk by height, and notices when the disk does
// not give them back.
//
// A Log is a folder of append-only segment files, each for a fixed range of
// heights. There is no index on disk to damage or to keep in step: a segment is
// scanned when it is first needed, and a few scans are cached. A record is never
// changed in place; a damaged one is mended by appending it again.
//
// The package does not know what its records mean.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	segmentSuffix = ".log"
	// cachedSegments bounds the memory of a Log, however long it grows.
	cachedSegments = 64
	// hugeBytes is a block of about 200,000 transfers.
	hugeBytes = 32 << 20
)

// ErrMissing means that no intact record fits: it was never written, or was
// dropped, or is damaged.
var ErrMissing = errors.New("no intact record")

// ErrUnread comes with ErrMissing if a read has failed or given wrong bytes. That may pass, so the record may be there all the same.
var ErrUnread = errors.New("the disk failed a read, or gave wrong bytes")

var errHidden = fmt.Errorf("%w: %w", ErrMissing, ErrUnread)

// A LogRecord is some bytes filed under a height and a hash. A height may have several.
type LogRecord struct {
	Height uint64
	Hash   [32]byte
	Data   []byte
	Pieces iter.Seq[[]byte] // may be appended in place of Data, and is then ranged over twice
}

func (r LogRecord) pieces() iter.Seq[[]byte] {
	if r.Pieces != nil {
		return r.Pieces
	}
	return slices.Chunk(r.Data, copyBytes)
}

// Log is safe for concurrent use, and reads never wait for a write.
type Log struct {
	fs                vfs.FS
	dir               string
	heightsPerSegment uint64
	together          bool // see SyncFilesTogether

	dropMu  wait.Mutex // taken before writeMu, so that old segments go one at a time
	writeMu wait.Mutex // taken before mu
	writing *segment   // kept in memory while file is open, so that it is never scanned mid-write
	file    vfs.File
	buffer  []byte   // for what is being written; at most about twice copyBytes
	named   []uint64 // the last few segments whose names in the folder this process has synced
	highest uint64   // no segment on disk has a higher number
	failure error    // after a failed write nothing is known about the file, so no more are tried

	mu     sync.Mutex
	queued *group     // what waits for the write that is under way
	pinned *segment   // the same as writing, for readers
	left   []*segment // like pinned, those that a write has passed and is still syncing
	cache  []*segment // most recently used last

	originals []original // under mu; each segment's newest first
}

// Open opens the log in dir, creating it if need be.
func Open(fsys vfs.FS, dir string, heightsPerSegment uint64) (*Log, error) {
	if err := durable.MakeDir(fsys, dir); err != nil {
		return nil, err
	}
	l := &Log{fs: fsys, dir: dir, heightsPerSegment: heightsPerSegment}
	numbers, err := l.segments()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(l.findOriginals(), l.convert(numbers)); err != nil {
		return nil, err
	}
	// A killed process may have left records that can be read but would not
	// survive a power loss. Nobody may rely on them until they would.
	if len(numbers) > 0 {
		if err := l.saveUnsynced(numbers); err != nil {
			return nil, cannotWrite(dir, err)
		}
		if err := l.writeTo(numbers[len(numbers)-1]); err != nil {
			return nil, err
		}
		if err := l.syncer()(); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	if !l.isConverted() {
		_ = durable.WriteFile(fsys, dir+convertedSuffix, nil) // a full disk must still start, and the next start tries again
	}
	return l, nil
}

// Close closes the log. Reads still work; writes fail.
func (l *Log) Close() error {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.failure = fs.ErrClosed
	return l.stopWriting()
}

// recyclePages frees the page cache that a huge record took, just as the next needs as much. Votes wait for the write, and on a
// virtual machine it takes several times as long if it must go to memory that has not been used lately. The price is that a huge
// block is later read from the disk. See journal/holding-the-ceiling.md.
func (l *Log) recyclePages() {
	if l.writing != nil && l.writing.lastBytes >= hugeBytes {
		_ = dropCache(l.file) // only speed depends on it
	}
}

// find calls visit with each frame of a height, newest first, until visit returns something other than ErrMissing or ErrUnread.
func (l *Log) find(height uint64, visit func(*segment, frame) error) error {
	number := height / l.heightsPerSegment
	present, err := l.forReading(number)
	if err != nil {
		return err
	}
	files := []*segment{present}
	for _, o := range l.originalsOf(number) {
		if height < o.limit {
			files = append(files, o.segment)
		}
	}
	missing := ErrMissing
	for _, s := range files {
		frames, err := s.at(height)
		if err != nil {
			return err
		}
		for _, f := range slices.Backward(frames) {
			if err := visit(s, f); errors.Is(err, ErrUnread) {
				missing = errHidden
			} else if !errors.Is(err, ErrMissing) {
				return err
			}
		}
		if s.miss() {
			missing = errHidden
		}
	}
	return missing
}

// Read returns the newest intact record at a height that accept agrees to. With
// a hash it looks only at records filed under it. It may offer a record twice.
func (l *Log) Read(height uint64, hash *[32]byte, accept func(LogRecord) bool) error {
	return l.find(height, func(s *segment, f frame) error {
		if hash != nil && f.Hash != *hash {
			return ErrMissing
		}
		data, err := s.read(f)
		if err != nil || data != nil && accept(LogRecord{Height: height, Hash: f.Hash, Data: data}) {
			return err
		}
		return ErrMissing
	})
}

// ReadPart returns some bytes of the newest record with a height and hash, from a
// distance before its end. Unlike Read it checks nothing: that is left to the caller.
func (l *Log) ReadPart(height uint64, hash [32]byte, fromEnd, length uint32) (part []byte, err error) {
	err = l.find(height, func(s *segment, f frame) (err error) {
		if f.Hash != hash || length > fromEnd || fromEnd > f.length {
			return ErrMissing
		}
		part, err = s.readPart(f, f.length-fromEnd, length)
		return err
	})
	return part, err
}

// Hash returns the hash of the newest record at a height without reading its data.
func (l *Log) Hash(height uint64) (hash [32]byte, err error) {
	err = l.find(height, func(_ *segment, f frame) error {
		hash = f.Hash
		return nil
	})
	return hash, err
}

// Top returns the highest height that has a record, without reading its data. With none it returns 0.
func (l *Log) Top() (uint64, error) {
	numbers, err := l.segments()
	for _, number := range slices.Backward(numbers) {
		present, err := l.forReading(number)
		if err != nil {
			return 0, err
		}
		var tops []uint64
		for _, file := range append(l.originalsOf(number), original{segment: present, limit: math.MaxUint64}) {
			if top, found, err := file.top(file.limit); err != nil {
				return 0, err
			} else if found {
				tops = append(tops, top)
			}
		}
		if len(tops) > 0 {
			return slices.Max(tops), nil
		}
	}
	return 0, err
}

// First returns the lowest height that the segments in a folder could hold. The log need not be open.
func First(fsys vfs.FS, dir string) (uint64, error) {
	heights, err := (&Log{fs: fsys, dir: dir, heightsPerSegment: 1}).segments()
	if len(heights) == 0 {
		return 0, err
	}
	return heights[0], nil
}

// FirstUsed is First for the segments that are not empty. With none, it reports false.
func (l *Log) FirstUsed() (height uint64, found bool, err error) {
	numbers, err := l.segments()
	if i := slices.IndexFunc(numbers, func(n uint64) bool { return !l.isEmpty(n) }); i >= 0 {
		return numbers[i] * l.heightsPerSegment, true, nil
	}
	return 0, false, err
}

func (l *Log) isEmpty(number uint64) bool {
	info, err := l.fs.Stat(l.path(number))
	return err == nil && info.Size() == 0
}

// Beyond returns the first heights of all but the newest segments that fit in so many bytes, rising.
// Each counts for at least leastBytes, so that the files are bounded in number too.
func (l *Log) Beyond(bytes, leastBytes uint64) ([]uint64, error) {
	numbers, err := l.segments()
	for ; len(numbers) > 0; numbers = numbers[:len(numbers)-1] {
		size := leastBytes
		if info, err := l.fs.Stat(l.path(numbers[len(numbers)-1])); err == nil {
			size = max(size, uint64(info.Size()))
		}
		if size > bytes {
			break
		}
		bytes -= size
	}
	for i := range numbers {
		numbers[i] *= l.heightsPerSegment
	}
	return numbers, err
}

// DropBelow deletes every segment that lies wholly below a height, unless it has a spared one. It syncs each deletion
// before the next, or a power loss could undo only an earlier one, and leave a hole that looks like damage.
func (l *Log) DropBelow(height uint64, spared ...uint64) error {
	l.dropMu.Lock()
	defer l.dropMu.Unlock()
	numbers, err := l.segments()
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool {
		return slices.ContainsFunc(spared, func(h uint64) bool { return h/l.heightsPerSegment == number })
	})
	for i := 0; err == nil && i < len(numbers) && numbers[i] < height/l.heightsPerSegment; i++ {
		if err = l.write(func() error { return l.unlink(numbers[i]) }); err == nil {
			failure := durable.SyncDir(l.fs, l.dir) // outside the lock, since a vote may be waiting for an Append
			err = l.write(func() error { return failure })
		}
	}
	return err
}

// DropFrom deletes every record at or above a height.
func (l *Log) DropFrom(height uint64) error {
	return l.write(func() error {
		last := height / l.heightsPerSegment
		numbers, err := l.segments()
		for i := len(numbers) - 1; err == nil && i >= 0 && numbers[i] > last; i-- {
			err = l.remove(numbers[i])
		}
		if err := errors.Join(err, l.stopWriting()); err != nil {
			return err
		}
		if err := l.writeAgain(last); err != nil { // so that a bad sector fails no read
			return err
		}
		l.forget(last)
		s := l.segment(last)
		if err := l.load(s); err != nil {
			return err
		}
		kept, whole, err := s.copyBelow(height)
		if err == nil && !whole { // what it left out may only have been misread
			err = l.keepOriginal(last)
		}
		if err != nil {
			return err
		}
		if err := l.limitOriginals(last, height); err != nil {
			return err
		}
		defer l.forget(last)
		l.highest = last
		return durable.WriteFile(l.fs, l.path(last), kept)
	})
}

func (l *Log) write(do func() error) error {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	return l.writeLocked(do)
}

func (l *Log) writeLocked(do func() error) error {
	if l.failure == nil {
		if err := do(); err != nil {
			l.failure = cannotWrite(l.dir, err)
		}
	}
	return l.failure
}

func cannotWrite(dir string, err error) error {
	return fmt.Errorf("cannot write to %s; free some space or replace the disk, then start again: %w", dir, err)
}

// writeTo makes a segment the one that is open for writing.
func (l *Log) writeTo(number uint64) error {
	if l.writing != nil && l.writing.number == number {
		return nil
	}
	if err := l.stopWriting(); err != nil {
		return err
	}
	s, err := l.pin(number)
	// A later scan may read what this one could not, and find a frame where the next would go. A copy reads the same each time.
	if err == nil && s.unread != nil {
		if err = l.writeAgain(number); err == nil {
			l.forget(number)
			s, err = l.pin(number)
		}
	}
	if err == nil {
		err = s.unread
	}
	if err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.writing, l.file, l.highest = s, file, max(l.highest, number)
	return nil
}

func (l *Log) pin(number uint64) (*segment, error) {
	l.mu.Lock()
	s := l.segmentLocked(number)
	l.pinned = s
	l.mu.Unlock()
	return s, l.load(s)
}

func (l *Log) stopWriting() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.writing, l.file = nil, nil
	return file.Close()
}

func (l *Log) remove(number uint64) error {
	if err := l.unlink(number); err != nil {
		return err
	}
	return durable.SyncDir(l.fs, l.dir)
}

// unlink leaves it to the caller to sync the folder.
func (l *Log) unlink(number uint64) error {
	if l.writing != nil && l.writing.number == number {
		if err := l.stopWriting(); err != nil {
			return err
		}
	}
	if err := l.removeOriginals(number); err != nil {
		return err
	}
	if err := l.fs.Remove(l.path(number)); err != nil {
		return err
	}
	l.forget(number)
	l.named = slices.DeleteFunc(l.named, func(n uint64) bool { return n == number })
	return nil
}

// segments lists the segments on disk, in order.
func (l *Log) segments() ([]uint64, error) {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, segmentSuffix)
		if first, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
			numbers = append(numbers, first/l.heightsPerSegment)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number*l.heightsPerSegment, segmentSuffix))
}

func (l *Log) segment(number uint64) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segmentLocked(number)
}

// segmentLocked keeps at most one segment in reach for each number, so that
// nobody reads from a scan that an append has passed by.
func (l *Log) segmentLocked(number uint64) *segment {
	if l.pinned != nil && l.pinned.number == number {
		return l.pinned
	}
	isWanted := func(s *segment) bool { return s.number == number }
	if i := slices.IndexFunc(l.left, isWanted); i >= 0 {
		return l.left[i]
	}
	var s *segment
	if i := slices.IndexFunc(l.cache, isWanted); i >= 0 {
		s = l.cache[i]
		l.cache = slices.Delete(l.cache, i, i+1)
	} else {
		s = &segment{fs: l.fs, path: l.path(number), number: number}
	}
	if len(l.cache) == cachedSegments {
		l.cache = slices.Delete(l.cache, 0, 1)
	}
	l.cache = append(l.cache, s)
	return s
}

func (l *Log) forget(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cache = slices.DeleteFunc(l.cache, func(s *segment) bool { return s.number == number })
	if l.pinned != nil && l.pinned.number == number {
		l.pinned = nil
	}
}
