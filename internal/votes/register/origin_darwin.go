package register

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func originOf(file vfs.File) origin {
	var stat unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &stat) != nil {
		return origin{}
	}
	return origin{inode: stat.Ino, bornNanos: uint64(stat.Btim.Nano())}
}
