package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	// leastPortion passes a link of 200 kbit/s in time.
	leastPortion = 256
	maxHalvings  = 5
)

// A portion says how many transfers one request to a gateway may carry. A request that is too large for a slow link
// would otherwise run out of time, and be repeated for ever.
type portion struct {
	mu       sync.Mutex
	halvings int
}

// of returns how many transfers to send or ask for, where a request may have at most a limit.
func (p *portion) of(limit int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(limit, max(limit>>p.halvings, leastPortion))
}

// leading returns the first transfers, up to a total weight. A long one counts as several, or a full batch of them would be
// more than a gateway takes.
func leading(transfers []ledger.Transfer, weight int) []ledger.Transfer {
	for i, t := range transfers {
		if weight -= postWeight(t); weight < 0 && i > 0 {
			return transfers[:i]
		}
	}
	return transfers
}

// note quarters the portion after a large request that failed slowly or was cut, and doubles it after a quick answer.
func (p *portion) note(ctx context.Context, count int, took, patience time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	problem, isProblem := errors.AsType[*api.Problem](err)
	switch {
	case err == nil && took < patience:
		p.halvings = max(p.halvings-1, 0)
	case err != nil && (took >= patience || wasCut(err)) && count > leastPortion && ctx.Err() == nil && (!isProblem || problem.Code != api.CodeOverloaded):
		p.halvings = min(p.halvings+2, maxHalvings)
	}
}

// wasCut reports whether the other end hung up. A proxy may do that to a body that is too large, before its 413 can be read.
func wasCut(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op != "dial" || errors.Is(err, io.EOF)
}
