package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCache has the kernel forget the pages of a file that was just synced.
func dropCache(file vfs.File) error {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
}
