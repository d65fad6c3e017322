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

// While there is no quorum, no gateway does better than another. Senders that kept moving would leave a copy of the whole
// backlog at each, which then has no room for new payments. So a sender stays at a gateway that says that nobody vouches for
// it, for as long as the others say the same, at one height. They are asked in turn, one after each wait, so a gateway that
// lies keeps a sender about as long as one that withholds in silence.

// A stall is what other gateways have said during one stop.
type stall struct {
	asked                uint64 // how many
	askedAt, confirmedAt time.Time
	height               uint64 // once it is confirmed
}

// sitsOutStall is told of a wait that decided nothing, at a gateway that nobody vouches for. It reports whether the sender
// stays. All of a sender's calls share one question in each wait.
func (r *route) sitsOutStall(ctx context.Context, at *stop) bool {
	c := r.client
	r.mu.Lock()
	s, others := at.stall, uint64(len(c.queues)-1)
	isDue := time.Since(s.askedAt) >= terms{misses: r.misses}.hold(c.config.Patience)
	if isDue {
		at.stall.askedAt = time.Now()
	}
	r.mu.Unlock()
	if !isDue {
		return true
	}
	for range others {
		other, ok := c.askStatus(ctx, c.placeOf(at.gateway+1+s.asked%others))
		if s.asked++; !ok {
			continue
		}
		if !other.IsStale || !s.confirmedAt.IsZero() && other.Height != s.height {
			return false
		}
		r.noteStall(at, s.asked, other.Height)
		return true
	}
	return false
}

// noteStall is told that the last of so many questions has found another gateway stalled at a height.
func (r *route) noteStall(at *stop, asked, height uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at.stall = stall{asked: asked, askedAt: time.Now(), confirmedAt: time.Now(), height: height}
	r.misses = min(r.misses+1, maxMisses)
}

// askStatus is brief, since its caller may have no wait open meanwhile.
func (c *Client) askStatus(ctx context.Context, gateway int) (choice.Status, bool) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience/4)
	defer cancel()
	var status struct {
		BacklogMs uint32 `json:"backlog_ms"`
	}
	s, err := c.exchange(ctx, c.config.Gateways[gateway], anyStatus, &status)
	if s.stale != nil {
		return choice.Status{IsStale: true, Height: s.stale.Height}, err == nil
	}
	return choice.Status{Backlog: time.Duration(status.BacklogMs) * time.Millisecond}, err == nil
}

func (a attempt[T]) isUnvouched() bool {
	problem, ok := errors.AsType[*api.Problem](a.err)
	return ok && problem.Code == api.CodeBehind && !problem.Slow
}

// showOutage reports whether a round of attempts has found no quorum, at all the gateways that answered.
func showOutage[T any](round []attempt[T]) bool {
	return slices.ContainsFunc(round, attempt[T].isUnvouched) &&
		!slices.ContainsFunc(round, func(a attempt[T]) bool {
			return !a.isUnvouched() && a.Kind != decision.Failed && !errors.Is(a.err, errLatelySilent)
		})
}
