package register

import (
	"golang.org/x/sys/unix"

	"github.com/tallyport/quillway/internal/sys/vfs"
)

func originOf(file vfs.File) origin {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return origin{}
	}
	return origin{inode: stat.Ino, bornNanos: uint64(stat.Btim.Nano())}
}
