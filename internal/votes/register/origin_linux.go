package register

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func originOf(file vfs.File) origin {
	var stat unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return origin{}
	}
	o := origin{inode: stat.Ino}
	if stat.Mask&unix.STATX_BTIME != 0 {
		o.bornNanos = uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
	}
	return o
}
