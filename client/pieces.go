package client

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// This file gets a batch through a proxy that limits the size of a request.

const (
	// maxPieces is how many requests one batch may become.
	maxPieces = 32
	// A firewall refuses a size with 400 or 403, as it does much else. None does so below this weight, which is about 6 kB.
	leastSuspectWeight = 16
	// ceilingLife is how long a refusal is remembered, since the limit may be lifted, or may never have been one.
	ceilingLife = 5 * time.Minute
)

// errSmallerNext says that a request was too large, and that the next will be smaller.
var errSmallerNext = errors.New("it takes no request of that size")

// A statusError is a refusal that is no gateway's, and so probably a proxy's.
type statusError struct {
	code   int
	status string
}

func (e statusError) Error() string { return "it answered " + e.status }

// refusedStatus returns the HTTP status of a refusal, or 0.
func refusedStatus(err error) int {
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeTooLarge {
		return http.StatusRequestEntityTooLarge
	}
	refusal, _ := errors.AsType[statusError](err)
	return refusal.code
}

// A ceiling is the most weight that one request to a gateway may have, as far as refusals have shown.
type ceiling struct {
	mu     sync.Mutex
	weight int
	until  time.Time
}

func (c *ceiling) get() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.until) {
		return api.MaxBatch
	}
	return c.weight
}

// note lowers the ceiling if a request may have been refused for its size, and reports whether that was surely the cause.
func (c *ceiling) note(transfers []ledger.Transfer, err error) (isSure bool) {
	weight, status := totalPostWeight(transfers), refusedStatus(err)
	isSure = status == http.StatusRequestEntityTooLarge && (len(inPieces(transfers, weight/2)) > 1 || transfers[0].IsBulk())
	if isSure || (status == http.StatusBadRequest || status == http.StatusForbidden) && weight > leastSuspectWeight {
		lower := min(c.get(), weight/2)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.weight, c.until = lower, time.Now().Add(ceilingLife)
	}
	return isSure
}

// inPieces cuts transfers into runs of at most a weight. A run has at least one transfer, and both legs of an exchange or neither.
func inPieces(transfers []ledger.Transfer, most int) (pieces [][]ledger.Transfer) {
	start, weight, betweenLegs := 0, 0, false
	for i, t := range transfers {
		if weight += postWeight(t); weight > most && i > start && !betweenLegs {
			pieces, start, weight = append(pieces, transfers[start:i]), i, postWeight(t)
		}
		betweenLegs = isLeg(t) && !betweenLegs
	}
	return append(pieces, transfers[start:])
}

// mostWeight is that of the next batch.
func (q *queue) mostWeight() int {
	return min(q.portion.of(api.MaxBatch), maxPieces*q.ceiling.get())
}

// exchange sends a batch's pieces side by side. One after another, each would wait for a block of its own.
func (q *queue) exchange(ctx context.Context, b *batch) (whole answer, err error) {
	terms := b.tickets[0].terms
	switch pieces := inPieces(b.transfers, q.ceiling.get()); {
	case len(pieces) == 1:
		whole, err = q.exchangePiece(ctx, b.transfers, terms)
	case len(pieces) > 2*maxPieces: // it was made before the ceiling fell
		err = errSmallerNext
	default:
		whole, err = q.exchangeAll(ctx, pieces, terms)
	}
	if err == nil && all(whole.results, isOverloaded) {
		return answer{}, later(errOverloaded, min(overloadRest, 4*q.client.interval()))
	}
	return whole, err
}

func (q *queue) exchangeAll(ctx context.Context, pieces [][]ledger.Transfer, terms terms) (answer, error) {
	// The credit on one connection might never be enough for them all.
	group, ctx := errgroup.WithContext(context.WithValue(ctx, withinCredit{}, nil))
	answers := make([]answer, len(pieces))
	for i, piece := range pieces {
		group.Go(func() (err error) {
			answers[i], err = q.exchangePiece(ctx, piece, terms)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return answer{}, err
	}
	whole := answer{receipts: map[ledger.Hash]*Receipt{}}
	for _, a := range answers {
		whole.results, whole.unvouched = append(whole.results, a.results...), whole.unvouched || a.unvouched
		maps.Copy(whole.receipts, a.receipts)
	}
	return whole, nil
}
