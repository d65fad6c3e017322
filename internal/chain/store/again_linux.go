package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCache has the kernel forget the saved pages of so many bytes of a file, or with 0 of all from the offset on.
func DropCache(file vfs.File, offset, bytes int64) error {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(fd), offset, bytes, unix.FADV_DONTNEED)
}
