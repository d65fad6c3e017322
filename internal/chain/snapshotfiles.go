package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
)

// A snapshot's pieces lie in two files. Two thirds of a piece are keys, which never change: so a new
// snapshot takes over the keys file of the one that it replaces, and writes only what differs. The other
// file has a slot for each piece's values, most of which is never written:
//
//	slot = length:u32 | values
const (
	lengthBytes = 4
	slotBytes   = (lengthBytes + accounts.MaxPieceValueBytes + diskBlockBytes - 1) / diskBlockBytes * diskBlockBytes

	diskBlockBytes = 4096
)

// snapshotFiles are safe for concurrent use on different pieces.
type snapshotFiles struct{ keys, values vfs.File }

// buffers are pooled, or each snapshot would make gigabytes of garbage.
type buffers struct{ keys, values, other []byte }

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func sized(buffer []byte, size int) []byte {
	if cap(buffer) < size {
		return make([]byte, size)
	}
	return buffer[:size]
}

// writePiece returns how many bytes it wrote. It syncs them, so that the kernel never has gigabytes to
// flush in front of a vote.
func (f *snapshotFiles) writePiece(index uint32, piece []byte) (written int, err error) {
	b, _ := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	b.keys, b.values = accounts.Split(b.keys[:0], sized(b.values, lengthBytes), piece)
	binary.BigEndian.PutUint32(b.values, uint32(len(b.values)-lengthBytes))

	keysAt := int64(index) * int64(accounts.PieceKeyBytes)
	b.other = sized(b.other, len(b.keys))
	n, _ := f.keys.ReadAt(b.other, keysAt) // what cannot be read is written
	if !bytes.Equal(b.other[:n], b.keys) {
		if _, err := f.keys.WriteAt(b.keys, keysAt); err != nil {
			return 0, err
		}
		if err := f.keys.SyncData(); err != nil {
			return 0, err
		}
		written = len(b.keys)
	}
	if _, err := f.values.WriteAt(b.values, int64(index)*int64(slotBytes)); err != nil {
		return 0, err
	}
	return written + len(b.values), f.values.SyncData()
}

// ReadAt reads the snapshot as if its pieces lay end to end, but no further than the end of one.
func (f *snapshotFiles) ReadAt(into []byte, offset int64) (int, error) {
	b, _ := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	index, within := offset/int64(accounts.PieceBytes), int(offset%int64(accounts.PieceBytes))
	b.values = sized(b.values, lengthBytes)
	if n, err := f.values.ReadAt(b.values, index*int64(slotBytes)); n < lengthBytes {
		return 0, err
	}
	b.values = sized(b.values, min(int(binary.BigEndian.Uint32(b.values)), accounts.MaxPieceValueBytes))
	if n, err := f.values.ReadAt(b.values, index*int64(slotBytes)+lengthBytes); n < len(b.values) {
		return 0, err
	}
	b.keys = sized(b.keys, accounts.PieceKeyBytes)
	n, err := f.keys.ReadAt(b.keys, index*int64(accounts.PieceKeyBytes))
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	b.other = accounts.Join(sized(b.other, accounts.PieceBytes)[:0], b.keys[:n], b.values)
	n = copy(into, b.other[min(within, len(b.other)):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

func (f *snapshotFiles) Close() error { return errors.Join(f.keys.Close(), f.values.Close()) }

type pieceReader interface {
	io.ReaderAt
	io.Closer
}

// openPieces opens a snapshot by the path of its values, or else the balances file, whose pieces are plain.
func (c *Chain) openPieces(path string) (pieceReader, error) {
	values, err := c.config.FS.Open(path)
	if err != nil || path == c.config.Balances {
		return values, err
	}
	keys, err := c.config.FS.Open(keysPath(path))
	if err != nil {
		return nil, errors.Join(err, values.Close())
	}
	return &snapshotFiles{keys, values}, nil
}

func keysPath(valuesPath string) string {
	return strings.TrimSuffix(valuesPath, accountsSuffix) + keysSuffix
}
