package chain

import (
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/ledger"
)

// rebuiltHistory has the upper nodes of the history tree that SkipTo left out, as far as they have been worked out again. A
// node that was long away can go on only if some peer proves that its last block lies under them.
type rebuiltHistory struct{ byIndex sync.Map }

func (r *rebuiltHistory) node(level int, n uint64) (ledger.Hash, error) {
	stored, _ := r.byIndex.Load(tlog.StoredHashIndex(level, int64(n)))
	node, known := stored.(ledger.Hash)
	if !known {
		return node, ErrPruned
	}
	return node, nil
}

// RebuildHistory lets ProveHistory reach down to a height, once the disk has every head from there on. The caller works
// its way down from FirstHead after each start, and passes over no multiple of 1,024. It ends with 0.
func (c *Chain) RebuildHistory(from uint64) error {
	h := c.view.Load().history
	for level := tileDepth; from%(1<<level) == 0 && from+1<<level <= h.first; level++ {
		node, err := c.joinHalves(h, level, from>>level)
		if err != nil {
			return err
		}
		c.rebuilt.byIndex.Store(tlog.StoredHashIndex(level, int64(from>>level)), node)
	}
	return nil
}
