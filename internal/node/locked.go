package node

import (
	"context"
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

// lockedBlocks keeps the block on which a signer is locked beside its votes. A lock lets no other block be signed, so
// the chain would stop if the lock outlived every copy of its block.
//
// It writes two files in turn, so a crash leaves the copy for whichever lock the journal then holds.
type lockedBlocks struct {
	disk vfs.FS
	dir  string

	// Only the loop uses these.
	hash ledger.Hash // of the last lock
	slot int         // the file that has its block
}

func openLockedBlocks(c Config, lock *tenure.Proof) *lockedBlocks {
	k := &lockedBlocks{disk: c.FS, dir: c.VotesDir}
	if lock != nil {
		k.hash = lock.Hash
		if k.read(1, k.hash) != nil {
			k.slot = 1
		}
	}
	return k
}

func (k *lockedBlocks) path(slot int) string {
	return k.disk.PathJoin(k.dir, fmt.Sprint("locked-", slot))
}

// write overwrites the older file in place, which takes one fsync.
func (k *lockedBlocks) write(block *ledger.Block) error {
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
func (k *lockedBlocks) discard() {
	_ = k.disk.Remove(k.path(k.slot)) // the node is stopping for the failure
	_ = k.disk.Remove(k.path(k.slot) + durable.TemporarySuffix)
}

// read returns nil if the file holds another block, or is missing or damaged.
func (k *lockedBlocks) read(slot int, hash ledger.Hash) *ledger.Block {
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

// hasRoom reports whether the disk can take the next copy. One that does not say is taken to have room.
func (k *lockedBlocks) hasRoom(block *ledger.Block) bool {
	needed := int64(usualHeadBytes + ledger.TransferBytes(block.Transfers))
	if info, err := k.disk.Stat(k.path(1 - k.slot)); err == nil {
		needed -= info.Size()
	}
	usage, err := k.disk.GetDiskUsage(k.dir)
	return err != nil || usage.TotalBytes == 0 || needed <= int64(usage.AvailBytes)
}

// keepLocked copies the block of a new lock. A signer with no room tries no copy, since the chain has the block too:
// it must be able to sign the change that unlists a dead gateway, and no producer may stop it with a large block.
func (n *Node) keepLocked(lock *tenure.Proof) error {
	if lock == nil || lock.Hash == n.locked.hash || n.lacksRoom() {
		return nil
	}
	block := n.chain.Held(lock.Hash)
	if block == nil {
		return nil
	}
	if !n.locked.hasRoom(block) {
		n.log.Warn("the folder votes has no room for a copy of a locked block; give it room for two blocks", "height", lock.Height)
		return nil
	}
	err := n.locked.write(block)
	if err != nil {
		n.locked.discard()
	}
	return err
}

// lockedCopy returns a block from either file, or nil. The older may be all that is left of the locked block's parent.
func (n *Node) lockedCopy(hash ledger.Hash) (block *ledger.Block) {
	for slot := 0; slot < 2 && block == nil && n.votes.record.Lock != nil; slot++ {
		block = n.locked.read(slot, hash)
	}
	return block
}

// fetchBlock finds a block for the next height that the chain does not hold.
func (n *Node) fetchBlock(ctx context.Context, hash ledger.Hash, head *ledger.Head, hint ledger.Key) (*ledger.Block, error) {
	if block := n.lockedCopy(hash); block != nil {
		return block, nil
	}
	return n.syncer.FetchBlock(ctx, hash, head, hint)
}
