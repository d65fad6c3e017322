package pool

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/ledger"
)

const (
	// pieceTransfers is the most that one caller has searched for forgeries before the next gets a turn. A piece
	// of them holds a worker for about 15 ms.
	pieceTransfers = 256
	// maxUnchecked bounds the transfers that await a check. Calls of more than one piece get half,
	// so that wallets still get through when bulk senders are refused.
	maxUnchecked = 1 << 17
)

// A piece is part of one caller's transfers.
type piece struct {
	transfers []ledger.Transfer
	signed    []bool
	allOrNone bool // if it has a forgery, no verdict is set
	done      *sync.WaitGroup
}

// A checker checks the signatures of many callers on a few cores. It never waits to fill a batch,
// and joins only the callers that are already queued.
type checker struct {
	chainID   ledger.Hash
	pieces    chan piece // unbuffered: callers queue on it in order, one piece each
	stopped   chan struct{}
	unchecked atomic.Int64
}

func newChecker(chainID ledger.Hash) *checker {
	return &checker{chainID: chainID, pieces: make(chan piece), stopped: make(chan struct{})}
}

func (c *checker) run(ctx context.Context) {
	defer close(c.stopped)
	var workers sync.WaitGroup
	for range checkWorkers() {
		workers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case first := <-c.pieces:
					c.checkTogether(c.gather(first))
				}
			}
		})
	}
	workers.Wait()
}

// check returns a verdict for each transfer, or nil if it is too busy or ctx ends first.
func (c *checker) check(ctx context.Context, transfers []ledger.Transfer) (signed []bool) {
	count, limit := len(transfers), int64(maxUnchecked)
	if count > pieceTransfers {
		limit /= 2
	}
	defer c.unchecked.Add(-int64(count))
	if ahead := c.unchecked.Add(int64(count)) - int64(count); ahead >= limit {
		return nil
	}
	// Large batches are the cheapest to check, but finding the forgeries in one would hold a worker for too long.
	signed = make([]bool, count)
	if count > pieceTransfers && !c.inPieces(ctx, transfers, signed, ledger.BatchSize) || !c.inPieces(ctx, transfers, signed, pieceTransfers) {
		return nil
	}
	return signed
}

// inPieces checks each piece of a size that is not yet known to be signed. It reports false if ctx ends first.
func (c *checker) inPieces(ctx context.Context, transfers []ledger.Transfer, signed []bool, size int) bool {
	var done sync.WaitGroup
	defer done.Wait()
	for from := 0; from < len(transfers); from += size {
		to := min(from+size, len(transfers))
		if !slices.Contains(signed[from:to], false) {
			continue
		}
		done.Add(1)
		select {
		case c.pieces <- piece{transfers[from:to], signed[from:to], size > pieceTransfers, &done}:
			continue
		case <-ctx.Done():
		case <-c.stopped:
		}
		done.Done()
		return false
	}
	return true
}

func (c *checker) gather(first piece) []piece {
	group := []piece{first}
	for count := len(first.transfers); count < pieceTransfers; {
		select {
		case p := <-c.pieces:
			group, count = append(group, p), count+len(p.transfers)
		default:
			return group
		}
	}
	return group
}

// checkTogether falls back to each caller's own piece, not to single signatures, so another's
// forgery costs an honest caller one more batch check at most.
func (c *checker) checkTogether(group []piece) {
	allSigned := false
	if len(group) > 1 || group[0].allOrNone {
		all := make([]ledger.Transfer, 0, 2*pieceTransfers)
		for _, p := range group {
			all = append(all, p.transfers...)
		}
		allSigned = ledger.AllSigned(c.chainID, all)
	}
	for _, p := range group {
		if allSigned {
			for i := range p.signed {
				p.signed[i] = true
			}
		} else if !p.allOrNone {
			copy(p.signed, ledger.CheckSignatures(c.chainID, p.transfers))
		}
		p.done.Done()
	}
}
