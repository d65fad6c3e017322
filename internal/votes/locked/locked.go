// Package locked keeps a copy of the block on which a signer is locked.
package locked

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"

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

	hash ledger.Hash // of the last lock; only the loop uses it

	// Whoever has put a token in turn may use the rest. It is held through a write.
	turn   chan struct{}
	height uint64      // of the last lock
	slot   int         // the file that has its block
	ahead  ledger.Hash // the block that Begin has put in the other file
	failed error       // in Begin
}

// Open takes the lock that the vote journal holds, or nil.
func Open(disk vfs.FS, dir string, lock *tenure.Proof) *Blocks {
	k := &Blocks{disk: disk, dir: dir, turn: make(chan struct{}, 1)}
	if lock != nil {
		k.hash, k.height = lock.Hash, lock.Height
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
	path, first := k.path(1-k.slot), false
	if _, err := k.disk.Stat(path); err != nil {
		path, first = path+durable.TemporarySuffix, true
	}
	file, err := k.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeCopy(durable.Eager(file), block); err == nil && first {
		return durable.Publish(k.disk, file, path, k.path(1-k.slot))
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

func writeCopy(file io.WriterAt, block *ledger.Block) error {
	length, hash := 0, block.Hash()
	for piece := range block.Pieces {
		if _, err := file.WriteAt(piece, int64(copyPrefixBytes+length)); err != nil {
			return err
		}
		length += len(piece)
	}
	_, err := file.WriteAt(binary.BigEndian.AppendUint32(hash[:], uint32(length)), 0)
	return err
}

// discard gives back the room that a failed write took, which the journal may need.
func (k *Blocks) discard() {
	_ = k.disk.Remove(k.path(1 - k.slot)) // the node stops for the failure
	_ = k.disk.Remove(k.path(1-k.slot) + durable.TemporarySuffix)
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
	defer k.takeTurn()()
	return k.hasRoom(block)
}

func (k *Blocks) takeTurn() (end func()) {
	k.turn <- struct{}{}
	return func() { <-k.turn }
}

func (k *Blocks) hasRoom(block *ledger.Block) bool {
	needed := int64(usualHeadBytes + ledger.TransferBytes(block.Transfers))
	if info, err := k.disk.Stat(k.path(1 - k.slot)); err == nil {
		needed -= info.Size()
	}
	usage, err := k.disk.GetDiskUsage(k.dir)
	return err != nil || usage.TotalBytes == 0 || needed <= int64(usage.AvailBytes)
}

// IsLast reports whether a hash is that of the last lock.
func (k *Blocks) IsLast(hash ledger.Hash) bool { return hash == k.hash }

// Begin starts to copy a block that the signer will probably lock on, so that the lock need not wait for the disk.
// It leaves alone a rival of the last lock, since until that height is signed the older file has their parent.
func (k *Blocks) Begin(block *ledger.Block) {
	select {
	case k.turn <- struct{}{}:
		go func() {
			if block.Height > k.height && k.hasRoom(block) {
				k.fill(block)
			}
			if errors.Is(k.failed, syscall.ENOSPC) || errors.Is(k.failed, syscall.EDQUOT) { // the disk is sound, and may have room again for the lock
				k.ahead, k.failed = ledger.Hash{}, nil
			}
			<-k.turn
		}()
	default: // Keep will copy it
	}
}

// fill puts a block in the older file, unless it is there. If that fails, it leaves no part of the copy.
func (k *Blocks) fill(block *ledger.Block) {
	if hash := block.Hash(); k.failed == nil && hash != k.ahead {
		if k.ahead, k.failed = hash, k.write(block); k.failed != nil {
			k.discard()
		}
	}
}

// Keep copies the block of a new lock. It also fails if a copy that Begin started has, unless for want of room.
func (k *Blocks) Keep(block *ledger.Block) error {
	defer k.takeTurn()()
	if k.fill(block); k.failed == nil {
		k.hash, k.height, k.slot, k.ahead = k.ahead, block.Height, 1-k.slot, ledger.Hash{}
	}
	return k.failed
}

// Close waits for any copy that Begin started.
func (k *Blocks) Close() error {
	k.takeTurn()()
	return nil
}

// Find returns a block from either file, or nil. The older may be all that is left of the locked block's parent.
func (k *Blocks) Find(hash ledger.Hash) *ledger.Block {
	if block := k.read(0, hash); block != nil {
		return block
	}
	return k.read(1, hash)
}
