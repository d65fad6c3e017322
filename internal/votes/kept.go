package votes

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/votes/guard"
	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// A release that cannot read the votes of a newer rule version takes them for damage, and puts new files in their place. So the
// journal and the guard's file each have a second name, under which they outlive that. It is a hard link, and so costs no write.

const keptSuffix = ".kept"

// keptFiles are in the order in which they are linked and put back, so that a crash leaves no journal without its guard.
var keptFiles = []string{guard.FileName, fileName}

// Keep gives the present files their second names. A file system with no hard links goes without.
func Keep(disk vfs.FS, dir string) error {
	if err := dropKept(disk, dir); err != nil {
		return err
	}
	for _, name := range keptFiles {
		if path := disk.PathJoin(dir, name); disk.Link(path, path+keptSuffix) != nil {
			break
		}
	}
	return durable.SyncDir(disk, dir)
}

func dropKept(disk vfs.FS, dir string) error {
	for _, name := range keptFiles {
		if err := disk.Remove(disk.PathJoin(dir, name+keptSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Kept returns the record under the journal's second name, and the highest block that either guard's file has signed. It
// reports false unless the files are sound, and no copies.
func Kept(disk vfs.FS, dir string, key ledger.Key) (record []byte, signed uint64, found bool) {
	value, isCopy, err := register.Peek(disk, disk.PathJoin(dir, fileName+keptSuffix), capacityBytes)
	record, ours := bytes.CutPrefix(value, key[:])
	kept, keptErr := guard.HighestIn(disk, disk.PathJoin(dir, guard.FileName+keptSuffix))
	present, presentErr := guard.HighestIn(disk, disk.PathJoin(dir, guard.FileName))
	return record, max(kept, present), errors.Join(err, keptErr, presentErr) == nil && ours && !isCopy
}

// PutBack gives the kept files their first names again. The journal must be closed, and no vote may have been cast without them.
func PutBack(disk vfs.FS, dir string) error {
	for _, name := range keptFiles {
		path := disk.PathJoin(dir, name)
		if err := errors.Join(disk.Rename(path+keptSuffix, path), durable.SyncDir(disk, dir)); err != nil {
			return err
		}
	}
	return nil
}
