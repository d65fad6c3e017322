package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// tryUnproven returns the next movements after a place with no known balance: in a gap that the caller of Incoming has
// accepted, or for a statement that will not be Complete. All that can be done for them is to ask every gateway.
func (a *audit) tryUnproven(ctx context.Context, latest Account) ([]Movement, error) {
	began, gap, goal := time.Now(), a.at.Gap, latest.Next()
	if a.at.isInGap() {
		goal = gap.end()
	}
	s, err := a.read(ctx, a.at, goal, a.most)
	if err != nil {
		return nil, err
	}
	if len(s.holes) > 0 && !a.at.isInGap() { // no balance can be worked back through a hole
		return nil, &HoleError{Hole: s.holes[0]}
	}
	if a.corroborate(ctx, &s, time.Since(began)); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !a.at.isInGap() {
		all, err := a.withEarnings(ctx, s, latest)
		if err == nil {
			all, err = a.workBack(all, latest)
		}
		if err == nil {
			a.at = goal
		}
		return all, err
	}
	for i := range s.movements {
		s.movements[i].next.Gap = gap
	}
	if a.at = s.end; !a.at.Known {
		a.at.Gap = gap
	}
	return s.movements, nil
}

// corroborate adds what other gateways prove in the same part of the chain. One that fails or lags is soon left out.
func (a *audit) corroborate(ctx context.Context, s *stretch, took time.Duration) {
	c := a.feed.client
	for gateway := range a.excused {
		if len(s.sources) == 1 && s.sources[gateway] || time.Now().Before(a.excused[gateway]) {
			continue
		}
		limit, cancel := context.WithTimeout(ctx, c.config.Patience+2*took)
		theirs, err := a.readAt(limit, gateway, s.end)
		cancel()
		all := slices.Concat(s.movements, theirs)
		slices.SortStableFunc(all, func(a, b Movement) int { return a.next.compare(b.next) })
		s.movements = slices.CompactFunc(all, func(a, b Movement) bool { return a.next == b.next })
		if len(s.movements)-bundleTransfers > a.most {
			s.movements, s.end = s.movements[:a.most], s.movements[a.most-1].next
		}
		if err != nil {
			a.excused[gateway] = time.Now().Add(excusedFor)
			_ = c.report(ctx, c.config.Gateways[gateway], err)
		}
	}
}

// readAt is read from one gateway. It passes over that gateway's holes, and waits for one that is busy or behind.
func (a *audit) readAt(ctx context.Context, gateway int, end Cursor) (movements []Movement, _ error) {
	for from, misses := a.at, 0; from.compare(end) < 0 && len(movements)-bundleTransfers <= a.most; {
		receipts, next, more, err := a.feed.fetchFrom(ctx, gateway, from, bundleTransfers)
		movements = append(movements, a.movementsOf(receipts, end)...)
		problem, isProblem := errors.AsType[*api.Problem](err)
		if hole := holeAt(err, from); hole != nil {
			next, more, a.feed.failures[gateway] = Cursor{Height: hole.LastHeight + 1}, true, nil
		} else if err != nil && (!isProblem || !problem.Retry) || ctx.Err() != nil {
			return movements, cmp.Or(err, ctx.Err())
		}
		if from = next; !more && from.compare(end) < 0 {
			a.feed.client.pause(ctx, misses)
			misses++
		}
	}
	return movements, nil
}

// workBack gives balances to movements that follow no known one.
func (a *audit) workBack(movements []Movement, latest Account) ([]Movement, error) {
	nonce := latest.Nonce
	for i := len(movements) - 1; i >= 0; i-- {
		m := &movements[i]
		m.next.Nonce = nonce
		if m.pays {
			if nonce--; m.nonce > nonce || m.isExact && m.nonce != nonce {
				return nil, errMissing(nonce)
			}
		}
	}
	if a.at == (Cursor{Height: 1}) && nonce > 0 && a.feed.client.earlierChain().ChainID == (ledger.Hash{}) {
		return nil, errMissing(nonce - 1)
	}
	a.workedBack = &Statement{Latest: latest}
	err := a.workedBack.balance(movements, nonce)
	for i := range a.workedBack.Movements {
		m := &a.workedBack.Movements[i]
		m.next.Known, m.next.Balance = true, m.Balance
	}
	return a.workedBack.Movements, err
}
