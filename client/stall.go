package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/client/internal/decision"
)

// sitsOutStall is told of a wait that decided nothing, at a gateway that nobody vouches for. It reports whether the sender
// stays. All of a sender's calls share one question in each wait.
func (r *route) sitsOutStall(ctx context.Context, at *stop) bool {
	c := r.client
	r.mu.Lock()
	s := at.stall
	isDue := time.Since(s.AskedAt) >= terms{misses: r.misses}.hold(c.config.Patience)
	if isDue {
		at.stall.AskedAt = time.Now()
	}
	r.mu.Unlock()
	if !isDue {
		return true
	}
	s, lasts := c.choice.Lasts(ctx, s, c.placeOf(at.gateway), c.askStatus)
	if lasts {
		r.noteStall(at, s)
	}
	return lasts
}

// noteStall is told that another gateway has been found stalled.
func (r *route) noteStall(at *stop, s choice.Stall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at.stall, r.misses = s, min(r.misses+1, maxMisses)
}

var statusRequests = map[choice.Question]request{
	choice.Vouched: request{path: "/v1/status", tokenless: true}.allowingStale(),
	choice.AtOnce:  request{path: "/v1/status", tokenless: true, isProbe: true}.allowingStale(),
}

// askStatus is brief, since its caller may have no wait open meanwhile.
func (c *Client) askStatus(ctx context.Context, gateway int, q choice.Question) (choice.Status, bool) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience/4)
	defer cancel()
	var status struct {
		BacklogMs uint32 `json:"backlog_ms"`
	}
	s, err := c.exchange(ctx, c.config.Gateways[gateway], statusRequests[q], &status)
	if s.stale != nil {
		return choice.Status{IsStale: true, Height: s.stale.Height, Age: s.stale.Age}, err == nil
	}
	return choice.Status{Backlog: time.Duration(status.BacklogMs) * time.Millisecond}, err == nil
}

func (a attempt[T]) isUnvouched() bool {
	problem, ok := errors.AsType[*api.Problem](a.err)
	return ok && problem.Code == api.CodeBehind && !problem.Slow
}

// restAfter waits before the next gateway is asked, if an attempt and those before it show an outage.
func (k *caller[T]) restAfter(ctx context.Context, a attempt[T]) {
	if problem, ok := errors.AsType[*api.Problem](a.err); ok && a.isUnvouched() && !a.askedAt.IsZero() {
		refusal := choice.Refusal{Took: time.Since(a.askedAt), IsCutOff: problem.CutOff}
		sleep(ctx, k.outage.Rest(refusal, k.request.tokenless, k.client.config.Patience))
	}
}

// showOutage reports whether a round of attempts has found no quorum, at all the gateways that answered.
func showOutage[T any](round []attempt[T]) bool {
	return slices.ContainsFunc(round, attempt[T].isUnvouched) &&
		!slices.ContainsFunc(round, func(a attempt[T]) bool {
			return !a.isUnvouched() && a.Kind != decision.Failed && !errors.Is(a.err, errLatelySilent)
		})
}
