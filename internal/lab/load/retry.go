package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/internal/lab/history"
)

// shippedTimeout is how long the Go and TypeScript clients wait at a gateway, at first.
const shippedTimeout = 4 * time.Second

// waitQuery returns the query of a submission whose earlier waits came to nothing, and how much
// longer than usual its answer may take.
func (r *run) waitQuery(misses int) (query string, extra time.Duration) {
	if !r.ShippedRetries {
		// Just before answerTimeout, so that one stuck transfer does not hide the answers for the rest of its batch.
		return "?wait=confirmed&timeout=4800ms", 0
	}
	hold := shippedTimeout << min(misses/2, 2)
	return fmt.Sprintf("?wait=confirmed&timeout=%dms", hold.Milliseconds()), hold
}

// An errand is what a wallet takes to one gateway after another, until it is done. While it waits for an answer it has
// no goroutine: starting and waking one for each request would cost the load as much as a gateway spends on it.
type errand interface {
	// next returns a request, and what to decode its reply into. That holds the given proof, if the request asks for one.
	next(proof) (request, any)
	// hear takes the outcome of that request, and reports whether the errand is done.
	hear(context.Context, *history.Try) bool
	// giveUp records what is still open at the end of the run.
	giveUp()
}

// pursue makes an errand's next try, and calls ended after its last. It never blocks.
func (r *run) pursue(ctx context.Context, e errand, way route, ended func()) {
	goOn := func(e errand, try *history.Try) {
		if e.hear(ctx, try) {
			way.noteEnd(try)
			ended()
			return
		}
		r.planNext(ctx, e, way, *try, func(way route, atUs int64) {
			atUs = max(atUs, r.nowUs())
			time.AfterFunc(time.Until(r.timeOf(atUs)), func() {
				if _, isRead := e.(*reading); isRead && r.ShippedRetries {
					r.giveWay(ctx, atUs)
				}
				if ctx.Err() == nil {
					r.pursue(ctx, e, way, ended)
				} else {
					e.giveUp()
					ended()
				}
			})
		})
	}
	if way.mayHedge(e) {
		r.tryHedged(ctx, e, way, goOn)
		return
	}
	r.attempt(ctx, e, way.home(), way.pick(), goOn)
}

// giveWay comes before a hedge, or a read's further try. While that or the plan has to wait for a core, it is put off. Go has no
// priorities, so the plan and the payments would otherwise queue behind all such tries.
func (r *run) giveWay(ctx context.Context, dueUs int64) {
	const crowdedUs = 20_000
	for r.nowUs()-min(dueUs, r.planDueUs.Load()) > crowdedUs && ctx.Err() == nil {
		r.putOff.Add(1)
		dueUs = r.nowUs() + secondUs/2 + rand.Int64N(2*secondUs)
		time.Sleep(time.Until(r.timeOf(dueUs)))
	}
}

// planNext tells then where and when an errand goes on, after a try that has left it open. It never blocks.
func (r *run) planNext(ctx context.Context, e errand, way route, last history.Try, then func(_ route, atUs int64)) {
	way.tries++
	_, isRead := e.(*reading)
	switch {
	case !r.ShippedRetries:
		then(way.after(&last), last.SentUs+r.gapUs(last))
	case way.wallet != nil && last.IsStale && last.Status == api.Pending && !last.CutOff:
		go func() {
			if way.wallet.sitsOutStall(ctx, last.Via) {
				way.at = r.gateways[last.Via]
				then(way, last.SentUs+shippedTimeout.Microseconds()/2)
			} else {
				then(way.after(&last).withWallet(), 0)
			}
		}()
	case isRead:
		atUs := r.shippedPause(&way, last, true)
		then(way.after(&last), atUs)
	default:
		atUs := r.shippedPause(&way, last, false)
		then(way.after(&last).withWallet(), atUs)
	}
}

func (r *run) attempt(ctx context.Context, e errand, home, g *gateway, hear func(errand, *history.Try)) {
	p := r.drawProof()
	q, reply := e.next(p)
	q.home = home
	r.startTry(ctx, g, q, reply, func(try *history.Try) {
		if p.drawn { // checking it would hold up the connection's other replies
			go hear(e, try)
		} else {
			hear(e, try)
		}
	})
}

// gapUs is the least time from one try of a request to the next.
func (r *run) gapUs(last history.Try) int64 {
	const pauseBlocks = 4
	gapUs := min(retryGapUs, pauseBlocks*cmp.Or(r.interval.Load(), retryGapUs))
	if last.MustRest && r.ShippedRetries { // no gateway is asked again before its Retry-After, which is a second
		return retryGapUs
	} else if last.MustRest {
		return max(gapUs, retryGapUs/int64(len(r.gateways)))
	}
	return gapUs
}

// shippedPause returns the time of the next try. The shipped clients go round the gateways once before they pause, but for a read
// that has met an outage.
func (r *run) shippedPause(way *route, last history.Try, isRead bool) (atUs int64) {
	isUnvouched := isRead && last.Code == api.CodeBehind && !last.IsSlow
	if isUnvouched {
		way.unvouched++
	} else if !isAnswer(&last) {
		way.silent++
	}
	if laps := way.tries / len(r.gateways); way.tries%len(r.gateways) == 0 {
		way.outage.IsEverywhere = way.unvouched > 0 && way.unvouched+way.silent == len(r.gateways)
		way.unvouched, way.silent = 0, 0
		backoff := choice.Backoff(laps-1, shippedTimeout, time.Duration(r.interval.Load())*time.Microsecond)
		return max(last.SentUs+r.gapUs(last), last.AtUs+backoff.Microseconds())
	} else if isUnvouched {
		refusal := choice.Refusal{Took: time.Duration(last.AtUs-last.SentUs) * time.Microsecond, IsCutOff: last.CutOff}
		return last.AtUs + way.outage.Rest(refusal, false, shippedTimeout).Microseconds()
	}
	return 0
}

// noteCutOff makes every wallet avoid a gateway that has said it is cut off, until its status says
// otherwise. The shipped clients must each find out for themselves.
func (r *run) noteCutOff(g *gateway, answer history.Answer) {
	if answer.CutOff && !r.ShippedRetries {
		g.failed.Store(true)
	}
}
