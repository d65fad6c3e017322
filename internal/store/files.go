package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix marks a file that is not complete. A crash may leave one behind.
const TemporarySuffix = ".tmp"

// SyncDir makes the names in a folder survive a power loss.
func SyncDir(fsys vfs.FS, dir string) error {
	d, err := fsys.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates a folder and its parents so that they survive a power loss.
func MakeDir(fsys vfs.FS, dir string) error {
	if _, err := fsys.Stat(dir); err != nil {
		if parent := fsys.PathDir(dir); parent != dir {
			if _, err := fsys.Stat(parent); err != nil {
				if err := MakeDir(fsys, parent); err != nil {
					return err
				}
			}
		}
		if err := fsys.MkdirAll(dir, 0o750); err != nil {
			return err
		}
	}
	return SyncDir(fsys, fsys.PathDir(dir))
}

// WriteFile replaces a file. After a crash it is either as it was or as given.
func WriteFile(fsys vfs.FS, path string, contents []byte) error {
	file, err := fsys.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(contents, 0); err != nil {
		return errors.Join(err, file.Close())
	}
	return Publish(fsys, file, path+TemporarySuffix, path)
}

// Publish syncs and closes a finished file, and then gives it its real name.
func Publish(fsys vfs.FS, file vfs.File, temporary, path string) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fsys.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDir(fsys, fsys.PathDir(path))
}
