package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/client/internal/decision"
)

// maxDoublings of a request's time allow for a link 32 times slower than expected.
const maxDoublings = 5

// maxHolds bounds how often a call doubles the time that it gives a gateway which takes blocks in late.
const maxHolds = 3

// call asks the gateways in turn until decision.Next ends the call, or ctx does. A reply is good if it passes check,
// which may be nil. The reply that call returns is the last that check was given.
func call[T any](ctx context.Context, c *Client, r request, check func(*T) error) (*T, error) {
	return callChecking(ctx, c, r, func(reply *T, _ stamp) error {
		if check == nil {
			return nil
		}
		return check(reply)
	})
}

// callChecking is call for a check that needs the reply's stamp too.
func callChecking[T any](ctx context.Context, c *Client, r request, check func(*T, stamp) error) (*T, error) {
	k := &caller[T]{client: c, request: r, check: check, doubt: c.newTokenDoubt(), failures: map[string]error{}, holds: map[string]int{}}
	first := c.preferred.Load() // before a survey beside this call can turn from a failing gateway, of which OnError would not hear
	if r.proves {
		if reply, err := k.beginSurvey(ctx); reply != nil || err != nil {
			return reply, err
		} else if r.servesSurvey { // it has waited for the survey's choice
			first = c.preferred.Load()
		}
	}
	began, count := time.Now(), len(c.config.Gateways)
	round, attempts := decision.Round{Gateways: count}, make([]attempt[T], count)
	mayHedge := count > 1 && r.body == nil && r.extra == 0 && r.listed == 0
	order := []int{c.placeOf(first)} // of this round's gateways
	lost := c.newSoundings(ctx)
	defer lost.end()
	for laps := 0; ctx.Err() == nil; {
		place := len(round.Replies)
		if place == len(order) {
			order = append(order, c.choice.After(order...))
		}
		if k.sounding = nil; place > 0 && k.doublings == 0 && (r.goal == decision.ProveAbsent || r.oldProofWillDo) {
			k.sounding, k.mayLeave = lost.of(order), r.mayLeaveLost(round)
		}
		var isHedge bool
		if mayHedge && laps == 0 && k.sounding == nil && !k.outage.HasRested() { // when an outage ends, all that have sat it out are late
			attempts[place], isHedge = k.tryHedged(ctx, order, func() {
				if mayHedge = false; slices.ContainsFunc(round.Replies, isAbsent) {
					lost.sound(order[:place], true)
				}
			})
		} else {
			attempts[place] = k.try(ctx, c.config.Gateways[order[place]])
		}
		if isHedge { // the late gateway has its chance beside all the others
			if order[place] = slices.Index(c.config.Gateways, attempts[place].gateway); attempts[place].Kind != decision.Good {
				lost.sound(order, true)
			}
		}
		if attempts[place].err != nil && ctx.Err() != nil {
			c.noteDeadline(ctx, first, order[place])
			break // that gateway has not had its chance
		}
		round.Replies, round.Overdue = append(round.Replies, attempts[place].Reply), k.isOverdue(began, attempts[:place+1])
		switch action, believed := decision.Next(r.goal, round); action {
		case decision.AskNext:
			k.restAfter(ctx, attempts[place])
		case decision.AskAgain:
			round.Replies = round.Replies[:place]
		case decision.Fail:
			return nil, k.verdict(attempts, believed)
		case decision.Accept:
			if k.stillHolds(attempts[believed]) {
				if !k.outage.HasRested() {
					c.turn(first, order[believed])
				}
				return attempts[believed].body, nil
			}
			fallthrough
		case decision.Pause:
			k.outage.IsEverywhere = showOutage(attempts)
			c.pause(ctx, laps)
			first, round.Replies, laps = c.preferred.Load(), nil, laps+1
			order = []int{c.placeOf(first)}
		}
	}
	return nil, unanswered(ctx, k.last)
}

func isAbsent(reply decision.Reply) bool { return reply.Kind == decision.Absent }

// beginSurvey has a survey that is due run beside the call, or in its place if it can give the reply. That is then the one with
// the highest block, which no other gateway can have overtaken. It returns nil if the call must ask for itself.
func (k *caller[T]) beginSurvey(ctx context.Context) (*T, error) {
	c, s := k.client, k.client.survey
	first := c.preferred.Load() % uint64(len(c.config.Gateways))
	f := s.begin(ctx, k.request)
	if f == nil || !k.request.servesSurvey {
		return nil, nil
	}
	answers, err := s.answersOf(ctx, f)
	for _, a := range answers {
		if reply, fits := a.reply.(*T); fits && k.check(reply, a.stamp) == nil {
			if err := f.answers[first].err; err != nil { // the call would have met it
				_ = c.report(ctx, c.config.Gateways[first], err)
			}
			return reply, nil
		}
	}
	return nil, err
}

