// Package locked reads the two copies of locked blocks that earlier releases kept beside a signer's votes. Package recent has
// taken their place. A signer may still be locked on one of them when it is upgraded.
package locked

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A copy is the block's hash, the block's length, and the block. Old bytes may follow.
const copyPrefixBytes = len(ledger.Hash{}) + 4

var names = []string{"locked-0", "locked-1"}

// Find returns a block from either file in a folder of votes, or nil.
func Find(disk vfs.FS, dir string, hash ledger.Hash) *ledger.Block {
	for _, name := range names {
		if block := read(disk, disk.PathJoin(dir, name), hash); block != nil {
			return block
		}
	}
	return nil
}

// read returns nil if the file holds another block, or is missing or damaged.
func read(disk vfs.FS, path string, hash ledger.Hash) *ledger.Block {
	file, err := disk.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var prefix [copyPrefixBytes]byte
	if _, err := io.ReadFull(file, prefix[:]); err != nil || ledger.Hash(prefix[:]) != hash {
		return nil
	}
	data, err := io.ReadAll(io.LimitReader(file, int64(binary.BigEndian.Uint32(prefix[len(hash):]))))
	block := new(ledger.Block)
	if err != nil || codec.Decode(data, block) != nil || block.Hash() != hash || !block.MatchesRoot() {
		return nil
	}
	return block
}

// Remove deletes the copies. One that is left only takes room, until the next start.
func Remove(disk vfs.FS, dir string) {
	for _, name := range names {
		_ = disk.Remove(disk.PathJoin(dir, name))
		_ = disk.Remove(disk.PathJoin(dir, name) + durable.TemporarySuffix)
	}
}
