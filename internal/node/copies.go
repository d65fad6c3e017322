package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes/locked"
	"github.com/tallyport/quillway/internal/votes/recent"
	"github.com/tallyport/quillway/ledger"
)

// A signer keeps copies of its newest blocks beside its votes: see package recent. This file writes and reads them.

// certificateDelay is the longest that a certificate waits for the copy of a later block, whose sync it would share.
const certificateDelay = time.Second

func (n *Node) openRecent() (err error) {
	if n.config.Role != Signer {
		return nil
	}
	if n.recent, err = recent.Open(n.config.FS, n.config.VotesDir, n.chain); err == nil {
		n.closers = append(n.closers, n.recent)
	}
	return err
}

// keepRecent saves what no later block has taken along, and drops old copies. An earlier release's go once the lock that this
// node started with is well below the tip.
func (n *Node) keepRecent(ctx context.Context) error {
	var nextLook time.Time
	for hasOldCopies := true; ; {
		changed, awaitsKeepers := n.chain.Changed(), n.config.holdsForGateways() && !n.syncer.Holdup().NoKeeper
		n.recent.SetAwaitsKeepers(awaitsKeepers)
		if time.Now().After(nextLook) {
			nextLook = n.watchRecent(awaitsKeepers)
		}
		if n.lacksRoom() { // the copies may be what takes it
			if err := n.recent.Trim(); err != nil {
				return fmt.Errorf("dropping old blocks from the folder votes: %w", err)
			}
		} else if isCaughtUp(n.rules()) {
			if err := n.recent.Save(); err != nil {
				return fmt.Errorf("copying a block to the folder votes: %w", err)
			}
			if lock := n.votes.record.Lock; hasOldCopies && lock != nil && min(n.chain.Released(), n.recent.Top()) > lock.Height {
				locked.Remove(n.config.FS, n.config.VotesDir)
				hasOldCopies = false
			}
		}
		select {
		case <-changed:
		case <-time.After(diskCheckInterval):
		case <-ctx.Done():
		}
		if !wait.For(ctx, certificateDelay) {
			return nil
		}
	}
}

// watchRecent raises an alarm well before the folder votes drops a block that no bucket has. It returns when to look again.
func (n *Node) watchRecent(awaitsKeepers bool) (next time.Time) {
	const restsPerLook = 100
	began, first := time.Now(), max(n.syncer.InSomeBucketBelow(), n.chain.Released(), 1)
	// Keepers that work lack only the newest segments.
	if awaitsKeepers && first+2*archive.SegmentBlocks < n.recent.Top() && n.recent.IsShortOfRoom(first) {
		n.alarms.Raise(alarm.VotesFilling, fmt.Sprintf("no keeper has the blocks from %d on in its bucket, and their copies take over half of the room for "+
			"this signer's votes; once that is full it drops the oldest, which are lost if every node then loses its data: "+
			"mend a keeper's bucket, or give the folder votes more disk", first))
	} else {
		n.alarms.Clear(alarm.VotesFilling)
	}
	return began.Add(restsPerLook * time.Since(began))
}

// keepLocked copies the block of a new lock, and its unsigned ancestors. A signer with no room tries no copy, since the chain has
// them too: it must be able to sign the change that unlists a dead gateway, and no producer may stop it with a large block.
func (n *Node) keepLocked(lock *tenure.Proof) error {
	if lock == nil || n.recent == nil || lock.Hash == n.lastKept || n.lacksRoom() {
		return nil
	}
	branch := n.chain.Branch(lock.Hash)
	if branch == nil {
		return nil
	}
	err := n.recent.Keep(branch)
	if n.lastKept = lock.Hash; errors.Is(err, recent.ErrNoRoom) {
		n.log.Warn("the folder votes has no room for a copy of a locked block; give it 1 GB", "height", lock.Height)
		return nil
	}
	return err
}

// copyAhead has the copy of a proposed block written while the block is held and pledged for.
func (n *Node) copyAhead(block *ledger.Block) {
	if !n.lacksRoom() {
		n.recent.Begin(block)
	}
}

// lockedCopy returns a block that was copied beside the votes, or nil.
func (n *Node) lockedCopy(hash ledger.Hash) *ledger.Block {
	if n.votes.record.Lock == nil || n.recent == nil {
		return nil
	} else if block := n.recent.Find(hash); block != nil {
		return block
	}
	return locked.Find(n.config.FS, n.config.VotesDir, hash)
}

// fetchBlock finds a block above the tip that the chain does not hold.
func (n *Node) fetchBlock(ctx context.Context, hash ledger.Hash, head *ledger.Head, hint ledger.Key) (*ledger.Block, error) {
	if block := n.lockedCopy(hash); block != nil {
		return block, nil
	}
	return n.syncer.FetchBlock(ctx, hash, head, hint)
}

// fetchHead is fetchBlock for the head of a later block.
func (n *Node) fetchHead(ctx context.Context, height uint64, hash ledger.Hash, hint ledger.Key) (*ledger.Head, ledger.Key, error) {
	if block := n.lockedCopy(hash); block != nil {
		return &block.Head, hint, nil
	}
	return n.syncer.FetchHead(ctx, height, hash, hint)
}
