package guard

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/ledger"
)

// Last returns the last block that a stopped signer has signed. It fails as Open does.
func Last(disk vfs.FS, dir string) (height uint64, hash ledger.Hash, err error) {
	g, err := Open(disk, dir, ledger.Hash{}, nil)
	if err != nil {
		return 0, hash, err
	}
	return g.height, g.hash, g.Close()
}