// noteDeadline has the next call begin after the gateway at which this one ran out of time, having begun at its first.
// Otherwise calls that are shorter than a Patience would never get past a gateway that hangs.
func (c *Client) noteDeadline(ctx context.Context, first uint64, at int) {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.choice.NoteLost(at)
		c.turn(first, c.choice.After(at))
	}
}

// A caller is what one call remembers from round to round.
type caller[T any] struct {
	client  *Client
	request request
	check   func(*T, stamp) error
	doubt   *tokenDoubt
	// failures has each gateway's last. Its Retry-After holds back only this call: that also comes with refusals that
	// concern one request alone, such as for a token from the future, and those must not stop payments.
	failures map[string]error
	last     error
	// After a reply that was too long for its time the next try gets twice that, or a slow link would never
	// carry a block, a long page or a first proof.
	doublings int
	// holds counts each gateway's refusals for being slow. Every other gateway is asked before the first longer wait.
	holds map[string]int
	// sounding is that of the next try's gateway, if it is lost. MayLeave says that the round need not wait for its end.
	sounding *sounding
	mayLeave bool
	outage   choice.Outage
}

// An attempt is one request to one gateway, and what came of it.
type attempt[T any] struct {
	decision.Reply
	gateway string
	askedAt time.Time // zero if the gateway was spared the request
	body    *T
	stamp   stamp
	err     error
}

func (k *caller[T]) try(ctx context.Context, gateway string) attempt[T] {
	c, r := k.client, k.client.doubled(k.request, k.doublings)
	if err := k.failures[gateway]; time.Now().Before(retryAt(err)) {
		return attempt[T]{Reply: decision.Reply{Kind: decision.Busy}, gateway: gateway, err: err}
	}
	if r.skipsSilent && k.failures[gateway] == nil && c.silent.has(gateway) {
		k.failures[gateway] = errLatelySilent
		return attempt[T]{Reply: decision.Reply{Kind: decision.Failed}, gateway: gateway, err: errLatelySilent}
	}
	if k.sounding != nil {
		if a, isSilent := k.heed(ctx, gateway); isSilent {
			return a
		}
	}
	if holds := k.holds[gateway]; holds > 0 {
		r.hold = c.config.Patience << min(holds, maxHolds)
		r.extra += r.hold
	}
	takesOld := r.showsNoStatus && isBehind(k.failures[gateway])
	if takesOld {
		r = r.allowingStale()
	}
	r.token = k.doubt.tokenAfter(gateway, k.doubt.test(ctx, gateway))
	a, surveyed := attempt[T]{gateway: gateway, askedAt: time.Now(), body: new(T)}, c.survey.newest()
	a.stamp, a.err = c.askStamped(ctx, gateway, r, a.body)
	c.silent.note(gateway, a.err, time.Since(a.askedAt) >= c.config.Patience/4)
	if a.err == nil {
		a.err = k.check(a.body, a.stamp)
	} else if takesOld && isRefusal(a.err) { // an old denial is none, so the next try asks for a current one
		a.Kind, a.err = decision.Busy, k.failures[gateway]
		delete(k.failures, gateway)
		return a
	}
	a.Reply = classify(a.err)
	switch ranOut := errors.Is(a.err, errSlowReply) || r.listed > 0 && errors.Is(a.err, context.DeadlineExceeded); {
	case a.Kind == decision.Good || a.Kind == decision.Old || a.Kind == decision.Fatal:
		return a
	case errors.Is(a.err, errOvertaken) && c.survey.newest() > surveyed: // the others were asked later than this one
		a.Kind = decision.Early
		return a
	case ranOut && k.doublings < maxDoublings:
		a.Kind = decision.Slow
		k.doublings++
	}
	if problem, ok := errors.AsType[*api.Problem](a.err); ok && problem.Slow {
		k.holds[gateway]++
	}
	k.doubt.refused[gateway] = !r.tokenless && isBehind(a.err) && c.tokenFor(gateway) != ""
	if k.doubt.refused[gateway] {
		k.doubt.recall(gateway)
	}
	k.noteFailure(ctx, gateway, a.Kind, a.err)
	return a
}

func (k *caller[T]) noteFailure(ctx context.Context, gateway string, kind decision.Kind, failure error) {
	k.failures[gateway] = failure
	// An outdated proof says more about why the call fails than another gateway's silence does.
	if err := k.client.report(ctx, gateway, failure); k.last == nil || ctx.Err() == nil && (kind != decision.Failed || !errors.Is(k.last, errOutdated)) {
		k.last = err
	}
}

