package history

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A merkleTree is every node of a block's tree, level by level from the leaves. It takes 64 bytes for each
// transfer, and with it a proof costs no hashing.
type merkleTree [][]ledger.Hash

func newMerkleTree(level []ledger.Hash) merkleTree {
	tree := merkleTree{level}
	for len(level) > 1 {
		above := make([]ledger.Hash, (len(level)+1)/2)
		above[len(above)-1] = level[len(level)-1] // a node with no sibling moves up as it is
		for i := range len(level) / 2 {
			above[i] = ledger.Hash(tlog.NodeHash(tlog.Hash(level[2*i]), tlog.Hash(level[2*i+1])))
		}
		tree, level = append(tree, above), above
	}
	return tree
}

// path is ledger.MerklePath.
func (t merkleTree) path(position int) []ledger.Hash {
	path := make([]ledger.Hash, 0, len(t))
	for depth, level := range t {
		if sibling := position>>depth ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// roots returns the root of each subtree that ledger.OtherSubtrees named.
func (t merkleTree) roots(subtrees [][2]int) []ledger.Hash {
	roots := make([]ledger.Hash, len(subtrees))
	for i, subtree := range subtrees {
		depth := bits.Len(uint(subtree[1] - subtree[0] - 1))
		roots[i] = t[depth][subtree[0]>>depth]
	}
	return roots
}

// A page holds a power of two of transfers, so it is a whole subtree of its block's Merkle tree. With
// the roots of a block's pages at hand, a path costs one page and not the block.
type pageRoots struct {
	height uint64
	roots  []ledger.Hash
}

// pageRootCache has one slot for each height modulo its length: at most 48 MiB.
type pageRootCache [256]atomic.Pointer[pageRoots]

func (r *Reader) transferPath(place chain.Place) ([]ledger.Hash, error) {
	if b := r.recent(place.Height()); b != nil {
		return b.tree().path(place.Position()), nil
	}
	archived, err := r.archivedPage(place)
	if err != nil {
		return nil, err
	}
	if archived != nil {
		return archived.Path(place.Position()), nil
	}
	page, err := r.pageAt(place)
	if err != nil {
		return nil, err
	}
	roots, err := r.rootsOfPages(place.Height())
	if err != nil {
		return nil, err
	}
	within := ledger.MerklePath(ledger.TransferLeaves(page), place.Position()%index.PageTransfers)
	return append(within, ledger.MerklePath(roots, place.Position()/index.PageTransfers)...), nil
}

func (r *Reader) rootsOfPages(height uint64) (roots []ledger.Hash, err error) {
	slot := &r.pageRoots[height%uint64(len(r.pageRoots))]
	if p := slot.Load(); p != nil && p.height == height {
		return p.roots, nil
	}
	block, err := r.Block(height)
	if err != nil {
		return nil, err
	}
	for page := range slices.Chunk(block.Transfers, index.PageTransfers) {
		roots = append(roots, ledger.TransferRoot(page))
	}
	slot.Store(&pageRoots{height, roots})
	return roots, nil
}

// subtreeRoots returns the Merkle roots of some ranges of a block's transfers. A range of whole pages comes
// from the cached page roots, so transfers are read only for a range that is smaller than a page.
func (r *Reader) subtreeRoots(header *ledger.Header, subtrees [][2]int) ([]ledger.Hash, error) {
	if b := r.recent(header.Height); b != nil {
		return b.tree().roots(subtrees), nil
	}
	if header.Height < r.chain.FirstBody() && header.Height <= r.archivedThrough() {
		return fromArchive(r, header.Height, func(ctx context.Context) ([]ledger.Hash, error) {
			return archive.Subtrees(ctx, r.older.Page, header, subtrees)
		})
	}
	const perPage = index.PageTransfers
	var hashes, pageRoots []ledger.Hash
	var page []ledger.Transfer
	var err error
	loaded := -1
	for _, subtree := range subtrees {
		low, high := subtree[0], subtree[1]
		if low%perPage == 0 && (high-low >= perPage || high == int(header.Count)) {
			if pageRoots == nil {
				pageRoots, err = r.rootsOfPages(header.Height)
			}
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, ledger.MerkleRoot(pageRoots[low/perPage:(high+perPage-1)/perPage]))
			continue
		}
		if loaded != low/perPage {
			loaded = low / perPage
			page, err = r.pageAt(chain.At(header.Height, low))
		}
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, ledger.TransferRoot(page[low-loaded*perPage:high-loaded*perPage]))
	}
	return hashes, nil
}

