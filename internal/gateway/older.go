package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// What is older than the gateway's disk comes from its archive. A call that waits for the bucket holds
// no slot, and no more than a share of the places that are kept for such waits.
const (
	archiveCalls          = 32
	archiveCallsPerClient = 8
	// archivePatience is how long a request waits for the bucket, in all.
	archivePatience = 4 * time.Second
	// archiveCharge stands for the work of asking and of searching, which is done outside any slot. Pages of
	// transfers cost far more, and are unpacked in turn with other clients'.
	archiveCharge = 500 * time.Microsecond
)

var errArchiveSlow = api.NewProblem(api.CodeUnavailable, "this gateway's archive is slow or busy; try again, or ask another")

type archiveLimits struct {
	all     *semaphore.Weighted
	clients [256]*semaphore.Weighted // clients that share one share its places
}

func newArchiveLimits() *archiveLimits {
	l := &archiveLimits{all: semaphore.NewWeighted(archiveCalls)}
	for i := range l.clients {
		l.clients[i] = semaphore.NewWeighted(archiveCallsPerClient)
	}
	return l
}

// archivedThrough is the height up to which the archive answers, or 0.
func (g *Gateway) archivedThrough() uint64 {
	if g.archive == nil {
		return 0
	}
	return g.archive.Through()
}

// floor is the height above which questions go to the index, and not to the archive.
func (g *Gateway) floor() uint64 {
	if g.index.Whole(0) {
		return g.index.Floor()
	}
	return max(g.index.Floor(), g.archivedThrough())
}

// fromArchive runs a read of blocks up to a height.
func fromArchive[T any](c *call, through uint64, read func(context.Context) (T, error)) (result T, err error) {
	if c.archive == nil {
		return result, fmt.Errorf("blocks up to %d: %w", through, chain.ErrPruned)
	}
	if c.archiveSpent >= archivePatience || c.inline {
		return result, errArchiveSlow
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.ctx, archivePatience-c.archiveSpent)
	defer cancel()
	ctx = archive.WithTurns(ctx, func(work func()) { c.front.InTurn(c.request.Client, front.Unpacking, work) })
	c.front.Penalize(c.request.Client, front.Reads, archiveCharge)
	c.blocked(func() {
		limits := c.archiveLimits
		for _, places := range []*semaphore.Weighted{limits.clients[c.request.Client.ID%uint64(len(limits.clients))], limits.all} {
			if err = places.Acquire(ctx, 1); err != nil {
				return
			}
			defer places.Release(1)
		}
		result, err = read(ctx)
	})
	c.archiveSpent += time.Since(began)
	switch {
	case err == nil, errors.Is(err, archive.ErrNotCovered), errors.Is(err, archive.ErrDamaged):
		return result, err
	case ctx.Err() != nil:
		return result, errArchiveSlow
	}
	c.config.Log.Debug("cannot read the archive", "error", err) // it may name the bucket, which is no client's business
	return result, api.NewProblem(api.CodeUnavailable, "this gateway cannot read its archive now; try again, or ask another")
}

// inArchive reports whether the archive has a block that a read of the disk failed to give.
func (g *Gateway) inArchive(height uint64, readErr error) bool {
	return readErr != nil && height > 0 && height <= g.archivedThrough()
}

// signed returns the head of a committed block.
func (c *call) signed(height uint64) (signed *ledger.Signed, err error) {
	if c.lastHead != nil && c.lastHead.Height == height {
		return c.lastHead, nil
	}
	c.lastHead, err = c.chain.Signed(height)
	if c.inArchive(height, err) {
		c.lastHead, err = fromArchive(c, height, func(ctx context.Context) (*ledger.Signed, error) { return c.archive.Signed(ctx, height) })
	}
	return c.lastHead, err
}

// archivedPage returns the archive's page for a place that the disk no longer has, or nil.
func (c *call) archivedPage(place chain.Place) (*archive.Page, error) {
	if height := place.Height(); height > c.archivedThrough() || height >= c.chain.FirstBody() && height > c.floor() {
		return nil, nil
	}
	if p := c.lastPage; p != nil && p.Height == place.Height() && p.Holds(place.Position()) {
		return p, nil
	}
	var err error
	c.lastPage, err = fromArchive(c, place.Height(), func(ctx context.Context) (*archive.Page, error) { return c.archive.Page(ctx, place) })
	if err == nil {
		c.lastHead = c.lastPage.Signed
	}
	return c.lastPage, err
}

// findArchived is find for the blocks up to the floor. A slow bucket must not delay one who waits for a
// transfer that is still to come, so it gives up when a new block has the id.
func (c *call) findArchived(s *state, id ledger.Hash, above, floor uint64) (*entry, error) {
	found, err := fromArchive(c, floor, func(ctx context.Context) (*archive.Found, error) {
		var watcher sync.WaitGroup
		defer watcher.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watcher.Go(func() {
			defer cancel()
			for now := s; now.findRecent(id, s.tip.Height) == nil; now = c.now() {
				select {
				case <-now.replaced:
				case <-ctx.Done():
					return
				}
			}
		})
		return c.archive.Find(ctx, id, above, floor)
	})
	if found != nil {
		return entryOf(found), nil
	}
	if err != nil {
		if e := c.now().findRecent(id, s.tip.Height); e != nil {
			return e, nil
		}
	}
	return nil, err
}

func entryOf(found *archive.Found) *entry {
	return &entry{found.Transfer, found.Place, found.Header.Hash(), found.Header.TimeMillis}
}

// archivedHistory is history for the blocks up to the floor.
func (c *call) archivedHistory(q chain.Query) (entries []*entry, rest *chain.Query, err error) {
	found, err := fromArchive(c, (q.High - 1).Height(), func(ctx context.Context) (found []*archive.Found, err error) {
		found, rest, err = c.archive.History(ctx, q)
		return found, err
	})
	if err != nil {
		return nil, nil, err
	}
	for _, f := range found {
		if q.Matches(f.Transfer) {
			entries = append(entries, entryOf(f))
		}
	}
	return entries, rest, nil
}

func (c *call) archivedTenures(in chain.Span, backward bool, limit int) ([]uint64, error) {
	if in.Len() == 0 || limit == 0 {
		return nil, nil
	}
	return fromArchive(c, in.Last, func(ctx context.Context) ([]uint64, error) { return c.archive.Tenures(ctx, in, backward, limit) })
}

// proveHistory returns the path from a block to the history root in a later header.
func (c *call) proveHistory(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	path, err := c.chain.ProveHistory(height, inHeaderAt)
	// A block a little above the archive may have been fetched after the heads around it were skipped.
	const aboveBlocks = 1 << 14
	if err != nil && c.archive != nil && height <= c.archivedThrough()+aboveBlocks {
		return fromArchive(c, height, func(ctx context.Context) ([]ledger.Hash, error) {
			return c.archive.ProveHistory(ctx, height, inHeaderAt)
		})
	}
	return path, err
}
