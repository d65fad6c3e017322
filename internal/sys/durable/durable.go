// Package durable changes files and folders so that a power loss leaves the old state or the whole
// new one. It knows nothing of what they hold.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyport/quillway/internal/sys/vfs"
)

// TemporarySuffix marks a file that is not complete. A crash may leave one behind.
const TemporarySuffix = ".tmp"

// SyncDir makes the names in a folder survive a power loss.
func SyncDir(disk vfs.FS, dir string) error {
	d, err := disk.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates a folder and its parents so that they survive a power loss.
func MakeDir(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(dir); err != nil {
		if parent := filepath.Dir(dir); parent != dir {
			if _, err := disk.Stat(parent); err != nil {
				if err := MakeDir(disk, parent); err != nil {
					return err
				}
			}
		}
		if err := disk.MkdirAll(dir, 0o750); err != nil {
			return err
		}
	}
	return SyncDir(disk, filepath.Dir(dir))
}

// WriteFile replaces a file. After a crash it is either as it was or as given.
func WriteFile(disk vfs.FS, path string, contents []byte) error {
	file, err := disk.Create(path + TemporarySuffix)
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
	return SyncDir(disk, filepath.Dir(path))
}

// CreateSecret makes a file on the real disk that only its owner can read, whole or not at all. It
// never replaces another: then it fails with fs.ErrExist.
func CreateSecret(path string, contents []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return writeBeside(path, 0o600, Contents(contents), os.Link)
}

// Replace is WriteFile for a command: it writes to the real disk, and sets who may read the file.
func Replace(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return writeBeside(path, perm, write, os.Rename)
}

// Contents is for Replace.
func Contents(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

func writeBeside(path string, perm fs.FileMode, write func(io.Writer) error, name func(temporary, path string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".unfinished-") // with mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(perm), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := name(file.Name(), path); err != nil {
		return err
	}
	return SyncDir(vfs.Default, filepath.Dir(path))
}
