package load

import (
	"cmp"
	"context"
	"fmt"
	"time"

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
func (r *run) pursue(ctx context.Context, e errand, way route, tries int, ended func()) {
	goOn := func(e errand, try *history.Try) {
		if e.hear(ctx, try) {
			ended()
			return
		}
		go func() {
			if r.pause(ctx, *try, tries+1) {
				r.pursue(ctx, e, way.after(try), tries+1, ended)
			} else {
				e.giveUp()
				ended()
			}
		}()
	}
	if way.wallet != nil && tries == 0 {
		r.tryHedged(ctx, e, way, goOn)
		return
	}
	r.attempt(ctx, e, way.home(), way.pick(), goOn)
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

// pause comes between two tries of one request, and reports false if ctx has ended. The shipped clients
// go round the gateways once before they pause.
func (r *run) pause(ctx context.Context, last history.Try, tries int) bool {
	if r.ShippedRetries && tries%len(r.gateways) != 0 {
		return ctx.Err() == nil
	}
	const pauseBlocks = 4
	gapUs := min(retryGapUs, pauseBlocks*cmp.Or(r.interval.Load(), retryGapUs))
	if last.MustRest && r.ShippedRetries { // no gateway is asked again before its Retry-After, which is a second
		gapUs = retryGapUs
	} else if last.MustRest {
		gapUs = max(gapUs, retryGapUs/int64(len(r.gateways)))
	}
	return r.sleepUntil(ctx, last.SentUs+gapUs)
}

// noteCutOff makes every wallet avoid a gateway that has said it is cut off, until its status says
// otherwise. The shipped clients must each find out for themselves.
func (r *run) noteCutOff(g *gateway, answer history.Answer) {
	if answer.CutOff && !r.ShippedRetries {
		g.failed.Store(true)
	}
}