// A cachedPath leads from a block to the history root in a later header. It takes up to two thousand hashes to make.
type cachedPath struct {
	height, inHeaderAt uint64
	path               []ledger.Hash
}

// historyPathCache has one slot for each height modulo its length.
type historyPathCache [1024]atomic.Pointer[cachedPath]

// HistoryPath is proveHistory, through a cache.
func (r *Reader) HistoryPath(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	return r.historyPath(r.older, height, inHeaderAt)
}

func (r *Reader) historyPath(older olderBlocks, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	slot := &r.historyPaths[height%uint64(len(r.historyPaths))]
	if p := slot.Load(); p != nil && p.height == height && p.inHeaderAt == inHeaderAt {
		return p.path, nil
	}
	path, err := r.proveHistory(older, height, inHeaderAt)
	if err == nil {
		slot.Store(&cachedPath{height, inHeaderAt, path})
	}
	return path, err
}

// HistoryPathFromAnyone is HistoryPath, but borrows a path that this gateway's own archive cannot give. Wallets need one from
// their last final block, however old, before they call a new payment final. Lend must not use it, or two keepers would ask each other.
func (r *Reader) HistoryPathFromAnyone(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	if r.others == nil {
		return r.HistoryPath(height, inHeaderAt)
	}
	path, err := r.historyPath(hedged{r.older, r.others}, height, inHeaderAt)
	if err == nil {
		return path, nil
	}
	lent, unlent := fromArchive(r, height, func(ctx context.Context) ([]ledger.Hash, error) {
		ctx, cancel := context.WithTimeout(ctx, BucketPatience/2) // so that the wallet still hears the refusal in time
		defer cancel()
		return r.others.ProveHistory(ctx, height, inHeaderAt)
	})
	if unlent != nil {
		return nil, err
	}
	return lent, nil
}

// hedgeAfter is how long a keeper's own bucket has for a path, before the other keepers are asked too.
const hedgeAfter = BucketPatience / 4

// A hedged archive borrows a path for which its bucket is slow, since one that hangs would use up all of a request's time.
type hedged struct {
	olderBlocks
	others *borrowed
}

func (h hedged) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lent []ledger.Hash
	var borrowing sync.WaitGroup
	borrowing.Go(func() {
		if !wait.For(ctx, hedgeAfter) {
			return
		}
		if path, err := h.others.ProveHistory(ctx, height, inHeaderAt); err == nil {
			lent = path
			cancel()
		}
	})
	path, err := h.olderBlocks.ProveHistory(ctx, height, inHeaderAt)
	cancel()
	borrowing.Wait()
	if lent != nil {
		return lent, nil
	}
	return path, err
}

// proveHistory returns the path from a block to the history root in a later header.
func (r *Reader) proveHistory(older olderBlocks, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	path, err := r.chain.ProveHistory(height, inHeaderAt)
	// A block a little above the archive may have been fetched after the heads around it were skipped.
	const aboveBlocks = 1 << 14
	if err != nil && older != nil && height <= r.archivedThrough()+aboveBlocks {
		return fromArchive(r, height, func(ctx context.Context) ([]ledger.Hash, error) {
			return older.ProveHistory(ctx, height, inHeaderAt)
		})
	}
	return path, err
}
