package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sort"
	"sync/atomic"
)

const (
	recordBytes, recordKeyBytes = 32, 16
	// pageRecords are read for one look-up. The first key of each page stays in memory.
	pageRecords = 128
	bufferBytes = 256 << 10
)

// A record is a key and a value of 16 bytes each.
type record [recordBytes]byte

type recordKey [recordKeyBytes]byte

func newRecord(key recordKey, first, second uint64) (r record) {
	copy(r[:], key[:])
	binary.BigEndian.PutUint64(r[recordKeyBytes:], first)
	binary.BigEndian.PutUint64(r[recordKeyBytes+8:], second)
	return r
}

func (r *record) key() recordKey { return recordKey(r[:]) }

func (r *record) value() (first, second uint64) {
	return binary.BigEndian.Uint64(r[recordKeyBytes:]), binary.BigEndian.Uint64(r[recordKeyBytes+8:])
}

func compareRecords(a, b record) int { return bytes.Compare(a[:recordKeyBytes], b[:recordKeyBytes]) }

// A spill is the records that have left memory. Each shard has them in sorted runs, the oldest first, and each run is
// over twice as long as the next. So a look-up reads a few pages, however many records there are.
// Its zero value is empty. Any number may read it at once, but nobody while it is added to.
type spill struct {
	runs [shards][]*run
	// unread is the first failure to read. Every answer since may lack a record.
	unread atomic.Pointer[error]
}

// A run is a temporary file that has no name, so that it goes with the process however that ends.
type run struct {
	file   *os.File
	count  int
	firsts []recordKey // of each page
}

// add writes records, which it sorts in place. After an error the shard is as it was.
func (s *spill) add(shard int, records []record) error {
	if len(records) == 0 {
		return nil
	}
	slices.SortFunc(records, compareRecords)
	runs, count, sources := s.runs[shard], len(records), []cursor{cursorOver(records)}
	kept := len(runs)
	for ; kept > 0 && runs[kept-1].count <= 2*count; kept-- {
		count, sources = count+runs[kept-1].count, append(sources, s.cursorIn(runs[kept-1]))
	}
	merged, err := writeRun(merge(sources))
	if err != nil {
		return err
	}
	for _, old := range runs[kept:] {
		_ = old.file.Close() // it is no longer needed
	}
	s.runs[shard] = append(runs[:kept:kept], merged)
	return nil
}

func writeRun(records iter.Seq[record]) (*run, error) {
	file, err := os.CreateTemp("", "quillway-audit-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	r, out := &run{file: file}, bufio.NewWriterSize(file, bufferBytes) // it keeps the first error
	for next := range records {
		if r.count%pageRecords == 0 {
			r.firsts = append(r.firsts, next.key())
		}
		r.count++
		_, _ = out.Write(append(out.AvailableBuffer(), next[:]...))
	}
	if err := errors.Join(err, out.Flush()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// A cursor gives sorted records one at a time, and false once they have ended.
type cursor func() (record, bool)

func cursorOver(records []record) cursor {
	return func() (next record, ok bool) {
		if ok = len(records) > 0; ok {
			next, records = records[0], records[1:]
		}
		return next, ok
	}
}

func (s *spill) cursorIn(r *run) cursor {
	in, left := bufio.NewReaderSize(io.NewSectionReader(r.file, 0, int64(r.count)*recordBytes), bufferBytes), r.count
	var next record
	return func() (record, bool) {
		if left == 0 {
			return record{}, false
		}
		left--
		_, err := io.ReadFull(in, next[:])
		return next, s.wasRead(err)
	}
}

func merge(sources []cursor) iter.Seq[record] {
	return func(yield func(record) bool) {
		heads, live := make([]record, len(sources)), make([]bool, len(sources))
		for i, next := range sources {
			heads[i], live[i] = next()
		}
		for {
			least := -1
			for i := range heads {
				if live[i] && (least < 0 || compareRecords(heads[i], heads[least]) < 0) {
					least = i
				}
			}
			if least < 0 || !yield(heads[least]) {
				return
			}
			heads[least], live[least] = sources[least]()
		}
	}
}

// last returns the last record up to a key, among those that share its first bytes. Of such records, later ones must
// have been added later.
func (s *spill) last(shard int, key recordKey, sharedBytes int) (record, bool) {
	for _, r := range slices.Backward(s.runs[shard]) {
		if found, ok := s.floor(r, key); ok && bytes.Equal(found[:sharedBytes], key[:sharedBytes]) {
			return found, true
		}
	}
	return record{}, false
}

// floor returns a run's last record up to a key.
func (s *spill) floor(r *run, key recordKey) (record, bool) {
	isAbove := func(other []byte) bool { return bytes.Compare(other[:recordKeyBytes], key[:]) > 0 }
	first := pageRecords * (sort.Search(len(r.firsts), func(i int) bool { return isAbove(r.firsts[i][:]) }) - 1)
	if first < 0 {
		return record{}, false
	}
	var page [pageRecords * recordBytes]byte
	count := min(r.count-first, pageRecords)
	if _, err := r.file.ReadAt(page[:count*recordBytes], int64(first)*recordBytes); !s.wasRead(err) {
		return record{}, false
	}
	i := sort.Search(count-1, func(i int) bool { return isAbove(page[(i+1)*recordBytes:]) })
	return record(page[i*recordBytes:]), true
}

func (s *spill) all() iter.Seq[record] {
	return func(yield func(record) bool) {
		for _, r := range slices.Concat(s.runs[:]...) {
			for next := range merge([]cursor{s.cursorIn(r)}) {
				if !yield(next) {
					return
				}
			}
		}
	}
}

func (s *spill) size() (n int) {
	for _, r := range slices.Concat(s.runs[:]...) {
		n += r.count
	}
	return n
}

func (s *spill) wasRead(err error) bool {
	if err != nil {
		s.unread.CompareAndSwap(nil, new(err))
	}
	return err == nil
}

// close frees the disk, and returns the first failure to read, if there was one.
func (s *spill) close() error {
	for _, r := range slices.Concat(s.runs[:]...) {
		_ = r.file.Close() // it is no longer needed
	}
	if err := s.unread.Load(); err != nil {
		return *err
	}
	return nil
}