// isOverdue reports whether the gateways of a round have had their time. A busy one may have recovered since it was last asked,
// so it is asked once more after that time, unless its Retry-After would take as long again.
func (k *caller[T]) isOverdue(began time.Time, round []attempt[T]) bool {
	due := began.Add(k.client.config.Patience)
	return !time.Now().Before(due) && !slices.ContainsFunc(round, func(a attempt[T]) bool {
		return a.Kind == decision.Busy && a.askedAt.Before(due) && retryAt(a.err).Before(due.Add(k.client.config.Patience))
	})
}

// doubled doubles a request's time so often.
func (c *Client) doubled(r request, times int) request {
	r.extra = (c.config.Patience+r.extra)<<times - c.config.Patience
	return r
}

// stillHolds checks an old reply again, since check has seen others after it, and those may have retired its signers.
func (k *caller[T]) stillHolds(a attempt[T]) bool {
	return a.Kind == decision.Good || classify(k.check(a.body, a.stamp)).Kind == decision.Old
}

// verdict returns the error of a call that ends on one attempt's word.
func (k *caller[T]) verdict(attempts []attempt[T], believed int) error {
	if a := attempts[believed]; a.Kind != decision.Absent {
		return fmt.Errorf("%s: %w", a.gateway, a.err)
	}
	unknown := &UnknownAccountError{}
	for _, a := range attempts {
		if a.Kind != decision.Absent || a.stamp.stale != nil {
			unknown.Unanswered = append(unknown.Unanswered, a.gateway)
		}
	}
	return unknown
}

// classify says what the outcome of a request and of its check amounts to.
func classify(err error) decision.Reply {
	problem, isProblem := errors.AsType[*api.Problem](err)
	old, isOld := errors.AsType[oldAnswerError](err)
	switch {
	case err == nil:
		return decision.Reply{Kind: decision.Good}
	case mustStop(err):
		return decision.Reply{Kind: decision.Fatal}
	case isOld:
		return decision.Reply{Kind: decision.Old, Height: old.height}
	case errors.Is(err, errOutdated):
		return decision.Reply{Kind: decision.Outdated}
	case errors.Is(err, errNoAccount):
		return decision.Reply{Kind: decision.Absent}
	case isRefusal(err), isDenied(err), isUnavailable(err) && problem.Hole != nil && problem.Hole.LastHeight == 0: // no gateway fetches the genesis's balances again
		return decision.Reply{Kind: decision.Refused}
	case isUnavailable(err) && holeAt(err, Cursor{}) != nil:
		return decision.Reply{Kind: decision.Hole, Height: problem.Hole.FirstHeight}
	case isUnavailable(err):
		return decision.Reply{Kind: decision.Hole}
	case isProblem || !retryAt(err).IsZero():
		return decision.Reply{Kind: decision.Busy}
	}
	return decision.Reply{Kind: decision.Failed}
}

// report tells Config.OnError of a gateway's failure, and returns the error with the gateway's name. A refusal for
// good, such as not_found, is an answer and no failure.
func (c *Client) report(ctx context.Context, gateway string, err error) error {
	if c.config.OnError != nil && ctx.Err() == nil && !isRefusal(err) && !isDenied(err) {
		c.config.OnError(gateway, err)
	}
	return fmt.Errorf("%s: %w", gateway, err)
}

// unanswered is the error of a call whose context has ended. The last error is not wrapped: the caller must not
// take a refusal for final when the other gateways had no time to contradict it.
func unanswered(ctx context.Context, last error) error {
	if last == nil {
		return ctx.Err()
	}
	err := fmt.Errorf("no gateway gave a good answer (%w); the last was %v", ctx.Err(), last) //nolint:errorlint // an old refusal must not pass for the outcome
	if errors.Is(last, context.DeadlineExceeded) {
		return silenceError{err}
	}
	return err
}

// A silenceError is that of a call whose last request ran out of time.
type silenceError struct{ error }

func (e silenceError) Unwrap() error { return e.error }

func isRefusal(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && !problem.Retry
}

func isUnavailable(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == api.CodeUnavailable
}

// IsNotFound reports whether an error says that no gateway that answered knows the thing asked for.
// That proves nothing about a transfer: Client.Check does.
func IsNotFound(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == api.CodeNotFound
}

func (c *Client) pause(ctx context.Context, failures int) {
	sleep(ctx, choice.Backoff(failures, c.config.Patience, c.interval()))
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// moveOn is called after a long poll that brought nothing. It prefers the next gateway, since this one may
// be cut off or withholding, and pauses if this one answered at once, so that the client does not spin.
func (c *Client) moveOn(ctx context.Context, began time.Time, misses int) {
	c.preferred.Add(1)
	c.pauseIfQuick(ctx, began, misses)
}

func (c *Client) pauseIfQuick(ctx context.Context, began time.Time, misses int) {
	if time.Since(began) < c.config.Patience/2 {
		c.pause(ctx, misses)
	}
}
