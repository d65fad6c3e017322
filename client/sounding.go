package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/decision"
)

// A read of an account that finds no good answer comes at last to the gateways that are lost, and each could take a whole Patience. So once its
// first try has failed, it asks them all for their status, side by side. One that answers is then asked as any other. One that
// stays silent for a Patience has had its chance.

var anyStatus = request{path: "/v1/status", tokenless: true}.allowingStale()

// A sounding is one such question.
type sounding struct {
	began   time.Time
	done    chan struct{}
	silence error // is set before done is closed, unless the gateway has answered or refused the connection
	isSpent bool
}

// soundings are those of one call, by the gateway's place.
type soundings struct {
	client *Client
	ctx    context.Context
	open   map[int]*sounding
	end    context.CancelFunc
}

func (c *Client) newSoundings(ctx context.Context) *soundings {
	ctx, end := context.WithCancel(ctx)
	return &soundings{c, ctx, map[int]*sounding{}, end}
}

// of sounds the lost gateways that a round has not tried yet. It returns the sounding of the last in order, if that one is lost.
func (all *soundings) of(order []int) *sounding {
	c, tried := all.client, order[:len(order)-1]
	for place, gateway := range c.config.Gateways {
		if !c.choice.IsLost(place) {
			delete(all.open, place)
		} else if s := all.open[place]; (s == nil || s.isSpent) && !slices.Contains(tried, place) {
			s := &sounding{began: time.Now(), done: make(chan struct{})}
			all.open[place] = s
			go func() {
				defer close(s.done)
				if _, err := c.exchange(all.ctx, gateway, anyStatus, new(struct{})); errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errSlowReply) {
					s.silence = err
				}
			}()
		}
	}
	return all.open[order[len(tried)]]
}

// mayLeaveLost reports whether a round can do without the gateways that stay silent: another round will follow, or an old proof will do.
func (r request) mayLeaveLost(round decision.Round) bool {
	has := func(kind decision.Kind) bool {
		return slices.ContainsFunc(round.Replies, func(reply decision.Reply) bool { return reply.Kind == kind })
	}
	if has(decision.Old) {
		return r.oldProofWillDo
	}
	return r.goal == decision.ProveAbsent && has(decision.Busy) && !has(decision.Absent)
}

// heed waits for the sounding of a gateway. If that stays silent, it returns the attempt that takes the place of a request.
func (k *caller[T]) heed(ctx context.Context, gateway string) (_ attempt[T], isSilent bool) {
	c, s := k.client, k.sounding
	var enough <-chan time.Time
	if k.mayLeave {
		enough = time.After(time.Until(s.began.Add(c.config.Patience / 8)))
	}
	select {
	case <-s.done:
	case <-enough:
	}
	select {
	case <-s.done:
	default:
		return attempt[T]{Reply: decision.Reply{Kind: decision.Slow}, gateway: gateway, err: errLatelySilent}, true
	}
	if s.isSpent = true; s.silence == nil {
		return attempt[T]{}, false
	}
	c.silent.note(gateway, s.silence, time.Since(s.began) >= c.config.Patience/4)
	k.noteFailure(ctx, gateway, decision.Failed, s.silence)
	return attempt[T]{Reply: decision.Reply{Kind: decision.Failed}, gateway: gateway, err: s.silence}, true
}
