// Package locked keeps a copy of the block on which a signer is locked.
package locked

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A copy is the block's hash, the block's length, and the block. Old bytes may follow.
const copyPrefixBytes = len(ledger.Hash{}) + 4

const usualHeadBytes = 4 << 10

// Blocks keeps the block on which a signer is locked beside its votes. A lock lets no other block be signed, so
// the chain would stop if the lock outlived every copy of its block.
//
// It writes two files in turn, so a crash leaves the copy for whichever lock the journal then holds.
type Blocks struct {
	disk vfs.FS
	dir  string

	// Only the loop uses these.
	hash ledger.Hash // of the last lock
	slot int         // the file that has its block
}

// Open takes the lock that the vote journal holds, or nil.
func Open(disk vfs.FS, dir string, lock *tenure.Proof) *Blocks {
	k := &Blocks{disk: disk, dir: dir}
	if lock != nil {
		k.hash = lock.Hash
		if k.read(1, k.hash) != nil {
			k.slot = 1
		}
	}
	return k
}

func (k *Blocks) path(slot int) string {
	return k.disk.PathJoin(k.dir, fmt.Sprint("locked-", slot))
}

// write overwrites the older file in place, which takes one fsync.
func (k *Blocks) write(block *ledger.Block) error {
	k.hash, k.slot = block.Hash(), 1-k.slot
	data := codec.Append(make([]byte, copyPrefixBytes, usualHeadBytes+ledger.TransferBytes(block.Transfers)), block)
	binary.BigEndian.PutUint32(data[copy(data, k.hash[:]):], uint32(len(data)-copyPrefixBytes))
	if _, err := k.disk.Stat(k.path(k.slot)); err != nil {
		return durable.WriteFile(k.disk, k.path(k.slot), data)
	}
	file, err := k.disk.OpenReadWrite(k.path(k.slot), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// discard gives back the room that a failed write took, which the journal may need.
func (k *Blocks) discard() {
	_ = k.disk.Remove(k.path(k.slot)) // the node is stopping for the failure
	_ = k.disk.Remove(k.path(k.slot) + durable.TemporarySuffix)
}

// read returns nil if the file holds another block, or is missing or damaged.
func (k *Blocks) read(slot int, hash ledger.Hash) *ledger.Block {
	file, err := k.disk.Open(k.path(slot))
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

// HasRoom reports whether the disk can take the next copy. One that does not say is taken to have room.
func (k *Blocks) HasRoom(block *ledger.Block) bool {
	needed := int64(usualHeadBytes + ledger.TransferBytes(block.Transfers))
	if info, err := k.disk.Stat(k.path(1 - k.slot)); err == nil {
		needed -= info.Size()
	}
	usage, err := k.disk.GetDiskUsage(k.dir)
	return err != nil || usage.TotalBytes == 0 || needed <= int64(usage.AvailBytes)
}

// IsLast reports whether a hash is that of the last lock.
func (k *Blocks) IsLast(hash ledger.Hash) bool { return hash == k.hash }

// Keep copies the block of a new lock. If that fails, it leaves no part of the copy.
func (k *Blocks) Keep(block *ledger.Block) error {
	err := k.write(block)
	if err != nil {
		k.discard()
	}
	return err
}

// Find returns a block from either file, or nil. The older may be all that is left of the locked block's parent.
func (k *Blocks) Find(hash ledger.Hash) *ledger.Block {
	if block := k.read(0, hash); block != nil {
		return block
	}
	return k.read(1, hash)
}
