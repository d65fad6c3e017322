package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/client/internal/decision"
)

// A read of an account that finds no good answer comes at last to the gateways that are lost, and each could take a whole Patience. So once its
// first try has failed, it asks them all for their status, side by side. One that answers is then asked as any other. One that
// stays silent for a Patience has had its chance.
//
// It takes every gateway's word to call an account unknown. So when one is late with that, all that are left are sounded.

// A sounding is one such question.
type sounding struct {
	began   time.Time
	done    chan struct{}
	silence error // is set before done is closed, unless the gateway has answered or refused the connection
	isSpent bool
	isWide  bool // the gateway was not known to be lost
}

// soundings are those of one call, by the gateway's place.
type soundings struct {
	client *Client
	ctx    context.Context
	end    context.CancelFunc
	open   map[int]*sounding
}

func (c *Client) newSoundings(ctx context.Context) *soundings {
	ctx, end := context.WithCancel(ctx)
	return &soundings{client: c, ctx: ctx, open: map[int]*sounding{}, end: end}
}

// of sounds the lost gateways that a round has not tried yet. It returns the sounding of the last in order, if that has one.
func (all *soundings) of(order []int) *sounding {
	all.sound(order[:len(order)-1], false)
	return all.open[order[len(order)-1]]
}

// sound begins a sounding of each lost gateway that a round has not tried yet, or of all those.
func (all *soundings) sound(tried []int, isWide bool) {
	c := all.client
	for place, gateway := range c.config.Gateways {
		s, isLost := all.open[place], c.choice.IsLost(place)
		if s != nil && !isLost && (!s.isWide || s.isSpent) {
			s = nil
			delete(all.open, place)
		}
		if (isLost || isWide) && (s == nil || s.isSpent) && !slices.Contains(tried, place) {
			s := &sounding{began: time.Now(), done: make(chan struct{}), isWide: !isLost}
			all.open[place] = s
			go func() {
				defer close(s.done)
				if _, err := c.exchange(all.ctx, gateway, statusRequests[choice.AtOnce], new(struct{})); errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errSlowReply) {
					s.silence = err
				}
			}()
		}
	}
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
