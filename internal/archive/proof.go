package archive

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger"
)

// A nodeSource returns the root over the n-th run of 2^level blocks, or reports false to have it joined from its halves.
type nodeSource func(level int, n uint64) (_ tlog.Hash, known bool, _ error)

func (source nodeSource) node(level int, n uint64) (tlog.Hash, error) {
	node, known, err := source(level, n)
	if known || err != nil {
		return node, err
	}
	left, err := source.node(level-1, 2*n)
	if err != nil {
		return left, err
	}
	right, err := source.node(level-1, 2*n+1)
	return tlog.NodeHash(left, right), err
}

// ReadHashes implements tlog.HashReader.
func (source nodeSource) ReadHashes(indexes []int64) (nodes []tlog.Hash, err error) {
	nodes = make([]tlog.Hash, len(indexes))
	for i := 0; i < len(indexes) && err == nil; i++ {
		level, n := tlog.SplitStoredHashIndex(indexes[i])
		nodes[i], err = source.node(level, uint64(n))
	}
	return nodes, err
}

func prove(height, inHeaderAt uint64, source nodeSource) ([]ledger.Hash, error) {
	proof, err := tlog.ProveRecord(int64(inHeaderAt), int64(height), source)
	path := make([]ledger.Hash, len(proof))
	for i, node := range proof {
		path[i] = ledger.Hash(node)
	}
	return path, err
}

// ProveHistory is like Chain.ProveHistory, for a chain that has yet to fetch the hashes of old blocks, or cannot.
func (a *Archive) ProveHistory(ctx context.Context, height, inHeaderAt uint64) ([]ledger.Hash, error) {
	c := a.catalog.Load()
	path, err := prove(height, inHeaderAt, a.nodes(ctx, c, nil))
	if err != nil {
		if peaks, unread := a.readPeaks(ctx, c, inHeaderAt); unread == nil {
			return prove(height, inHeaderAt, a.nodes(ctx, c, peaks))
		}
	}
	return path, err
}

// nodes reads those of the history tree, apart from some that are known already.
func (a *Archive) nodes(ctx context.Context, c *catalog, known map[int64]tlog.Hash) nodeSource {
	return func(level int, n uint64) (node tlog.Hash, isKnown bool, err error) {
		var hash ledger.Hash
		var record *blockRecord
		node, isKnown = known[tlog.StoredHashIndex(level, int64(n))]
		switch archived := (n+1)<<level <= c.checked*SegmentBlocks; {
		case isKnown:
			return node, true, nil
		case archived && level >= segmentLevel:
			if node = c.tree[tlog.StoredHashIndex(level-segmentLevel, int64(n))]; c.blank != nil && node == (tlog.Hash{}) {
				node, err = a.nodeOverBlank(c, level, n)
			}
			return node, true, err
		case level > 0:
			return node, false, nil
		case !archived:
			hash, err = a.chain.HashAt(n)
		default:
			if record, err = a.record(ctx, n); err == nil {
				hash = record.Hash()
			}
		}
		return tlog.Hash(ledger.LeafHash(hash[:])), true, err
	}
}
