package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// A hedge is a submission's first try, and the second that the shipped clients add when that one is late. The first answer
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

// As in those clients, a larger batch is hedged only among quick blocks, and only if its gateway is silent.
const (
	maxHedged       = 16
	quickIntervalUs = secondUs / 2
	silentAfter     = 250 * time.Millisecond
	askAgainAfter   = 500 * time.Millisecond
)

func (r *run) hedge(ctx context.Context, s *submission, way route, hear func(errand, *history.Try)) {
	h, first, records, sentUs := &hedge{open: 1}, way.pick(), slices.Clone(s.open), r.nowUs()
	second := way.after(first).pick()
	// A client first asks the second gateway for its status, which is played only as a round trip.
	after, isLarge := r.hedgeAfter()+2*r.distance(r.caller(records[0].Client), way.home(), second), len(records) > maxHedged
	if isLarge {
		after -= silentAfter
	}
	timer := time.AfterFunc(after, func() {
		if second == first || isLarge && r.showsItIsWell(ctx, first) {
			return
		}
		for time.Duration(second.backlog.Load()) > r.hedgeAfter() { // its own payments are late too
			if !wait.For(ctx, askAgainAfter) || h.isHeard() {
				return
			}
		}
		if !h.add() {
			return
		}
		r.attempt(ctx, &submission{run: r, open: records, waits: s.waits}, way.home(), second, func(e errand, try *history.Try) {
			if !h.takes(try) {
				return
			}
			var tries sharedTries
			for _, record := range records {
				tries.add(record, &history.Try{Via: first.index, SentUs: sentUs, AtUs: try.AtUs, Answer: history.Answer{Code: history.CodeTimeout, Retry: true}})
			}
			hear(e, try)
		})
	})
	r.attempt(ctx, s, way.home(), first, func(e errand, try *history.Try) {
		if timer.Stop(); h.takes(try) {
			hear(e, try)
		}
	})
}

func (r *run) showsItIsWell(ctx context.Context, g *gateway) bool {
	answered := make(chan history.Try, 1)
	go func() { answered <- r.askStatus(ctx, g, nil) }()
	select {
	case try := <-answered:
		return try.Code == "" && !try.CutOff
	case <-time.After(silentAfter):
		return false
	}
}

func (h *hedge) isHeard() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.heard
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
