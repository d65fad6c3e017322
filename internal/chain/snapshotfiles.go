package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/chain/store"
)

// A snapshot's pieces lie in two files. Two thirds of a piece are keys, which never change or move: so a new
// snapshot appends its new keys to the file of the last, and names that file by a hard link. The other
// file has a slot for each piece's values, most of which is never written:
//
//	slot = length:u32 | values
const (
	lengthBytes = 4
	slotBytes   = (lengthBytes + accounts.MaxPieceValueBytes + diskBlockBytes - 1) / diskBlockBytes * diskBlockBytes

	diskBlockBytes = 4096
	// maxUnsyncedBytes keeps the kernel from having gigabytes to flush in front of a vote.
	maxUnsyncedBytes = 2 << 20
)

// snapshotFiles are safe for concurrent use on different pieces.
type snapshotFiles struct {
	keys, values vfs.File

	// The rest is for writing.
	keysPath, valuesPath string
	sharedKeys           uint64 // how many of the keys a completed snapshot has saved, and relies on
	unsyncedBytes        atomic.Int64
}

// buffers are pooled, or each snapshot would make gigabytes of garbage.
type buffers struct{ keys, values, other []byte }

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func sized(buffer []byte, size int) []byte {
	if cap(buffer) < size {
		return make([]byte, size)
	}
	return buffer[:size]
}

// split returns a piece's keys, and its slot as the values. The caller gives them back to spareBuffers.
func split(piece []byte) *buffers {
	b, _ := spareBuffers.Get().(*buffers)
	b.keys, b.values = accounts.Split(sized(b.keys, len(piece))[:0], sized(b.values, lengthBytes), piece)
	binary.BigEndian.PutUint32(b.values, uint32(len(b.values)-lengthBytes))
	return b
}

func keysAt(index uint32) int64 { return int64(index) * int64(accounts.PieceKeyBytes) }
func slotAt(index uint32) int64 { return int64(index) * int64(slotBytes) }

// sharedKeyBytes returns how far the shared keys go on from the start of a piece.
func (f *snapshotFiles) sharedKeyBytes(index uint32) int {
	return max(0, int(f.sharedKeys)*accounts.KeyBytes-int(keysAt(index)))
}

// hasKeys reports whether a piece's keys on disk can be read, and begin with these.
func (f *snapshotFiles) hasKeys(index uint32, keys []byte) bool {
	b, _ := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	b.keys = sized(b.keys, len(keys))
	n, _ := f.keys.ReadAt(b.keys, keysAt(index))
	return bytes.Equal(b.keys[:n], keys)
}

// writePiece writes what split gave, but for the first of its keys. It returns how many bytes that was.
func (f *snapshotFiles) writePiece(index uint32, b *buffers, skipKeyBytes int) (written int, err error) {
	keys := b.keys[skipKeyBytes:]
	if len(keys) > 0 {
		if _, err := f.keys.WriteAt(keys, keysAt(index)+int64(skipKeyBytes)); err != nil {
			return 0, err
		}
	}
	if _, err := f.values.WriteAt(b.values, slotAt(index)); err != nil {
		return 0, err
	}
	if written = len(keys) + len(b.values); f.unsyncedBytes.Add(int64(written)) >= maxUnsyncedBytes {
		err = f.sync()
	}
	return written, err
}

func (f *snapshotFiles) sync() error {
	f.unsyncedBytes.Store(0)
	return errors.Join(f.keys.SyncData(), f.values.SyncData())
}

// readKeys reuses buffer. It may give more keys than the piece has, which are a later snapshot's.
func (f *snapshotFiles) readKeys(buffer []byte, index uint32) ([]byte, error) {
	buffer = sized(buffer, accounts.PieceKeyBytes)
	n, err := f.keys.ReadAt(buffer, keysAt(index))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:n], err
}

// readValues reuses buffer.
func (f *snapshotFiles) readValues(buffer []byte, index uint32) ([]byte, error) {
	buffer = sized(buffer, lengthBytes)
	if n, err := f.values.ReadAt(buffer, slotAt(index)); n < lengthBytes {
		return nil, err
	}
	buffer = sized(buffer, min(int(binary.BigEndian.Uint32(buffer)), accounts.MaxPieceValueBytes))
	if n, err := f.values.ReadAt(buffer, slotAt(index)+lengthBytes); n < len(buffer) {
		return nil, err
	}
	return buffer, nil
}

// ReadAt reads the snapshot as if its pieces lay end to end, but no further than the end of one.
func (f *snapshotFiles) ReadAt(into []byte, offset int64) (n int, err error) {
	b, _ := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	index, within := uint32(offset/int64(accounts.PieceBytes)), int(offset%int64(accounts.PieceBytes))
	if b.values, err = f.readValues(b.values, index); err != nil {
		return 0, err
	}
	if b.keys, err = f.readKeys(b.keys, index); err != nil {
		return 0, err
	}
	b.other = accounts.Join(sized(b.other, accounts.PieceBytes)[:0], b.keys, b.values)
	n = copy(into, b.other[min(within, len(b.other)):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// A loadingReader drops each piece from the page cache once it has been read, so that the next takes the same memory. A virtual
// machine can take longer to touch memory that it has not used lately than to hash it.
type loadingReader struct{ *snapshotFiles }

func (r loadingReader) ReadAt(into []byte, offset int64) (int, error) {
	n, err := r.snapshotFiles.ReadAt(into, offset)
	index := uint32(offset / int64(accounts.PieceBytes))
	_ = store.DropCache(r.keys, keysAt(index), int64(accounts.PieceKeyBytes)) // only speed depends on it
	_ = store.DropCache(r.values, slotAt(index), int64(slotBytes))
	return n, err
}

func (f *snapshotFiles) Close() error { return errors.Join(f.keys.Close(), f.values.Close()) }

// open opens a completed snapshot for reading.
func (s *snapshots) open(height uint64) (*snapshotFiles, error) {
	values, err := s.fs.Open(s.path(height, accountsSuffix))
	if err != nil {
		return nil, err
	}
	keys, err := s.fs.Open(s.path(height, keysSuffix))
	if err != nil {
		return nil, errors.Join(err, values.Close())
	}
	return &snapshotFiles{keys: keys, values: values}, nil
}

type pieceReader interface {
	io.ReaderAt
	io.Closer
}

// openPieces opens a snapshot, or else the balances file, whose pieces are plain.
func (c *Chain) openPieces(s Snapshot) (pieceReader, error) {
	if s.path == c.config.Balances {
		return c.config.FS.Open(s.path)
	}
	return c.snapshots.open(s.Height)
}
