package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// Earlier versions wrote frames with no mask. Their headers are otherwise the same.
const (
	oldMagic       = "QWL1"
	oldHeaderBytes = headerBytes - maskBytes
)

// convertedSuffix names an empty file beside a log's folder, which says that a start has left no old segment. Until then,
// a segment that cannot be read may be an old one, and must not be passed over as damaged.
const convertedSuffix = ".converted"

func (l *Log) isConverted() bool {
	_, err := l.fs.Stat(l.dir + convertedSuffix)
	return err == nil
}

// convert gives the segments of an earlier version their masks. It goes from the oldest to the newest, so the newest
// says whether any are left after a crash. It changes nothing unless it can read them all.
func (l *Log) convert(numbers []uint64) error {
	var old []uint64
	var anyOld bool // or else they are only empty or damaged
	for _, number := range slices.Backward(numbers) {
		start, err := l.readStart(number)
		if err != nil {
			return err
		}
		if _, masked := parseHeader(start, 0); masked {
			break
		}
		_, isOld := parseOldHeader(start, 0)
		old, anyOld = append(old, number), anyOld || isOld
	}
	if !anyOld {
		for _, number := range old {
			if err := l.examineUnknown(number); err != nil {
				return err
			}
		}
		return nil
	}
	for _, number := range old {
		if err := l.walkOld(number, func(frame, io.ReaderAt) error { return nil }); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(l.fs, l.dir); err != nil { // a killed start may have converted one, and not saved its name
		return err
	}
	for _, number := range slices.Backward(old) {
		if err := l.convertSegment(number); err != nil {
			return fmt.Errorf("converting %s from an earlier version's format, which needs room for a copy of it: %w", l.path(number), err)
		}
	}
	return nil
}

// examineUnknown is for a segment whose first header shows no version. A scan refuses an old file, which no start would
// look at once a newer one is masked. One that shows no frame at all may be an old one that is misread, so it becomes an original.
func (l *Log) examineUnknown(number uint64) error {
	s := &segment{fs: l.fs, path: l.path(number)}
	switch err := s.load(); {
	case err != nil || len(s.frames) > 0 || l.isConverted():
		return err
	case s.unread != nil:
		return cannotConvert(s.path, s.unread)
	case s.garbled:
		return l.convertSegment(number)
	}
	return nil
}

var errUnconverted = errors.New("its first header is damaged, or it was out of reach when the node started")

// load scans a segment, and converts it first if it is an old one. A start does not look behind the newest masked file,
// where an operator may have put old ones back. It needs writeMu.
func (l *Log) load(s *segment) error {
	if err := s.load(); !errors.Is(err, errUnconverted) {
		return err
	}
	if err := l.convertSegment(s.number); err != nil {
		return err
	}
	return s.load()
}

// forReading returns a segment. It waits for a write only if the segment must be converted.
func (l *Log) forReading(number uint64) (*segment, error) {
	s := l.segment(number)
	err := s.load()
	if errors.Is(err, errUnconverted) {
		err = l.write(func() error {
			s = l.segment(number)
			return l.load(s)
		})
	}
	return s, err
}

// readStart returns as much of a segment's first header as can be read.
func (l *Log) readStart(number uint64) ([]byte, error) {
	file, err := l.fs.Open(l.path(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	start := make([]byte, headerBytes)
	n, _ := file.ReadAt(start, 0) // a sector that cannot be read is damage like any other
	return start[:n], nil
}

func parseOldHeader(b []byte, offset int64) (frame, bool) {
	if len(b) < oldHeaderBytes || string(b[:4]) != oldMagic || checksum(b[:52]) != binary.BigEndian.Uint32(b[52:]) {
		return frame{}, false
	}
	f := parseFields(b, offset+oldHeaderBytes)
	f.unmasked = true
	return f, f.length <= MaxRecordBytes
}

func holdsOldFrame(data []byte) bool {
	for at := range data {
		if _, ok := parseOldHeader(data[at:], 0); ok {
			return true
		}
	}
	return false
}

// scanOld returns an earlier version's frames, as far as the first bytes that are no header.
func scanOld(file io.ReaderAt, size int64) (frames []frame, garbled bool) {
	header := make([]byte, oldHeaderBytes)
	for at := int64(0); at+oldHeaderBytes <= size; {
		n, _ := file.ReadAt(header, at)
		f, ok := parseOldHeader(header[:n], at)
		if !ok {
			return frames, true
		}
		frames, at = append(frames, f), f.end()
	}
	return frames, false
}

// walkOld hops from header to header. It refuses a segment with frames after a damaged header, since it cannot tell
// those that were appended from those that somebody wrote into a memo or an address.
func (l *Log) walkOld(number uint64, visit func(frame, io.ReaderAt) error) error {
	file, err := l.fs.Open(l.path(number))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header := make([]byte, oldHeaderBytes)
	for at := int64(0); at+oldHeaderBytes <= info.Size(); {
		if n, err := file.ReadAt(header, at); n < len(header) {
			return cannotConvert(l.path(number), err)
		}
		f, ok := parseOldHeader(header, at)
		if !ok {
			rest, err := io.ReadAll(io.NewSectionReader(file, at, info.Size()-at))
			if err == nil && !holdsOldFrame(rest) {
				return nil // only the tail is torn
			}
			return cannotConvert(l.path(number), errors.Join(err, fmt.Errorf("the header at byte %d is damaged", at)))
		}
		if err := visit(f, file); err != nil {
			return err
		}
		at = f.end()
	}
	return nil
}

func cannotConvert(path string, why error) error {
	return fmt.Errorf("cannot convert %s from an earlier version's format; if a second start fails too, move it out of its folder, "+
		"and start again; keep it until the node has fetched its blocks from peers: %w", path, why)
}

// convertSegment keeps the old file as an original if it leaves out damage, which may only have been misread. The file
// may even be one that was converted before a crash, and has had its first header misread.
func (l *Log) convertSegment(number uint64) error {
	info, err := l.fs.Stat(l.path(number))
	if err != nil {
		return err
	}
	draft := l.fs.PathJoin(l.dir, "copy"+durable.TemporarySuffix)
	fresh, err := l.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w, leftBytes := frameWriter{file: fresh}, info.Size()
	err = l.walkOld(number, func(f frame, file io.ReaderAt) error {
		data := make([]byte, f.length)
		n, err := file.ReadAt(data, f.offset)
		if n < len(data) && !errors.Is(err, io.EOF) {
			return cannotConvert(l.path(number), err) // to leave the record out would make a passing failure last
		}
		if n == len(data) && checksum(data) == f.checksum {
			w.add(LogRecord{Height: f.Height, Hash: f.Hash, Data: data})
		} else if n == len(data) {
			return nil
		}
		leftBytes -= oldHeaderBytes + int64(n) // a record that the file's end cuts short was never saved
		return w.err
	})
	if err == nil {
		err = w.flush()
	}
	if err == nil && leftBytes >= oldHeaderBytes {
		err = l.keepOriginal(number)
	}
	if err != nil {
		return errors.Join(err, fresh.Close(), l.fs.Remove(draft))
	}
	return durable.Publish(l.fs, fresh, draft, l.path(number))
}
