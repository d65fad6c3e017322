package client

import (
	"context"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
)

// maxBatchesAtOnce is half of what a gateway holds for one sender.
const maxBatchesAtOnce = 8

// A pass sends each of a call's pending transfers once, in batches. Transfers with exact nonces go a batch at a time, since later
// ones would only wait. Any others may be confirmed in any order, so their batches overlap. A pass begins with one, and allows
// one more for each that is confirmed in good time, so it fills neither a slow link nor a gateway whose blocks are full.
type pass struct {
	route   *route
	posting posting
	unsent  []*Outcome
	open    []*openBatch // oldest first
	width   int
	widest  int
	cancel  context.CancelFunc
}

// An openBatch is one post of a pass. The fields after done are set before that is closed.
type openBatch struct {
	outcomes []*Outcome
	done     chan struct{}
	answer
	from *stop
	took time.Duration
	err  error
}

// newPass returns the context to give next. The caller must end the pass.
func (r *route) newPass(ctx context.Context, p posting, pending []*Outcome) (*pass, context.Context) {
	s := &pass{route: r, posting: p, unsent: pending, width: 1, widest: maxBatchesAtOnce}
	if slices.ContainsFunc(pending, func(o *Outcome) bool { return isExact(o.Transfer) }) {
		s.widest = 1
	}
	ctx, s.cancel = context.WithCancel(ctx)
	return s, ctx
}

// next returns the oldest batch once it is answered, or nil at the end of the pass. It has only the outcomes that were sent.
func (s *pass) next(ctx context.Context) *openBatch {
	for s.unsent = pendingOf(s.unsent); len(s.unsent) > 0 && len(s.open) < s.width; {
		count := len(leading(transfersOf(s.unsent[:min(len(s.unsent), api.MaxBatch)]), api.MaxBatch))
		b, p := &openBatch{outcomes: s.unsent[:count], done: make(chan struct{})}, s.posting
		p.transfers, s.unsent, s.open = transfersOf(b.outcomes), s.unsent[count:], append(s.open, b)
		send := func() {
			defer close(b.done)
			began := time.Now()
			b.answer, b.from, b.err = s.route.post(ctx, p)
			b.took = time.Since(began)
		}
		if s.width == 1 {
			send()
		} else {
			go send()
		}
	}
	if len(s.open) == 0 {
		return nil
	}
	b := s.open[0]
	if s.open = s.open[1:]; !b.wait() {
		return b
	}
	if sent := len(b.results); sent < len(b.outcomes) {
		b.outcomes, s.unsent = b.outcomes[:sent], slices.Concat(b.outcomes[sent:], s.unsent)
	}
	switch {
	case slices.ContainsFunc(b.results, isOverloaded):
		s.unsent = nil // they would only be refused too, or wait for those that were
	case all(b.results, isConfirmed) && b.took < s.route.client.config.Patience:
		s.width = min(s.width+1, s.widest)
	default:
		s.width = max(s.width/2, 1)
	}
	return b
}

// wait reports whether the batch has an answer.
func (b *openBatch) wait() bool {
	<-b.done
	return b.err == nil
}

// end gives up the batches that are still open.
func (s *pass) end() {
	s.cancel()
	for _, b := range s.open {
		b.wait()
	}
}
