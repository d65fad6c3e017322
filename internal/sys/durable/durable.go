// Package durable changes files and folders so that a power loss leaves the old state or the whole
// new one. It knows nothing of what they hold.
package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix marks a file that is not complete. A crash may leave one behind.
const TemporarySuffix = ".tmp"

// SyncDir makes the names in a folder survive a power loss.
func SyncDir(disk vfs.FS, dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// SyncParents makes the whole path to a folder survive a power loss, whoever created it. It passes over a parent that
// may not be read or cannot be synced, since that is no reason to refuse a folder that works.
func SyncParents(disk vfs.FS, dir string) error {
	for parent := disk.PathDir(dir); parent != dir; dir, parent = parent, disk.PathDir(parent) {
		err := SyncDir(disk, parent)
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

// MakeDir creates a folder and its parents so that they survive a power loss.
func MakeDir(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(dir); err != nil {
		if parent := disk.PathDir(dir); parent != dir {
			save := SyncParents // whoever made the parent may have been killed before it synced
			if _, err := disk.Stat(parent); err != nil {
				save = MakeDir
			}
			if err := save(disk, parent); err != nil {
				return err
			}
		}
		if err := disk.MkdirAll(dir, 0o750); err != nil {
			return err
		}
	}
	return SyncDir(disk, disk.PathDir(dir))
}

// WriteFile replaces a file. After a crash it is either as it was or as given.
func WriteFile(disk vfs.FS, path string, contents []byte) error {
	file, err := Create(disk, path+TemporarySuffix)
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(contents, 0); err != nil {
		return errors.Join(err, file.Close())
	}
	return Publish(disk, file, path+TemporarySuffix, path)
}

// Publish syncs and closes a finished file, and then gives it its real name.
func Publish(disk vfs.FS, file vfs.File, temporary, path string) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDir(disk, disk.PathDir(path))
}

// SyncFile makes a file that was just written, and the whole path to it, survive a power loss. It passes over a device
// or a pipe, which a user may name as a command's output.
func SyncFile(disk vfs.FS, path string) error {
	if info, err := disk.Stat(path); err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return SyncParents(disk, path)
}

// Overwrite is os.WriteFile for a file that must survive a power loss once it returns. A crash before that may leave a part.
func Overwrite(path string, contents []byte, mode os.FileMode) error {
	if err := os.WriteFile(path, contents, ModeFor(mode)); err != nil {
		return err
	}
	return SyncFile(vfs.Default, path)
}

// CreateSecret makes a file on the real disk that only its owner can read, whole or not at all. It
// never replaces another: then it fails with fs.ErrExist.
func CreateSecret(path string, contents []byte) error {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	if err := SyncParents(vfs.Default, folder); err != nil {
		return err
	}
	file, err := os.CreateTemp(folder, ".new-") // with mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return SyncDir(vfs.Default, folder)
}

// Eager returns a writer that sets the disk to work as soon as a few megabytes wait, so that the sync after a long
// write has little left to do. It makes nothing durable by itself.
func Eager(file vfs.File) io.WriterAt { return &eager{file: file} }

type eager struct {
	file    vfs.File
	waiting int
}

func (e *eager) WriteAt(data []byte, offset int64) (int, error) {
	const stepBytes = 8 << 20
	n, err := e.file.WriteAt(data, offset)
	if e.waiting += n; err == nil && e.waiting >= stepBytes {
		e.waiting = 0
		_, err = e.file.SyncTo(offset + int64(n))
	}
	return n, err
}
