package guard

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/votes/register"
	"github.com/tallyport/quillway/ledger"
)

// Last returns the last block that a stopped signer has signed. It reads a copy too, since nothing is signed by it.
func Last(disk vfs.FS, dir string) (height uint64, hash ledger.Hash, isCopy bool, err error) {
	path := disk.PathJoin(dir, FileName)
	value, isCopy, err := register.Peek(disk, path, fileBytes)
	if err != nil {
		return 0, hash, false, err
	}
	marks, err := decode(path, value)
	if err != nil {
		return 0, hash, false, err
	}
	return marks[0].Height, marks[0].Hash, isCopy, nil
}
