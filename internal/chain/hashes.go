package chain

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/ledger"
)

// Every node keeps the hash of every block, at 0.5 GB for a year of 2 s blocks. So any node can prove that one block descends
// from another, whatever heads are lost. Below the first head the hashes lie in tiles. A node saves those before it drops old
// heads, and fetches the ones that it skipped.
const (
	// TileBlocks is how many hashes a tile has. That of the first head may have only those below it.
	TileBlocks   = 1 << tileDepth
	tilesPerFile = 64
	cachedTiles  = 8
)

// oldHashes has a record for each tile, under its number and its root. One that is not whole has zeros for a root.
type oldHashes struct {
	log   *store.Log
	tiles *lru.Cache[uint64, []ledger.Hash]
	upper sync.Map // the nodes above whole tiles that SkipTo left out, by their indexes, as far as they have been asked for
}

func (c *Chain) openHashes() (err error) {
	c.hashes.tiles, _ = lru.New[uint64, []ledger.Hash](cachedTiles) // only a size of zero is an error
	c.hashes.log, err = store.Open(c.config.FS, c.config.FS.PathJoin(c.config.Dir, "hashes"), tilesPerFile)
	return err
}

// readTile returns nil if a tile is missing or damaged.
func (c *Chain) readTile(n uint64) (tile []ledger.Hash) {
	_ = c.hashes.log.Read(n, nil, func(r store.LogRecord) bool {
		for hash := range slices.Chunk(r.Data, len(ledger.Hash{})) {
			tile = append(tile, ledger.Hash(hash))
		}
		return true
	})
	return tile
}

func (c *Chain) writeTile(n uint64, tile []ledger.Hash) error {
	record := store.LogRecord{Height: n}
	for _, hash := range tile {
		record.Data = append(record.Data, hash[:]...)
	}
	if len(tile) == TileBlocks {
		record.Hash = tileRoot(tile)
	}
	return c.hashes.log.Append(record)
}

func tileRoot(tile []ledger.Hash) ledger.Hash {
	leaves := make([]ledger.Hash, len(tile))
	for i := range tile {
		leaves[i] = ledger.LeafHash(tile[i][:])
	}
	return ledger.MerkleRoot(leaves)
}

// AncestorHash is HashAt, but also for a block whose head the chain has skipped or dropped.
func (c *Chain) AncestorHash(height uint64) (ledger.Hash, error) {
	if height < c.view.Load().history.first {
		n, at := height/TileBlocks, int(height%TileBlocks)
		tile, _ := c.hashes.tiles.Get(n)
		if at >= len(tile) {
			tile = c.readTile(n)
		}
		if at < len(tile) {
			c.hashes.tiles.Add(n, tile)
			return tile[at], nil
		}
	}
	return c.HashAt(height)
}

// skippedNode returns a node of the history tree, from a tile's root up, that SkipTo left out.
func (c *Chain) skippedNode(h history, level int, n uint64) (node ledger.Hash, err error) {
	if level == tileDepth {
		if node, _ = c.hashes.log.Hash(n); node == (ledger.Hash{}) {
			return node, ErrPruned
		}
		return node, nil
	}
	index := tlog.StoredHashIndex(level, int64(n))
	stored, _ := c.hashes.upper.Load(index)
	if node, known := stored.(ledger.Hash); known {
		return node, nil
	}
	if node, err = c.joinHalves(h, level, n); err == nil {
		c.hashes.upper.Store(index, node)
	}
	return node, err
}

// tileHeights returns the heights of a tile that are below a size of the history.
func tileHeights(n, size uint64) Span { return Span{n * TileBlocks, min((n+1)*TileBlocks, size) - 1} }

// Tile returns the hashes of a tile that are below a height, and the path from their root to the history root in that header.
func (c *Chain) Tile(n, inHeaderAt uint64) (tile, path []ledger.Hash, err error) {
	if n > MaxHeight/TileBlocks {
		return nil, nil, ErrNotFound
	}
	if path, err = c.ProveHistory(n*TileBlocks, inHeaderAt); err != nil {
		return nil, nil, err
	}
	if tile, err = c.hashesOf(tileHeights(n, inHeaderAt)); err != nil {
		return nil, nil, err
	}
	return tile, path[bits.Len(uint(len(tile)-1)):], nil
}

func (c *Chain) hashesOf(heights Span) (hashes []ledger.Hash, err error) {
	hashes = make([]ledger.Hash, heights.Len())
	for i := 0; i < len(hashes) && err == nil; i++ {
		hashes[i], err = c.AncestorHash(heights.First + uint64(i))
	}
	return hashes, err
}

// HasTile reads a tile back, and reports whether it has all its hashes that are below the first head.
func (c *Chain) HasTile(n uint64) bool {
	return uint64(len(c.readTile(n))) >= tileHeights(n, c.FirstHead()).Len()
}

// SaveTile takes what a peer's Tile gave for this chain's FirstHead. It returns ErrStale if that has moved since.
func (c *Chain) SaveTile(n, firstHead uint64, tile, path []ledger.Hash) error {
	h := c.view.Load().history
	if h.first != firstHead {
		return ErrStale
	}
	if uint64(len(tile)) != tileHeights(n, firstHead).Len() || len(tile) == 0 ||
		ledger.CheckMerklePath(history{peaks: h.edge}.root(), tileRoot(tile), n, (firstHead+TileBlocks-1)/TileBlocks, path) != nil {
		return fmt.Errorf("hashes that are not under this chain's history root are %w", ErrInvalid)
	}
	return c.writeTile(n, tile)
}

// SaveTileFromHeads makes a tile from heads that have been fetched since they were skipped. It follows their parents down from
// the block above, since the disk may also have heads that were never committed. It returns ErrPruned if one is lacking.
func (c *Chain) SaveTileFromHeads(n uint64) error {
	heights := tileHeights(n, c.FirstHead())
	tile := make([]ledger.Hash, heights.Len())
	above, err := c.AncestorHash(heights.Last + 1)
	for i := len(tile) - 1; i >= 0 && err == nil; i-- {
		var child *ledger.Signed
		if child, err = c.readHead(heights.First + uint64(i) + 1); err == nil && child.Hash() != above {
			err = ErrPruned
		} else if err == nil {
			tile[i], above = child.Parent, child.Parent
		}
	}
	if err != nil {
		return errors.Join(ErrPruned, err)
	}
	return c.writeTile(n, tile)
}

// saveTiles comes before the heads of some tiles are dropped. It leaves to peers any that the disk cannot give.
func (c *Chain) saveTiles(first, end uint64) error {
	h := c.view.Load().history
	for n := first; n < end; n++ {
		if root, _ := c.hashes.log.Hash(n); root != (ledger.Hash{}) {
			continue
		}
		tile, unread := c.hashesOf(tileHeights(n, h.size))
		if root, _ := c.subtree(h, tileDepth, n); unread == nil && root == tileRoot(tile) {
			if err := c.writeTile(n, tile); err != nil {
				return err
			}
		}
	}
	return nil
}

// Subtree returns the root over the n-th run of 2^level blocks, if the chain has their hashes.
func (c *Chain) Subtree(level int, n uint64) (root ledger.Hash, known bool) {
	h := c.view.Load().history
	if (n+1)<<level > h.size {
		return root, false
	}
	root, err := c.subtree(h, level, n)
	return root, err == nil
}
