package guard

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// Last returns the last block that a stopped signer has signed. It reads a copy too, since nothing is signed by it.
func Last(disk vfs.FS, dir string) (height uint64, hash ledger.Hash, isCopy bool, err error) {
	path := disk.PathJoin(dir, fileName)
	mark, isCopy, err := register.Peek(disk, path, markBytes)
	if err != nil {
		return 0, hash, false, err
	}
	if len(mark) != markBytes {
		return 0, hash, false, fmt.Errorf("%s %w: it is not a guard's file", path, register.ErrLost)
	}
	return binary.BigEndian.Uint64(mark), ledger.Hash(mark[8:]), isCopy, nil
}
