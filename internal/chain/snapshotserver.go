package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// opening describes the balances file.
func (c *Chain) opening() Snapshot {
	opening := c.config.Genesis.Opening
	return Snapshot{Pieces: accounts.Pieces(opening.Accounts), root: opening.Root, path: c.config.Balances}
}

// Snapshots lists the snapshots that this node can serve, newest first. The
// balances file counts as one, at height 0, until there is a later one.
func (c *Chain) Snapshots() []Snapshot {
	kept := c.snapshots.list()
	if len(kept) == 0 && c.hasBalances.Load() {
		return []Snapshot{c.opening()}
	}
	slices.Reverse(kept)
	return kept
}

// SnapshotPiece returns at most accounts.PieceBytes, for a peer's Install.Put. If
// the piece is damaged, the snapshot is no longer offered.
func (c *Chain) SnapshotPiece(height uint64, index uint32) ([]byte, error) {
	offered := c.Snapshots()
	i := slices.IndexFunc(offered, func(s Snapshot) bool { return s.Height == height })
	if i < 0 || index >= offered[i].Pieces {
		return nil, ErrNotFound
	}
	piece, err := c.readPiece(offered[i], index)
	if errors.Is(err, accounts.ErrBadPiece) {
		c.log.Warn("a snapshot is damaged, and will be replaced by the next; check the disk", "path", offered[i].path, "piece", index)
		c.withdraw(offered[i])
		return nil, fmt.Errorf("snapshot %d: %w", height, ErrDamaged)
	}
	return piece, err
}

func (c *Chain) readPiece(s Snapshot, index uint32) ([]byte, error) {
	file, err := c.openPieces(s)
	if err != nil {
		return nil, errors.Join(ErrNotFound, err)
	}
	defer file.Close()
	piece, _, err := accounts.ReadPiece(file, index, s.root)
	return piece, err
}

// SnapshotDifference is SnapshotPiece for a peer that has sent its Install.Summary. It leaves out the keys that the
// peer has, and the balances too if the peer has them from either of this node's snapshots.
func (c *Chain) SnapshotDifference(height uint64, index uint32, summary ledger.Hash) ([]byte, error) {
	piece, err := c.SnapshotPiece(height, index)
	if err != nil {
		return nil, err
	}
	b := split(piece)
	defer spareBuffers.Put(b)
	var older []byte
	if kept := c.snapshots.list(); len(kept) > 0 && kept[0].Height < height {
		if files, err := c.snapshots.open(kept[0].Height); err == nil {
			defer files.Close()
			older, _ = files.readValues(b.other, index) // without them the reply is only longer
		}
	}
	if difference := accounts.Difference(summary, b.keys, b.values[lengthBytes:], older); len(difference) < len(piece) {
		return difference, nil
	}
	return piece, nil
}

func (c *Chain) withdraw(damaged Snapshot) {
	if damaged.path == c.config.Balances {
		c.hasBalances.Store(false)
	}
	s := c.snapshots
	s.stopSharing() // the damage may be in the keys
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept Snapshot) bool { return kept.path == damaged.path })
}
