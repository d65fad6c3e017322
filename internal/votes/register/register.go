// Package register keeps one small value in a file, for data that can be
// neither fetched nor recomputed. It knows nothing of what the value means.
//
// It makes two promises. A save cut short by a power loss leaves the value
// before it or the value after it, and never looks like damage. And damage
// never looks like an older value: Open gives the newest finished save or
// ErrLost. layout.go has the layout.
package register

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// ErrLost means that the file is missing, damaged or visibly a copy, so that
// its newest value cannot be known.
var ErrLost = errors.New("cannot be trusted")

// A Register is an open file. It is not safe for concurrent use.
type Register struct {
	file   vfs.File
	path   string
	layout layout
	origin origin
	serial uint64 // the highest that any save, finished or not, has used
	spare  int    // the side that does not hold the newest value
	failed error
}

// Create makes a register for values of up to capacityBytes, in place of any
// file at path. A crash leaves the old file or the whole new one.
func Create(disk vfs.FS, path string, capacityBytes int, value []byte) error {
	if len(value) > capacityBytes {
		return tooLarge(path, len(value), capacityBytes)
	}
	draft := path + durable.TemporarySuffix
	file, err := disk.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Every sector is written now, so that no save has to allocate space and
	// an unreadable sector always means damage.
	if _, err := file.Write(layout{capacityBytes}.image(originOf(file).prefix(value))); err != nil {
		return errors.Join(err, file.Close())
	}
	return durable.Publish(disk, file, draft, path)
}

// Open returns the register at path and its value, which is then surely on disk.
func Open(disk vfs.FS, path string, capacityBytes int) (*Register, []byte, error) {
	if err := checkPresent(disk, path); err != nil {
		return nil, nil, err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	r := &Register{file: file, path: path, layout: layout{capacityBytes}, origin: originOf(file)}
	value, err := r.load()
	if err == nil {
		err = r.mend(disk, value)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return r, value, nil
}

func checkPresent(disk vfs.FS, path string) error {
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w: it is missing", path, ErrLost)
	}
	return nil
}

// Peek returns the value at path, and writes nothing. It reads a copy too, whose original may have a newer value.
func Peek(disk vfs.FS, path string, capacityBytes int) (value []byte, isCopy bool, _ error) {
	if err := checkPresent(disk, path); err != nil {
		return nil, false, err
	}
	file, err := disk.Open(path)
	if err != nil {
		return nil, false, err
	}
	recorded, value, err := (&Register{file: file, path: path, layout: layout{capacityBytes}}).read()
	return value, recorded.differs(originOf(file)), errors.Join(err, file.Close())
}

func (r *Register) load() ([]byte, error) {
	recorded, value, err := r.read()
	if err != nil {
		return nil, err
	}
	if recorded.differs(r.origin) {
		return nil, fmt.Errorf("%s %w: it is a copy, and the original may be newer", r.path, ErrLost)
	}
	return value, nil
}

func (r *Register) read() (recorded origin, value []byte, _ error) {
	image := make([]byte, r.layout.fileBytes())
	if n, err := r.file.ReadAt(image, 0); n < len(image) {
		if errors.Is(err, io.EOF) {
			return recorded, nil, fmt.Errorf("%s %w: it is cut short", r.path, ErrLost)
		}
		return recorded, nil, fmt.Errorf("read %s (if the disk can never read it, delete the folder votes, or a gateway's data/witness): %w", r.path, err)
	}
	found, ok := r.layout.read(image)
	if !ok {
		return recorded, nil, fmt.Errorf("%s %w: it is damaged", r.path, ErrLost)
	}
	recorded, value = cutOrigin(found.content)
	r.serial, r.spare = found.serial, 1-found.side
	return recorded, value, nil
}

// mend writes every sector afresh. The value may come from a save that never
// finished, held only by the page cache or by one twin, and the caller is about
// to act on it. And a sector left unsound would turn the next torn save into damage.
func (r *Register) mend(disk vfs.FS, value []byte) error {
	if err := errors.Join(r.file.Sync(), durable.SyncDir(disk, disk.PathDir(r.path))); err != nil {
		return err
	}
	for range 2 {
		if err := r.write(value, r.layout.slotBytes()); err != nil {
			return err
		}
	}
	return nil
}

// Save replaces the value durably, with one fsync. After a failed write or
// fsync nothing is known about the disk, so every later Save fails too.
func (r *Register) Save(value []byte) error {
	if len(value) > r.layout.capacityBytes {
		return tooLarge(r.path, len(value), r.layout.capacityBytes)
	}
	if r.failed != nil {
		return r.failed
	}
	if err := r.write(value, sectorsFor(originBytes+len(value))*sectorBytes); err != nil {
		r.failed = fmt.Errorf("save %s (check the disk, then restart): %w", r.path, err)
	}
	return r.failed
}

// write puts value in the first bytes of both slots of the spare side.
func (r *Register) write(value []byte, bytes int) error {
	r.serial++
	content := r.origin.prefix(value)
	for twin := range 2 {
		offset, slot := r.layout.slotOffset(r.spare, twin), make([]byte, bytes)
		fillSlot(slot, offset, r.serial, content)
		if _, err := r.file.WriteAt(slot, int64(offset)); err != nil {
			return err
		}
	}
	r.spare = 1 - r.spare
	return r.file.SyncData()
}

// Close releases the file. Every finished Save is already on disk.
func (r *Register) Close() error { return r.file.Close() }

func tooLarge(path string, bytes, capacityBytes int) error {
	return fmt.Errorf("%s holds at most %d bytes, not %d", path, capacityBytes, bytes)
}
