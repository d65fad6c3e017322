package load

import (
	"context"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/history"
)

// A hedge is a lone payment's first try, and the second that the shipped clients add when that one is late. The first answer
// that is no failure is heard, or else the last.
type hedge struct {
	mu    sync.Mutex
	open  int
	heard bool
}

// hedgeAfter is when a shipped client with no history finds its gateway late.
func (r *run) hedgeAfter() time.Duration {
	return time.Duration(r.interval.Load())*time.Microsecond*5/4 + 650*time.Millisecond
}

func (r *run) hedge(ctx context.Context, s *submission, way route, hear func(errand, *history.Try)) {
	h, first, record, sentUs := &hedge{open: 1}, way.pick(), s.open[0], r.nowUs()
	second := way.after(first).pick()
	// A client first asks the second gateway for its status, which is played only as a round trip.
	timer := time.AfterFunc(r.hedgeAfter()+2*r.distance(r.caller(record.Client), way.home(), second), func() {
		if second == first || !h.add() {
			return
		}
		r.attempt(ctx, &submission{run: r, open: []*history.Record{record}, waits: s.waits}, way.home(), second, func(e errand, try *history.Try) {
			if h.takes(try) {
				addTry(record, history.Try{Via: first.index, SentUs: sentUs, AtUs: try.AtUs, Answer: history.Answer{Code: history.CodeTimeout, Retry: true}})
				hear(e, try)
			}
		})
	})
	r.attempt(ctx, s, way.home(), first, func(e errand, try *history.Try) {
		if timer.Stop(); h.takes(try) {
			hear(e, try)
		}
	})
}

func (h *hedge) add() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open++
	return !h.heard
}

func (h *hedge) takes(try *history.Try) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open--; h.heard || try.Code != "" && h.open > 0 {
		return false
	}
	h.heard = true
	return true
}
