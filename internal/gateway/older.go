package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// What is older than the gateway's disk comes from its archive. A request that waits for the bucket holds
// no slot, and no more than a share of the permits that bound such waits.
const (
	archiveCalls          = 128
	archiveCallsPerClient = 8
	// archiveTimeout is how long a request waits for the bucket, in all.
	archiveTimeout = 4 * time.Second
	// archiveCharge is what a client is charged for each read, since the asking and searching are done outside
	// any slot. Unpacking a page of transfers costs far more, and has a fair queue of its own.
	archiveCharge = 500 * time.Microsecond
)

var errArchiveSlow = api.NewProblem(api.CodeUnavailable, "this gateway's archive is slow or busy; try again, or ask another")

type archiveLimits struct {
	all     *semaphore.Weighted
	clients [256]*semaphore.Weighted // by a hash of the client, so some clients share one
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
	if g.index.Covers(0) {
		return g.index.Floor()
	}
	return max(g.index.Floor(), g.archivedThrough())
}

// dropped is the error of a gateway with no archive. Unless it is told of a hole, a client takes the failure for a passing
// one, and asks again for ever.
func dropped(through uint64) error {
	return fmt.Errorf("this gateway keeps only recent blocks: %w", &archive.Hole{Span: chain.Span{First: 1, Last: through}, Lost: true})
}

// fromArchive runs a read of the archive, for blocks up to a height, with the request's slot released. All of
// a request's reads together get archiveTimeout.
func fromArchive[T any](req *request, through uint64, read func(context.Context) (T, error)) (result T, err error) {
	if req.archive == nil {
		return result, dropped(through)
	}
	if req.archiveSpent >= archiveTimeout || req.inline {
		return result, errArchiveSlow
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(req.ctx, archiveTimeout-req.archiveSpent)
	defer cancel()
	ctx = archive.WithTurns(ctx, func(work func()) { req.front.InTurn(req.raw.Client, front.Unpacking, work) })
	req.front.Penalize(req.raw.Client, front.Reads, archiveCharge)
	req.blocked(func() {
		limits := req.archiveLimits
		for _, permits := range []*semaphore.Weighted{limits.clients[req.raw.Client.ID%uint64(len(limits.clients))], limits.all} {
			err = permits.Acquire(ctx, 1)
			if err != nil {
				return
			}
			defer permits.Release(1)
		}
		result, err = read(ctx)
	})
	req.archiveSpent += time.Since(began)
	switch _, isHole := errors.AsType[*archive.Hole](err); {
	case err == nil, isHole, errors.Is(err, archive.ErrNotCovered), errors.Is(err, archive.ErrDamaged):
		return result, err
	case ctx.Err() != nil:
		return result, errArchiveSlow
	}
	req.config.Log.Debug("cannot read the archive", "error", err) // it may name the bucket, which is no client's business
	return result, api.NewProblem(api.CodeUnavailable, "this gateway cannot read its archive now; try again, or ask another")
}

// inArchive reports whether the archive has a block that a read of the disk failed to give.
func (g *Gateway) inArchive(height uint64, readErr error) bool {
	return readErr != nil && height > 0 && height <= g.archivedThrough()
}

// signed returns the head of a committed block.
func (req *request) signed(height uint64) (signed *ledger.Signed, err error) {
	if req.lastHead != nil && req.lastHead.Height == height {
		return req.lastHead, nil
	}
	if b := req.now().block(height); b != nil {
		if signed, err := b.signed(); err == nil {
			return signed, nil
		}
	}
	req.lastHead, err = req.chain.Signed(height)
	if req.inArchive(height, err) {
		req.lastHead, err = fromArchive(req, height, func(ctx context.Context) (*ledger.Signed, error) { return req.archive.Signed(ctx, height) })
	}
	return req.lastHead, err
}

// archivedPage returns the archive's page for a place that the disk no longer has, or nil.
func (req *request) archivedPage(place chain.Place) (*archive.Page, error) {
	if height := place.Height(); height > req.archivedThrough() || height >= req.chain.FirstBody() && height > req.floor() {
		return nil, nil
	}
	if p := req.lastPage; p != nil && p.Height == place.Height() && p.Holds(place.Position()) {
		return p, nil
	}
	var err error
	req.lastPage, err = fromArchive(req, place.Height(), func(ctx context.Context) (*archive.Page, error) { return req.archive.Page(ctx, place) })
	if err == nil {
		req.lastHead = req.lastPage.Signed
	}
	return req.lastPage, err
}

// findArchived is find for the blocks up to the floor. A slow bucket must not delay one who waits for a
// transfer that is still to come, so it gives up when a new block has the id.
func (req *request) findArchived(s *state, id ledger.Hash, above, floor uint64) (*entry, error) {
	found, err := fromArchive(req, floor, func(ctx context.Context) (*archive.Found, error) {
		var watcher sync.WaitGroup
		defer watcher.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watcher.Go(func() {
			defer cancel()
			for now := s; now.findRecent(id, s.tip.Height) == nil; now = req.now() {
				select {
				case <-now.replaced:
				case <-ctx.Done():
					return
				}
			}
		})
		return req.archive.Find(ctx, id, above, floor)
	})
	if found != nil {
		return entryOf(found), nil
	}
	if err != nil {
		if e := req.now().findRecent(id, s.tip.Height); e != nil {
			return e, nil
		}
	}
	return nil, err
}

func entryOf(found *archive.Found) *entry {
	return &entry{found.Transfer, found.Place, found.Header.Hash(), found.Header.TimeMillis}
}

// archivedHistory is history for the blocks up to the floor.
func (req *request) archivedHistory(q chain.Query) (entries []*entry, rest *chain.Query, err error) {
	found, err := fromArchive(req, (q.High - 1).Height(), func(ctx context.Context) (found []*archive.Found, err error) {
		found, rest, err = req.archive.History(ctx, q)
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

func (req *request) archivedTenures(in chain.Span, producer *ledger.Key, backward bool, limit int) ([]uint64, error) {
	if in.Len() == 0 || limit == 0 {
		return nil, nil
	}
	return fromArchive(req, in.Last, func(ctx context.Context) ([]uint64, error) {
		return req.archive.Tenures(ctx, in, producer, backward, limit)
	})
}

// prefetchHeads has the archive read the heads at some heights, which fall, all at once. It returns how many of the
// first heights are now quick to read.
func (req *request) prefetchHeads(heights []uint64) (int, error) {
	onDisk := slices.IndexFunc(heights, func(height uint64) bool { return height < req.chain.FirstHead() && height <= req.archivedThrough() })
	if onDisk < 0 {
		return len(heights), nil
	}
	covered, err := fromArchive(req, heights[onDisk], func(ctx context.Context) (int, error) { return req.archive.Prefetch(ctx, heights[onDisk:]), nil })
	return onDisk + covered, err
}

// proveHistory returns the path from a block to the history root in a later header.
func (req *request) proveHistory(height, inHeaderAt uint64) ([]ledger.Hash, error) {
	path, err := req.chain.ProveHistory(height, inHeaderAt)
	// A block a little above the archive may have been fetched after the heads around it were skipped.
	const aboveBlocks = 1 << 14
	if err != nil && req.archive != nil && height <= req.archivedThrough()+aboveBlocks {
		return fromArchive(req, height, func(ctx context.Context) ([]ledger.Hash, error) {
			return req.archive.ProveHistory(ctx, height, inHeaderAt)
		})
	}
	return path, err
}
