package register

import (
	"golang.org/x/sys/unix"

	"github.com/tallyport/quillway/internal/sys/vfs"
)

func originOf(file vfs.File) origin {
	var stat unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return origin{}
	}
	o := origin{inode: stat.Ino}
	if stat.Mask&unix.STATX_BTIME != 0 {
		o.bornNanos = uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
	}
	return o
}
